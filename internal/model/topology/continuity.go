package topology

import "fmt"

// SchemaVersion is the value of Topology.SchemaVersion that this release signs. Raise it with each new field.
const SchemaVersion = 2

// getSchemaLevel orders the releases that can have signed t. Each drops the fields that it does not know.
func (t *Topology) getSchemaLevel() int {
	switch {
	case t.SchemaVersion > 0:
		return 2 + t.SchemaVersion
	case t.StatusKey != [32]byte{}:
		return 2 // 6f5d503
	case len(t.Ancestors) > 0:
		return 1 // 5de5922
	}
	return 0
}

// HasOlderSchema reports whether an earlier release has signed t than other.
func (t *Topology) HasOlderSchema(other *Topology) bool {
	return t.getSchemaLevel() < other.getSchemaLevel()
}

// CheckContinuity returns an error unless t, the successor of present, keeps its fields and the home group of every name.
// Only HomeGroupCount changes the homes: it removes groups that release 51e2c67 enrolled, but that not every group received.
func (t *Topology) CheckContinuity(present *Topology) error {
	if t.HasOlderSchema(present) {
		return fmt.Errorf("topology version %d was signed by an earlier release than version %d, and may lack its fields; repeat the order with the current binary", t.Version, present.Version)
	}
	count, presentCount := t.CountHomeGroups(), present.CountHomeGroups()
	if count > presentCount || count < presentCount && (count != t.HomeGroupCount || !present.HasFormat1Groups()) {
		return fmt.Errorf("topology version %d has %d home groups, expected %d, so labels and request IDs would get second keys; run `dilmun fleet push` with the current binary", t.Version, count, presentCount)
	}
	return nil
}
