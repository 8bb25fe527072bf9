package simulator

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/eventloop"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus/advice"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/ecdsa"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/schnorr"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memfs"
	"github.com/dilmun-keyvault/dilmun/internal/testing/memkv"
)

// maxBusyFlushCount bounds the flushes that report more work in a row.
const maxBusyFlushCount = 10_000

// Node is one machine. It wires the member and the signing service as package node does.
type Node struct {
	Seat seat.Index
	// Disk holds the keystore and the data directory. Inject faults through it: the
	// node crashes after a power loss, and reopens its stores after an I/O error.
	Disk *memfs.FS
	// ClockOffset is the error of the wall clock. Signing reads it only at Start.
	ClockOffset time.Duration
	// MaxFlushDelay bounds the time from an input to the next Flush. Inputs in between share it.
	MaxFlushDelay time.Duration
	// GetFreeBytes is the free space that the member sees. Disk has no capacity.
	GetFreeBytes func() int64
	// TaskDelay is the time that each background task of the member takes. Zero selects a short one.
	TaskDelay time.Duration
	// OnKeyChanges is passed to the member at each start.
	OnKeyChanges func(logIndex uint64, changes []groupstate.KeyChange, isReplay bool)

	// Ring and Signing are nil unless the node runs.
	Ring    *keyring.Ring
	Signing *signing.Service
	// Member and Keystore are also nil while the stores are closed after an error.
	// Call ScheduleFlush after a direct call that changes Member.
	Member   *member.Member
	Keystore keystore.Keystore
	// StorageError is the last error of member.Open or Flush.
	StorageError error

	isDiskStalled bool

	group      *Group
	process    *process
	store      kv.Store
	witness    startup.MemoryWitness
	topology   *topology.Signed
	provenKeys []roster.Key
	audit      diskAudit

	shardIdentity []byte
}

func (g *Group) addMachine(index seat.Index) *Node {
	node := &Node{Seat: index, group: g, MaxFlushDelay: time.Millisecond, GetFreeBytes: func() int64 { return math.MaxInt64 }, shardIdentity: []byte{byte(index)}}
	g.machines[index] = append(g.machines[index], node)
	return node
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.process != nil }

// Start boots the node with the operator's latest topology, unless it is running.
func (n *Node) Start() { n.StartWithTopology(n.group.Topology) }

// StartWithTopology is Start with another topology file.
func (n *Node) StartWithTopology(signed *topology.Signed) {
	if n.IsRunning() {
		return
	}
	n.group.Logf("seat %d: start", n.Seat)
	p := &process{node: n, startedAt: n.group.now, initialClockOffset: n.ClockOffset}
	n.process, n.topology, n.provenKeys, n.Ring = p, signed, nil, keyring.New()
	n.Signing = signing.New(signing.Config{
		Seat: n.Seat, Ring: n.Ring, Scheduler: p, Send: p.sendSigning, Audit: p.chargeShare, Logger: slog.New(markHandler{n}),
		GetTopology: func() *topology.Topology { return n.topology.Topology },
	}, schnorr.Register, ecdsa.Register)
	p.loop = eventloop.New(eventloop.Config{
		GetUptime: p.GetUptime, OnFailure: p.handleStorageError, ReopenInterval: eventloop.ReopenInterval,
		OpenMember: func() (eventloop.Member, error) {
			err := n.openMember()
			return n.Member, err
		},
	})
	p.runTask(p.runIteration)
}

// Kill ends the process. Its unsynced writes stay in the cache. Faults that are
// scheduled on Disk afterwards apply to the next process.
func (n *Node) Kill() {
	p := n.process
	if p == nil {
		return
	}
	n.group.Logf("seat %d: stop", n.Seat)
	n.process, n.Ring, n.Signing, n.Member, n.Keystore, n.store = nil, nil, nil, nil, nil, nil
	n.Disk.Restart()
	for _, call := range p.calls {
		call.finishCall(errConnectionLost)
	}
}

// Reboot ends the process and the witness. No write is lost.
func (n *Node) Reboot() {
	n.Kill()
	n.witness = startup.MemoryWitness{}
}

// CutPower is a Reboot that keeps, loses or tears each unsynced block.
func (n *Node) CutPower() {
	n.Disk.CutPower()
	n.Disk.Restart()
	n.Reboot()
}

// Pause suspends the process. Its messages and timers wait until Resume.
func (n *Node) Pause() {
	if n.IsRunning() {
		n.process.isPaused = true
	}
}

// Resume continues a paused process.
func (n *Node) Resume() {
	if p := n.process; p != nil {
		for _, task := range p.backlog {
			p.AfterFunc(0, task)
		}
		p.isPaused, p.backlog = false, nil
	}
}

// StallDisk is a Pause for duration in which the node's connections stay open.
func (n *Node) StallDisk(duration time.Duration) {
	n.Pause()
	n.isDiskStalled = true
	n.group.ScheduleTask(duration, func() {
		n.isDiskStalled = false
		n.Resume()
	})
}

