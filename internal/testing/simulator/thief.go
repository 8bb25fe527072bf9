package simulator

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/upke"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator/adversary"
)

const (
	// windowUpdateInterval is below the time for which a rotation keeps both member keys.
	windowUpdateInterval = 100 * time.Millisecond
	rankTestInterval     = 20 * time.Second
)

// thief copies and corrupts members within the threat model, and reads all traffic.
// window.go decides what the model allows, impersonation.go uses the stolen member
// keys, deviations.go acts for the corrupt members, voletheft.go attacks ECDSA, and package adversary does the algebra.
type thief struct {
	*run
	strategy
	window
	impersonation
	corruption
	voleTheft
	transcript *adversary.Transcript
	secrets    *adversary.Adversary
	memberKeys map[roster.Key]ed25519.PrivateKey
	// visited holds the seats that were ever copied.
	visited seat.Set
	// removedUntil holds the end of each member's last absence.
	removedUntil [seat.Count]time.Duration
	// exchangeTask, unless it is nil, runs at the next invitation or plan.
	exchangeTask func()
}

// strategy biases a seed's random choices. Most attacks need several of them to agree.
type strategy struct {
	// corruptCount is the number of members that the thief corrupts. It only copies the others.
	corruptCount int
	// leaderChance is the probability that it corrupts the leader, if the model allows that.
	leaderChance    float64
	corruptionTimes []time.Duration
	// firstFaults holds the faults of which one occurs at the start.
	firstFaults []func(*thief)
	// copiesAfterRefresh delays the first copy until the next record.
	copiesAfterRefresh bool
}

var (
	wholeRun   = []time.Duration{10 * thiefRefreshInterval}
	strategies = []strategy{
		{firstFaults: []func(*thief){nil, (*thief).removeMembers, (*thief).interruptKeygen}},
		{corruptCount: 1, leaderChance: 1, corruptionTimes: wholeRun, firstFaults: []func(*thief){nil, (*thief).loseData}},
		{corruptCount: 2, corruptionTimes: wholeRun, firstFaults: []func(*thief){(*thief).leaveFourMembers}, copiesAfterRefresh: true},
		{corruptCount: seat.Count, leaderChance: 0.5, corruptionTimes: []time.Duration{time.Second, 10 * time.Second, thiefRefreshInterval / 2}, firstFaults: []func(*thief){nil, (*thief).removeMembers, (*thief).loseData}},
	}
)

// newThief returns a thief that only records. The nodes must not have started.
func newThief(r *run) *thief {
	t := &thief{run: r, transcript: r.RecordTranscript(), memberKeys: map[roster.Key]ed25519.PrivateKey{}}
	t.secrets = adversary.New(t.transcript)
	r.checker.observer = observer{onMessage: t.observeMessage, onRecord: t.observeRecord, onShardFile: func(node *Node, number uint32, stored *shardstore.Shard) {
		if t.isControlled(node) {
			t.secrets.AddShard(node.Seat, number, stored)
		}
	}}
	return t
}

// startTheft draws the thief's strategy and starts its tasks.
func (t *thief) startTheft() {
	t.strategy, t.updatedAt = drawElement(t.run, strategies), t.now
	for index, node := range t.Nodes {
		t.exposures[index].process = node.process
	}
	t.startCorruption()
	t.startImpersonation()
	var update func()
	update = func() {
		t.updateWindow()
		for _, node := range t.listControlledNodes() {
			if slices.ContainsFunc(node.provenKeys, func(key roster.Key) bool { return t.memberKeys[key] == nil }) {
				t.copyMemberKeys(node)
			}
		}
		t.ScheduleTask(windowUpdateInterval, update)
	}
	update()
	for range min(t.corruptCount, maxExposedCount-1) {
		t.copyOrCorruptMember()
	}
	if fault := drawElement(t.run, t.firstFaults); fault != nil {
		fault(t)
	}
	t.repeatWhileInjecting(drawElement(t.run, []time.Duration{500 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second}), t.planCopy)
	t.repeatWhileInjecting(rankTestInterval, t.requireKeysAreSecret)
}

func (r *run) repeatWhileInjecting(meanInterval time.Duration, task func()) {
	r.repeatTask(meanInterval, func() {
		if r.isInjecting {
			task()
		}
	})
}

func (t *thief) observeMessage(sender *Node, receiver seat.Index, message *member.Message) {
	t.transcript.AddMessage(sender.Seat, receiver, message)
	t.observeRepairResponse(sender.Seat, message.RepairResponse)
	t.observeForCorruption(sender, message)
	if request := message.ExchangeRequest; request != nil && t.exchangeTask != nil && t.drawChance(0.2) {
		t.scheduleStep(0, t.exchangeTask)
		t.exchangeTask = nil
	}
}

func (t *thief) observeRecord(record *groupstate.Record, standingKeys [seat.Count]upke.PublicKey) {
	t.transcript.AddRecord(record, standingKeys)
	t.copiesAfterRefresh = false
	t.observeHealing(record)
	t.observeRogueRecord(record)
	t.requireHonestHolders(record)
}

