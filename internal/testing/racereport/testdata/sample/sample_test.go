// Package sample has one test for each kind of failure.
package sample

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

type code string

var errRefusal = errors.New("no_quorum: 1 members of group 0 are voting")

func TestPass(*testing.T) {}

func TestRefusal(t *testing.T) { require.NoError(t, errRefusal) }

func TestSecondRefusal(t *testing.T) { require.NoError(t, errRefusal) }

func TestRefusalInSubtest(t *testing.T) { t.Run("a/b", TestRefusal) }

func TestRefusalInsteadOfDenial(t *testing.T) {
	require.Equal(t, code("key_disabled"), code("overloaded"))
}

func TestRefusalOfConnect(t *testing.T) {
	require.NoError(t, apiwire.EncodeError(apierror.New(apierror.Overloaded, "the queue is full")))
}

func TestRefusalInsteadOfNil(t *testing.T) {
	require.Nil(t, apierror.New(apierror.NoQuorum, "1 members are voting"))
}

func TestDenialInsteadOfNil(t *testing.T) {
	require.Nil(t, apierror.New(apierror.KeyDeleted, "%v", errRefusal))
}

func TestRefusalInsteadOfAMessage(t *testing.T) {
	assert.ErrorContains(t, errRefusal, "the session has ended")
	assert.Contains(t, "dilmun: error: "+errRefusal.Error()+"\n", "the session has ended")
}

func TestMessageThatMentionsARefusal(t *testing.T) {
	require.Contains(t, "the key is enabled; "+errRefusal.Error(), "disabled")
}

func TestSecretInARefusal(t *testing.T) { require.NotContains(t, errRefusal.Error(), "members") }

func TestLateAnswer(t *testing.T) { require.LessOrEqual(t, 2500*time.Millisecond, 2*time.Second) }

func TestRefusalInAHistory(t *testing.T) {
	assert.NoError(t, errors.New("rule latency: the answer took 2.1s, expected at most 2s"))
	assert.NoError(t, errors.New("rule refusal: sign at 5 us failed with overloaded while group 0 had 4 members: the queue is full"))
}

func TestDenialInAHistory(t *testing.T) {
	assert.NoError(t, errors.New("rule refusal: sign at 5 us failed with key_disabled while group 0 had 4 members: the key is disabled"))
}

func TestReusedNonceInAHistory(t *testing.T) {
	TestRefusalInAHistory(t)
	assert.NoError(t, errors.New("rule nonce: the signature has the same nonce 01 as line 2"))
}

func TestWrongEpoch(t *testing.T) { require.Less(t, 3, 2, "%v", errRefusal) }

func TestSuccessInsteadOfRefusal(t *testing.T) { require.Equal(t, code("no_quorum"), code("")) }

func TestInvalidSignature(t *testing.T) { require.NoError(t, errors.New("invalid signature")) }

func TestInvalidSignatureBesideARefusal(t *testing.T) {
	require.NoError(t, errors.Join(errors.New("invalid signature"), errRefusal))
}

func TestWrongEpochAfterALoggedRefusal(t *testing.T) {
	t.Logf("expected failure:\n\tError: \tReceived unexpected error:\n%v", errRefusal)
	require.Less(t, 3, 2)
}

func TestRefusalAndFatal(t *testing.T) {
	assert.NoError(t, errRefusal)
	t.Fatal("a key is lost")
}

func TestRefusalAndRaceOfANode(t *testing.T) {
	t.Log("WARNING: DATA RACE")
	require.NoError(t, errRefusal)
}

func TestRaceOutsideATest(*testing.T) { fmt.Println("WARNING: DATA RACE") }

func TestPanic(*testing.T) { panic("index out of range") }

func TestExit(*testing.T) { os.Exit(3) }
