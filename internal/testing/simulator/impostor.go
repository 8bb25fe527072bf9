package simulator

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// impostor takes part in one refresh for a member whose member key and shares the thief
// has, and offers the thief's update key. It implements exchange.ParticipantHost.
type impostor struct {
	*thief
	participant exchange.Participant
	secrets     shardstore.Shard
}

type impostorID struct {
	attempt [16]byte
	seat    seat.Index
}

// divertExchangeRequest reports whether an impostor has answered a request, which the real member then does not get.
func (t *thief) divertExchangeRequest(packet *Packet, request *exchange.Request) bool {
	id := impostorID{request.Attempt, packet.To.Seat}
	key := t.memberKeys[t.checker.state.Roster.Keys[id.seat]]
	if key == nil || t.isControlled(packet.To) {
		return false
	}
	if subject := request.Subject; subject != nil && t.impostors[id] == nil && t.checker.state.CheckSubject(*subject) == nil {
		// The real member cannot apply the record.
		if shares := t.secrets.GetShares(adversary.EpochID{Shard: subject.Shard, Epoch: subject.Epoch}, id.seat); shares != nil && t.degradeSeat(id.seat) {
			t.Logf("THEFT answers the invitation of seat %d for shard %d", id.seat, subject.Shard)
			t.CountMark("theft: invitation answered")
			added := &impostor{thief: t, secrets: shardstore.Shard{Epoch: subject.Epoch, Shares: shares, OfferedKey: upke.GenerateKey()}}
			added.participant = exchange.Participant{Seat: id.seat, Host: added}
			t.impostors[id], t.hasTakenOver = added, true
			t.secrets.AddKey(added.secrets.OfferedKey)
		}
	}
	if t.impostors[id] == nil {
		return false
	}
	// An error comes with a refusal.
	if response, _ := t.impostors[id].participant.HandleRequest(packet.DecodeMessage().ExchangeRequest); response != nil {
		t.ForgeMessage(packet.To, packet.From, key, member.Message{ExchangeResponse: response})
	}
	return true
}

func (i *impostor) GetState() *groupstate.State      { return i.checker.state }
func (i *impostor) GetStableHolders(uint32) seat.Set { return 0 }
func (i *impostor) GetClockMS() int64                { return i.GetWallTime().UnixMilli() }

func (i *impostor) OfferUpdateKey(groupstate.Subject) (upke.PublicKey, error) {
	return upke.PrivateKey(i.secrets.OfferedKey).GetPublicKey(), nil
}

func (i *impostor) LoadShard(groupstate.Subject) (*shardstore.Shard, error) {
	secrets := i.secrets
	secrets.Shares = slices.Clone(secrets.Shares)
	return &secrets, nil
}

func (i *impostor) SignAsMember(digest [32]byte) []byte {
	return signDigest(i.memberKeys[i.checker.state.Roster.Keys[i.participant.Seat]], digest)
}