// runAtRandomStep runs task now, or during the next exchange, which a random time would rarely hit.
func (t *thief) runAtRandomStep(exchangeChance float64, task func()) {
	if previous := t.exchangeTask; !t.drawChance(exchangeChance) {
		task()
	} else if t.exchangeTask = task; previous != nil {
		t.exchangeTask = func() { previous(); task() }
	}
}

// planCopy moves to a further member as soon as the model allows it. A second copy of a member that counts would delay that.
func (t *thief) planCopy() {
	if t.getExposed().GetSize() < maxExposedCount && !t.copiesAfterRefresh {
		t.runAtRandomStep(0.1, t.copyOrCorruptMember)
	}
}

func (t *thief) copyOrCorruptMember() {
	t.updateWindow()
	candidates := (seat.Full &^ t.getExposed()).Filter(t.canExpose)
	// The copy of an absent member counts for long.
	for _, avoided := range []seat.Set{t.visited, t.getAbsent()} {
		if candidates&^avoided != 0 && t.drawChance(0.85) {
			candidates &^= avoided
		}
	}
	switch leader := t.GetLeader(); {
	case candidates == 0:
	case t.everCorrupt.GetSize() == t.corruptCount:
		t.copyMember(t.drawNode(candidates))
	case leader == nil || !candidates.Has(leader.Seat):
		t.corruptMember(t.drawNode(candidates))
	case candidates.GetSize() == 1 || t.drawChance(t.leaderChance):
		t.corruptMember(leader)
	default:
		t.corruptMember(t.drawNode(candidates.Without(leader.Seat)))
	}
}

// copyMember takes every secret from a member's disks, keystore and memory.
func (t *thief) copyMember(node *Node) {
	t.Logf("THEFT copy of seat %d at window time %s; seats %v count", node.Seat, t.clock, t.getExposed())
	t.CountMark("theft: copy")
	if t.visited = t.visited.With(node.Seat); t.visited.GetSize() > maxExposedCount {
		t.CountMark("theft: more than 3 members copied")
	}
	t.exposeSeat(node.Seat)
	t.copyMemberKeys(node)
	// The file of the next shard holds the update key that was offered for its generation.
	for number := range uint32(len(t.checker.state.Shards) + 1) {
		if stored, err := node.ReadShard(number); err == nil {
			t.secrets.AddShard(node.Seat, number, stored)
		}
	}
	visitMemory(reflect.ValueOf(node.Member), t.copySecret, map[memoryAddress]bool{})
	t.copyVOLEs(node)
}

func (t *thief) copyMemberKeys(node *Node) {
	keys := node.Keystore
	if keys == nil {
		keys = node.openKeystore(node.Disk.Clone())
	}
	current, pending := keys.GetMemberKeys()
	t.addMemberKey(current)
	t.addMemberKey(pending)
}

func (t *thief) addMemberKey(key ed25519.PrivateKey) {
	if len(key) == ed25519.PrivateKeySize {
		t.memberKeys[roster.GetPublicKey(key)] = key
	}
}

// copySecret keeps a value from a member's memory if its type is that of a secret, and reports whether it is.
// A protocol with a new kind of secret adds its type here, and what the secret gives in package adversary.
func (t *thief) copySecret(value reflect.Value) bool {
	switch value.Type() {
	case reflect.TypeFor[ed25519.PrivateKey]():
		t.addMemberKey(readBytes(value))
	case reflect.TypeFor[upke.PrivateKey]():
		t.secrets.AddKey(upke.PrivateKey(readBytes(value)))
	case reflect.TypeFor[sharing.Seed]():
		if seed := sharing.Seed(readBytes(value)); seed != (sharing.Seed{}) {
			t.CountMark("theft: seed in memory")
			t.secrets.AddSeed(seed)
		}
	default:
		return false
	}
	return true
}

// requireKeysAreSecret runs the rank test on every shard.
func (t *thief) requireKeysAreSecret() {
	t.secrets.DeriveSecrets()
	t.requireVOLEsAddNothing()
	for number := range uint32(len(t.checker.state.Shards)) {
		if count := t.secrets.CountRebuiltKeys(number); count > 0 {
			var epochs [seat.Count][]uint64
			for index := range seat.Full.All() {
				epochs[index] = t.secrets.ListEpochs(index, number)
			}
			t.checker.reportViolation("P7: the thief has rebuilt %d private keys of shard %d; it has the shares of these epochs, by seat: %v", count, number, epochs)
		}
	}
}

// listControlledNodes returns the machines that the thief runs: the corrupt members and its own copies.
func (t *thief) listControlledNodes() []*Node { return slices.Concat(t.corruptNodes, t.clones) }

func (t *thief) isControlled(node *Node) bool {
	return t.isCorrupt(node) || slices.Contains(t.clones, node)
}
