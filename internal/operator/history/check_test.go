package history

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/btcsuite/btcd/btcec/v2/ecdsa"
	"github.com/btcsuite/btcd/btcec/v2/schnorr"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const secondUS = 1_000_000

// makeSignRecord signs a message that depends on atUS, with a key of group 1 that depends on keySeed.
func makeSignRecord(t *testing.T, scheme keyid.Scheme, keySeed byte, atUS int64, epoch uint64) *Record {
	secret, digest := sha256.Sum256([]byte{keySeed}), sha256.Sum256(fmt.Append(nil, atUS))
	record := &Record{Operation: OperationSign, Scheme: scheme, AtUS: atUS, DoneUS: atUS + 1000,
		Message: digest[:], Epoch: &epoch, Signers: []int{7, 9, 10, 13}}
	privateKey, publicKey := btcec.PrivKeyFromBytes(secret[:])
	compressed := publicKey.SerializeCompressed()
	switch scheme {
	case keyid.Ed25519:
		key := ed25519.NewKeyFromSeed(secret[:])
		compressed, record.Signature = key.Public().(ed25519.PublicKey), ed25519.Sign(key, digest[:])
	case keyid.BIP340:
		signature, err := schnorr.Sign(privateKey, digest[:])
		require.NoError(t, err)
		record.Signature = signature.Serialize()
	case keyid.ECDSA:
		compact := ecdsa.SignCompact(privateKey, digest[:], true)
		record.RecoveryID, record.Signature = new(compact[0]-compactHeader), compact[1:]
	}
	record.PublicKey = scheme.FormatPublicKey(compressed)
	record.KeyID = keyid.New(1, uint32(scheme), uint16(keySeed), scheme, compressed).String()
	return record
}

// The indexes of the records of makeValidHistory.
const (
	creationIndex = iota
	ed25519Index
	bip340Index
	ecdsaIndex
	refreshIndex
	concurrentIndex
	lastIndex
)

func makeValidHistory(t *testing.T) []*Record {
	first := makeSignRecord(t, keyid.Ed25519, 1, 1*secondUS, 5)
	return []*Record{
		creationIndex: {Operation: OperationCreateKey, Scheme: keyid.Ed25519, KeyID: first.KeyID, PublicKey: first.PublicKey, DoneUS: 900, Epoch: new(uint64(6))},
		ed25519Index:  first,
		bip340Index:   makeSignRecord(t, keyid.BIP340, 2, 2*secondUS, 1),
		ecdsaIndex:    makeSignRecord(t, keyid.ECDSA, 3, 3*secondUS, 1),
		refreshIndex: {Operation: OperationRefreshKey, Scheme: keyid.Ed25519, KeyID: first.KeyID, PublicKey: first.PublicKey,
			AtUS: 4 * secondUS, DoneUS: 4*secondUS + 500, Epoch: new(uint64(6))},
		// This request overlaps the refresh, so it may use the earlier epoch.
		concurrentIndex: makeSignRecord(t, keyid.Ed25519, 1, 4*secondUS+400, 5),
		// This is another key of the same shard.
		lastIndex: makeSignRecord(t, keyid.Ed25519, 4, 100*secondUS, 6),
	}
}

func makeTrace(requestCount int, faults ...Event) *Trace {
	return &Trace{
		Header: Header{NodeCount: 14, MaxAbsenceS: 90},
		Events: append(slices.Repeat([]Event{{Operation: OperationSign}}, requestCount), faults...),
	}
}

func makeFault(atS float64, action Action, nodes ...int) Event {
	return Event{AtUS: int64(atS * secondUS), Operation: OperationFault, Action: action, Nodes: nodes}
}

func refuseRecord(record *Record, code apierror.Code) {
	record.Error, record.Message, record.Signature, record.Epoch, record.Signers = string(code), nil, nil, nil, nil
}

