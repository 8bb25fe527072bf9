package apiwire

import (
	"context"
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// HTTP headers of the API.
const (
	// DirectHeader on a request asks the node not to forward it, because the
	// sender fails over by itself.
	DirectHeader = "Dilmun-Direct"
	// ComparedHeader on a request means that the sender accepts a key record only if 4 members attest
	// it. The node then returns its own at once, even if that lacks an acknowledged change.
	ComparedHeader = "Dilmun-Compared"
	// RepeatedHeader on a request means that another member counts its refusal in the metrics.
	RepeatedHeader = "Dilmun-Repeated"
	// ReferralsHeader on a creation counts the referrals that the sender has followed for the batch. The node
	// may then refer it to the next group of the route before that group has decided its step.
	ReferralsHeader = "Dilmun-Referrals"
	// TopologyVersionHeader on a response names the node's topology version.
	TopologyVersionHeader = "Dilmun-Topology-Version"
)

// DrainLeaseDuration is the time after which a node ends a lease of LeaseDrain.
const DrainLeaseDuration = 7 * time.Minute

// AuthorizedMessage is a request message that carries an Authorization.
type AuthorizedMessage interface {
	GetAuthorization() *dilmunv1.Authorization
}

// DecodeRequest converts message and does not validate the result.
func DecodeRequest(operation auth.Operation, message AuthorizedMessage) (*auth.Request, error) {
	request, err := DecodeUnsignedRequest(operation, message)
	if err == nil && message.GetAuthorization() == nil {
		return nil, apierror.New(apierror.Unauthenticated, "the request has no authorization field")
	}
	return request, err
}

// DecodeUnsignedRequest is DecodeRequest for a message whose authorization is optional.
func DecodeUnsignedRequest(operation auth.Operation, message AuthorizedMessage) (*auth.Request, error) {
	authorization := message.GetAuthorization()
	request := &auth.Request{
		Operation:    operation,
		CredentialID: authorization.GetCredentialId(), RequestID: authorization.GetRequestId(), ExpiresAtMS: authorization.GetExpiresAtMs(),
		Signature: authorization.GetSignature(), OwnerSignature: authorization.GetOwnerSignature(), NewOwnerSignatures: authorization.GetNewOwnerSignatures(),
	}
	var keyID, scheme string
	var group, homeGroup uint32
	switch m := message.(type) {
	case *dilmunv1.CreateKeysRequest:
		group, scheme, request.Count, request.AllowRedirect, request.Owner = m.GetGroup(), m.Scheme, m.Count, m.AllowRedirect, m.Owner
		request.OwnerType, request.BatchSize, request.BatchIndex = auth.OwnerType(m.OwnerType), m.BatchSize, m.BatchIndex
		request.Label, request.FindOnly, request.Namespace = m.Label, m.FindOnly, m.Namespace
		request.HasGroup, request.KnownGroupCount = m.Group != nil, uint16(min(m.KnownGroupCount, math.MaxUint16))
		if i := m.Imported; i != nil {
			origin, err := DecodeOrigin(i.Origin)
			if err != nil {
				return nil, err
			}
			request.Import = &auth.Import{PublicKey: i.PublicKey, ChainCode: i.ChainCode, Shard: i.Shard, Slot: i.Slot, Tweak: i.Tweak, Proof: i.Proof, Origin: auth.ImportOrigin(origin)}
			request.HasGroup = request.HasGroup || !m.FindOnly
		}
		if homeGroup = m.GetHomeGroup(); m.HomeGroup != nil {
			request.HomeGroup = new(uint16(homeGroup))
		}
	case *dilmunv1.ReserveImportRequest:
		group, scheme, request.Count, request.Recipient, request.MinShard = m.Group, m.Scheme, m.Count, m.Recipient, m.MinShard
	case *dilmunv1.GetKeyRequest:
		keyID = m.KeyId
	case *dilmunv1.ListKeysRequest:
		keyID, group, request.Count, request.Namespace = m.KeyId, m.Group, m.Count, m.Namespace
	case *dilmunv1.DrainRequest:
		request.Node = new(m.GetNode())
	case *dilmunv1.SignRequest:
		keyID, request.Message, request.Taproot, request.MerkleRoot, request.Path = m.KeyId, m.Message, m.Taproot, m.MerkleRoot, m.Path
	case *dilmunv1.UpdateKeyRequest:
		keyID, request.Owner, request.OwnerType, request.DeletionDelayMS = m.KeyId, m.Owner, auth.OwnerType(m.OwnerType), m.DeletionDelayMs
		request.RemoveRecoveryOwner = m.RemoveRecoveryOwner
	}
	if max(group, homeGroup) > math.MaxUint16 {
		return nil, apierror.New(apierror.InvalidArgument, "group is %d, expected at most %d", max(group, homeGroup), math.MaxUint16)
	}
	request.Group = uint16(group)
	if err := request.KeyID.UnmarshalText([]byte(keyID)); err != nil {
		return nil, err
	}
	if scheme != "" {
		if err := request.Scheme.UnmarshalText([]byte(scheme)); err != nil {
			return nil, err
		}
	}
	return request, nil
}

// HasInvalidStatement reports whether no member accepts any message with the same statement, in any state.
// The signatures are no part of it, and a line break in a field can spell the statement of a valid request.
func HasInvalidStatement(operation auth.Operation, message AuthorizedMessage) bool {
	request, err := DecodeUnsignedRequest(operation, message)
	return (err != nil || request.ValidateBody() != nil) && !hasLineBreak(message.(proto.Message)) && !hasLineBreak(message.GetAuthorization())
}

func hasLineBreak(message proto.Message) bool {
	for _, value := range message.ProtoReflect().Range {
		if text, isText := value.Interface().(string); isText && strings.Contains(text, "\n") {
			return true
		}
	}
	return false
}

// EncodeAuthorization returns the Authorization of a signed request.
func EncodeAuthorization(r *auth.Request) *dilmunv1.Authorization {
	return &dilmunv1.Authorization{
		CredentialId: r.CredentialID, RequestId: r.RequestID, ExpiresAtMs: r.ExpiresAtMS,
		Signature: r.Signature, OwnerSignature: r.OwnerSignature, NewOwnerSignatures: r.NewOwnerSignatures,
	}
}

func formatKeyID(id keyid.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}

// EncodeCreateKeys returns the message of a CreateKey request.
func EncodeCreateKeys(r *auth.Request) *dilmunv1.CreateKeysRequest {
	message := &dilmunv1.CreateKeysRequest{
		Authorization: EncodeAuthorization(r), Scheme: r.Scheme.String(), Count: r.Count, AllowRedirect: r.AllowRedirect,
		Owner: r.Owner, OwnerType: string(r.OwnerType), BatchSize: r.BatchSize, BatchIndex: r.BatchIndex, KnownGroupCount: uint32(r.KnownGroupCount),
		Label: r.Label, FindOnly: r.FindOnly, Namespace: r.Namespace,
	}
	if r.HasGroup || r.Group != 0 {
		message.Group = new(uint32(r.Group))
	}
	if i := r.Import; i != nil {
		message.Imported = &dilmunv1.Import{PublicKey: i.PublicKey, ChainCode: i.ChainCode, Shard: i.Shard, Slot: i.Slot, Tweak: i.Tweak, Proof: i.Proof, Origin: EncodeOrigin(bip32.Origin(i.Origin))}
	}
	if r.HomeGroup != nil {
		message.HomeGroup = new(uint32(*r.HomeGroup))
	}
	return message
}

// SendGetKey sends a GetKey request to one node.
func SendGetKey(ctx context.Context, to dilmunv1connect.KeyServiceClient, r *auth.Request) (*dilmunv1.GetKeyResponse, error) {
	return to.GetKey(ctx, &dilmunv1.GetKeyRequest{Authorization: EncodeAuthorization(r), KeyId: formatKeyID(r.KeyID)})
}

// SendListKeys sends a ListKeys request to one node.
func SendListKeys(ctx context.Context, to dilmunv1connect.KeyServiceClient, r *auth.Request) (*dilmunv1.ListKeysResponse, error) {
	return to.ListKeys(ctx, &dilmunv1.ListKeysRequest{
		Authorization: EncodeAuthorization(r), KeyId: formatKeyID(r.KeyID), Group: uint32(r.Group), Count: r.Count, Namespace: r.Namespace,
	})
}

// SendSign sends a Sign request to one node.
func SendSign(ctx context.Context, to dilmunv1connect.KeyServiceClient, r *auth.Request) (*dilmunv1.SignResponse, error) {
	return to.Sign(ctx, &dilmunv1.SignRequest{
		Authorization: EncodeAuthorization(r), KeyId: formatKeyID(r.KeyID),
		Message: r.Message, Taproot: r.Taproot, MerkleRoot: r.MerkleRoot, Path: r.Path,
	})
}

// SendUpdateKey sends a refresh or lifecycle request to one node.
func SendUpdateKey(ctx context.Context, to dilmunv1connect.KeyServiceClient, r *auth.Request) (*dilmunv1.UpdateKeyResponse, error) {
	message := &dilmunv1.UpdateKeyRequest{
		Authorization: EncodeAuthorization(r), KeyId: formatKeyID(r.KeyID), Owner: r.Owner, OwnerType: string(r.OwnerType), DeletionDelayMs: r.DeletionDelayMS,
		RemoveRecoveryOwner: r.RemoveRecoveryOwner,
	}
	switch r.Operation {
	case auth.RefreshKey:
		return to.RefreshKey(ctx, message)
	case auth.DisableKey:
		return to.DisableKey(ctx, message)
	case auth.EnableKey:
		return to.EnableKey(ctx, message)
	case auth.ScheduleDeletion:
		return to.ScheduleDeletion(ctx, message)
	case auth.CancelDeletion:
		return to.CancelDeletion(ctx, message)
	case auth.SetOwner:
		return to.SetOwner(ctx, message)
	case auth.StartRecovery:
		return to.StartRecovery(ctx, message)
	case auth.CancelRecovery:
		return to.CancelRecovery(ctx, message)
	case auth.RevokeSessions:
		return to.RevokeSessions(ctx, message)
	default:
		return nil, apierror.New(apierror.Internal, "%v is not an update of a key", r.Operation)
	}
}

// UpdateHandler implements the methods of dilmunv1connect.KeyServiceHandler that change one key.
type UpdateHandler func(context.Context, auth.Operation, *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error)

func (h UpdateHandler) RefreshKey(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.RefreshKey, message)
}

func (h UpdateHandler) DisableKey(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.DisableKey, message)
}

func (h UpdateHandler) EnableKey(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.EnableKey, message)
}

func (h UpdateHandler) ScheduleDeletion(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.ScheduleDeletion, message)
}

func (h UpdateHandler) CancelDeletion(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.CancelDeletion, message)
}

func (h UpdateHandler) SetOwner(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.SetOwner, message)
}

func (h UpdateHandler) StartRecovery(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.StartRecovery, message)
}

func (h UpdateHandler) CancelRecovery(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.CancelRecovery, message)
}

func (h UpdateHandler) RevokeSessions(ctx context.Context, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return h(ctx, auth.RevokeSessions, message)
}
