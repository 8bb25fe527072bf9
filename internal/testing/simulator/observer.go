package simulator

import (
	"crypto/ed25519"
	"crypto/rand"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

// observer receives what the checker decodes. Each function may be nil, and must not modify its arguments.
type observer struct {
	// onMessage sees each control message before the network can alter it, even if its receiver is down.
	onMessage func(sender *Node, receiver seat.Index, message *member.Message)
	// onRecord sees each record that has taken effect, with the update keys of its shard before it.
	onRecord func(record *groupstate.Record, standingKeys [seat.Count]upke.PublicKey)
	// onShardFile sees the content of each shard file that a node writes.
	onShardFile func(node *Node, number uint32, stored *shardstore.Shard)
}

// RecordTranscript returns a transcript that receives all later exchanges. Call it before the nodes start.
func (g *Group) RecordTranscript() *adversary.Transcript {
	transcript := adversary.NewTranscript(g.GetCertifiedState)
	g.checker.onRecord = transcript.AddRecord
	g.checker.onMessage = func(sender *Node, receiver seat.Index, message *member.Message) {
		transcript.AddMessage(sender.Seat, receiver, message)
	}
	return transcript
}

// applyObservedEntry applies an entry to the checker's state.
func (c *checker) applyObservedEntry(data []byte, logHash [32]byte) groupstate.Effects {
	if c.onRecord == nil {
		return c.applier.ApplyEntry(data, logHash)
	}
	standingKeys := map[uint32][seat.Count]upke.PublicKey{}
	for number, shard := range c.state.Shards {
		standingKeys[uint32(number)] = shard.UpdateKeys
	}
	effects := c.applier.ApplyEntry(data, logHash)
	if record := effects.Record; record != nil {
		c.onRecord(record, standingKeys[record.Plan.Subject.Shard])
	}
	return effects
}

// ForgeMessage delivers a message in the name of sender, from a holder of memberKey.
func (g *Group) ForgeMessage(sender, receiver *Node, memberKey ed25519.PrivateKey, message member.Message) {
	message.Format, message.TopologyVersion, message.OrderDigest = member.WireFormat, g.Topology.Version, g.Topology.OrderDigest
	message.RecoverySerial = g.Topology.Groups[0].Recovery.Serial
	packet := Packet{From: sender, To: receiver, ProvenKeys: []roster.Key{roster.GetPublicKey(memberKey)}}
	packet.SetMessage(&message)
	g.DeliverPacket(packet)
}

// SealRandomSeeds returns a well-formed ciphertext of an exchange, with the wrong seeds.
func (g *Group) SealRandomSeeds(purpose string, plan *groupstate.Plan, sender, recipient seat.Index) []byte {
	plaintext := make([]byte, len(sharing.Seed{})*len(plan.Subject.ListSharedSeeds(sender, recipient)))
	_, _ = rand.Read(plaintext) // It never fails.
	sealed, err := upke.Seal(g.checker.state.GetRecipientKey(plan, recipient), adversary.BuildContext(purpose, g.GetScope(), plan, sender, recipient), plaintext)
	g.requireNoError(err)
	return sealed
}

func (n *Node) openKeystore(disk *memfs.FS) keystore.Keystore {
	keys, err := keystore.Open(disk, KeystoreDirectory, keystore.Options{})
	n.group.requireNoError(err)
	return keys
}
