package member

import "github.com/dilmun-keyvault/dilmun/internal/control/groupstate"

// hasUnloggedAdoption reports whether the topology has an order that may abandon entries. Until it is logged, the
// member reports only entries from before any use of the order as settled.
func (m *Member) hasUnloggedAdoption() bool {
	_, isFound := m.state.FindUnloggedAdoption(m.topology.Topology)
	return isFound
}

// proposeAdoption is all that a leader does while hasUnloggedAdoption holds. The tick puts the members' settled
// indexes into the log, so that an order which was not needed forgets no acknowledged creation.
func (m *Member) proposeAdoption() {
	if reports := m.collectTick(); reports != nil && m.canLogTopology() {
		m.log.ProposeEntry(groupstate.EncodeEntry(nil, []groupstate.Command{{Tick: reports}, {Topology: m.topology.Document}}))
	}
}
