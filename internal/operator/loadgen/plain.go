package loadgen

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"math"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// Sender makes one attempt of a client without an SDK.
type Sender func(ctx context.Context, keyID string, message []byte) (*client.Signature, error)

// The value of ownerKey is the crypto.Signer of the key's owner, if it has one.
type ownerKey struct{}

// newSender uses JSON over HTTP/1.1 for the protocol "http1", and otherwise "grpc" or "json" over HTTP/2.
// As in curl or Python, each request in flight over HTTP/1.1 has its own connection, which its timeout closes.
// credentialKey is nil for an agent.
func newSender(protocol, url string, transport *http.Transport, clusterID, credentialID string, credentialKey ed25519.PrivateKey) Sender {
	transport.Protocols, transport.DisableCompression = new(http.Protocols), true
	option := connect.WithProtoJSON()
	if protocol == "grpc" {
		option = connect.WithGRPC()
	}
	if protocol == "http1" {
		transport.Protocols.SetHTTP1(true)
		transport.MaxIdleConnsPerHost, transport.TLSHandshakeTimeout = math.MaxInt32, NaiveTimeout
	} else {
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.MaxConnsPerHost = 1
	}
	service := dilmunv1connect.NewKeyServiceClient(&http.Client{Transport: transport}, url, option)
	return func(ctx context.Context, keyID string, message []byte) (*client.Signature, error) {
		id, err := keyid.Parse(keyID)
		if err != nil {
			return nil, err
		}
		request := &auth.Request{Operation: auth.Sign, KeyID: id, Message: message}
		owner, hasOwner := ctx.Value(ownerKey{}).(crypto.Signer)
		if hasOwner || credentialKey != nil {
			request.CredentialID, request.RequestID, request.ExpiresAtMS = credentialID, rand.Text(), time.Now().Add(time.Minute).UnixMilli()
		}
		if hasOwner {
			if err := request.SignAsOwner(clusterID, owner); err != nil {
				return nil, err
			}
		}
		if credentialKey != nil {
			request.Sign(clusterID, credentialID, credentialKey)
		}
		response, err := apiwire.SendSign(ctx, service, request)
		if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
			return nil, context.DeadlineExceeded
		} else if err != nil {
			return nil, apiwire.DecodeError(err)
		}
		signature := &client.Signature{Bytes: response.GetSignature(), RecoveryID: byte(response.GetRecoveryId()), Epoch: response.GetEpoch()}
		for _, signer := range response.GetSigners() {
			signature.Signers = append(signature.Signers, int(signer))
		}
		return signature, nil
	}
}

func newAgentSenders(config ClientConfig) (senders []Sender, err error) {
	current, err := ReadTopology(config.Profile)
	for err == nil && len(senders) < max(config.ClientCount, 1) {
		senders = append(senders, newSender(config.Interface, "http://agent", &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", config.AgentSocket)
		}}, current.ClusterID, config.Profile.CredentialID, nil))
	}
	return senders, err
}

// ReadTopology returns the content of the topology file of profile.
func ReadTopology(profile *client.Profile) (*topology.Signed, error) {
	var operatorKey roster.Key
	if err := operatorKey.UnmarshalText([]byte(profile.OperatorPublicKey)); err != nil {
		return nil, err
	}
	document, err := inputfile.ReadText(profile.TopologyFile, topology.MaxDocumentSize)
	if err != nil {
		return nil, fmt.Errorf("topology_file in the profile: %w", err)
	}
	return topology.Parse(document, operatorKey)
}

// NewNodeSenders returns a client of each node in the topology file of profile.
func NewNodeSenders(protocol string, profile *client.Profile) (senders []Sender, err error) {
	current, err := ReadTopology(profile)
	if err != nil {
		return nil, err
	}
	roots, err := pki.LoadRoots(profile.CACertificateFile)
	if err != nil {
		return nil, err
	}
	credentialKey, err := inputfile.LoadEd25519Key(profile.CredentialKeyFile)
	if err != nil {
		return nil, err
	}
	for node := range current.GetNodeCount() {
		group, index := topology.LocateNode(node)
		transport := &http.Transport{TLSClientConfig: pki.NewClientConfig(roots, node), DialContext: (&net.Dialer{Timeout: NaiveTimeout}).DialContext}
		senders = append(senders, newSender(protocol, "https://"+current.Groups[group].Members[index].APIAddress, transport, current.ClusterID, profile.CredentialID, credentialKey))
	}
	return senders, nil
}
