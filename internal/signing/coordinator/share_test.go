package coordinator_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/testing/signingtest"
)

// The credential asks for 500 of the group's 1,750 signatures per second, beside 2,000 of one other credential.
func TestCredentialGetsItsShareBesideAFlood(t *testing.T) {
	g := signingtest.NewGroup(t, 1)
	modest, flooding, senders := g.ConnectClient(), make([]*signingtest.Client, 100), map[string]*signingtest.Client{}
	for i := range flooding {
		flooding[i] = g.ConnectClient()
	}
	shareSigners(g, time.Millisecond, func(request *auth.Request) *signingtest.Client { return cmp.Or(senders[request.RequestID], modest) })
	var outcomes []*signingtest.Outcome
	for index := range 4000 {
		request, sender := g.NewRequest(keyid.Ed25519, 0), flooding[index%len(flooding)]
		request.CredentialID, senders[request.RequestID] = "flood", sender
		sender.StartSign(request, func(*coordinator.Result, error) {})
		if g.AdvanceTime(500 * time.Microsecond); index%4 == 0 {
			outcomes = append(outcomes, modest.StartRequest(keyid.Ed25519))
		}
	}
	requireNoRefusal(t, g, outcomes)
}
