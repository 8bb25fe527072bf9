package simulator

import (
	"reflect"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

const (
	// ecdsaTheftChance is the share of the thief's runs that sign with ECDSA.
	ecdsaTheftChance = 0.25
	// garbageSampleChance is the share of the messages of a batch at which the simulator notes where their sender keeps its secrets.
	garbageSampleChance = 0.03
)

// voleTheft is the thief's attack on ECDSA. It reads the signing traffic as if it had every TLS key.
type voleTheft struct {
	// voles is nil in a run without ECDSA.
	voles    *adversary.VOLEs
	ecdsaKey keyid.ID
	// garbage holds objects that were once reachable in a process. A copy of its memory still has them, erased or not.
	garbage map[*process]map[memoryAddress]reflect.Value
}

// startECDSA creates an ECDSA key, and signs with it for the rest of the run.
func (t *thief) startECDSA() {
	t.voles, t.garbage = adversary.NewVOLEs(t.GetScope()), map[*process]map[memoryAddress]reflect.Value{}
	t.ecdsaKey = t.Nodes[0].CreateKeys(keyid.ECDSA, 1)[0].ID
	t.Intercept = func(packet *Packet) bool {
		var message wire.Message
		if packet.IsSigning && message.Decode(packet.Payload) && message.Scheme == keyid.ECDSA {
			t.observeECDSA(packet.From, packet.To.Seat, &message)
		}
		return true
	}
	t.repeatWhileInjecting(8*time.Second, func() { t.sendRequest(seat.Full, t.NewSignRequest(t.ecdsaKey)) })
}

func (t *thief) observeECDSA(sender *Node, receiver seat.Index, message *wire.Message) {
	switch message.Kind {
	case wire.KindRound:
		if share, err := sender.Ring.DescribeShare(t.ecdsaKey); err == nil {
			t.voles.AddRoundMessage(sender.Seat, adversary.EpochID{Shard: t.ecdsaKey.Shard, Epoch: share.Epoch}, message.Payload)
		}
	case wire.KindPairwise:
		switch hasChannelKeys := t.voles.AddPairwiseMessage(sender.Seat, receiver, slices.Clone(message.Payload)); {
		case hasChannelKeys && t.isControlled(sender):
			t.visitVOLESecrets(sender, t.copyVOLESecret)
		case hasChannelKeys && t.drawChance(garbageSampleChance):
			if t.garbage[sender.process] == nil {
				t.garbage[sender.process] = map[memoryAddress]reflect.Value{}
			}
			t.visitVOLESecrets(sender, func(value reflect.Value) {
				t.garbage[sender.process][memoryAddress{value.UnsafeAddr(), value.Type()}] = value
			})
		}
	}
}

// visitVOLESecrets calls visit for each half of a VOLE and each party of a batch that the signing service can reach.
func (t *thief) visitVOLESecrets(node *Node, visit func(reflect.Value)) {
	visitMemory(reflect.ValueOf(node.Signing), func(value reflect.Value) bool {
		isSecret := value.Type() == reflect.TypeFor[vole.Half]() || value.Type() == reflect.TypeFor[assisted.Party]()
		if isSecret {
			visit(value)
		}
		return isSecret
	}, map[memoryAddress]bool{})
}

// copyVOLEs takes a member's stock, its reserve and the channel keys of its batches.
func (t *thief) copyVOLEs(node *Node) {
	if t.voles != nil {
		t.visitVOLESecrets(node, t.copyVOLESecret)
		for _, value := range t.garbage[node.process] {
			t.copyVOLESecret(value)
		}
	}
}

func (t *thief) copyVOLESecret(value reflect.Value) {
	if value.Type() == reflect.TypeFor[vole.Half]() {
		t.voles.AddHalf((*vole.Half)(value.Addr().UnsafePointer()))
		return
	}
	visitMemory(value, func(field reflect.Value) bool {
		if field.Type() == reflect.TypeFor[[32]byte]() {
			t.voles.AddChannelKey([32]byte(readBytes(field)))
		}
		return false
	}, map[memoryAddress]bool{})
}

// requireVOLEsAddNothing requires that the thief unmasks a signer only in an epoch whose share it has anyway.
// That is stricter than the rank test: a share also needs the signer's 5 other VOLEs, and a key needs 4 shares.
func (t *thief) requireVOLEsAddNothing() {
	if t.voles == nil {
		return
	}
	openings, derivedCount := t.voles.ListUnmaskedOpenings()
	for _, opening := range openings {
		t.CountMark("theft: ECDSA signer unmasked")
		if epochs := t.secrets.ListEpochs(opening.Signer, opening.Epoch.Shard); !slices.Contains(epochs, opening.Epoch.Epoch) {
			t.checker.reportViolation("P7: a stolen VOLE unmasks seat %d in epoch %d, and the thief has only its shares of epochs %v", opening.Signer, opening.Epoch.Epoch, epochs)
		}
	}
	if derivedCount > 0 {
		t.CountMark("theft: VOLE derived from recorded traffic")
	}
}
