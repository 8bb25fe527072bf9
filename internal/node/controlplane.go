package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/storage/keystore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/shardstore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

const auditDirectoryName = "audit"

// setupError is a failure to open the stores that a retry does not cure. At
// start-up it ends the process.
type setupError struct{ error }

func (e setupError) Unwrap() error { return e.error }

// storedMember is a member with the stores that it was opened on.
type storedMember struct {
	*member.Member
	node     *node
	keystore keystore.Keystore
	store    *kv.Mirror
}

// openControlPlane opens the stores and the member. It runs on the driver's goroutine.
func (n *node) openControlPlane() (controlPlane, error) {
	if n.files != nil {
		if err := n.resolveMissingFiles(); err != nil {
			return nil, err
		}
	}
	// A volume can disappear while the node runs, and leave its mount point on tmpfs.
	if !n.config.AllowCopyOnWrite {
		if err := checkMachine(&n.config, os.DirFS("/")); err != nil {
			return nil, setupError{err}
		}
	}
	if n.files == nil {
		if err := n.openFiles(); err != nil {
			return nil, err
		}
	}
	m := &storedMember{node: n, keystore: n.files.Keystore}
	// Peers stay connected even if the other stores do not open.
	m.publishMemberKeys()
	if err := m.open(); err != nil {
		m.Shutdown(err)
		return nil, err
	}
	return m, nil
}

func (n *node) openFiles() error {
	clusterID := n.topology.Load().ClusterID
	files, err := nodestore.Open(nodestore.Config{
		KeystoreDirectory: n.config.KeystoreDirectory, DataDirectory: n.config.DataDirectory, RescueDirectory: n.getRescueDirectory(),
		Identity: computeShardIdentity(clusterID, n.config.Node), KeystoreOptions: keystore.Options{AllowCopyOnWrite: n.config.AllowCopyOnWrite}, Logger: n.logger,
		MatchesKeystore: func(rows kv.Store, keys keystore.Keystore) (bool, error) {
			return member.MatchesKeystore(rows, keys, roster.Scope{ClusterID: clusterID, Group: n.group}, n.seat)
		},
	})
	if err != nil {
		return n.classifyOpenError(err)
	}
	if err := n.checkKeystoreIdentity(files.Keystore); err != nil {
		return errors.Join(err, files.Close())
	}
	n.files = files
	return nil
}

// getRescueDirectory lets several nodes share rescue_directory.
func (n *node) getRescueDirectory() string {
	return filepath.Join(n.config.getRescueDirectory(), fmt.Sprintf("%s-%d", url.PathEscape(n.topology.Load().ClusterID), n.config.Node))
}

func (n *node) classifyOpenError(err error) error {
	if errors.Is(err, shardstore.ErrIdentityMismatch) {
		return setupError{fmt.Errorf("%s: %w", n.config.DataDirectory, err)}
	} else if errors.Is(err, nodestore.ErrKeystore) {
		return setupError{err}
	}
	return err
}

func (m *storedMember) open() (err error) {
	n := m.node
	current := n.topology.Load()
	if m.store, err = n.files.OpenStores(); err != nil {
		return n.classifyOpenError(err)
	}
	var store kv.Store = m.store
	if n.audit != nil {
		if store, err = n.audit.WrapStore(store); err != nil {
			return fmt.Errorf("cannot read the audit lines in the log store: %w", err)
		}
	}
	m.Member, err = member.Open(member.Config{
		Group: n.group, Seat: n.seat, OperatorKey: n.config.OperatorPublicKey, Topology: current,
		Keystore: m.keystore, Shards: n.files.Shards, Store: store, Witness: n.witness, Ring: n.ring,
		Chunks: nodestore.OpenChunks(n.config.DataDirectory), StartTask: n.driver.startTask, StartCheck: func(task func()) { go task() },
		Clock: systemClock{}, Network: controlNetwork{n.transport}, Logger: n.logger, JitterSeed: rand.Uint64(),
		OnTopology: n.publishTopology, OnMemberKeys: m.publishMemberKeys, OnKeyChanges: n.recordKeyChanges, GetRenewalTime: n.direct.GetRenewalTime,
		GetResponsivePeers: func() seat.Set { return n.transport.GetResponsivePeers(transport.Control) },
		GetConnectedPeers:  func() seat.Set { return n.transport.GetConnectedPeers(transport.Control) },
		OnStateInstalled:   n.recordRejoin,
		GetFreeBytes:       n.getFreeBytes,
		HasDiscardedFiles:  n.hasDiscardedFiles,
	})
	if err != nil {
		return err
	}
	if m.GetSnapshotCopy() != nil {
		n.files.SetChunkCopy(nil)
	}
	return m.bindKeystore()
}

func computeShardIdentity(clusterID string, number int) []byte {
	group, index := topology.LocateNode(number)
	identity := codec.ComputeDigest("shard-store", clusterID, group, index)
	return identity[:]
}

