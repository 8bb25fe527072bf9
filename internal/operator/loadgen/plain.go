package loadgen

import (
	"context"
	"crypto/rand"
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

// newSender uses JSON over HTTP/1.1 for the protocol "http1", and otherwise "grpc" or "json" over HTTP/2.
// As in curl or Python, each request in flight over HTTP/1.1 has its own connection, which its timeout closes.
func newSender(protocol, url string, transport *http.Transport, authorizeRequest func(*auth.Request)) Sender {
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
		authorizeRequest(request)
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

func newAgentSender(protocol, socketPath string) Sender {
	return newSender(protocol, "http://agent", &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	}}, func(*auth.Request) {})
}

// NewNodeSenders returns a client of each node in the topology file of profile.
func NewNodeSenders(protocol string, profile *client.Profile) (senders []Sender, err error) {
	var operatorKey roster.Key
	if err := operatorKey.UnmarshalText([]byte(profile.OperatorPublicKey)); err != nil {
		return nil, err
	}
	document, err := inputfile.ReadText(profile.TopologyFile, topology.MaxDocumentSize)
	if err != nil {
		return nil, err
	}
	current, err := topology.Parse(document, operatorKey)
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
		senders = append(senders, newSender(protocol, "https://"+current.Groups[group].Members[index].APIAddress, transport, func(request *auth.Request) {
			request.RequestID, request.ExpiresAtMS = rand.Text(), time.Now().Add(time.Minute).UnixMilli()
			request.Sign(current.ClusterID, profile.CredentialID, credentialKey)
		}))
	}
	return senders, nil
}