func listBrokenRules(t *testing.T, records []*Record, trace *Trace) []Rule {
	var buffer bytes.Buffer
	for _, record := range records {
		require.NoError(t, json.NewEncoder(&buffer).Encode(record))
	}
	report, err := CheckRecords(&buffer, trace, NewOptions())
	require.NoError(t, err)
	require.Equal(t, len(records), report.RequestCount)
	require.Len(t, report.Violations, report.ViolationCount)
	return slices.Sorted(maps.Keys(report.ViolationCounts))
}

func TestCheckAcceptsValidHistory(t *testing.T) {
	records := makeValidHistory(t)
	require.Empty(t, listBrokenRules(t, records, makeTrace(len(records))))
	require.Empty(t, listBrokenRules(t, records, nil))
}

func TestCheckFindsPlantedViolations(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		plant    func(records []*Record)
	}{
		"altered Ed25519 signature": {RuleSignature, func(r []*Record) { r[ed25519Index].Signature[40] ^= 1 }},
		"altered BIP-340 message":   {RuleSignature, func(r []*Record) { r[bip340Index].Message[0] ^= 1 }},
		"altered ECDSA signature":   {RuleSignature, func(r []*Record) { r[ecdsaIndex].Signature[63] ^= 1 }},
		"wrong recovery ID":         {RuleSignature, func(r []*Record) { *r[ecdsaIndex].RecoveryID ^= 1 }},
		"short signature":           {RuleSignature, func(r []*Record) { r[bip340Index].Signature = r[bip340Index].Signature[:8] }},
		"short public key":          {RuleSignature, func(r []*Record) { r[lastIndex].PublicKey = r[lastIndex].PublicKey[:8] }},
		"high s": {RuleSignature, func(r []*Record) {
			var s btcec.ModNScalar
			s.SetByteSlice(r[ecdsaIndex].Signature[32:])
			s.Negate().PutBytesUnchecked(r[ecdsaIndex].Signature[32:])
			*r[ecdsaIndex].RecoveryID ^= 1
		}},
		"valid signature under a changed public key": {RuleSignature, func(r []*Record) { r[lastIndex].KeyID = r[ed25519Index].KeyID }},
		"earlier epoch after a saved refresh":        {RuleEpoch, func(r []*Record) { *r[lastIndex].Epoch = 5 }},
		"earlier epoch after a signature":            {RuleEpoch, func(r []*Record) { *r[concurrentIndex].Epoch = 4 }},
		"refresh without a new epoch":                {RuleEpoch, func(r []*Record) { *r[refreshIndex].Epoch = 5 }},
		"3 signers":                                  {RuleSigners, func(r []*Record) { r[lastIndex].Signers = []int{7, 8, 9} }},
		"5 signers":                                  {RuleSigners, func(r []*Record) { r[lastIndex].Signers = []int{7, 8, 9, 10, 11} }},
		"repeated signer":                            {RuleSigners, func(r []*Record) { r[lastIndex].Signers = []int{7, 8, 9, 9} }},
		"signer of another group":                    {RuleSigners, func(r []*Record) { r[lastIndex].Signers = []int{6, 7, 8, 9} }},
		"repeated nonce": {RuleNonce, func(r []*Record) {
			r[concurrentIndex].Message, r[concurrentIndex].Signature = r[ed25519Index].Message, r[ed25519Index].Signature
		}},
		"late answer":         {RuleLatency, func(r []*Record) { r[lastIndex].DoneUS = r[lastIndex].AtUS + 2*secondUS + 1 }},
		"refused signature":   {RuleRefusal, func(r []*Record) { refuseRecord(r[lastIndex], apierror.NoQuorum) }},
		"refused refresh":     {RuleRefusal, func(r []*Record) { refuseRecord(r[refreshIndex], apierror.Unavailable) }},
		"refused creation":    {RuleRefusal, func(r []*Record) { refuseRecord(r[creationIndex], apierror.Unavailable) }},
		"lost key":            {RuleDurability, func(r []*Record) { refuseRecord(r[concurrentIndex], apierror.KeyNotFound) }},
		"key assigned twice":  {RuleDurability, func(r []*Record) { r[lastIndex] = r[creationIndex] }},
		"missing epoch":       {RuleFormat, func(r []*Record) { r[lastIndex].Epoch = nil }},
		"missing recovery ID": {RuleFormat, func(r []*Record) { r[ecdsaIndex].RecoveryID = nil }},
		"malformed key ID":    {RuleFormat, func(r []*Record) { r[lastIndex].KeyID = "key_1" }},
		"answer before send":  {RuleFormat, func(r []*Record) { r[lastIndex].DoneUS = 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			records := makeValidHistory(t)
			test.plant(records)
			require.Equal(t, []Rule{test.expected}, listBrokenRules(t, records, makeTrace(len(records))))
		})
	}
	t.Run("missing record", func(t *testing.T) {
		records := makeValidHistory(t)
		require.Equal(t, []Rule{RuleCompleteness}, listBrokenRules(t, records[:lastIndex], makeTrace(len(records))))
	})
}

