package wire

// Cause is the payload of a StatusUnavailable: why a signer cannot sign. Coordinators of release 82e9f125 ignore it.
type Cause uint8

const (
	// CauseNotServing concerns the member, which is starting, catching up, expired or fenced. The others concern one request or shard.
	CauseNotServing Cause = iota + 1
	// CauseSessionsHeld means that no session key signs until the log has a recovery order.
	CauseSessionsHeld
	// CauseNoShare means that the shard is not yet applied or repaired.
	CauseNoShare
	// CauseShardLost means that the member has no share, and that its log has declared the shard lost.
	CauseShardLost
	// CauseUnknown stands for any other payload.
	CauseUnknown
)

var causeNames = [...]string{"", "is not in service", "holds all sessions", "has no share", "has no share of a lost shard", "declined"}

// String completes a sentence about a seat.
func (c Cause) String() string { return causeNames[c] }

// DecodeCause takes an empty payload, which is that of release 82e9f125, for CauseNotServing.
func DecodeCause(payload []byte) Cause {
	switch {
	case len(payload) == 0:
		return CauseNotServing
	case len(payload) > 1 || payload[0] == 0:
		return CauseUnknown
	}
	return min(Cause(payload[0]), CauseUnknown)
}
