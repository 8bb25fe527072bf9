package recovery

// Difference says how a key or name of a lost branch differs from the group's, after a topology.KeyRestore has added all that it can.
type Difference uint8

// The differences. The numbers are part of the API.
const (
	// LacksShard is for a key whose shares the group does not have.
	LacksShard Difference = iota + 1
	// IsDeleted is for a key that the group has deleted, or whose slot it has erased.
	IsDeleted
	// IsReassigned is for a key without a tweak that the group gave to another request.
	IsReassigned
	// LacksName is for a key with a label or request ID that will not name it.
	LacksName
	// HasOtherRoute is for a name whose key is in another group, or for the label of a request ID.
	HasOtherRoute
	// HasUnsureRoute is for an added name that a step of a log format before 4 may hide. Such a step does not say which name it belongs to.
	HasUnsureRoute
	// GainsName is for a key that the group has, and that gets a further name.
	GainsName
	// HasOtherRecord is for a key that has another state, owner or pending recovery in the group.
	HasOtherRecord
	// IsDisabled is for a key that differs only in being disabled in the group and enabled on the branch, as each restored key is.
	IsDisabled
	// HasEndedSessions is for a key whose sessions the branch may have ended. The order ends them in the group too.
	HasEndedSessions
)

// IsLoss reports whether a client of the lost branch may not get its key back.
func (d Difference) IsLoss() bool { return d < GainsName }
