// Package transport connects the members of one group over TLS 1.3.
//
// Each pair of members shares one connection per Channel, and either side
// dials. The certificate names the seat; authority comes from the member keys
// that each side proves in its hello. The transport does not validate those keys,
// except that signing messages need Config.IsAuthorized.
//
// Delivery is at most once per connection. Messages may be lost when a
// connection fails, and reordered when it is replaced. A control message may
// arrive twice. journal/transport.md has the reasons for the design.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/base/wakeup"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// Channel is a class of messages with its own connections, so that bulk
// transfers never delay signing.
type Channel uint8

// The channels.
const (
	Control Channel = iota
	Signing
	// Precomputation carries ECDSA's large pairwise messages, under the rules of Signing.
	Precomputation
	// ChannelCount is the number of channels.
	ChannelCount
)

// String returns the name that logs and metrics use.
func (c Channel) String() string {
	return [ChannelCount]string{"control", "signing", "precomputation"}[c]
}

// GetMaxMessageSize returns the limit on one payload in bytes. A connection
// also refuses messages while this many bytes wait for the kernel.
func (c Channel) GetMaxMessageSize() int { return [ChannelCount]int{8 << 20, 4 << 20, 4 << 20}[c] }

// DefaultTickInterval is the default of Config.TickInterval.
const DefaultTickInterval = time.Second

// Message is a received payload with its origin.
type Message struct {
	Channel Channel
	From    seat.Index
	// ProvenKeys are the member keys that the sender proved on the connection,
	// the current one first. They must not be modified.
	ProvenKeys []roster.Key
	// Payload belongs to the receiver.
	Payload []byte
}

// Config holds everything that a Transport uses.
type Config struct {
	Scope    roster.Scope
	Seat     seat.Index
	Identity *pki.Identity
	// Listener accepts the peers' TCP connections. Close closes it.
	Listener net.Listener
	Dialer   *net.Dialer
	// IsAuthorized guards every channel but Control. It is called for each message,
	// and must neither block nor call the Transport.
	IsAuthorized func(peer seat.Index, provenKeys []roster.Key) bool
	// Receive runs on the goroutine that reads the connection. It may call Send.
	Receive func(Message)
	Logger  *slog.Logger
	// Batch, unless it is nil, applies to every channel but Control.
	Batch *WriteBatch
	// TickInterval is the period of heartbeats; 0 selects DefaultTickInterval.
	TickInterval time.Duration
}

// Counters count the messages of one channel since New.
type Counters struct {
	SentMessages, SentBytes, ReceivedMessages, ReceivedBytes atomic.Uint64
	// DroppedMessages counts the calls of Send that returned false.
	DroppedMessages atomic.Uint64
	// UnauthorizedMessages counts received messages that IsAuthorized refused.
	UnauthorizedMessages atomic.Uint64
	// Connections counts completed handshakes.
	Connections atomic.Uint64
}

