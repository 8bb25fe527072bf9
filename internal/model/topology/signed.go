package topology

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
)

// The formats of a document.
const (
	singleOperatorFormat = 1
	quorumFormat         = 2
)

// maxEnvelopeCommaCount bounds the list elements outside the signed body. Handovers, approvals and
// revocations have more than 40 bytes per comma, so only a padded document reaches it within MaxDocumentSize.
const maxEnvelopeCommaCount = MaxDocumentSize / 40

// ID tells apart documents that have the same version. It does not cover their orders.
type ID struct {
	Version uint64 `json:"version"`
	// Digest is a prefix of the signed digest, in hex.
	Digest string `json:"digest"`
}

// Signed is a topology with the document that proves it.
type Signed struct {
	// Topology is the signed body, with the effect of the revocations and of Orders. Other values share it: call Clone before a change.
	*Topology
	// Document is the JSON that is stored and passed on.
	Document []byte
	ID       ID
	// ApprovedID is the ID before the revocations that single operators have added.
	ApprovedID ID
	// Authority is zero under a single operator.
	Authority roster.Authority
	// Orders holds the orders that the body does not cover, in the sequence in which they apply.
	Orders []SignedOrder
	// OrderDigest identifies Orders. It is empty if they are.
	OrderDigest string

	// body is Topology without the effect of Orders.
	body *Topology
	// certificate is nil unless it is valid.
	certificate *rosterproof.Certificate
	rootKey     roster.Key
	// approvedDigest is what the operators have signed. digest also covers the revocations.
	approvedDigest, digest [32]byte
	envelope               envelope
	chainDigests           []roster.Key
	revoked                []Credential
}

// envelope is the JSON of a document. Under a single operator it has Signature, and otherwise the fields after that.
type envelope struct {
	Format    int             `json:"format"`
	Topology  json.RawMessage `json:"topology"`
	Signature []byte          `json:"signature,omitempty"`

	Chain       chain        `json:"handovers,omitempty"`
	Approvals   []Signature  `json:"approvals,omitempty"`
	Revocations []revocation `json:"revoked_credentials,omitempty"`
	// ChainedRevocations are those of release 5de5922. Each signs the document before it.
	ChainedRevocations []revocation `json:"revocations,omitempty"`

	// Earlier log formats ignore these fields whatever their type, so an invalid one counts as absent.
	TransferApprovals json.RawMessage `json:"transfer_approvals,omitempty"`
	Certificate       json.RawMessage `json:"certificate,omitempty"`
	Consents          json.RawMessage `json:"consents,omitempty"`
	Orders            json.RawMessage `json:"orders,omitempty"`
}

// digestBody ignores white space, so that a change of line ends or indentation
// keeps the signature valid.
func digestBody(body []byte) ([32]byte, error) {
	var compact bytes.Buffer
	if err := json.Compact(&compact, body); err != nil {
		return [32]byte{}, fmt.Errorf("the topology field is not JSON: %w", err)
	}
	return codec.ComputeDigest("topology", compact.Bytes()), nil
}

func digestApproval(chainDigest roster.Key, bodyDigest [32]byte) [32]byte {
	return codec.ComputeDigest("approval", chainDigest, bodyDigest)
}

// newEnvelope returns an envelope without signatures, and the digest of t.
func newEnvelope(format int, t *Topology) (envelope, [32]byte, error) {
	body, err := json.Marshal(t)
	if err != nil {
		return envelope{}, [32]byte{}, err
	}
	digest, err := digestBody(body)
	return envelope{Format: format, Topology: body}, digest, err
}

func (e envelope) encodeAndParse(rootKey roster.Key) (*Signed, error) {
	data, err := json.Marshal(e)
	if err != nil {
		return nil, err
	}
	return Parse(data, rootKey)
}

// Sign validates t and signs it with the key of a single operator. Several operators use a Proposal.
func Sign(t *Topology, operatorKey ed25519.PrivateKey) (*Signed, error) {
	outer, digest, err := newEnvelope(singleOperatorFormat, t)
	if err != nil {
		return nil, err
	}
	outer.Signature = ed25519.Sign(operatorKey, digest[:])
	return outer.encodeAndParse(roster.GetPublicKey(operatorKey))
}

// ParseReceived is Parse for a document from the network. It bounds the lists that Parse decodes before any signature is verified.
func ParseReceived(data []byte, rootKey roster.Key) (*Signed, error) {
	if err := CheckValueCount(data); err != nil {
		return nil, err
	}
	return Parse(data, rootKey)
}

// CheckValueCount refuses a document that has more values outside its signed body than the operators can sign.
func CheckValueCount(data []byte) error {
	var outer struct{ Topology json.RawMessage }
	// Parse reports an oversized document, and invalid JSON, before it decodes anything.
	if len(data) <= MaxDocumentSize && bytes.Count(data, []byte{','}) > maxEnvelopeCommaCount && json.Valid(data) {
		_ = json.Unmarshal(data, &outer) // A document that is no object has no body.
		if count := bytes.Count(data, []byte{','}) - bytes.Count(outer.Topology, []byte{','}); count > maxEnvelopeCommaCount {
			return fmt.Errorf("the topology has %d values outside its signed body, expected at most %d", count, maxEnvelopeCommaCount)
		}
	}
	return nil
}

