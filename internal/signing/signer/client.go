package signer

import (
	"cmp"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// ClientOfferRate bounds the nonces per second, and in a burst, that one credential's clients get beyond those that
// replace used ones. The credential's rate limit does not count a request for nonces.
const ClientOfferRate = 4096

// ClientConfig describes one authenticated connection of a client.
type ClientConfig struct {
	// CredentialID is the credential that the connection has proven.
	CredentialID string
	// Authorize replaces auth.Request.VerifyCredential for this connection. It is
	// called for every attempt, and must include auth.Request.Validate.
	Authorize func(*auth.Request) error
	// Send queues a payload for Coordinator.Receive, and must not block.
	Send func(payload []byte)
}

// Client is a signer's state for one client connection.
type Client struct {
	requester
	config ClientConfig
}

// AttachClient sends the client its first offers. The caller must
// Close the result, and call its methods from one goroutine at a time.
func (s *Signer) AttachClient(config ClientConfig) *Client {
	c := &Client{config: config}
	// Spare ECDSA offers may cost the group as much as spare nonces.
	ticketRate := ClientOfferRate * admission.GetMaxCredits(keyid.ECDSA) / admission.GetMaxCredits(keyid.BIP340)
	if credential := s.GetTopology().FindCredential(config.CredentialID); credential != nil && credential.RateLimit > 0 {
		ticketRate = min(ticketRate, credential.RateLimit)
	}
	s.mutex.Lock()
	s.credentials[config.CredentialID] = cmp.Or(s.credentials[config.CredentialID], &accounts{
		offerLimiter: rate.NewLimiter(ClientOfferRate, ClientOfferRate), ticketLimiter: rate.NewLimiter(rate.Limit(ticketRate), ticketRate),
	})
	s.lastClientID++
	c.requester = requester{accounts: s.credentials[config.CredentialID], owner: s, id: s.lastClientID, origin: wire.OriginClient, sessions: map[uint64]*Session{}}
	c.send = func(m wire.Message) { config.Send(m.Encode()) }
	s.requesters[c.id] = &c.requester
	s.mutex.Unlock()
	forEachProtocol(s, func(issuer Issuer) { issuer.AddClient(c.id) })
	return c
}

// Close erases the client's nonces. Its open sessions end by themselves.
func (c *Client) Close() {
	c.FinishBatches()
	s := c.owner
	s.mutex.Lock()
	delete(s.requesters, c.id)
	s.mutex.Unlock()
	forEachProtocol(s, func(issuer Issuer) { issuer.RemoveClient(c.id) })
}

// Receive handles an untrusted payload, takes ownership of it, and reports whether it is well formed.
func (c *Client) Receive(payload []byte) (isValid bool) {
	defer c.FinishBatches()
	return c.ReceiveBatched(payload)
}

// FinishBatches sends the replies that ReceiveBatched has postponed.
func (c *Client) FinishBatches() {
	for scheme, batch := range c.batches {
		if batch != nil {
			c.batches[scheme] = nil
			batch.FinishSessions()
		}
	}
}

// ReceiveBatched is Receive, but may postpone the reply until FinishBatches, so that several requests share their arithmetic.
func (c *Client) ReceiveBatched(payload []byte) (isValid bool) {
	var m wire.Message
	if isValid = m.Decode(payload) && c.receiveMessage(&m, len(payload)); !isValid {
		c.owner.InvalidMessages.Add(1)
	}
	return isValid
}

func (c *Client) receiveMessage(m *wire.Message, size int) (isValid bool) {
	switch m.Kind {
	case wire.KindReport:
		var outcomes wire.Outcomes
		if isValid = wire.DecodeFixed(m.Payload, &outcomes); isValid {
			c.owner.OnReport(m.Scheme, outcomes)
		}
		return isValid
	case wire.KindOfferRequest:
		if protocol, isPairwise := c.owner.protocols[m.Scheme].(PairwiseProtocol); isPairwise {
			signers := seat.Set(m.Payload[0])
			if isValid = signers.Has(c.owner.Seat); isValid && c.ticketLimiter.AllowN(c.owner.Scheduler.Now(), 1) {
				protocol.SendSpareOffer(c.id, signers)
			}
			return isValid
		}
		if !c.offerLimiter.AllowN(c.owner.Scheduler.Now(), int(m.Payload[0])) {
			return true
		}
	case wire.KindStart:
		// As at the API server, a refusal here is not audited: its fields are claims, and the rate limit does not bound it.
		if err := c.config.Authorize(m.Request); err != nil {
			c.refuseStart(m, wire.StatusDenied, wire.EncodeDenial(err))
			return true
		}
	}
	return c.handleMessage(m, size)
}
