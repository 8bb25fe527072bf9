// Package node assembles one server from the stores, the control plane, the
// signing service, the transport and the API. Start with LoadConfig and Run.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/base/gcpacer"
	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/base/wakeup"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/node/audit"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	directserver "github.com/dilmun-keyvault/dilmun/internal/signing/direct/server"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/ecdsa"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/schnorr"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
	"github.com/dilmun-keyvault/dilmun/internal/storage/vfs"
)

// node holds the parts of a running server. Unless noted, its fields are set before any goroutine starts.
type node struct {
	config   Config
	group    uint16
	seat     seat.Index
	logger   *slog.Logger
	identity *pki.Identity
	dialer   *net.Dialer
	registry *prometheus.Registry
	topology atomic.Pointer[topology.Signed]
	// topologyParser is a semaphore of capacity 1.
	topologyParser chan struct{}
	// unknownAuthorities holds the argument of one call of reportUnknownAuthority.
	unknownAuthorities chan int
	// connections limits the unauthenticated connections of all listeners.
	connections connlimit.Limiter

	witness   startup.Witness
	ring      *keyring.Ring
	transport *transport.Transport
	writes    transport.WriteBatch
	signing   *signing.Service
	direct    *directserver.Server
	driver    *driver
	// audit is nil if the audit log is disabled.
	audit *audit.Log

	// The fields below belong to the driver's goroutine. files is nil until the keystore has opened.
	files *nodestore.Files
	// certifiedAnchor is that of the last member that was shut down.
	certifiedAnchor grouplog.Anchor
	// suspension and suspendedMember are nil unless files are missing. That member's key ring still serves.
	suspension        *suspension
	suspendedMember   *storedMember
	hasDiscardedFiles bool
}

// Run serves until ctx ends, and then finishes the requests in progress. It
// logs JSON to standard error, and changes process-wide settings to protect
// secrets. It fails if the node cannot start; later storage errors are
// reported in the status and retried.
func Run(ctx context.Context, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	level, _ := config.parseLogLevel()
	logger, flushLog := newLogger(os.Stderr, level, config.Node)
	defer flushLog()
	if !config.AllowCopyOnWrite {
		if err := checkMachine(&config, os.DirFS("/")); err != nil {
			return err
		}
	}
	if err := hardenProcess(logger); err != nil {
		return err
	}
	processors.EnableAdaptation()
	processors.EnableYielding()
	gcpacer.Start()
	return runNode(ctx, config, logger)
}