// Parse verifies an untrusted document against the cluster's root key: the public
// key of its first, single operator, or OperatorSet.ComputeRootKey. The result may lack its certificate; see CheckSuccessorOf.
func Parse(data []byte, rootKey roster.Key) (*Signed, error) {
	s, err := parseWithin(data, rootKey, MaxDocumentSize)
	if err == nil {
		s.loadCertificate()
		s.loadOrders()
	}
	return s, err
}

// ParseWithoutOrders is Parse as in the releases up to 9fe3d9d.
func ParseWithoutOrders(data []byte, rootKey roster.Key) (*Signed, error) {
	return parseWithin(data, rootKey, MaxSize)
}

func parseWithin(data []byte, rootKey roster.Key, maxSize int) (*Signed, error) {
	if err := CheckSize(data, maxSize); err != nil {
		return nil, err
	}
	s := &Signed{Document: data, rootKey: rootKey}
	if err := json.Unmarshal(data, &s.envelope); err != nil {
		return nil, fmt.Errorf("the topology is not valid JSON: %w", err)
	}
	expectedFormat := singleOperatorFormat
	if len(s.envelope.Chain) > 0 {
		expectedFormat = quorumFormat
	}
	if s.envelope.Format != expectedFormat {
		return nil, fmt.Errorf("the topology has format %d, expected %d", s.envelope.Format, expectedFormat)
	}
	operators, err := s.loadBody()
	if err != nil {
		return nil, err
	}
	if !s.Operators.IsEqual(operators) {
		return nil, errors.New("invalid topology: it names other operators than those who signed it")
	}
	for _, link := range s.envelope.Chain {
		if err := link.Operators.checkBinding(s.ClusterID); err != nil {
			return nil, fmt.Errorf("invalid topology: %w", err)
		}
	}
	if !operators.IsZero() {
		s.Authority = roster.Authority{ChainDigest: s.chainDigests[len(s.envelope.Chain)], Version: s.Version}
	}
	s.setID()
	s.ApprovedID, s.approvedDigest, s.body = s.ID, s.digest, s.Topology
	if err := s.applyRevocations(); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Signed) setID() { s.ID = ID{Version: s.Version, Digest: hex.EncodeToString(s.digest[:8])} }

// decodedBody is immutable.
type decodedBody struct {
	encoding []byte
	digest   [32]byte
	topology *Topology
}

// lastBody spares all but the first decoding of a body. A node gets each version from the operator, its file, its peers and its log, and each order repeats it.
var lastBody atomic.Pointer[decodedBody]

// loadBody decodes the body only after it has verified its signatures, and returns their operators.
func (s *Signed) loadBody() (operators OperatorSet, err error) {
	body := lastBody.Load()
	if body == nil || !bytes.Equal(body.encoding, s.envelope.Topology) {
		body = &decodedBody{encoding: s.envelope.Topology}
		if body.digest, err = digestBody(body.encoding); err != nil {
			return operators, err
		}
	}
	if operators, err = s.verifyEnvelope(body.digest); err != nil {
		return operators, err
	}
	if body.topology == nil {
		body.topology = &Topology{}
		if err = json.Unmarshal(body.encoding, body.topology); err == nil {
			err = body.topology.Validate()
		}
		if err != nil {
			return operators, fmt.Errorf("invalid topology: %w", err)
		}
		lastBody.Store(body)
	}
	s.Topology, s.envelope.Topology = body.topology, body.encoding
	return operators, nil
}

// verifyEnvelope sets the digests, and returns the operators who signed the body.
func (s *Signed) verifyEnvelope(bodyDigest [32]byte) (operators OperatorSet, err error) {
	outer := &s.envelope
	if s.digest = bodyDigest; outer.Format == singleOperatorFormat {
		s.chainDigests = outer.Chain.listDigests(s.rootKey)
		if !s.rootKey.Verify(s.digest, outer.Signature) {
			err = errors.New("the topology is not signed by this cluster's operator key, or was edited after signing")
		}
		return operators, err
	}
	if operators, s.chainDigests, err = outer.Chain.verifyLinks(s.rootKey); err == nil {
		s.digest = digestApproval(s.chainDigests[len(outer.Chain)], s.digest)
		err = operators.VerifyQuorum(s.digest, outer.Approvals)
	}
	if err != nil {
		err = fmt.Errorf("the topology is not approved by this cluster's operators: %w", err)
	}
	return operators, err
}

// GetRootKey returns the key under which s was verified.
func (s *Signed) GetRootKey() roster.Key { return s.rootKey }
