package topology

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strconv"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Difference is one field that differs between two topologies.
type Difference struct {
	// Field is a path such as "nodes.3.lost", "credentials.wallet" or "settings.shard_size".
	Field string `json:"field"`
	// Old and New are JSON values. They are nil for an absent field.
	Old any `json:"old"`
	New any `json:"new"`
}

// ListDifferences compares the JSON forms, so it covers every order and setting. It ignores Version.
func ListDifferences(previous, next *Topology) []Difference {
	isUnchanged := map[int]bool{}
	for number := range min(len(previous.Groups), len(next.Groups)) {
		isUnchanged[number] = bytes.Equal(encodeObject(&previous.Groups[number]), encodeObject(&next.Groups[number]))
	}
	return appendDifferences(nil, "", indexFields(previous, isUnchanged), indexFields(next, isUnchanged))
}

// indexFields returns the JSON form of t, with nodes and groups indexed by number and credentials by ID.
func indexFields(t *Topology, omittedGroups map[int]bool) map[string]any {
	rest := *t
	rest.Groups, rest.Credentials = nil, nil
	fields, groups, nodes, credentials := convertToObject(&rest), map[string]any{}, map[string]any{}, map[string]any{}
	for number := range t.Groups {
		if omittedGroups[number] {
			continue
		}
		group := convertToObject(&t.Groups[number])
		delete(group, "members")
		groups[strconv.Itoa(number)] = group
		for _, node := range ListNodes(uint16(number), seat.Full) {
			nodes[strconv.Itoa(node)] = convertToObject(t.GetMember(node))
		}
	}
	for i := range t.Credentials {
		credentials[t.Credentials[i].ID] = convertToObject(&t.Credentials[i])
	}
	fields["groups"], fields["nodes"], fields["credentials"] = groups, nodes, credentials
	for _, name := range []string{"version", "parent", "superseded_terms", "covered_revocations", "replaced_nodes", "change_versions", "ancestors", "transfers"} {
		delete(fields, name)
	}
	return fields
}

func encodeObject(value any) []byte {
	data, _ := json.Marshal(value) // The parts of a topology always encode.
	return data
}

func convertToObject(value any) (object map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(encodeObject(value)))
	decoder.UseNumber()
	_ = decoder.Decode(&object) // Each part is a JSON object.
	return object
}

func appendDifferences(differences []Difference, prefix string, previous, next map[string]any) []Difference {
	union := maps.Clone(previous)
	maps.Copy(union, next)
	for _, name := range slices.Sorted(maps.Keys(union)) {
		previousObject, wasObject := previous[name].(map[string]any)
		nextObject, isObject := next[name].(map[string]any)
		if wasObject && isObject {
			differences = appendDifferences(differences, prefix+name+".", previousObject, nextObject)
		} else if !reflect.DeepEqual(previous[name], next[name]) {
			differences = append(differences, Difference{Field: prefix + name, Old: previous[name], New: next[name]})
		}
	}
	return differences
}
