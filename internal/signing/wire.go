package signing

import (
	"bytes"
	"encoding/binary"

	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Integers are big endian. A field marked * has a uvarint length before it, and
// one marked ... takes the rest of the message.
//
//	header    | version 1 | kind 1 | scheme 1 |
//	start     | attempt 8 | epoch 8 | signers 1 | flags 1 | request | payload ... |
//	request   | group 2 | shard 4 | slot 2 | binding 16 | expiry 8 | taproot 1 | merkle root * | path * |
//	          | message * | request ID * | credential ID * | signature * | owner signature * |
//	reply     | attempt 8 | epoch 8 | status 1 | key record * | payload * | trailer ... |
//	round     | attempt 8 | coordinator 1 | binding 32, if the coordinator is a client | payload ... |
//	cancel    | attempt 8 |, as is a stall query
//	stall report | missing peers 1 |
//	protocol  | payload ... |
//	probe and probe reply have only the header.
//
// No message names its sender: that comes from the authenticated connection.
const wireVersion = 2

// The bits of a start's flags.
const (
	flagNeedsKey = 1 << iota
	flagAllowsLaterEpoch
)

type messageKind uint8

const (
	// kindStart asks a signer to run a session.
	kindStart messageKind = iota + 1
	// kindReply is a signer's answer to the coordinator.
	kindReply
	// kindRound goes from signer to signer.
	kindRound
	// kindCancel ends a session that has rounds.
	kindCancel
	// kindProtocol belongs to a protocol, outside any session.
	kindProtocol
	// kindProbe asks a silent member for a kindProbeReply.
	kindProbe
	kindProbeReply
	// kindStallQuery asks a signer of a late attempt for a kindStallReport, which
	// names the signers from which its session has had no round.
	kindStallQuery
	kindStallReport
)

// replyStatus is a signer's answer. All but statusAccepted end its session.
type replyStatus uint8

const (
	// statusAccepted reports that a session with rounds has begun.
	statusAccepted replyStatus = iota
	// statusSigned carries the signer's output.
	statusSigned
	// statusDenied carries "code message" of an API error.
	statusDenied
	// statusAhead and statusBehind name the signer's epoch, which is not the pinned one.
	statusAhead
	statusBehind
	// statusRetry reports a nonce or setup that is spent, unknown or of the wrong
	// generation. Another attempt with the same signer should succeed.
	statusRetry
	// statusUnavailable reports a member that is not serving or has no share.
	statusUnavailable
	statusOverloaded
	// statusAborted reports a failed check, and carries the set of suspected seats.
	statusAborted
	statusCount
)

var statusNames = [statusCount]string{
	"accepted", "signed", "denied", "ahead", "behind", "retry", "unavailable", "overloaded", "aborted",
}

// message is the union of all kinds. Decoded slices alias the input.
type message struct {
	kind      messageKind
	scheme    keyid.Scheme
	attemptID uint64
	epoch     uint64
	payload   []byte

	signers seat.Set
	// needsKey asks for keyRecord, because the coordinator does not know the key.
	needsKey bool
	// allowsLaterEpoch lets a signer that is ahead of epoch use its own. It
	// applies only to a protocol without rounds.
	allowsLaterEpoch bool
	request          *auth.Request

	status replyStatus
	// keyRecord is the chain code followed by the compressed public key.
	keyRecord []byte
	// trailer is a kindProtocol payload that saves a message of its own.
	trailer []byte

	coordinator seat.Index
	binding     sessionBinding
}

func (m *message) encodeFlags() (flags byte) {
	if m.needsKey {
		flags |= flagNeedsKey
	}
	if m.allowsLaterEpoch {
		flags |= flagAllowsLaterEpoch
	}
	return flags
}

func (m *message) encode() []byte {
	size := 48 + len(m.payload) + len(m.keyRecord) + len(m.trailer)
	if r := m.request; r != nil {
		size += 48 + len(r.MerkleRoot) + 4*len(r.Path) + len(r.Message) + len(r.RequestID) +
			len(r.CredentialID) + len(r.Signature) + len(r.OwnerSignature)
	}
	data := append(make([]byte, 0, size), wireVersion, byte(m.kind), byte(m.scheme))
	switch m.kind {
	case kindStart:
		data = appendUint64s(data, m.attemptID, m.epoch)
		data = appendRequest(append(data, byte(m.signers), m.encodeFlags()), m.request)
	case kindReply:
		data = append(appendUint64s(data, m.attemptID, m.epoch), byte(m.status))
		return append(appendField(appendField(data, m.keyRecord), m.payload), m.trailer...)
	case kindRound:
		data = append(appendUint64s(data, m.attemptID), byte(m.coordinator))
		if m.coordinator == ClientSeat {
			data = append(data, m.binding[:]...)
		}
	case kindCancel, kindStallQuery:
		data = appendUint64s(data, m.attemptID)
	}
	return append(data, m.payload...)
}

// IsPrecomputation reports whether a payload of Config.Send belongs to ECDSA's pairwise
// setups. Those reach 216 kB, so they should not share a connection with the others.
func IsPrecomputation(payload []byte) bool {
	return bytes.HasPrefix(payload, []byte{wireVersion, byte(kindProtocol), byte(keyid.ECDSA)})
}

// decode reports whether data is the canonical encoding of a message.
func (m *message) decode(data []byte) bool {
	r := reader{data: data}
	if len(data) > MaxPayloadSize || r.readByte() != wireVersion {
		return false
	}
	m.kind, m.scheme = messageKind(r.readByte()), keyid.Scheme(r.readByte())
	switch m.kind {
	case kindStart:
		m.attemptID, m.epoch = r.readUint64(), r.readUint64()
		m.signers = seat.Set(r.readByte())
		flags := r.readByte()
		m.needsKey, m.allowsLaterEpoch = flags&flagNeedsKey != 0, flags&flagAllowsLaterEpoch != 0
		m.request = r.readRequest(m.scheme)
		m.payload = r.readRest()
		r.requireTrue(flags == m.encodeFlags() && m.signers.IsValid() && m.signers.GetSize() == seat.Threshold)
	case kindReply:
		m.attemptID, m.epoch, m.status = r.readUint64(), r.readUint64(), replyStatus(r.readByte())
		m.keyRecord, m.payload, m.trailer = r.readField(), r.readField(), r.readRest()
		r.requireTrue(m.status < statusCount)
	case kindRound:
		m.attemptID, m.coordinator = r.readUint64(), seat.Index(r.readByte())
		if m.coordinator == ClientSeat {
			copy(m.binding[:], r.readBytes(len(m.binding)))
		}
		m.payload = r.readRest()
		r.requireTrue(m.coordinator <= ClientSeat)
	case kindCancel, kindStallQuery:
		m.attemptID = r.readUint64()
	case kindStallReport:
		m.payload = r.readBytes(1)
	case kindProtocol:
		m.payload = r.readRest()
	case kindProbe, kindProbeReply:
	default:
		return false
	}
	return r.isComplete()
}

// appendRequest encodes the fields that auth.Request.Validate allows for auth.Sign.
func appendRequest(data []byte, r *auth.Request) []byte {
	data = binary.BigEndian.AppendUint16(data, r.KeyID.Group)
	data = binary.BigEndian.AppendUint32(data, r.KeyID.Shard)
	data = binary.BigEndian.AppendUint16(data, r.KeyID.Slot)
	data = appendUint64s(append(data, r.KeyID.Binding[:]...), uint64(r.ExpiresAtMS))
	data = appendField(appendFlag(data, r.Taproot), r.MerkleRoot)
	data = binary.AppendUvarint(data, uint64(4*len(r.Path)))
	for _, index := range r.Path {
		data = binary.BigEndian.AppendUint32(data, index)
	}
	data = appendField(appendField(appendField(data, r.Message), r.RequestID), r.CredentialID)
	return appendField(appendField(data, r.Signature), r.OwnerSignature)
}

func (r *reader) readRequest(scheme keyid.Scheme) *auth.Request {
	request := &auth.Request{Operation: auth.Sign}
	id := &request.KeyID
	id.Scheme, id.Group, id.Shard, id.Slot = scheme, uint16(r.readUint(2)), uint32(r.readUint(4)), uint16(r.readUint(2))
	copy(id.Binding[:], r.readBytes(len(id.Binding)))
	request.ExpiresAtMS, request.Taproot, request.MerkleRoot = int64(r.readUint64()), r.readFlag(), r.readField()
	path := reader{data: r.readField()}
	for len(path.data) >= 4 {
		request.Path = append(request.Path, uint32(path.readUint(4)))
	}
	r.requireTrue(path.isComplete())
	request.Message, request.RequestID, request.CredentialID = r.readField(), string(r.readField()), string(r.readField())
	request.Signature, request.OwnerSignature = r.readField(), r.readField()
	return request
}

func appendUint64s(data []byte, values ...uint64) []byte {
	for _, value := range values {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return data
}

func appendFlag(data []byte, flag bool) []byte {
	if flag {
		return append(data, 1)
	}
	return append(data, 0)
}

func appendField[T string | []byte](data []byte, field T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

// reader consumes untrusted bytes. After an error it returns zero values, so
// the caller checks only isComplete.
type reader struct {
	data      []byte
	hasFailed bool
}

func (r *reader) requireTrue(condition bool) {
	if !condition {
		r.data, r.hasFailed = nil, true
	}
}

func (r *reader) isComplete() bool { return !r.hasFailed && len(r.data) == 0 }

func (r *reader) readBytes(size int) []byte {
	if r.requireTrue(size <= len(r.data)); r.hasFailed || size == 0 {
		return nil
	}
	field := r.data[:size:size]
	r.data = r.data[size:]
	return field
}

func (r *reader) readRest() []byte { return r.readBytes(len(r.data)) }

func (r *reader) readUint(size int) (value uint64) {
	for _, digit := range r.readBytes(size) {
		value = value<<8 | uint64(digit)
	}
	return value
}

func (r *reader) readUint64() uint64 { return r.readUint(8) }

func (r *reader) readByte() byte { return byte(r.readUint(1)) }

func (r *reader) readFlag() bool {
	flag := r.readByte()
	r.requireTrue(flag <= 1)
	return flag == 1
}

func (r *reader) readField() []byte {
	size, count := binary.Uvarint(r.data)
	isMinimal := count == 1 || count > 1 && r.data[count-1] != 0
	if r.requireTrue(isMinimal && size <= MaxPayloadSize); r.hasFailed {
		return nil
	}
	r.data = r.data[count:]
	return r.readBytes(int(size))
}
