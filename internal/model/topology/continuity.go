package topology

import "fmt"

// SchemaVersion is the value of Topology.SchemaVersion that this release signs. Raise it with each new field.
const SchemaVersion = 4

// CheckContinuity returns an error unless t, the successor of present, keeps the home group of every name.
// Only HomeGroupCount changes the homes: it removes groups that release 51e2c67 enrolled, but that not every group received.
func (t *Topology) CheckContinuity(present *Topology) error {
	count, presentCount := t.CountHomeGroups(), present.CountHomeGroups()
	if count > presentCount || count < presentCount && (count != t.HomeGroupCount || !present.HasFormat1Groups()) {
		return fmt.Errorf("topology version %d has %d home groups, expected %d, so labels and request IDs would get second keys; run `dilmun fleet push` with the current binary", t.Version, count, presentCount)
	}
	return nil
}
