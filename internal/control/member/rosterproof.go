package member

import (
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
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
		m.store.PutRow(grouplog.TableEndorsements, row, signature)
	}
}

// ProveRoster returns this member's part of a proof, for a verifier that trusts memberKey for this seat.
func (m *Member) ProveRoster(memberKey roster.Key) (*rosterproof.Part, error) {
	endorsement := m.store.GetRow(grouplog.TableEndorsements, getEndorsementRow(memberKey))
	if endorsement == nil || !m.maySign() {
		return nil, apierror.New(apierror.Unavailable, "the node is unproven, or has no endorsement by member key %x; use ListRosterLinks", memberKey[:])
	}
	groupKey, exists := m.state.FindGroupKey()
	id, part := keyid.ID{Shard: groupKey.Shard, Slot: groupKey.Slot}, &rosterproof.Part{Roster: m.state.Roster, GroupKey: groupKey.PublicKey, Endorsement: endorsement}
	share, err := m.config.Ring.DescribeShare(id)
	if !exists || err != nil || !m.config.Ring.UseShare(id, share, func(value *[keyring.ShareSize]byte) { err = part.Sign(m.scope, value[:]) }) {
		return nil, apierror.New(apierror.Unavailable, "the node holds no share of the group key at present; use ListRosterLinks")
	}
	return part, err
}
