package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

func TestLaggingMembersDoNotDecideTheDenial(t *testing.T) {
	const notFound, disabled, denied = apierror.KeyNotFound, apierror.KeyDisabled, apierror.PermissionDenied
	for _, testCase := range []struct {
		codes    []apierror.Code
		expected apierror.Code
	}{
		{[]apierror.Code{notFound, notFound, notFound, denied}, ""},
		{[]apierror.Code{disabled, disabled, disabled, denied, denied, denied}, ""},
		{[]apierror.Code{disabled, disabled, notFound, denied, denied, denied, denied}, denied},
		{[]apierror.Code{notFound, notFound, notFound, notFound, denied}, notFound},
	} {
		r := &request{}
		for i, code := range testCase.codes {
			r.denials[i] = apierror.New(code, "denied")
		}
		var actual apierror.Code
		if denial := new(Machine).findDenial(r); denial != nil {
			actual = denial.Code
		}
		require.Equal(t, testCase.expected, actual, "%v", testCase.codes)
	}
}

// An outage leaves a flow 1 credit and room for 1 waiting request, until 4 signers have granted more.
func TestRequestThatAnOutageShedsIsNoOverload(t *testing.T) {
	for credits, expected := range map[int]apierror.Code{1: apierror.NoQuorum, 2: apierror.Overloaded} {
		f := newFixture()
		f.stopped = seat.NewSet(0, 1, 2, 3)
		for range 50 {
			f.startRequest(keyid.Ed25519)
			f.advanceTime(80 * time.Millisecond)
		}
		require.Equal(t, apierror.NoQuorum, f.finishes[len(f.finishes)-1].Err.Code)

		f.stopped = f.stopped.Without(3)
		f.applyEvent(Message{3, &wire.Message{Kind: wire.KindProbeReply}})
		f.setCredits(keyid.Ed25519, credits)
		f.advanceTime(time.Millisecond)
		for range 4 {
			f.startRequest(keyid.Ed25519)
			f.getFlow(flowID{scheme: keyid.Ed25519}).queue.DeclareOverload(f.now)
		}
		f.finishes = nil
		f.startRequest(keyid.Ed25519)
		last := f.finishes[len(f.finishes)-1]
		require.Equal(t, expected, last.Err.Code, "with %d credits: %v", credits, last.Err)
	}
}
