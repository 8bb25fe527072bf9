package signing

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// These limits apply to all connections of one credential together, so that no
// credential can use up another's.
const (
	// credentialMemoryBudget admits 1,024 open sessions.
	credentialMemoryBudget = peerMemoryBudget / 2
	controlOverhead        = 1 << 10
	// clientNonceRate is the nonces per second beyond those that replace used ones.
	clientNonceRate  = 4096
	clientNonceBurst = 4096
)

type credentialAccount struct {
	chargedBytes, sessionCount atomic.Int64
	nonceRequests              *rate.Limiter
}

// peerID names a coordinator on a signer: a seat, or above ClientSeat one Client.
type peerID uint64

func (id peerID) isClient() bool { return id > peerID(ClientSeat) }

// sessionBinding separates the sessions of clients, which have no seat. It
// covers all that the signers must agree on, so a client can neither enter the
// session of another credential nor make honest signers fail each other's checks.
type sessionBinding [sha256.Size]byte

func computeSessionBinding(start *message) sessionBinding {
	body := start.request.GetBodyDigest()
	return sha256.Sum256(append(appendUint64s(body[:], start.epoch), byte(start.signers)))
}

// ClientConfig describes one authenticated connection of a client.
type ClientConfig struct {
	// CredentialID is the credential that the connection has proven.
	CredentialID string
	// Authorize replaces auth.Request.VerifyCredential for this connection. It is
	// called for every attempt, and must include auth.Request.Validate.
	Authorize func(*auth.Request) error
	// Send queues a payload for Coordinator.Receive, and must not block.
	Send func(payload []byte) bool
}

// Client is a signer's state for one client connection. The client is as
// untrusted as a member that coordinates.
type Client struct {
	service *Service
	id      peerID
	config  ClientConfig
	account *credentialAccount
	// usedSchemes marks the schemes whose stock PrepareNonces must restore.
	usedSchemes [keyid.ECDSA + 1]bool

	mutex sync.Mutex
	// sessions holds the open sessions by attempt ID.
	sessions map[uint64]*session
}

// AttachClient sends the client its first nonce commitments. The caller must
// Close the result, and call its methods from one goroutine at a time.
func (s *Service) AttachClient(config ClientConfig) *Client {
	c := &Client{service: s, config: config, sessions: map[uint64]*session{}}
	s.mutex.Lock()
	if s.credentials[config.CredentialID] == nil {
		s.credentials[config.CredentialID] = &credentialAccount{nonceRequests: rate.NewLimiter(clientNonceRate, clientNonceBurst)}
	}
	c.account = s.credentials[config.CredentialID]
	s.lastClientID++
	c.id = s.lastClientID
	s.clients[c.id] = c
	s.mutex.Unlock()
	for _, scheme := range keyid.Schemes {
		if issuer := s.findIssuer(scheme); issuer != nil {
			issuer.addClient(c.id)
		}
	}
	return c
}

func (s *Service) findClient(id peerID) *Client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.clients[id]
}

// findIssuer returns nil for a scheme without nonce commitments.
func (s *Service) findIssuer(scheme keyid.Scheme) *nonceIssuer {
	if handler, isFrost := s.getProtocol(scheme).(*frostProtocol); isFrost {
		return handler.issuer
	}
	return nil
}

// Close erases the client's nonces. Its open sessions end by themselves.
func (c *Client) Close() {
	s := c.service
	s.mutex.Lock()
	delete(s.clients, c.id)
	s.mutex.Unlock()
	for _, scheme := range keyid.Schemes {
		if issuer := s.findIssuer(scheme); issuer != nil {
			issuer.removeClient(c.id)
		}
	}
}

