// Package wire defines the messages between a coordinator and its signers, and
// the values that both derive from them.
//
// Integers are big endian. A field marked * has a uvarint length before it, and
// one marked ... takes the rest of the message.
//
//	header                  | version 1 | kind 1 | scheme 1 |
//	start                   | attempt 8 | epoch 8 | signers 1 | flags 1 | demand 2 | deadline 8 | request | payload ... |
//	request                 | group 2 | shard 4 | slot 2 | binding | expiry 8 | taproot 1 | path * | Merkle root * | message * | ID * | credential ID * | signature * | owner signature * |
//	reply                   | attempt 8 | epoch 8 | status 1 | credits 2 | time 8 | key record * | payload * | trailer ... |
//	round                   | attempt 8 | origin 1 | binding 32, if the origin is a client | payload ... |
//	cancel, stall query     | attempt 8 |
//	probe, probe reply      | probe ID 8 |
//	stall report            | attempt 8 | missing peers 1 | round 1 |
//	approval request        | as a start, with the payload | serial sum 8 |
//	approval reply          | attempt 8 | status 1 |
//	report                  | Outcomes |
//	offer request           | count 1 |
//	offer, pairwise         | payload ... |
//
// No message names its sender: that comes
// from the authenticated connection.
package wire

import (
	"encoding/binary"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Version is the first byte of every message.
const Version = 4

// MaxPayloadSize bounds every encoded message.
const MaxPayloadSize = 1 << 20

// The bits of a start's flags.
const (
	flagNeedsKey = 1 << iota
	flagAllowsLaterEpoch
	flagHasShed
)

// Kind is the type of a Message.
type Kind uint8

const (
	// KindStart asks a signer to run a session.
	KindStart Kind = iota + 1
	// KindReply is a signer's answer to the coordinator.
	KindReply
	// KindRound goes from signer to signer.
	KindRound
	// KindCancel ends a session that has rounds.
	KindCancel
	// KindPairwise goes from signer to signer, outside any session.
	KindPairwise
	// KindOfferRequest asks a signer for a KindOffer. Its payload is a number of nonces, or for ECDSA a signer set.
	KindOfferRequest
	// KindOffer gives a coordinator values that it needs before it can start an attempt.
	KindOffer
	// KindReport tells a member how the requests that a client coordinated have ended.
	KindReport
	// KindProbe asks for a KindProbeReply with the same AttemptID, which shows that a member is alive, and its round trip.
	KindProbe
	KindProbeReply
	// KindStallQuery asks a signer of a late attempt for a KindStallReport, which
	// names its session's current round, and the signers whose message of that round is missing.
	// After one with FlagPeersSilent, or a wait for a silent approver, a second names all members that have ignored the signer's probe.
	KindStallQuery
	KindStallReport
	// KindApprovalRequest goes from a signer to the member in a recently replaced seat of its attempt. A KindApprovalReply
	// with the same AttemptID answers it, with StatusAccepted if that member would sign the request too.
	KindApprovalRequest
	KindApprovalReply
)

// FlagPeersSilent is the bit beside the seats in a stall report's missing peers. It means that they have sent no other message either since the session began.
const FlagPeersSilent = 1 << seat.Count

// IsForCoordinator reports whether a coordinator handles the kind. A signer handles the others.
func (k Kind) IsForCoordinator() bool {
	return k == KindReply || k == KindOffer || k == KindProbeReply || k == KindStallReport
}

// Status is a signer's answer. StatusSigned and the later ones end its session.
type Status uint8

const (
	// StatusQueued reports that a session with rounds waits for admission, and StatusAccepted that it has begun.
	StatusQueued Status = iota
	StatusAccepted
	// StatusSigned carries the signer's output.
	StatusSigned
	// StatusDenied carries "code message" of an API error.
	StatusDenied
	// StatusAhead and StatusBehind name the signer's epoch, which is not the pinned one.
	StatusAhead
	StatusBehind
	// StatusRetry reports a nonce or setup that is spent, unknown or of the wrong
	// generation, or a start that arrived after its deadline. Another attempt with the same signer should succeed.
	StatusRetry
	// StatusUnavailable carries a Cause.
	StatusUnavailable
	StatusOverloaded
	// StatusAborted reports a failed check, and carries the set of suspected seats.
	StatusAborted
	StatusCount
)

// StatusNames holds the metric label of each Status.
var StatusNames = [StatusCount]string{
	"queued", "accepted", "signed", "denied", "ahead", "behind", "retry", "unavailable", "overloaded", "aborted",
}

// Outcomes counts requests by their result.
type Outcomes struct{ Signed, Overloaded, NoQuorum uint64 }

// Message is the union of all kinds. Decoded slices alias the input.
type Message struct {
	Kind      Kind
	Scheme    keyid.Scheme
	AttemptID uint64
	Epoch     uint64
	Payload   []byte

	Signers seat.Set
	// NeedsKey asks for KeyRecord, because the coordinator does not know the key.
	NeedsKey bool
	// AllowsLaterEpoch lets a signer that is ahead of epoch use its own.
	AllowsLaterEpoch bool
	Request          *auth.Request
	// Demand is the number of requests that the flow of Request has on the coordinator.
	Demand uint16
	// HasShed means that the coordinator is a member that has just refused the backlog of that flow, whose callers then ask other members.
	HasShed bool
	// DeadlineUS, unless it is 0, is the time on the signer's clock after which a session would finish too late.
	DeadlineUS int64

	// Credits is the number of requests that the flow may keep in flight. It is 0 if the signer has not decided.
	Credits uint16
	// TimeUS is the signer's clock, from which the coordinator computes deadlines.
	TimeUS int64
	Status Status
	// KeyRecord is the chain code followed by the compressed public key.
	KeyRecord []byte
	// Trailer is a KindOffer payload that saves a message of its own.
	Trailer []byte

	// Origin and Binding name the session of a round, together with AttemptID.
	Origin  Origin
	Binding SessionBinding
}

func (m *Message) encodeFlags() (flags byte) {
	if m.NeedsKey {
		flags |= flagNeedsKey
	}
	if m.AllowsLaterEpoch {
		flags |= flagAllowsLaterEpoch
	}
	if m.HasShed {
		flags |= flagHasShed
	}
	return flags
}

// Encode returns the message in a new buffer.
func (m *Message) Encode() []byte { return m.AppendEncoding(nil) }

// AppendEncoding appends the message to data.
func (m *Message) AppendEncoding(data []byte) []byte {
	size := 48 + len(m.Payload) + len(m.KeyRecord) + len(m.Trailer)
	if m.Kind == KindStart {
		size += 192 + len(m.Request.Message)
	}
	data = append(slices.Grow(data, size), Version, byte(m.Kind), byte(m.Scheme))
	switch m.Kind {
	case KindApprovalReply:
		data = append(AppendUint64s(data, m.AttemptID), byte(m.Status))
	case KindStart, KindApprovalRequest:
		data = AppendUint64s(data, m.AttemptID, m.Epoch)
		data = binary.BigEndian.AppendUint16(append(data, byte(m.Signers), m.encodeFlags()), m.Demand)
		data = appendRequest(AppendUint64s(data, uint64(m.DeadlineUS)), m.Request)
	case KindReply:
		data = append(AppendUint64s(data, m.AttemptID, m.Epoch), byte(m.Status))
		data = AppendUint64s(binary.BigEndian.AppendUint16(data, m.Credits), uint64(m.TimeUS))
		return append(appendField(appendField(data, m.KeyRecord), m.Payload), m.Trailer...)
	case KindRound:
		data = append(AppendUint64s(data, m.AttemptID), byte(m.Origin))
		if m.Origin == OriginClient {
			data = append(data, m.Binding[:]...)
		}
	case KindCancel, KindStallQuery, KindStallReport, KindProbe, KindProbeReply:
		data = AppendUint64s(data, m.AttemptID)
	}
	return append(data, m.Payload...)
}

// Decode reports whether data is a well-formed message.
func (m *Message) Decode(data []byte) bool {
	r := Reader{Data: data}
	if len(data) > MaxPayloadSize || r.ReadUint8() != Version {
		return false
	}
	m.Kind, m.Scheme = Kind(r.ReadUint8()), keyid.Scheme(r.ReadUint8())
	switch m.Kind {
	case KindApprovalReply:
		m.AttemptID, m.Status = r.ReadUint64(), Status(r.ReadUint8())
		r.requireTrue(m.Status < StatusCount)
	case KindStart, KindApprovalRequest:
		m.AttemptID, m.Epoch = r.ReadUint64(), r.ReadUint64()
		m.Signers = seat.Set(r.ReadUint8())
		flags := r.ReadUint8()
		m.NeedsKey, m.AllowsLaterEpoch, m.HasShed = flags&flagNeedsKey != 0, flags&flagAllowsLaterEpoch != 0, flags&flagHasShed != 0
		m.Demand, m.DeadlineUS, m.Request = r.readUint16(), int64(r.ReadUint64()), r.readRequest(m.Scheme)
		m.Payload = r.ReadRest()
		r.requireTrue(flags == m.encodeFlags() && m.Signers.IsValid() && m.Signers.GetSize() == seat.Threshold)
	case KindReply:
		m.AttemptID, m.Epoch, m.Status = r.ReadUint64(), r.ReadUint64(), Status(r.ReadUint8())
		m.Credits, m.TimeUS = r.readUint16(), int64(r.ReadUint64())
		m.KeyRecord, m.Payload, m.Trailer = r.readField(), r.readField(), r.ReadRest()
		r.requireTrue(m.Status < StatusCount)
	case KindRound:
		m.AttemptID, m.Origin = r.ReadUint64(), Origin(r.ReadUint8())
		if m.Origin == OriginClient {
			copy(m.Binding[:], r.ReadBytes(len(m.Binding)))
		}
		m.Payload = r.ReadRest()
		r.requireTrue(m.Origin <= OriginClient)
	case KindCancel, KindStallQuery:
		m.AttemptID = r.ReadUint64()
	case KindOfferRequest:
		m.Payload = r.ReadBytes(1)
		r.requireTrue(len(m.Payload) == 1 && isValidOfferRequest(m.Scheme, m.Payload[0]))
	case KindStallReport:
		m.AttemptID, m.Payload = r.ReadUint64(), r.ReadBytes(2)
	case KindPairwise, KindOffer, KindReport:
		m.Payload = r.ReadRest()
	case KindProbe, KindProbeReply:
		m.AttemptID = r.ReadUint64()
		// A probe needs no scheme, but receivers index by it.
		return r.IsComplete() && (m.Scheme == 0 || m.Scheme.IsValid())
	default:
		return false
	}
	return r.IsComplete() && m.Scheme.IsValid()
}

func isValidOfferRequest(scheme keyid.Scheme, payload byte) bool {
	if signers := seat.Set(payload); HasRounds(scheme) {
		return signers.IsValid() && signers.GetSize() == seat.Threshold
	}
	return payload >= 1 && payload <= MaxOfferCount
}

func (r *Reader) readUint16() uint16 { return uint16(r.ReadUint8())<<8 | uint16(r.ReadUint8()) }

func (r *Reader) readUint32() uint32 { return uint32(r.readUint16())<<16 | uint32(r.readUint16()) }

// appendRequest encodes the fields that auth.Sign accepts. Decoding CBOR would take 5% of a signer's time.
func appendRequest(data []byte, r *auth.Request) []byte {
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(data, r.KeyID.Group), r.KeyID.Shard)
	data = append(binary.BigEndian.AppendUint16(data, r.KeyID.Slot), r.KeyID.Binding[:]...)
	data = binary.AppendUvarint(AppendFlag(AppendUint64s(data, uint64(r.ExpiresAtMS)), r.Taproot), uint64(4*len(r.Path)))
	for _, index := range r.Path {
		data = binary.BigEndian.AppendUint32(data, index)
	}
	for _, field := range [...][]byte{r.MerkleRoot, r.Message, []byte(r.RequestID), []byte(r.CredentialID), r.Signature, r.OwnerSignature} {
		data = appendField(data, field)
	}
	return data
}

func (r *Reader) readRequest(scheme keyid.Scheme) *auth.Request {
	request := &auth.Request{Operation: auth.Sign, KeyID: keyid.ID{Scheme: scheme, Group: r.readUint16(), Shard: r.readUint32(), Slot: r.readUint16()}}
	copy(request.KeyID.Binding[:], r.ReadBytes(len(request.KeyID.Binding)))
	request.ExpiresAtMS, request.Taproot = int64(r.ReadUint64()), r.ReadFlag()
	path := Reader{Data: r.readField()}
	r.requireTrue(len(path.Data)%4 == 0)
	for len(path.Data) > 0 {
		request.Path = append(request.Path, path.readUint32())
	}
	request.MerkleRoot, request.Message, request.RequestID, request.CredentialID = r.readField(), r.readField(), string(r.readField()), string(r.readField())
	request.Signature, request.OwnerSignature = r.readField(), r.readField()
	return request
}
