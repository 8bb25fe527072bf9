package loadgen

import (
	"context"
	"math/rand/v2"

	"github.com/dilmun-keyvault/dilmun/client"
)

// ClientSet is a Service that spreads its signatures over several clients.
type ClientSet struct {
	SDKService
	// Clients sign at random. If there are none, each signature opens and closes its own.
	Clients    []*client.Client
	OpenClient func(context.Context) (*client.Client, error)
	// NaiveAttemptCount, unless it is 0, replaces the SDK's hedging, budget and backoff as a generated
	// client would: each attempt goes to a random node, and any error is followed at once by the next.
	NaiveAttemptCount int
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
	for range s.NaiveAttemptCount {
		if signature, err = (SDKService{sender.WithNode(rand.N(sender.GetNodeCount()))}).Sign(ctx, key, message); err == nil {
			break
		}
	}
	return signature, err
}