// Receive handles an untrusted payload, takes ownership of it, and reports
// whether it is well formed. A Schnorr session runs on the caller's goroutine:
// that saves a goroutine switch, and limits a connection to one core.
func (c *Client) Receive(payload []byte) (isValid bool) {
	s := c.service
	var m message
	switch {
	case !m.decode(payload):
	case s.isClosed.Load():
		return true
	case m.kind == kindProbe:
		c.sendMessage(&message{kind: kindProbeReply})
		return true
	case s.getProtocol(m.scheme) == nil:
	case m.kind == kindStart && m.signers.Has(s.config.Seat):
		c.receiveStart(&m, len(payload))
		return true
	case m.kind == kindCancel, m.kind == kindStallQuery:
		c.receiveControl(m.kind, m.attemptID)
		return true
	case m.kind == kindProtocol && s.findIssuer(m.scheme) != nil && decodeNonceRequest(m.payload) > 0:
		c.receiveNonceRequest(m.scheme, decodeNonceRequest(m.payload))
		return true
	}
	s.metrics.invalidMessages.Inc()
	return false
}

// PrepareNonces replaces the nonces that Receive has taken from the stock. Call
// it after the replies have left, so that they do not wait for it.
func (c *Client) PrepareNonces() {
	for scheme, isUsed := range c.usedSchemes {
		if isUsed && !c.service.isClosed.Load() {
			c.service.findIssuer(keyid.Scheme(scheme)).restoreStock()
		}
	}
	clear(c.usedSchemes[:])
}

func (c *Client) sendMessage(m *message) { c.config.Send(m.encode()) }

func (c *Client) receiveStart(m *message, size int) {
	s := c.service
	id := sessionID{coordinator: ClientSeat, scheme: m.scheme, attemptID: m.attemptID}
	// As at the API server, a refusal here is not audited: its fields are claims, and the rate limit does not bound it.
	if err := c.config.Authorize(m.request); err != nil {
		(&session{service: s, id: id, client: c}).sendReply(statusDenied, encodeDenial(err))
		return
	}
	hasRounds := s.getProtocol(m.scheme).hasRounds()
	if hasRounds {
		id.binding = computeSessionBinding(m)
	}
	target := s.openSession(id, &c.account.sessionCount)
	if target == nil || !c.addSession(target, size) {
		(&session{service: s, id: id, client: c}).sendReply(statusOverloaded, nil)
		return
	}
	if task := target.newStartTask(c, m, size); hasRounds {
		target.serializer.submitTask(s.scheduler, task)
	} else {
		c.usedSchemes[m.scheme] = true
		target.serializer.runTask(task)
	}
}

// addSession fails if the attempt ID is in use or the credential's budget is spent.
func (c *Client) addSession(opened *session, size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions[opened.id.attemptID] != nil || !c.service.chargeAccount(&c.account.chargedBytes, size+messageOverhead, credentialMemoryBudget) {
		return false
	}
	c.sessions[opened.id.attemptID] = opened
	return true
}

// releaseSession undoes addSession.
func (c *Client) releaseSession(ended *session, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.sessions, ended.id.attemptID)
	c.account.chargedBytes.Add(-int64(size + messageOverhead))
}

func (c *Client) receiveControl(kind messageKind, attemptID uint64) {
	c.mutex.Lock()
	target := c.sessions[attemptID]
	c.mutex.Unlock()
	// The charge bounds the tasks that repeated messages can queue.
	if target != nil && c.service.chargeAccount(&c.account.chargedBytes, controlOverhead, credentialMemoryBudget) {
		target.serializer.submitTask(c.service.scheduler, func() {
			target.handleControl(kind)
			c.account.chargedBytes.Add(-controlOverhead)
		})
	}
}

func (c *Client) receiveNonceRequest(scheme keyid.Scheme, count int) {
	if c.account.nonceRequests.AllowN(c.service.scheduler.Now(), count) {
		c.service.findIssuer(scheme).sendActiveBatch(c.id, count)
	} else {
		c.sendMessage(&message{kind: kindProtocol, scheme: scheme, payload: []byte{payloadNonceRefusal}})
	}
}
