package routing

// followMovedGroup serves a call whose group may have left every address that the Router knows. No member can then report
// a newer topology, so OnUnreachableGroup has to find it. The attempts at former addresses may never end, and are abandoned.
func (e *execution[Response]) followMovedGroup() {
	if e.OnlyNode != nil || e.responseCount > 0 || e.router.config.OnUnreachableGroup == nil {
		return
	}
	members := e.router.ListMembers(e.Group, 0)
	for _, node := range members {
		index := node.GetSeat()
		if asked := e.askedNodes[index]; e.running.Has(index) && asked != node && asked.ignoresProbes() {
			e.running, e.late, e.askedNodes[index], e.queue = e.running.Without(index), e.late.Without(index), nil, nil
			// The member may have admitted the request at its former address.
			e.hasUnknownOutcome = true
		}
	}
	if countResponsive(members, min(e.QuorumTimeout, DefaultQuorumTimeout)) == 0 {
		e.router.config.OnUnreachableGroup(e.Group)
	}
}