func runNode(ctx context.Context, config Config, logger *slog.Logger) error {
	hangups := catchHangups()
	n, err := newNode(config, logger)
	if err != nil {
		return err
	}
	defer n.close()
	// `node install` tests this lock, because the stores' locks do not cover renamed files. Opening the keystore reports a second process.
	if lock, err := (vfs.OS{}).Lock(config.TLS.KeyFile); err == nil {
		defer lock.Close()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.handleHangups(ctx, hangups)
	defer n.saveAndCloseFiles()
	err = n.driver.tryOpenPlane()
	if _, isSetupError := errors.AsType[setupError](err); isSetupError || errors.Is(err, release.ErrUnknownFormat) {
		return err
	}
	// The control plane and the transport outlive the API, whose last requests need them.
	n.transport.Start()
	n.driver.start()
	defer n.driver.stop()
	// A member signs only after it has heard its peers, whose handshakes would wait behind those of all its clients.
	n.transport.WaitForDials()
	return n.serve(ctx)
}

func newNode(config Config, logger *slog.Logger) (*node, error) {
	n := &node{config: config, logger: logger, ring: keyring.New(), registry: prometheus.NewRegistry(), topologyParser: make(chan struct{}, 1)}
	n.group, n.seat = topology.LocateNode(config.Node)
	initialTopology, err := config.readTopology()
	if err != nil {
		return nil, err
	}
	ownTopology, err := initialTopology.SelectGroup(n.group)
	if err != nil {
		return nil, err
	}
	n.topology.Store(initialTopology)
	wakeup.SetGroup(fmt.Sprint(initialTopology.ClusterID, n.group))
	if n.identity, err = pki.LoadIdentity(config.TLS, config.Node); err != nil {
		return nil, err
	}
	n.unknownAuthorities, n.identity.GetRoots().OnUnknownAuthority = make(chan int, 1), n.reportUnknownAuthority
	if n.dialer, err = config.newDialer(); err != nil {
		return nil, err
	}
	if n.witness, err = config.openWitness(initialTopology.ClusterID, logger); err != nil {
		return nil, err
	}
	if !config.AllowCopyOnWrite {
		if err := checkRescueDirectory(n.getRescueDirectory()); err != nil {
			return nil, err
		}
	}
	peerListener, err := n.openListener("peer_listen", config.PeerListen)
	if err != nil {
		return nil, err
	}
	n.driver = newDriver(n.seat, n.openControlPlane, n.observeMessage, logger)
	n.transport = transport.New(transport.Config{
		Scope: roster.Scope{ClusterID: initialTopology.ClusterID, Group: n.group}, Seat: n.seat,
		Identity: n.identity, Listener: peerListener, Dialer: n.dialer,
		IsAuthorized: n.ring.IsPeerAuthorized, Receive: n.dispatchMessage, Logger: logger, Batch: &n.writes,
	})
	n.signing = n.newSigningService(ownTopology.Topology)
	n.direct = directserver.New(directserver.Config{
		Node: config.Node, GetTopology: n.topology.Load, Signer: n.signing.Signer, Registerer: n.registry, Batch: &n.writes,
		GetResponsivePeers: func() seat.Set { return n.transport.GetResponsivePeers(transport.Signing) },
	})
	n.registerMetrics()
	return n, nil
}

func (n *node) newSigningService(initialTopology *topology.Topology) *signing.Service {
	config := signing.Config{
		Seat: n.seat, Ring: n.ring, Logger: n.logger, Registerer: n.registry,
		GetTopology: func() *topology.Topology { return n.topology.Load().Topology },
		Send:        n.sendSigningPayload, Writes: &n.writes,
	}
	if settings := n.config.Audit; !settings.Disabled {
		n.audit = audit.Open(audit.Config{
			Directory: cmp.Or(settings.Directory, filepath.Join(n.config.DataDirectory, auditDirectoryName)),
			SpoolPath: filepath.Join(n.config.DataDirectory, "audit-spool.json"),
			Node:      n.config.Node, MaxFileMiB: settings.MaxFileMiB, MaxFileCount: settings.MaxFileCount, MaxChangeFileCount: settings.MaxChangeFileCount,
			Logger: n.logger, Topology: initialTopology,
		})
		config.Audit = n.audit.AppendRecord
	}
	return signing.New(config, schnorr.Register, ecdsa.Register)
}

func (n *node) sendSigningPayload(to seat.Index, payload []byte) bool {
	channel := transport.Signing
	if wire.IsPrecomputation(payload) {
		channel = transport.Precomputation
	}
	return n.transport.Send(channel, to, payload)
}

func (n *node) dispatchMessage(message transport.Message) {
	if message.Channel != transport.Control {
		n.signing.Receive(message.From, message.Payload)
		return
	}
	n.driver.enqueueMessage(member.Envelope{From: message.From, ProvenKeys: message.ProvenKeys, Payload: message.Payload})
}

// serve runs the API, the admin endpoints and the file watcher until ctx ends or one of them fails.
func (n *node) serve(ctx context.Context) error {
	// The API listens only now, so that clients of a starting node fail over at once.
	apiListener, err := n.openListener("api_listen", n.config.APIListen)
	if err != nil {
		return err
	}
	defer apiListener.Close()
	server := apiserver.New(apiserver.Config{
		Node: n.config.Node, Backend: backend{n}, Ring: n.ring, Direct: n.direct, Roots: n.identity.GetRoots(),
		Dialer: n.dialer, Logger: n.logger, Registerer: n.registry, DataDirectory: n.config.DataDirectory, OnSignDenial: n.signing.AuditDenial,
		OnUnreadRefusal: n.signing.CountRefusal,
	})
	tasks, ctx := errgroup.WithContext(ctx)
	if n.config.AdminListen != "" {
		adminListener, err := n.openListener("admin_listen", n.config.AdminListen)
		if err != nil {
			return err
		}
		tasks.Go(func() error { return n.serveAdmin(ctx, adminListener) })
	}
	tasks.Go(func() error { return server.Serve(ctx, apiListener, n.identity.NewAPIServerConfig()) })
	tasks.Go(func() error { n.watchFiles(ctx); return nil })
	tasks.Go(func() error { n.eraseFormerKeystores(ctx); return nil })
	tasks.Go(func() error { n.fetchAuthorities(ctx); return nil })
	n.logger.Info("node started", "group", n.group, "seat", n.seat, "api_listen", n.config.APIListen, "peer_listen", n.config.PeerListen)
	return tasks.Wait()
}

func (n *node) close() {
	n.transport.Close()
	n.signing.Close()
	if witness, ok := n.witness.(*startup.FileWitness); ok {
		_ = witness.Close() // It only releases a directory.
	}
	if n.audit != nil {
		n.audit.Close()
	}
	n.logger.Info("node stopped")
}

func (n *node) openListener(key, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %s; check that the address is local and that the node is not already running: %w", key, err)
	}
	return n.connections.LimitListener(listener), nil
}