func (n *Node) getConnectedPeers() seat.Set {
	g := n.group
	return (seat.Full &^ g.Blocked[n.Seat]).Filter(func(i seat.Index) bool {
		peer := g.Nodes[i]
		return peer.IsRunning() && (!peer.process.isPaused || peer.isDiskStalled) && !g.Blocked[i].Has(n.Seat)
	})
}

// GetStatus returns the member's status with the remedy of `dilmun status`, or one with StateUnreachable if no member is open.
func (n *Node) GetStatus() member.Status {
	if n.Member != nil {
		status := n.Member.GetStatus()
		status.WaitingFor = advice.DescribeWait(0, &status.Recovery)
		status.Remedy = advice.DescribeRemedy(int(n.Seat), status.Remedy, &status.Recovery)
		return status
	}
	status := member.Status{Leader: -1}
	status.Seats[n.Seat].State = member.StateUnreachable
	return status
}

// GetState returns the state that the node reports for itself.
func (n *Node) GetState() member.State { return n.GetStatus().Seats[n.Seat].State }

// ScheduleFlush makes a running node call Member.Flush soon.
func (n *Node) ScheduleFlush() {
	if p := n.process; p != nil && !p.isFlushScheduled {
		p.isFlushScheduled = true
		p.AfterFunc(n.group.DrawDuration(time.Microsecond, max(n.MaxFlushDelay, time.Microsecond)), p.runIteration)
	}
}

// runIteration runs the event loop once, and sets the timer of the next iteration.
func (p *process) runIteration() {
	n := p.node
	p.isFlushScheduled = false
	deadline := p.loop.RunIteration()
	if n.process != p {
		return
	}
	if deadline <= p.GetUptime() {
		if p.busyFlushCount++; p.busyFlushCount > maxBusyFlushCount {
			n.group.Failf("busy loop: Flush of seat %d reported more work %d times in a row", n.Seat, p.busyFlushCount)
		}
		n.ScheduleFlush()
		return
	}
	if p.busyFlushCount = 0; deadline != p.deadline {
		p.deadline = deadline
		p.AfterFunc(deadline-p.GetUptime(), func() {
			if p.deadline == deadline {
				n.ScheduleFlush()
			}
		})
	}
}

func (n *Node) openMember() (err error) {
	if n.Keystore, err = keystore.Open(n.Disk, KeystoreDirectory, keystore.Options{}); err != nil {
		return err
	}
	n.publishMemberKeys()
	shards, err := shardstore.Open(auditedFS{FS: n.Disk, node: n}, ShardDirectory, n.Keystore, n.shardIdentity)
	if err != nil {
		return err
	}
	if n.store, err = memkv.Open(n.Disk, LogStorePath); err != nil {
		return err
	}
	n.audit.resetAcknowledgements()
	n.Member, err = member.Open(member.Config{
		Seat: n.Seat, OperatorKey: roster.GetPublicKey(n.group.OperatorKey), Topology: n.topology,
		Keystore: n.Keystore, Shards: shards, Store: auditedStore{Store: n.store, node: n}, Witness: &n.witness, Ring: n.Ring,
		Chunks: chunkstore.New(n.Disk, ChunkDirectory), StartTask: n.process.startTask, StartCheck: n.process.startCheck,
		Clock: n.process, Network: n.process, Logger: slog.New(markHandler{n}), JitterSeed: n.group.Random.Uint64(),
		OnTopology: func(signed *topology.Signed) { n.topology = signed }, OnMemberKeys: n.publishMemberKeys, GetRenewalTime: func() time.Duration { return n.group.RenewalTime },
		OnKeyChanges: n.OnKeyChanges, GetConnectedPeers: n.getConnectedPeers, GetResponsivePeers: n.getConnectedPeers,
		GetFreeBytes: func() int64 { return n.GetFreeBytes() },
	})
	return err
}

// publishMemberKeys follows the transport, which reconnects only for a key that it has not proven.
func (n *Node) publishMemberKeys() {
	current, pending := n.Keystore.GetMemberKeys()
	var keys []roster.Key
	for _, key := range []ed25519.PrivateKey{current, pending} {
		if key != nil {
			keys = append(keys, roster.GetPublicKey(key))
		}
	}
	if slices.ContainsFunc(keys, func(key roster.Key) bool { return !slices.Contains(n.provenKeys, key) }) {
		n.provenKeys = keys
	}
}

func (p *process) handleStorageError(err error) {
	n := p.node
	if n.process != p {
		return
	}
	n.StorageError = err
	switch {
	case errors.Is(err, memfs.ErrKilled):
		n.group.CountMark("kill during a write")
		n.Kill()
		return
	case !p.isAlive():
		return
	case !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, shardstore.ErrIdentityMismatch):
		n.group.checker.reportViolation("storage: seat %d failed with an error that was not injected: %v", n.Seat, err)
	}
	n.group.Logf("seat %d: storage failed: %v", n.Seat, err)
	n.group.CountMark("stores closed after an error")
	n.Ring.SetServing(false)
	if n.Member != nil {
		n.Member.Close()
	}
	if n.store != nil {
		n.group.requireNoError(n.store.Close())
	}
	if n.Keystore != nil {
		n.group.requireNoError(n.Keystore.Close())
	}
	n.Member, n.Keystore, n.store = nil, nil, nil
}