// ListStoreNames returns the entries of directory that hold the log and the shards of node number, or nil unless they are provably that node's.
func ListStoreNames(directory, clusterID string, number int) (names []string) {
	if !shardstore.HasIdentity(vfs.OS{}, filepath.Join(directory, nodestore.ShardDirectoryName), computeShardIdentity(clusterID, number)) {
		return nil
	}
	files, _ := vfs.OS{}.ListDirectory(directory)
	// The shard directory comes last, because a repetition needs its identity file.
	return append(slices.DeleteFunc(files, func(name string) bool { return !strings.HasPrefix(name, nodestore.LogName) }), nodestore.ShardDirectoryName)
}

// Shutdown implements controlPlane.
func (m *storedMember) Shutdown(cause error) {
	n := m.node
	if m.Member != nil {
		n.certifiedAnchor = m.GetCertifiedAnchor()
		// A member without a log leaves the copy of an earlier one, which may have the only records of the keys.
		if chunks := m.GetSnapshotCopy(); chunks != nil {
			n.files.SetChunkCopy(chunks)
		}
	}
	if cause != nil {
		n.files.VerifyLogs()
	}
	isMissing := cause != nil && n.files.CheckPaths() != nil
	if isMissing && m.Member != nil && (errors.Is(cause, vfs.ErrUnlinked) || errors.Is(cause, fs.ErrNotExist)) {
		m.Suspend()
		n.suspendedMember = m
	} else {
		m.close(cause)
	}
	if isMissing {
		_ = n.holdMissingFiles(n.files.RepairFiles()) // The next attempt to reopen the stores repeats it, and reports an error.
	} else if cause != nil {
		// The idle time starts now, so the next attempt opens a log that was only damaged.
		_ = n.files.IsLogBeingOverwritten(systemClock{}.GetUptime())
	}
}

func (m *storedMember) close(cause error) {
	n := m.node
	n.ring.SetServing(false)
	var errs []error
	if m.Member != nil {
		// A new machine has no log at its first start.
		errs = append(errs, m.bindKeystore())
		m.Close()
	}
	if m.store != nil {
		errs = append(errs, n.files.CloseLog(m.store, cause))
	}
	if err := errors.Join(errs...); err != nil {
		n.logger.Error("cannot close the stores", "error", err)
	}
}

func (m *storedMember) publishMemberKeys() {
	current, pending := m.keystore.GetMemberKeys()
	m.node.transport.SetMemberKeys(current, pending)
	var pendingKey roster.Key
	if len(pending) > 0 {
		pendingKey = roster.GetPublicKey(pending)
	}
	if len(current) > 0 {
		m.node.direct.SetMemberKeys(roster.GetPublicKey(current), pendingKey)
	}
	clear(current)
	clear(pending)
}

func (n *node) recordKeyChanges(logIndex uint64, changes []groupstate.KeyChange, isReplay bool) {
	if n.audit != nil {
		n.audit.AppendKeyChanges(logIndex, changes, isReplay)
	}
}

func (n *node) recordRejoin(logIndex uint64) {
	if n.audit != nil {
		n.audit.AppendRejoin(logIndex)
	}
}

func (n *node) publishTopology(signed *topology.Signed) {
	if n.audit != nil {
		n.audit.AppendTopology(signed)
	}
	n.identity.GetRoots().ReplaceCertificates(signed.CACertificates)
	n.topology.Store(signed)
	var addresses [seat.Count]string
	for i, peer := range signed.Groups[n.group].Members {
		addresses[i] = peer.PeerAddress
	}
	n.transport.SetAddresses(addresses)
}

type controlNetwork struct{ transport *transport.Transport }

func (c controlNetwork) Send(to seat.Index, payload []byte) {
	c.transport.Send(transport.Control, to, payload)
}

var (
	processStartTime    = time.Now()
	processSuspendMeter = suspendMeter{readBootClock: readBootClock, startTime: readBootClock()}
)

type systemClock struct{}

// GetWallTime strips the monotonic reading, so that differences are wall time.
func (systemClock) GetWallTime() time.Time { return time.Now().Round(0) }

// GetUptime includes suspensions of the machine, so that a member counts them as pauses.
func (systemClock) GetUptime() time.Duration {
	now := time.Now()
	return processSuspendMeter.addSuspendedTime(now.Sub(processStartTime), now.Round(0).Sub(processStartTime))
}

// openWitness fails only for a configured directory. Without the default one,
// as on macOS, every start of the process counts as a reboot.
func (c Config) openWitness(clusterID string, logger *slog.Logger) (startup.Witness, error) {
	witness, err := startup.OpenFileWitness(cmp.Or(c.WitnessDirectory, startup.GetDefaultWitnessDirectory()), clusterID, c.Node)
	switch {
	case err == nil:
		return witness, nil
	case c.WitnessDirectory != "":
		return nil, fmt.Errorf("cannot use witness_directory: %w", err)
	}
	logger.Warn("cannot keep a witness, so each restart waits for the peers as after a reboot; set witness_directory to a directory on tmpfs", "error", err)
	return &startup.MemoryWitness{}, nil
}

// getFreeBytes reports no space if the directory cannot be read. The next write then reports the cause.
func (n *node) getFreeBytes() int64 {
	freeBytes, _ := vfs.GetFreeBytes(n.config.DataDirectory)
	return freeBytes
}
