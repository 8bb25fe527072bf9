package main

import (
	"slices"
	"strconv"
	"strings"
)

// orderQuorums is a row of the table of orders in docs/operations.md.
type orderQuorums struct {
	// necessary are the groups without whose quorum the command must fail.
	necessary []int
	// sufficient are the groups with whose quorums it must succeed.
	sufficient []int
}

// getOrderQuorums returns the quorums of the order whose command line is label.
func getOrderQuorums(label string, rootGroup int, allGroups []int) orderQuorums {
	words := strings.Fields(label)
	// A command for seats or groups ends with a node or a group. It names no second group.
	target, _ := strconv.Atoi(words[len(words)-1])
	switch words[0] + " " + words[1] {
	case "node readmit", "node declare-intact":
		return orderQuorums{}
	case "node declare-lost":
		return orderQuorums{nil, []int{target / groupSize}}
	case "node replace":
		return orderQuorums{[]int{target / groupSize}, []int{target / groupSize}}
	case "node restore-keys":
		node, _ := strconv.Atoi(words[2])
		return orderQuorums{[]int{node / groupSize}, []int{node / groupSize}}
	case "fleet recover", "fleet resume-erasure", "fleet resume-signing", "fleet declare-shards-lost", "fleet move-root":
		return orderQuorums{[]int{target}, []int{target}}
	case "credential revoke", "fleet set-operators":
		return orderQuorums{allGroups, allGroups}
	case "fleet checkpoint", "fleet retire-ca": // these ask the members of every group before the order
		return orderQuorums{[]int{rootGroup}, allGroups}
	}
	return orderQuorums{[]int{rootGroup}, []int{rootGroup}}
}

// checkOrders requires that an order succeeds if 4 members of each sufficient group vote, and only if 4 of each necessary one could have applied it.
func (c *checker) checkOrders() {
	rootGroup := 0
	for _, e := range c.selectEvents("order") {
		allGroups := make([]int, groupCount)
		for group := range allGroups {
			allGroups[group] = group
		}
		if e.Start <= c.growthStart {
			allGroups = allGroups[:initialGroupCount]
		}
		quorums := getOrderQuorums(e.Label, rootGroup, allGroups)
		if e.Observed == "success" && e.Count == 1 { // the members may have applied an earlier attempt
			hasOutage := slices.ContainsFunc(quorums.necessary, func(group int) bool { return c.lacksQuorum(group, e.Start, e.End) })
			c.require(ruleOrder, !hasOutage, e, "succeeded while one of the groups %v had fewer than 4 proven members", quorums.necessary)
		} else if !slices.ContainsFunc(quorums.sufficient, func(group int) bool { return !c.canRefresh(group, e.Start-settleTime, e.End) }) {
			c.require(ruleOrder, e.Observed == "success", e, "failed while 4 members of each of the groups %v voted", quorums.sufficient)
		}
		if e.Observed == "success" && strings.HasPrefix(e.Label, "fleet move-root") {
			rootGroup = quorums.necessary[0]
		}
	}
}
