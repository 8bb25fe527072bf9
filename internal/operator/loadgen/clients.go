package loadgen

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// CodeDeadlineExceeded means that a naive client gave up.
const CodeDeadlineExceeded apierror.Code = "deadline_exceeded"

// NaiveTimeout is the deadline of all attempts of a naive client together, as in a gRPC retry policy.
const NaiveTimeout = 2 * time.Second

// MaxClientCount bounds ClientConfig.ClientCount. Each client holds connections to every node.
const MaxClientCount = 10_000

// maxOpeningCount is the number of clients times the number of nodes that connect at once, but at least one client does. With more handshakes
// than the generator can finish within their timeout, each expires and is repeated (journal/connection-cost.md).
const maxOpeningCount = 224

var sdkProtocols = map[string]client.Protocol{"grpc": client.ProtocolGRPC, "json": client.ProtocolJSON}

// ClientConfig says how signatures reach the cluster.
type ClientConfig struct {
	Profile *client.Profile
	// Interface is direct, member, grpc, json or http1. AgentSocket, unless it is empty, replaces the nodes.
	Interface, AgentSocket string
	// ClientCount clients sign at random. With 0, each signature opens and closes its own.
	ClientCount int
	// NaiveAttemptCount, unless it is 0, replaces the SDK's hedging, budget and backoff as a generated
	// client would: each attempt goes to a random node, and any error is followed at once by the next.
	NaiveAttemptCount int
}

// ClientSet is a Service that spreads its signatures and creations over several clients. The embedded one sends all other requests.
type ClientSet struct {
	*client.Client
	config  ClientConfig
	signers []*client.Client
	// senders, unless there are none, make the attempts in place of signers.
	senders []Sender
}

// OpenClients returns clients that stay open until the process ends.
func OpenClients(ctx context.Context, config ClientConfig) (s *ClientSet, err error) {
	if config.ClientCount < 0 || config.ClientCount > MaxClientCount {
		return nil, fmt.Errorf("--clients is %d, expected 0 to %d; use several generators for more", config.ClientCount, MaxClientCount)
	}
	s = &ClientSet{config: config}
	if s.Client, err = config.openClient(ctx); err != nil {
		return nil, err
	}
	s.signers = []*client.Client{s.Client}
	switch {
	case config.AgentSocket != "":
		s.senders, err = newAgentSenders(config)
	case config.Interface == "http1":
		s.senders, err = NewNodeSenders(config.Interface, config.Profile)
	case config.ClientCount > 1:
		err = s.openSigners(ctx)
	}
	return s, err
}

func (s *ClientSet) openSigners(ctx context.Context) error {
	s.signers = append(s.signers, make([]*client.Client, s.config.ClientCount-1)...)
	var tasks errgroup.Group
	tasks.SetLimit(max(maxOpeningCount/s.GetNodeCount(), 1))
	for index := 1; index < len(s.signers); index++ {
		tasks.Go(func() error {
			signer, err := s.config.openClient(ctx)
			if s.signers[index] = signer; err != nil {
				return err
			}
			signer.Connect(ctx)
			var calls sync.WaitGroup
			for node := range signer.GetNodeCount() {
				calls.Go(func() { _, _ = signer.GetNodeStatus(ctx, node) }) // This authenticates the connection, if the node is up.
			}
			calls.Wait()
			return nil
		})
	}
	return tasks.Wait()
}

// CreateKeys implements Service.
func (s *ClientSet) CreateKeys(ctx context.Context, scheme keyid.Scheme, count int, options client.CreateOptions) ([]client.Key, error) {
	return s.signers[rand.N(len(s.signers))].CreateKeys(ctx, scheme, count, options)
}

func (c *ClientConfig) openClient(ctx context.Context) (*client.Client, error) {
	// The SDK's own verification would turn an invalid signature into a retry.
	options := client.Options{SkipSignatureVerification: true, DisableDirectSigning: c.Interface != "direct", Protocol: sdkProtocols[c.Interface]}
	if c.NaiveAttemptCount > 0 {
		// A generated client has no timeout per attempt.
		options.Timeout = 2 * NaiveTimeout
	}
	return client.New(ctx, c.Profile, options)
}

// Sign implements Service.
func (s *ClientSet) Sign(ctx context.Context, keyID string, message []byte, options client.SignOptions) (signature *client.Signature, err error) {
	signer := s.signers[rand.N(len(s.signers))]
	if s.config.ClientCount <= 0 {
		if signer, err = s.config.openClient(ctx); err != nil {
			return nil, err
		}
		defer signer.Close()
	}
	if s.config.NaiveAttemptCount == 0 && s.senders == nil {
		return signer.Sign(ctx, keyID, message, options)
	}
	ctx = context.WithValue(ctx, ownerKey{}, options.Owner)
	ctx, cancel := context.WithTimeout(routing.AllowForwarding(ctx), NaiveTimeout)
	defer cancel()
	for range max(s.config.NaiveAttemptCount, 1) {
		if s.senders != nil {
			signature, err = s.senders[rand.N(len(s.senders))](ctx, keyID, message)
		} else {
			signature, err = signer.WithNode(rand.N(signer.GetNodeCount())).Sign(ctx, keyID, message, options)
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = apierror.New(CodeDeadlineExceeded, "no answer within %v", NaiveTimeout)
	}
	return signature, err
}
