package fleetstatus

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// FormatVersion returns the node's release and wire version.
func (n Node) FormatVersion() string {
	switch {
	case !n.IsReachable:
		return "unknown"
	case n.WireVersion == "":
		return "first release (reports none)"
	}
	return fmt.Sprintf("%s (wire %s)", n.Release, n.WireVersion)
}

// FormatVersions lists the versions in the report, each with its number of nodes.
func (r *Report) FormatVersions() string {
	counts := map[string]int{}
	for _, node := range r.Nodes {
		counts[node.FormatVersion()]++
	}
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s on %d of %d nodes", version, counts[version], len(r.Nodes)))
	}
	return strings.Join(parts, ", ")
}

// selectCompatibleNodes returns the largest set of members that satisfy isCounted and have one wire version.
func selectCompatibleNodes(members []Node, isCounted func(Node) bool) (largest []Node) {
	nodesByVersion := map[string][]Node{}
	for _, node := range members {
		if !isCounted(node) {
			continue
		}
		nodes := append(nodesByVersion[node.WireVersion], node)
		if nodesByVersion[node.WireVersion] = nodes; len(nodes) > len(largest) {
			largest = nodes
		}
	}
	return largest
}