// Transport is safe for concurrent use.
type Transport struct {
	config   Config
	instance instanceID
	// links has no entry for the own seat.
	links    [seat.Count][ChannelCount]*link
	counters [ChannelCount]Counters

	keyMutex   sync.Mutex
	memberKeys []ed25519.PrivateKey

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// New returns a transport that drops every message until Start.
func New(config Config) *Transport {
	if config.TickInterval == 0 {
		config.TickInterval = DefaultTickInterval
	}
	t := &Transport{config: config}
	rand.Read(t.instance[:])
	t.ctx, t.cancel = context.WithCancel(context.Background())
	for peer := range seat.Full.Without(config.Seat).All() {
		for channel := range ChannelCount {
			t.links[peer][channel] = &link{transport: t, peer: peer, channel: channel, wakeDialer: make(chan struct{}, 1), hasDialed: make(chan struct{})}
			if channel != Control {
				t.links[peer][channel].batch = config.Batch
			}
		}
	}
	return t
}

// Start accepts and dials. Connections need SetMemberKeys, and dialing needs SetAddresses.
func (t *Transport) Start() {
	t.goroutines.Go(t.runListener)
	t.goroutines.Go(t.runTicker)
	t.visitLinks(func(l *link) { t.goroutines.Go(l.runDialer) })
}

// WaitForDials returns when the first dial of each link has succeeded or failed, or after maxStartDelay.
func (t *Transport) WaitForDials() {
	ctx, cancel := context.WithTimeout(t.ctx, maxStartDelay)
	defer cancel()
	t.visitLinks(func(l *link) {
		select {
		case <-l.hasDialed:
		case <-ctx.Done():
		}
	})
}

// Close closes the listener and all connections, and zeroes the member keys.
// Receive is not called after it returns.
func (t *Transport) Close() {
	t.cancel()
	t.config.Listener.Close()
	t.goroutines.Wait()
	t.SetMemberKeys(nil, nil)
}

// SetMemberKeys copies the keys that new connections prove; pending may be nil.
// A connection that lacks one of them is replaced without loss of messages.
func (t *Transport) SetMemberKeys(current, pending ed25519.PrivateKey) {
	t.keyMutex.Lock()
	for _, key := range t.memberKeys {
		clear(key)
	}
	t.memberKeys = nil
	for _, key := range []ed25519.PrivateKey{current, pending} {
		if len(key) > 0 {
			erase.CallFrequent(func() { t.memberKeys = append(t.memberKeys, slices.Clone(key)) })
		}
	}
	t.keyMutex.Unlock()
	t.visitLinks((*link).notifyDialer)
}

// SetAddresses sets the host:port of each peer. A connection to a previous
// address is replaced without loss of messages.
func (t *Transport) SetAddresses(addresses [seat.Count]string) {
	t.visitLinks(func(l *link) { l.setAddress(addresses[l.peer]) })
}

// Send writes or queues a copy of payload and never waits for the network. It
// returns false if the message was dropped: the peer is down or stalled, it is
// not authorized to sign, or payload is empty or too large.
func (t *Transport) Send(channel Channel, to seat.Index, payload []byte) bool {
	counters := &t.counters[channel]
	l := t.getLink(channel, to)
	if l == nil || len(payload) == 0 || len(payload) > channel.GetMaxMessageSize() || !l.sendPayload(payload) {
		counters.DroppedMessages.Add(1)
		return false
	}
	counters.SentMessages.Add(1)
	counters.SentBytes.Add(uint64(len(payload)))
	return true
}

// GetConnectedPeers returns the seats to which Send has a connection.
func (t *Transport) GetConnectedPeers(channel Channel) seat.Set {
	return seat.Full.Filter(func(peer seat.Index) bool {
		l := t.getLink(channel, peer)
		return l != nil && l.isConnected()
	})
}

// GetResponsivePeers returns the connected seats whose last heartbeat is not overdue. Those
// heartbeats never wait for a disk, so they tell a stalled control plane from a paused or unreachable process.
func (t *Transport) GetResponsivePeers(channel Channel) seat.Set {
	return t.GetConnectedPeers(channel).Filter(func(peer seat.Index) bool { return t.getLink(channel, peer).isResponsive() })
}

// GetCounters returns the live counters of a channel.
func (t *Transport) GetCounters(channel Channel) *Counters { return &t.counters[channel] }

func (t *Transport) getLink(channel Channel, peer seat.Index) *link {
	if !peer.IsValid() {
		return nil
	}
	return t.links[peer][channel]
}

func (t *Transport) visitLinks(visit func(*link)) {
	for peer := range seat.Full.Without(t.config.Seat).All() {
		for _, l := range t.links[peer] {
			visit(l)
		}
	}
}

func (t *Transport) getPublicKeys() []roster.Key {
	t.keyMutex.Lock()
	defer t.keyMutex.Unlock()
	return listPublicKeys(t.memberKeys)
}

func (t *Transport) runTicker() {
	for wait.Sleep(t.ctx, wakeup.ExtendInterval(t.config.TickInterval)) == nil {
		t.visitLinks((*link).checkConnections)
	}
}
