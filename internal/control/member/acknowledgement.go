package member

import "github.com/dilmun-keyvault/dilmun/internal/control/grouplog"

// acknowledgement is the part of a heartbeat that says which entries of which branch its sender has applied.
type acknowledgement struct {
	bootID, settledIndex uint64
	certified            grouplog.Anchor
}

// advanceAcknowledgement returns the index through which the peer has acknowledged the entries of store, not those of another branch.
func (p *peer) advanceAcknowledgement(store *grouplog.Store) uint64 {
	isOnLog := func(a acknowledgement) bool { return a.bootID == p.BootID && store.ContainsAnchor(a.certified) }
	latest := acknowledgement{bootID: p.BootID, settledIndex: min(p.SettledIndex, p.Certified.Index), certified: p.Certified}
	switch {
	case isOnLog(latest):
		p.confirmed = latest
	case isOnLog(p.awaited) && p.awaited.certified.Index >= p.confirmed.certified.Index:
		p.confirmed = p.awaited
	case !isOnLog(p.confirmed):
		p.confirmed = acknowledgement{}
	}
	// Under load each heartbeat can be ahead of this log, so the latest one alone might never count.
	if p.awaited.bootID != p.BootID || p.awaited.certified.Index <= store.GetLastIndex() {
		p.awaited = latest
	}
	return min(p.confirmed.settledIndex, p.SettledIndex)
}
