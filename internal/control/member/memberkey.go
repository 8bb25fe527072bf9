package member

import (
	"crypto/ed25519"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

const (
	// keyOverlap is the time for which both keys of a rotation are proven before
	// and after it, so that no peer's connection loses its authority in between.
	keyOverlap = 500 * time.Millisecond
	// minKeyLifetime keeps a very short refresh interval from filling the log with rotations.
	minKeyLifetime = 3 * time.Second
)

// memberKeys is the keystore's member key and, during a rotation, its successor.
type memberKeys struct {
	current, pending ed25519.PrivateKey
	// stepAt is the earliest time for the rotation's next step.
	stepAt      time.Duration
	isCertified bool
	origin      keyOrigin
}

func (k *memberKeys) findKey(key roster.Key) ed25519.PrivateKey {
	for _, candidate := range []ed25519.PrivateKey{k.current, k.pending} {
		if candidate != nil && roster.GetPublicKey(candidate) == key {
			return candidate
		}
	}
	return nil
}

func (k *memberKeys) hasKey(key roster.Key) bool { return k.findKey(key) != nil }

// signDigest returns nil if the keystore lacks the key.
func (k *memberKeys) signDigest(key roster.Key, digest [32]byte) []byte {
	if privateKey := k.findKey(key); privateKey != nil {
		return ed25519.Sign(privateKey, digest[:])
	}
	return nil
}

func (k *memberKeys) erase() {
	clear(k.current)
	clear(k.pending)
	*k = memberKeys{origin: k.origin}
}

func (m *Member) signAsMember(digest [32]byte) []byte {
	return m.keys.signDigest(m.state.Roster.Keys[m.config.Seat], digest)
}

func (m *Member) loadMemberKeys() {
	m.keys.erase()
	m.keys.current, m.keys.pending = m.config.Keystore.GetMemberKeys()
	m.keys.stepAt = m.getUptime() + keyOverlap
	m.config.OnMemberKeys()
}

func (m *Member) storeMemberKeys(current, pending ed25519.PrivateKey) {
	if err := m.config.Keystore.SetMemberKeys(current, pending); err != nil {
		m.store.RecordError(err)
		return
	}
	m.loadMemberKeys()
}

// getKeyLifetime leaves slack for the rotation within the refresh interval.
func (m *Member) getKeyLifetime() time.Duration {
	return max(m.topology.Settings.GetRefreshInterval()/100*refresh.CyclePercent, minKeyLifetime)
}

func (m *Member) getKeyAge(member *groupstate.Seat) time.Duration {
	return time.Duration(m.estimateGroupTimeMS()-member.KeySetAtMS) * time.Millisecond
}

// rotateMemberKey stores a new key, has the log certify it, and erases the old one.
func (m *Member) rotateMemberKey() {
	k, self := &m.keys, m.config.Seat
	rosterKey := m.state.Roster.Keys[self]
	m.reportKeyOrigin()
	isRequested := m.state.NeedsNewMemberKey(self) && !m.hasUnreportedOrigin()
	switch {
	case k.pending != nil && roster.GetPublicKey(k.pending) == rosterKey:
		if !k.isCertified {
			k.isCertified, k.stepAt = true, m.getUptime()+keyOverlap
		} else if m.getUptime() >= k.stepAt {
			m.storeMemberKeys(k.pending, nil)
		}
	case !m.log.IsVoting() || m.state.TickIndex == 0 || !k.hasKey(rosterKey):
	case k.pending != nil:
		if m.isDue(&k.stepAt, resendInterval) {
			rotation := &groupstate.Rotation{Seat: self, NewKey: roster.GetPublicKey(k.pending)}
			rotation.Signature = m.signAsMember(rotation.ComputeDigest(m.scope))
			m.sendCommand(&groupstate.Command{Rotation: rotation})
		}
	// Without a quorum the new key would stay pending, and a copy of the keystore would hold both keys.
	case (isRequested || m.getKeyAge(&m.state.Seats[self]) > m.getKeyLifetime()) && m.hasQuorum():
		_, pending, err := ed25519.GenerateKey(nil)
		if m.store.RecordError(err); err == nil {
			k.origin = keyOrigin{key: roster.GetPublicKey(pending), requestIndex: m.state.RefreshRequestIndex}
			m.storeMemberKeys(k.current, pending)
			clear(pending)
		}
	}
}

// Attest signs a digest of key records with the member key of the returned roster version.
func (m *Member) Attest(digest [32]byte) (rosterVersion uint64, signature []byte, err error) {
	if m.IsProven() {
		if signature := m.signAsMember(digest); signature != nil {
			return m.state.Roster.Version, signature, nil
		}
	}
	return 0, nil, apierror.New(apierror.Unavailable, "the node does not hold its seat's current member key, or is unproven or rejoining")
}

// ListRosterLinks returns up to 1,024 consecutive links after the given roster version.
func (m *Member) ListRosterLinks(afterVersion uint64) ([]roster.Link, error) {
	return m.store.ListRosterLinks(afterVersion, rejoin.MaxLinkCount), nil
}
