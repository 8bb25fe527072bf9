package simulator

import (
	"crypto/ecdh"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

const (
	// ecdsaTheftChance is the share of the thief's runs that sign with ECDSA.
	ecdsaTheftChance = 0.25
	// garbageSampleChance is the share of the messages of an exchange at which the simulator notes where their sender keeps its halves.
	garbageSampleChance = 0.03
)

// voleTheft is the thief's attack on ECDSA. It reads the signing traffic as if it had every TLS key.
type voleTheft struct {
	// voles is nil in a run without ECDSA.
	voles    *adversary.VOLEs
	ecdsaKey keyid.ID
	// garbage holds a function that copies each object that was once reachable in a process. A copy of its memory still has them, erased or not.
	garbage map[*process]map[memoryAddress]func()
}

// startECDSA creates an ECDSA key, and signs with it for the rest of the run.
func (t *thief) startECDSA() {
	t.voles, t.garbage = adversary.NewVOLEs(t.GetScope()), map[*process]map[memoryAddress]func(){}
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

// RunSetupTheft has 4 members sign with ECDSA, which needs OT setups, and copies 3 of them before or after the key's next refresh.
func RunSetupTheft(test *testing.T, seed uint64, isAfterRefresh bool) *Group {
	t := newThief(newThiefRun(test, seed))
	// Only this function sends requests.
	t.isInjecting = false
	for _, node := range t.Nodes {
		node.Start()
	}
	t.WaitForConvergence(convergenceTimeout)
	t.IsolateSeats(seat.Full.Filter(func(i seat.Index) bool { return i >= seat.Threshold }))
	t.AdvanceTime(settlingTime / 3)
	t.startECDSA()
	t.Nodes[0].RequireSignature(t.ecdsaKey)
	if isAfterRefresh {
		t.Nodes[0].RefreshKey(t.ecdsaKey)
	}
	for _, node := range t.Nodes[:maxExposedCount] {
		t.copyMember(node)
	}
	t.requireKeysAreSecret()
	return t.Group
}

func (t *thief) observeECDSA(sender *Node, receiver seat.Index, message *wire.Message) {
	switch message.Kind {
	case wire.KindRound:
		if share, err := sender.Ring.DescribeShare(t.ecdsaKey); err == nil {
			t.voles.AddRoundMessage(sender.Seat, adversary.EpochID{Shard: t.ecdsaKey.Shard, Epoch: share.Epoch}, message.Payload)
		}
	case wire.KindPairwise:
		if !t.voles.AddPairwiseMessage(sender.Seat, receiver, slices.Clone(message.Payload)) {
			return
		}
		if t.isControlled(sender) {
			t.visitVOLESecrets(sender, reflect.ValueOf(sender.Signing), copyAtOnce)
			return
		}
		if t.garbage[sender.process] == nil {
			t.garbage[sender.process] = map[memoryAddress]func(){}
		}
		noteGarbage := func(address memoryAddress, copySecret func()) { t.garbage[sender.process][address] = copySecret }
		// Every party is noted, which needs no search of the whole memory.
		for _, exchange := range reflect.ValueOf(sender.Signing.Signer.GetProtocol(keyid.ECDSA)).Elem().FieldByName("exchanges").Seq2() {
			t.visitVOLESecrets(sender, exchange.Elem().FieldByName("party"), noteGarbage)
		}
		if t.drawChance(garbageSampleChance) {
			t.visitVOLESecrets(sender, reflect.ValueOf(sender.Signing), noteGarbage)
		}
	}
}

// getPointer also accepts a value that was reached through an unexported field.
func getPointer[T any](value reflect.Value) *T { return (*T)(value.Addr().UnsafePointer()) }

func copyAtOnce(_ memoryAddress, copySecret func()) { copySecret() }

// visitVOLESecrets calls visit for each half of a VOLE, party of a batch and OT setup that root can reach.
// copySecret gives the thief what that memory holds at the time of the call.
func (t *thief) visitVOLESecrets(node *Node, root reflect.Value, visit func(address memoryAddress, copySecret func())) {
	visitMemory(root, func(value reflect.Value) bool {
		var copySecret func()
		switch value.Type() {
		case reflect.TypeFor[vole.Half]():
			copySecret = func() { t.voles.AddSenderHalf(getPointer[vole.Half](value)) }
		case reflect.TypeFor[softspoken.Sender]():
			copySecret = func() { t.voles.AddSenderSetup(node.Seat, *getPointer[softspoken.Sender](value)) }
		case reflect.TypeFor[softspoken.Receiver]():
			copySecret = func() { t.voles.AddReceiverSetup(node.Seat, *getPointer[softspoken.Receiver](value)) }
		case reflect.TypeFor[assisted.Party]():
			batch := *getPointer[assisted.Batch](value.FieldByName("batch"))
			copySecret = func() { t.copyParty(node, batch, value) }
		default:
			if value.Kind() == reflect.Struct && value.Type().String() == "volepool.batch" {
				visit(memoryAddress{value.UnsafeAddr(), value.Type()}, func() { t.copyReceiverHalves(node, value) })
			}
			return false
		}
		visit(memoryAddress{value.UnsafeAddr(), value.Type()}, copySecret)
		return true
	}, map[memoryAddress]bool{})
}

// copyVOLEs takes a member's stock and reserve, its OT setups, and the seeds and keys of its batches.
func (t *thief) copyVOLEs(node *Node) {
	if t.voles != nil {
		t.visitVOLESecrets(node, reflect.ValueOf(node.Signing), copyAtOnce)
		for _, copySecret := range t.garbage[node.process] {
			copySecret()
		}
	}
}

func (t *thief) copyParty(node *Node, batch assisted.Batch, party reflect.Value) {
	for _, key := range getPointer[[seat.Count][32]byte](party.FieldByName("channelKeys")) {
		t.voles.AddChannelKey(key)
	}
	t.voles.AddParty(node.Seat, batch, *getPointer[[10][32]byte](party.FieldByName("senderSeeds")), *getPointer[*ecdh.PrivateKey](party.FieldByName("offerKey")))
}

// copyReceiverHalves takes the names from the batch, because no message has a public image of a receiver's factor.
func (t *thief) copyReceiverHalves(node *Node, batch reflect.Value) {
	origin := batch.FieldByName("origin").Elem()
	for index, half := range *getPointer[[]vole.Half](batch.FieldByName("halves")) {
		if *getPointer[seat.Index](origin.FieldByName("Receiver")) == node.Seat && half.Factors[0].IsZero() == 0 {
			t.voles.AddReceiverHalf(wire.VOLEID{Exchange: origin.FieldByName("ID").Uint(), Index: batch.FieldByName("firstIndex").Uint() + uint64(index)})
		}
	}
}

// requireVOLEsAddNothing requires that the thief unmasks a signer only in an epoch whose share it has anyway.
// That is stricter than the rank test: a share also needs the signer's 5 other VOLEs, and a key needs 4 shares.
func (t *thief) requireVOLEsAddNothing() {
	if t.voles == nil {
		return
	}
	for _, opening := range t.voles.ListUnmaskedOpenings() {
		t.CountMark("theft: ECDSA signer unmasked")
		t.CountMark("theft: ECDSA " + opening.Role + " unmasked by " + string(opening.Origin))
		if epochs := t.secrets.ListEpochs(opening.Signer, opening.Epoch.Shard); !slices.Contains(epochs, opening.Epoch.Epoch) {
			t.checker.reportViolation("P7: a stolen VOLE from %s unmasks seat %d as the %s in epoch %d, and the thief has only its shares of epochs %v",
				opening.Origin, opening.Signer, opening.Role, opening.Epoch.Epoch, epochs)
		}
	}
}
