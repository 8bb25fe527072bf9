package member

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// ReleaseShares attests the slots of an applied ReserveImport request. If attestations holds
// that attestation by all 7 members, the result also has this member's shares of the slots.
func (m *Member) ReleaseShares(request *auth.Request, attestations *roster.Signatures) (*importshare.Release, error) {
	if !m.IsProven() || !m.config.Ring.IsServing() {
		return nil, apierror.New(apierror.Unavailable, "this member is not in service")
	}
	if err := request.VerifyCredential(m.topology.Topology); err != nil {
		return nil, err
	}
	slots, isOpen := m.state.FindOpenReservation(request)
	if !isOpen {
		return nil, apierror.New(apierror.NoCapacity, "the reservation of request ID %q has ended, or is in use; make another", request.RequestID)
	}
	release := &importshare.Release{Shard: slots.Shard, FirstSlot: uint32(slots.FirstSlot)}
	if !m.participant.HasGeneratedImportShard(slots.Shard) {
		return release, nil
	}
	shard, statement := m.state.Shards[slots.Shard], request.BuildStatement(m.scope.ClusterID)
	size := shard.Curve.GetPointSize()
	release.PublicKeys = shard.PublicKeys[int(slots.FirstSlot)*size:][:int(slots.Count)*size]
	digest := release.ComputeDigest(statement)
	var err error
	if release.RosterVersion, release.Signature, err = m.Attest(digest); err != nil {
		return nil, err
	}
	if isCertified := attestations.GetSigners() == seat.Full && m.state.Roster.VerifyQuorum(digest, attestations) == nil; !isCertified {
		return release, nil
	}
	m.config.Logger.Info("releasing shares of reserved slots to an importer",
		"credential_id", request.CredentialID, "request_id", request.RequestID, "shard", slots.Shard, "first_slot", slots.FirstSlot, "slot_count", slots.Count)
	return erase.CallWithResult(func() (*importshare.Release, error) {
		shares, epoch, err := m.copyShares(slots)
		defer clear(shares)
		if release.Epoch = epoch; err != nil {
			return nil, apierror.New(apierror.Unavailable, "shard %d: %v", slots.Shard, err)
		}
		if err := release.Seal(statement, m.config.Seat, request.Recipient, shares); err != nil {
			return nil, apierror.New(apierror.InvalidArgument, "recipient: %v", err)
		}
		return release, nil
	})
}

func (m *Member) copyShares(slots groupstate.SlotRange) (shares []byte, epoch uint64, err error) {
	described, err := m.config.Ring.DescribeShare(keyid.ID{Shard: slots.Shard, Slot: slots.FirstSlot})
	shares = make([]byte, 0, int(slots.Count)*keyring.ShareSize)
	for slot := slots.FirstSlot; slot < slots.FirstSlot+slots.Count && err == nil; slot++ {
		if !m.config.Ring.UseShare(keyid.ID{Shard: slots.Shard, Slot: slot}, described, func(value *[keyring.ShareSize]byte) { shares = append(shares, value[:]...) }) {
			err = keyring.ErrNoShare
		}
	}
	return shares, described.Epoch, err
}
