package member

import (
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// getEndorsementRow truncates the key. A collision would only make a verifier follow the links.
func getEndorsementRow(memberKey roster.Key) uint64 { return binary.BigEndian.Uint64(memberKey[:]) }

// endorseGroupKey stores the current member key's endorsement, which outlives that key.
func (m *Member) endorseGroupKey() {
	groupKey, exists := m.state.FindGroupKey()
	row := getEndorsementRow(m.state.Roster.Keys[m.config.Seat])
	if !exists || m.store.GetRow(grouplog.TableEndorsements, row) != nil {
		return
	}
	if signature := m.signAsMember(rosterproof.ComputeEndorsementDigest(m.scope, groupKey.PublicKey)); signature != nil {
		m.storeEndorsement(m.state.Roster.Keys[m.config.Seat], signature)
	}
}

// checkpointEndorsements caches the stored endorsements by the keys of the topology's checkpoint. A new client trusts
// those keys, and a member that loses its log cannot sign with its own again. So every member keeps all 7.
type checkpointEndorsements struct {
	keys       [seat.Count]roster.Key
	signatures [seat.Count][]byte
	missing    seat.Set
}

func (m *Member) storeEndorsement(memberKey roster.Key, signature []byte) {
	m.store.PutRow(grouplog.TableEndorsements, getEndorsementRow(memberKey), signature)
	m.endorsements = checkpointEndorsements{}
}

func (m *Member) loadCheckpointEndorsements() {
	keys := m.topology.Groups[m.config.Group].Checkpoint.Keys
	if _, exists := m.state.FindGroupKey(); !exists || keys == m.endorsements.keys {
		return
	}
	m.endorsements.keys = keys
	for i, key := range keys {
		m.endorsements.signatures[i] = m.store.GetRow(grouplog.TableEndorsements, getEndorsementRow(key))
	}
	m.endorsements.missing = seat.Full.Filter(func(i seat.Index) bool { return m.endorsements.signatures[i] == nil })
}

// selectEndorsements returns those that a peer with the same checkpoint lacks.
func (m *Member) selectEndorsements(to seat.Index) (signatures [seat.Count][]byte) {
	if p := &m.peers.rows[to]; p.TopologyID == m.topology.ID {
		for i := range (p.MissingEndorsements & seat.Full).All() {
			signatures[i] = m.endorsements.signatures[i]
		}
	}
	return signatures
}

// receiveEndorsements takes the heartbeat of an authorized peer.
func (m *Member) receiveEndorsements(heartbeat *Heartbeat) {
	keys := m.endorsements.keys
	for i := range m.endorsements.missing.Filter(func(i seat.Index) bool { return len(heartbeat.Endorsements[i]) > 0 }).All() {
		groupKey, exists := m.state.FindGroupKey()
		if signature := heartbeat.Endorsements[i]; exists && keys[i].Verify(rosterproof.ComputeEndorsementDigest(m.scope, groupKey.PublicKey), signature) {
			m.storeEndorsement(keys[i], signature)
		}
	}
}

// ProveRoster returns this member's part of a proof, for a verifier that trusts memberKey for this seat.
func (m *Member) ProveRoster(memberKey roster.Key) (*rosterproof.Part, error) {
	endorsement := m.store.GetRow(grouplog.TableEndorsements, getEndorsementRow(memberKey))
	if endorsement == nil || !m.maySign() {
		return nil, apierror.New(apierror.Unavailable, "the node is unproven, or has no endorsement by member key %x; use ListRosterLinks", memberKey[:])
	}
	groupKey, _ := m.state.FindGroupKey()
	part := &rosterproof.Part{Roster: m.state.Roster, GroupKey: groupKey.PublicKey, Endorsement: endorsement}
	if err := m.useGroupKeyShare(func(share []byte) error { return part.Sign(m.scope, share) }); err != nil {
		return nil, err
	}
	return part, nil
}

// useGroupKeyShare passes sign this member's share of the group key, which it must not keep.
func (m *Member) useGroupKeyShare(sign func(share []byte) error) error {
	groupKey, exists := m.state.FindGroupKey()
	id := keyid.ID{Shard: groupKey.Shard, Slot: groupKey.Slot}
	share, err := m.config.Ring.DescribeShare(id)
	if !exists || err != nil || !m.config.Ring.UseShare(id, share, func(value *[keyring.ShareSize]byte) { err = sign(value[:]) }) {
		return apierror.New(apierror.Unavailable, "the node holds no share of the group key at present; use ListRosterLinks")
	}
	return err
}
