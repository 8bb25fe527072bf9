package apitest

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/ownership"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Group stands in for the log of one group.
type Group struct {
	number uint16
	nodes  []*Node

	mutex      sync.Mutex
	memberKeys [seat.Count]ed25519.PrivateKey
	roster     roster.Roster
	links      []roster.Link
	// shards has one shard per curve, whose number is the curve's ID.
	shards   map[curve.ID]*keyring.ShardKeys
	capacity int
	outcomes map[string]outcome
}

// outcome is the recorded answer to a batch of a request ID, at any step. Without keys, a creation continues at route.NextGroup.
type outcome struct {
	parameters string
	keys       []keyid.ID
	route      auth.Route
}

func newGroup(number uint16) *Group {
	g := &Group{number: number, capacity: ShardSize, shards: map[curve.ID]*keyring.ShardKeys{}, outcomes: map[string]outcome{}}
	for i := range g.memberKeys {
		g.memberKeys[i] = DeriveKey(fmt.Sprint("member", number, i))
		g.roster.Keys[i] = roster.GetPublicKey(g.memberKeys[i])
	}
	for _, id := range []curve.ID{curve.Ed25519, curve.Secp256k1} {
		g.shards[id] = &keyring.ShardKeys{Group: number, Shard: uint32(id), Curve: id, ChainSeed: [32]byte{byte(number), 1}}
	}
	return g
}

// SetCapacity sets the number of slots per curve.
func (g *Group) SetCapacity(slotCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.capacity = slotCount
}

// GetMemberKey returns the current member key of a seat.
func (g *Group) GetMemberKey(index seat.Index) ed25519.PrivateKey {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.memberKeys[index]
}

// CountKeys returns the number of assigned slots.
func (g *Group) CountKeys() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.shards[curve.Ed25519].Slots.Len() + g.shards[curve.Secp256k1].Slots.Len()
}

// CompleteDeletions ends the delay of every pending deletion.
func (g *Group) CompleteDeletions() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, shard := range g.shards {
		for index, slot := range shard.Slots.All() {
			if slot.State == keyring.KeyPendingDeletion {
				slot.State = keyring.KeyDeleted
				shard.Slots = shard.Slots.Replace(map[int]keyring.Slot{index: slot})
			}
		}
	}
	g.publishKeys()
}

// RotateMemberKey gives a seat a new member key, and returns the replaced one.
func (g *Group) RotateMemberKey(index seat.Index) ed25519.PrivateKey {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	replaced, next := g.memberKeys[index], DeriveKey(fmt.Sprint("rotated", g.number, g.roster.Version))
	g.roster.Version++
	g.roster.Keys[index] = roster.GetPublicKey(next)
	certificate := roster.Certificate{Position: roster.Position{Index: g.roster.Version, RosterDigest: g.roster.ComputeDigest()}}
	digest := certificate.Position.ComputeDigest(roster.Scope{ClusterID: ClusterID, Group: g.number})
	for i := range seat.Threshold {
		certificate.Signatures[i] = ed25519.Sign(g.memberKeys[i], digest[:])
	}
	g.memberKeys[index], g.links = next, append(g.links, roster.Link{Roster: g.roster, Certificate: certificate})
	return replaced
}

func (g *Group) publishKeys() {
	for _, shard := range g.shards {
		snapshot := *shard
		snapshot.PublicKeys = slices.Clone(shard.PublicKeys)
		for _, node := range g.nodes {
			if !node.faults.IsLagging {
				node.ring.SetKeys(&snapshot)
			}
		}
	}
}

// getStatus describes a group that generates no keys.
func (g *Group) getStatus() member.Status {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return member.Status{
		ShardCount: groupstate.MaxShardCount, IsFull: true,
		SpareEd25519Keys: max(g.capacity-g.shards[curve.Ed25519].Slots.Len(), 0), SpareSecp256k1Keys: max(g.capacity-g.shards[curve.Secp256k1].Slots.Len(), 0),
	}
}

func (g *Group) applyRequest(request *auth.Request) (reply member.Reply, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := request.CheckRole(g.nodes[0].GetTopology().Topology); err != nil {
		return reply, apierror.SetOutcome(err, apierror.OutcomeRejected)
	}
	route := request.GetRoute()
	key := fmt.Sprint(request.RequestID, " ", route.BatchIndex)
	parameters := fmt.Sprint(request.Operation, request.KeyID, request.Scheme, request.Count, string(request.Owner), request.DeletionDelayMS)
	recorded, isRepeated := g.outcomes[key]
	if !isRepeated {
		recorded = outcome{parameters: parameters, route: route}
		if request.Operation != auth.CreateKey {
			recorded.keys, err = []keyid.ID{request.KeyID}, g.updateKey(request)
		} else if route.NextGroup == g.number {
			recorded.keys, err = g.createKeys(request, request.CountBatchKeys(route.BatchIndex, route.BatchSize))
		}
		if err != nil {
			return reply, apierror.SetOutcome(err, apierror.OutcomeRejected)
		}
		g.outcomes[key] = recorded
		g.publishKeys()
	}
	if recorded.parameters != parameters {
		return reply, apierror.New(apierror.Conflict, "the request ID was used with another body").WithOutcome(apierror.OutcomeRejected)
	}
	reply = member.Reply{BatchSize: recorded.route.BatchSize, NextGroup: recorded.route.NextGroup}
	for _, id := range recorded.keys {
		reply.Keys = append(reply.Keys, g.shards[id.Scheme.GetCurve()].GetKey(int(id.Slot)))
	}
	return reply, nil
}

func (g *Group) createKeys(request *auth.Request, keyCount int) (ids []keyid.ID, err error) {
	shard := g.shards[request.Scheme.GetCurve()]
	if shard.Slots.Len()+keyCount > g.capacity {
		return nil, apierror.New(apierror.NoCapacity, "the group has no free slot")
	}
	for range keyCount {
		slot := shard.Slots.Len()
		shard.PublicKeys = append(shard.PublicKeys, derivePublicKey(keyid.ID{Group: g.number, Slot: uint16(slot), Scheme: request.Scheme})...)
		shard.Slots = shard.Slots.Append(keyring.Slot{Scheme: request.Scheme, Owner: request.Owner}, 1)
		ids = append(ids, shard.GetKey(slot).ID)
	}
	return ids, nil
}

func (g *Group) updateKey(request *auth.Request) error {
	shard := g.shards[request.KeyID.Scheme.GetCurve()]
	if _, err := shard.FindKey(request.KeyID); err != nil {
		return apierror.New(apierror.KeyNotFound, "no key has the ID %v", request.KeyID)
	}
	slot := shard.Slots.Get(int(request.KeyID.Slot))
	if err := cmp.Or(ownership.VerifyOwner(request, ClusterID, slot.Owner), ownership.VerifyNewOwner(request, g.nodes[0].GetTopology().Topology, slot.Owner)); err != nil {
		return err
	}
	switch request.Operation {
	case auth.RefreshKey:
		shard.Epoch++
	case auth.DisableKey, auth.CancelDeletion:
		slot.State, slot.DeleteAtMS = keyring.KeyDisabled, 0
	case auth.EnableKey:
		slot.State = keyring.KeyEnabled
	case auth.ScheduleDeletion:
		slot.State, slot.DeleteAtMS = keyring.KeyPendingDeletion, time.Now().UnixMilli()+request.DeletionDelayMS
	case auth.SetOwner:
		slot.Owner = request.Owner
	}
	shard.Slots = shard.Slots.Replace(map[int]keyring.Slot{int(request.KeyID.Slot): slot})
	return nil
}
