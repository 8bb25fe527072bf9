package apiserver

import (
	"cmp"
	"context"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/keyrecord"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// attestTimeout bounds the wait for a busy control plane.
const attestTimeout = time.Second

// keyService implements dilmunv1connect.KeyServiceHandler.
type keyService struct {
	*Server
	apiwire.UpdateHandler
}

// attestKeys returns nil if this member cannot attest. The keys are still
// useful to a client that trusts the node, and the SDK asks another member.
func (s *Server) attestKeys(ctx context.Context, request *auth.Request, keys []*dilmunv1.Key) *dilmunv1.Attestation {
	return s.attestDigest(ctx, apiwire.DigestKeys(request.BuildStatement(s.config.Backend.GetTopology().ClusterID), keys))
}

// attestRejection returns err, with this member's attestation if it is a rejection.
func (s *Server) attestRejection(ctx context.Context, request *auth.Request, err error) error {
	if !apierror.IsRejected(err) {
		return err
	}
	rejection := *apiwire.DecodeError(err)
	digest := apiwire.DigestRejection(request.BuildStatement(s.config.Backend.GetTopology().ClusterID), rejection.Code)
	rejection.Attestation = apiwire.DecodeAttestation(s.attestDigest(ctx, digest))
	return &rejection
}

func (s *Server) attestDigest(ctx context.Context, digest [32]byte) *dilmunv1.Attestation {
	ctx, cancel := context.WithTimeout(ctx, attestTimeout)
	defer cancel()
	rosterVersion, signature, err := s.config.Backend.Attest(ctx, digest)
	if err != nil {
		return nil
	}
	return &dilmunv1.Attestation{Node: uint32(s.config.Node), RosterVersion: rosterVersion, Signature: signature}
}

// findCoveredKey is findKey for the key of a request, which must be in a namespace of its credential.
func (s *Server) findCoveredKey(ctx context.Context, request *auth.Request) (keyring.Key, error) {
	key, err := s.findKey(ctx, request.KeyID)
	if err == nil {
		err = request.CheckNamespace(s.config.Backend.GetTopology().Topology, key.Namespace)
	}
	if err != nil {
		return keyring.Key{}, err
	}
	return key, nil
}

// listNamespaces returns the namespaces that a ListKeys request covers, or none for all.
func (s *Server) listNamespaces(request *auth.Request) ([]string, error) {
	if request.Namespace != "" {
		return []string{request.Namespace}, nil
	}
	credential, err := request.FindCredential(s.config.Backend.GetTopology().Topology)
	if err != nil {
		return nil, err
	}
	return credential.Namespaces, nil
}

func (s keyService) GetKey(ctx context.Context, message *dilmunv1.GetKeyRequest) (*dilmunv1.GetKeyResponse, error) {
	response, err := handleRequest(ctx, s.Server, auth.GetKey, message, handler[dilmunv1.GetKeyResponse]{s.serveGetKey, apiwire.SendGetKey})
	if err != nil {
		return nil, err
	}
	// A forwarded request lacks bitcoin_prefix, so the first node formats the addresses.
	return response, apiwire.AddAddresses(response, message.GetBitcoinPrefix())
}

func (s *Server) serveGetKey(ctx context.Context, request *auth.Request) (*dilmunv1.GetKeyResponse, error) {
	if needsCurrentRecords(ctx) {
		if err := s.waitForAcknowledgedKeys(ctx); err != nil {
			return nil, err
		}
	}
	// A member that does not serve may have forgotten a change that it acknowledged.
	mayAttest := s.config.Ring.IsServing()
	key, err := s.findCoveredKey(ctx, request)
	if err != nil {
		return nil, err
	}
	messages := keyrecord.EncodeKeys(key)
	response := &dilmunv1.GetKeyResponse{Key: messages[0]}
	if mayAttest {
		response.Attestation = s.attestKeys(ctx, request, messages)
	}
	return response, nil
}

func (s keyService) ListKeys(ctx context.Context, message *dilmunv1.ListKeysRequest) (*dilmunv1.ListKeysResponse, error) {
	return handleRequest(ctx, s.Server, auth.ListKeys, message, handler[dilmunv1.ListKeysResponse]{s.serveListKeys, apiwire.SendListKeys})
}

func (s *Server) serveListKeys(ctx context.Context, request *auth.Request) (*dilmunv1.ListKeysResponse, error) {
	if err := s.waitForAcknowledgedKeys(ctx); err != nil {
		return nil, err
	}
	namespaces, err := s.listNamespaces(request)
	if err != nil {
		return nil, err
	}
	firstIndex, pageSize := 0, int(cmp.Or(request.Count, auth.MaxPageSize))
	if last, err := s.config.Ring.FindKey(request.KeyID); err == nil {
		firstIndex = last.Index + 1
	} else if !request.KeyID.IsZero() {
		firstIndex = int(request.KeyID.Slot) + 1
	}
	keys := s.config.Ring.ListKeys(request.KeyID.Shard, firstIndex, pageSize+1, namespaces...)
	return &dilmunv1.ListKeysResponse{Keys: keyrecord.EncodeKeys(keys[:min(len(keys), pageSize)]...), HasMore: len(keys) > pageSize}, nil
}

func (s keyService) Sign(ctx context.Context, message *dilmunv1.SignRequest) (*dilmunv1.SignResponse, error) {
	response, err := handleRequest(ctx, s.Server, auth.Sign, message, handler[dilmunv1.SignResponse]{s.serveSign, apiwire.SendSign})
	s.recordSignAnswer(ctx, message.GetKeyId(), err)
	return response, err
}

func (s *Server) serveSign(ctx context.Context, request *auth.Request) (*dilmunv1.SignResponse, error) {
	key, err := s.findCoveredKey(ctx, request)
	if err != nil {
		if code := apierror.GetCode(err); s.config.OnSignDenial != nil && (code == apierror.PermissionDenied || code == apierror.KeyNotFound) {
			s.config.OnSignDenial(request, code)
		}
		return nil, err
	}
	result, err := s.config.Backend.Sign(ctx, request)
	if err != nil {
		return nil, err
	}
	response := &dilmunv1.SignResponse{
		Signature: result.Signature, RecoveryId: uint32(result.RecoveryID), Epoch: result.Epoch,
		PublicKey: result.PublicKey, RootPublicKey: key.PublicKey,
	}
	for index := range result.Signers.All() {
		response.Signers = append(response.Signers, uint32(topology.GetNodeNumber(s.group, index)))
	}
	if len(request.Path) > 0 {
		chainCode := key.GetChainCode()
		response.ChainCode = chainCode[:]
	}
	return response, nil
}

func (s *Server) handleUpdate(ctx context.Context, operation auth.Operation, message *dilmunv1.UpdateKeyRequest) (*dilmunv1.UpdateKeyResponse, error) {
	return handleRequest(ctx, s, operation, message, handler[dilmunv1.UpdateKeyResponse]{s.serveUpdate, apiwire.SendUpdateKey})
}

// checkAddedPasskeys refuses a new owner for which no browser signs. A key may keep one that it has.
func (s *Server) checkAddedPasskeys(ctx context.Context, request *auth.Request) error {
	if request.Owner.CheckPasskeys() == nil {
		return nil
	}
	if needsCurrentRecords(ctx) {
		if err := s.waitForAcknowledgedKeys(ctx); err != nil {
			return err
		}
	}
	key, err := s.findCoveredKey(ctx, request)
	// Both owners are valid.
	current, _ := auth.Owner(key.Owner).DecodeSet()
	next, _ := request.Owner.DecodeSet()
	for _, signer := range next.ListSigners() {
		if err == nil && !auth.ContainsOwner(current.ListSigners(), signer) {
			err = auth.Owner(signer).CheckPasskeys()
		}
	}
	return err
}

func (s *Server) serveUpdate(ctx context.Context, request *auth.Request) (*dilmunv1.UpdateKeyResponse, error) {
	if err := s.checkAddedPasskeys(ctx, request); err != nil {
		return nil, err
	}
	reply, err := s.config.Backend.Submit(ctx, request)
	if err != nil {
		return nil, s.attestRejection(ctx, request, err)
	}
	if reply, err = s.reloadKeys(ctx, reply); err != nil {
		return nil, err
	}
	keys := reply.Keys
	if len(keys) != 1 {
		return nil, apierror.New(apierror.Internal, "%v returned %d keys, expected 1", request.Operation, len(keys))
	}
	messages := keyrecord.EncodeKeys(keys...)
	for i := range reply.Unhealed.All() {
		node := uint32(topology.GetNodeNumber(request.KeyID.Group, i))
		if messages[0].UnhealedNodes = append(messages[0].UnhealedNodes, node); reply.UnhealedRunning.Has(i) {
			messages[0].UnhealedRunningNodes = append(messages[0].UnhealedRunningNodes, node)
		}
	}
	return &dilmunv1.UpdateKeyResponse{Key: messages[0], Attestation: s.attestKeys(ctx, request, messages)}, nil
}