func TestCheckAllowsRefusalOnlyWithoutQuorum(t *testing.T) {
	// The refused request runs from 100 s to 100.001 s in group 1, whose nodes 7 to 9 are killed at 99 s.
	for name, test := range map[string]struct {
		isAllowed bool
		faults    []Event
	}{
		"4 members left":          {false, nil},
		"fault in another group":  {false, []Event{makeFault(99, ActionKill, 6)}},
		"killed":                  {true, []Event{makeFault(99, ActionKill, 10)}},
		"paused":                  {true, []Event{makeFault(99, ActionPause, 10)}},
		"isolated":                {true, []Event{makeFault(99, ActionIsolate, 10)}},
		"killed during request":   {true, []Event{makeFault(100.0005, ActionKill, 10)}},
		"killed after request":    {false, []Event{makeFault(100.002, ActionKill, 10)}},
		"snapshot":                {false, []Event{makeFault(99, ActionSnapshotDisk, 10)}},
		"within the return grace": {true, []Event{makeFault(50, ActionKill, 10), makeFault(98.5, ActionStart, 10)}},
		"after the return grace":  {false, []Event{makeFault(50, ActionKill, 10), makeFault(97.5, ActionStart, 10)}},
		"started while isolated":  {true, []Event{makeFault(50, ActionIsolate, 10), makeFault(51, ActionKill, 10), makeFault(52, ActionStart, 10)}},
		"killed while paused":     {false, []Event{makeFault(50, ActionPause, 10), makeFault(51, ActionKill, 10), makeFault(52, ActionStart, 10)}},
		"within the repair grace": {true, []Event{makeFault(40, ActionWipeDisk, 10), makeFault(41, ActionStart, 10)}},
		"after the repair grace":  {false, []Event{makeFault(30, ActionRestoreDisk, 10), makeFault(31, ActionStart, 10)}},
		"killed during repair": {true, []Event{makeFault(30, ActionWipeDisk, 10), makeFault(31, ActionStart, 10),
			makeFault(50, ActionKill, 10), makeFault(51, ActionStart, 10)}},
		"killed after repair": {false, []Event{makeFault(1, ActionWipeDisk, 10), makeFault(2, ActionStart, 10),
			makeFault(70, ActionKill, 10), makeFault(71, ActionStart, 10)}},
		"expired": {true, []Event{makeFault(1, ActionKill, 10), makeFault(92, ActionStart, 10)}},
	} {
		t.Run(name, func(t *testing.T) {
			record := makeValidHistory(t)[lastIndex]
			refuseRecord(record, apierror.NoQuorum)
			rules := listBrokenRules(t, []*Record{record}, makeTrace(1, append(test.faults, makeFault(99, ActionKill, 7, 8, 9))...))
			if test.isAllowed {
				require.Empty(t, rules)
			} else {
				require.Equal(t, []Rule{RuleRefusal}, rules)
			}
		})
	}
}

func TestCheckReportsUnreadableLine(t *testing.T) {
	_, err := CheckRecords(strings.NewReader("\n{\"signature\": \"xy\"}\n"), nil, NewOptions())
	require.ErrorContains(t, err, "line 2")
}
