package main

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFewRefusalsAndTimeoutsAreTolerated(t *testing.T) {
	binary := t.TempDir() + "/sample.test"
	output, err := exec.Command("go", "test", "-c", "-o", binary, "./testdata/sample").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for tests, isPassExpected := range map[string]bool{
		"Pass": true, "Refusal": true, "RefusalInSubtest": true, "RefusalInsteadOfDenial": true, "LateAnswer": true,
		"RefusalOfConnect": true, "RefusalInsteadOfNil": true, "RefusalInsteadOfAMessage": true,
		"DenialInsteadOfNil": false, "MessageThatMentionsARefusal": false, "SecretInARefusal": false,
		"RefusalInAHistory": true, "DenialInAHistory": false, "ReusedNonceInAHistory": false,
		"WrongEpoch": false, "SuccessInsteadOfRefusal": false, "InvalidSignature": false, "RefusalAndFatal": false,
		"RefusalAndRaceOfANode": false, "RaceOutsideATest": false, "Panic": false,
		"InvalidSignatureBesideARefusal": false, "WrongEpochAfterALoggedRefusal": false,
		"Refusal|Exit": false, "Refusal|InvalidSignature": false, "Refusal|SecondRefusal": false,
	} {
		// The exit status is that of the sample's tests.
		events, _ := exec.Command("go", "tool", "test2json", "-p", "sample", binary, "-test.v=test2json", "-test.run", "^Test("+tests+")$").Output()
		var report strings.Builder
		hasPassed, err := writeReport(bytes.NewReader(events), &report)
		require.NoError(t, err)
		require.NotEmpty(t, events)
		require.Equal(t, isPassExpected, hasPassed, "%s:\n%s", tests, &report)
	}
	hasPassed, err := writeReport(strings.NewReader(""), new(strings.Builder))
	require.NoError(t, err)
	require.False(t, hasPassed, "go test has printed nothing")
}
