package loadgen

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// CodeDeadlineExceeded means that a naive client gave up.
const CodeDeadlineExceeded apierror.Code = "deadline_exceeded"

// NaiveTimeout is the deadline of all attempts of a naive client together, as in a gRPC retry policy.
const NaiveTimeout = 2 * time.Second

// ClientSet is a Service that spreads its signatures over several clients.
type ClientSet struct {
	SDKService
	// Clients sign at random. If there are none, each signature opens and closes its own.
	Clients    []*client.Client
	OpenClient func(context.Context) (*client.Client, error)
	// NaiveAttemptCount, unless it is 0, replaces the SDK's hedging, budget and backoff as a generated
	// client would: each attempt goes to a random node, and any error is followed at once by the next.
	NaiveAttemptCount int
	// Senders, unless there are none, make those attempts in place of Clients.
	Senders []Sender
}

// Sign implements Service.
func (s *ClientSet) Sign(ctx context.Context, key *Key, message []byte) (signature Signature, err error) {
	var sender *client.Client
	if len(s.Clients) > 0 {
		sender = s.Clients[rand.N(len(s.Clients))]
	} else {
		if sender, err = s.OpenClient(ctx); err != nil {
			return Signature{}, err
		}
		defer sender.Close()
	}
	if s.NaiveAttemptCount == 0 {
		return SDKService{sender}.Sign(ctx, key, message)
	}
	ctx, cancel := context.WithTimeout(routing.AllowForwarding(ctx), NaiveTimeout)
	defer cancel()
	for range s.NaiveAttemptCount {
		send := Sender(SDKService{sender.WithNode(rand.N(sender.GetNodeCount()))}.Sign)
		if len(s.Senders) > 0 {
			send = s.Senders[rand.N(len(s.Senders))]
		}
		if signature, err = send(ctx, key, message); err == nil || ctx.Err() != nil {
			break
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = apierror.New(CodeDeadlineExceeded, "no answer within %v", NaiveTimeout)
	}
	return signature, err
}
