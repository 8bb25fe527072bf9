package member

import (
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
)

// host implements the Host interfaces of grouplog, exchange and repair.
type host struct{ m *Member }

func (h host) GetUptime() time.Duration    { return h.m.getUptime() }
func (h host) GetClockMS() int64           { return h.m.getClockMS() }
func (h host) GetState() *groupstate.State { return h.m.state }
func (h host) GetReachable() seat.Set      { return h.m.authority.getIntactPeers() }
func (h host) GetUnstable() seat.Set       { return h.m.peers.getUnstable(h.m.getLiveSeats()) }
func (h host) GetLiveSeats() seat.Set      { return h.m.getLiveSeats() }

func (h host) IsBetterConnected(candidate, leader seat.Index) bool {
	return h.m.isBetterConnected(candidate, leader)
}

func (h host) GetStableHolders(shard uint32) seat.Set {
	return h.m.filterHolders(h.GetLiveSeats()&^h.GetUnstable(), shard)
}

func (h host) GetRequiredHolders(shard uint32) seat.Set {
	if h.m.leadership.scheduler.IsDisputed(h.GetUptime()) {
		return h.m.filterHolders(h.GetLiveSeats(), shard)
	}
	return h.GetStableHolders(shard)
}

func (h host) HasForeignOrder(data []byte) bool {
	entry, _ := migration.DecodeEntry(data) // A malformed entry is empty.
	return slices.ContainsFunc(entry.Commands, func(command groupstate.Command) bool {
		if len(command.Topology) == 0 {
			return false
		}
		signed, err := topology.Parse(command.Topology, h.m.config.OperatorKey)
		switch {
		case err != nil:
			return false
		// The member's topology may have advanced past the entry's handover since the leader proposed it.
		case !h.m.topology.HasOperatorsOf(signed) && signed.CheckHandoverBinding(h.m.topology.Authority) != nil,
			!h.m.topology.Succeeds(signed) && signed.CheckContinuity(h.m.topology.Topology) != nil:
			return true
		case command.IsKeyRecovery():
			return len(entry.Commands) > 1 || !h.m.hasOwnKeyRecovery(signed.Topology)
		}
		return h.m.findForeignReplacements(signed.Topology) != 0
	})
}

func (h host) GetBootIDs() (bootIDs [seat.Count]uint64) {
	for i := range bootIDs {
		bootIDs[i] = h.m.peers.rows[i].bootID
	}
	bootIDs[h.m.config.Seat] = h.m.bootID
	return bootIDs
}

func (h host) SignWith(key roster.Key, digest [32]byte) []byte {
	return h.m.keys.SignDigest(key, digest)
}
func (h host) SignAsMember(digest [32]byte) []byte { return h.m.signAsMember(digest) }

func (h host) OfferUpdateKey(subject groupstate.Subject) (upke.PublicKey, error) {
	// Only a recovery order leaves shares of a shard that the log lacks.
	if subject.IsKeygen() && h.m.topology.getRecovery().Serial > 0 {
		if err := h.m.shareStore.CheckUnknownShard(); err != nil {
			return upke.PublicKey{}, err
		}
	}
	// Until then, the log may still get the record of the shard file.
	if subject.IsKeygen() && h.m.IsProven() && !h.m.hasUnloggedRecovery() && h.m.state.CheckSubject(subject) == nil {
		h.m.shareStore.ArchiveUnknownShard()
	}
	return h.m.shareStore.OfferUpdateKey(subject)
}

func (h host) LoadShard(subject groupstate.Subject) (*shardstore.Shard, error) {
	return h.m.shareStore.LoadShard(subject)
}

func (h host) SendLogMessage(to seat.Index, message *grouplog.Message) {
	// A check makes its receiver wait for this member at the next certificate, so a process that may end before it votes sends none.
	if h.m.authority.mayReceiveLog(to) && (message.Check == nil || !h.m.isAwaitingConfirmation()) {
		h.m.sendMessage(to, &Message{Log: message})
	}
}

func (h host) SendExchangeRequest(to seat.Index, request *exchange.Request) {
	h.m.sendMessage(to, &Message{ExchangeRequest: request})
}

func (h host) SendRepairRequest(to seat.Index, request *repair.Request) {
	h.m.sendMessage(to, &Message{RepairRequest: request})
}
