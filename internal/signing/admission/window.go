package admission

// A coordinator runs at most one window of requests per scheme. A window keeps the signers busy across a
// round trip of 30 ms, and is short enough that no attempt in it times out while they are saturated.
const (
	SchnorrWindowSize = 256
	ECDSAWindowSize   = 64
)
