package signingtest

import (
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// sourceVariable makes the test networks select the source of ECDSA's VOLEs. The members are not told.
const sourceVariable = "DILMUN_TEST_VOLES"

// The values of sourceVariable.
const (
	// SourceHelpers keeps the precomputation of a Group's killed members running.
	SourceHelpers = "helpers"
	// SourceOT loses every batch from helpers.
	SourceOT = "ot"
	// SourceBoth is SourceOT for one direction of each pair and SourceHelpers for the other, so a signature has 6 VOLEs of each.
	SourceBoth = "both"
)

// RunWithSource runs other test functions unchanged, with the VOLEs of source.
func RunWithSource(t *testing.T, source string, tests ...func(*testing.T)) {
	t.Setenv(sourceVariable, source)
	for _, test := range tests {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(source+"/"+name[strings.LastIndex(name, ".")+1:], test)
	}
}

// UseDefaultSource is for a test whose subject is one source, or whose members and faults select it.
// It skips the test if the environment selects another, because a pass would say nothing about that one.
func UseDefaultSource(t *testing.T) {
	if source := os.Getenv(sourceVariable); source != "" {
		t.Skipf("the test selects its own source of VOLEs, and %s is %q", sourceVariable, source)
	}
}

// IsBatchLost reports whether the network must lose an encoded message to select the source.
func IsBatchLost(payload []byte) bool {
	source := os.Getenv(sourceVariable)
	var message wire.Message
	if source == "" || !wire.IsPrecomputation(payload) || !message.Decode(payload) || assisted.Kind(message.Payload[0]) >= assisted.KindCount {
		return false
	}
	receiver, sender := message.Payload[1], message.Payload[2]
	return source == SourceOT || source == SourceBoth && receiver < sender
}

// reachesKilledMembers reports whether payload is for the helpers of a source that needs them.
func reachesKilledMembers(payload []byte) bool {
	source := os.Getenv(sourceVariable)
	return (source == SourceHelpers || source == SourceBoth) && wire.IsPrecomputation(payload)
}
