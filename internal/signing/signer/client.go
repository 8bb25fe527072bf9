package signer

import (
	"sync"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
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
	chargedBytes, sessionCount admission.Account
	nonceRequests              *rate.Limiter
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
	owner   *Signer
	id      CoordinatorID
	config  ClientConfig
	account *credentialAccount
	// usedSchemes marks the schemes whose stock PrepareNonces must restore.
	usedSchemes [keyid.ECDSA + 1]bool

	mutex sync.Mutex
	// sessions holds the open sessions by attempt ID.
	sessions map[uint64]*Session
}

// AttachClient sends the client its first nonce commitments. The caller must
// Close the result, and call its methods from one goroutine at a time.
func (s *Signer) AttachClient(config ClientConfig) *Client {
	c := &Client{owner: s, config: config, sessions: map[uint64]*Session{}}
	s.mutex.Lock()
	if s.credentials[config.CredentialID] == nil {
		s.credentials[config.CredentialID] = &credentialAccount{nonceRequests: rate.NewLimiter(clientNonceRate, clientNonceBurst)}
	}
	c.account = s.credentials[config.CredentialID]
	s.lastClientID++
	c.id = s.lastClientID
	s.clients[c.id] = c
	s.mutex.Unlock()
	forEachProtocol(s, func(issuer Issuer) { issuer.AddClient(c.id) })
	return c
}

// Close erases the client's nonces. Its open sessions end by themselves.
func (c *Client) Close() {
	s := c.owner
	s.mutex.Lock()
	delete(s.clients, c.id)
	s.mutex.Unlock()
	forEachProtocol(s, func(issuer Issuer) { issuer.RemoveClient(c.id) })
}

// Receive handles an untrusted payload, takes ownership of it, and reports
// whether it is well formed. A Schnorr session runs on the caller's goroutine:
// that saves a goroutine switch, and limits a connection to one core.
func (c *Client) Receive(payload []byte) (isValid bool) {
	s := c.owner
	var m wire.Message
	switch {
	case !m.Decode(payload):
	case s.isClosed.Load():
		return true
	case m.Kind == wire.KindProbe:
		c.sendMessage(&wire.Message{Kind: wire.KindProbeReply})
		return true
	case s.protocols[m.Scheme] == nil:
	case m.Kind == wire.KindStart && m.Signers.Has(s.Seat):
		c.receiveStart(&m, len(payload))
		return true
	case m.Kind == wire.KindCancel, m.Kind == wire.KindStallQuery:
		c.receiveControl(m.Kind, m.AttemptID)
		return true
	case m.Kind == wire.KindOfferRequest:
		return c.receiveOfferRequest(&m)
	}
	s.InvalidMessages.Add(1)
	return false
}

// PrepareNonces replaces the nonces that Receive has taken from the stock. Call
// it after the replies have left, so that they do not wait for it.
func (c *Client) PrepareNonces() {
	for scheme, isUsed := range c.usedSchemes {
		if isUsed {
			c.owner.restoreStock(keyid.Scheme(scheme))
		}
	}
	clear(c.usedSchemes[:])
}

func (c *Client) getID() CoordinatorID { return c.id }

// verifyCredential accepts, because receiveStart has called Authorize.
func (c *Client) verifyCredential(*auth.Request) error { return nil }

// findRefusedSigners returns the expired and frozen seats, which a client cannot know.
func (c *Client) findRefusedSigners(signers seat.Set) seat.Set {
	return signers.Without(c.owner.Seat) &^ c.owner.Ring.GetAuthorizedPeers()
}

func (c *Client) sendMessage(m *wire.Message) { c.config.Send(m.Encode()) }

func (c *Client) receiveStart(m *wire.Message, size int) {
	s := c.owner
	id := sessionID{origin: wire.OriginClient, scheme: m.Scheme, attemptID: m.AttemptID}
	// As at the API server, a refusal here is not audited: its fields are claims, and the rate limit does not bound it.
	if err := c.config.Authorize(m.Request); err != nil {
		s.refuseStart(c, id, wire.StatusDenied, encodeDenial(err))
		return
	}
	hasRounds := wire.HasRounds(m.Scheme)
	if hasRounds {
		id.binding = m.ComputeBinding()
	}
	target := s.openSession(id, &c.account.sessionCount)
	if target == nil || !c.addSession(target, size) {
		s.refuseStart(c, id, wire.StatusOverloaded, nil)
		return
	}
	if task := target.newStartTask(c, m, size); hasRounds {
		target.serializer.SubmitTask(s.Scheduler, task)
	} else {
		c.usedSchemes[m.Scheme] = true
		target.serializer.RunTask(task)
	}
}

// addSession fails if the attempt ID is in use or the credential's budget is spent.
func (c *Client) addSession(opened *Session, size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions[opened.id.attemptID] != nil || !c.owner.chargeAccount(&c.account.chargedBytes, size+admission.MessageOverhead, credentialMemoryBudget) {
		return false
	}
	c.sessions[opened.id.attemptID] = opened
	return true
}

// releaseStart undoes addSession.
func (c *Client) releaseStart(ended *Session, size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.sessions, ended.id.attemptID)
	c.account.chargedBytes.Release(size + admission.MessageOverhead)
}

func (c *Client) receiveControl(kind wire.Kind, attemptID uint64) {
	c.mutex.Lock()
	target := c.sessions[attemptID]
	c.mutex.Unlock()
	// The charge bounds the tasks that repeated messages can queue.
	if target != nil && c.owner.chargeAccount(&c.account.chargedBytes, controlOverhead, credentialMemoryBudget) {
		target.serializer.SubmitTask(c.owner.Scheduler, func() {
			target.handleControl(kind)
			c.account.chargedBytes.Release(controlOverhead)
		})
	}
}

func (c *Client) receiveOfferRequest(m *wire.Message) (isValid bool) {
	issuer, isIssuer := c.owner.protocols[m.Scheme].(Issuer)
	if count := int(m.Payload[0]); isIssuer && c.account.nonceRequests.AllowN(c.owner.Scheduler.Now(), count) {
		issuer.SendOffers(c.id, count)
	} else {
		c.sendMessage(&wire.Message{Kind: wire.KindOfferRefusal, Scheme: m.Scheme})
	}
	return isIssuer
}
