package loadgen

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

// mockService signs with whole Ed25519 keys.
type mockService struct {
	privateKeys sync.Map
	keyCount    atomic.Uint32
	// onCreate runs before each creation, and onSign after each signature.
	onCreate func() error
	onSign   func(signature []byte) error
}

func (s *mockService) CreateKeys(_ context.Context, scheme keyid.Scheme, count int, options client.CreateOptions) (keys []client.Key, _ error) {
	if s.onCreate != nil {
		if err := s.onCreate(); err != nil {
			return nil, err
		}
	}
	for i := range count {
		publicKey, privateKey, err := ed25519.GenerateKey(nil)
		if err != nil {
			return nil, err
		}
		keys = append(keys, client.Key{ID: keyid.New(0, s.keyCount.Add(1), 0, scheme, publicKey).String(), PublicKey: publicKey})
		s.privateKeys.Store(keys[i].ID, privateKey)
	}
	if options.OnProgress != nil {
		options.OnProgress(0, keys)
	}
	return keys, nil
}

func (s *mockService) Sign(_ context.Context, keyID string, message []byte, _ client.SignOptions) (signature *client.Signature, err error) {
	privateKey, _ := s.privateKeys.Load(keyID)
	signature = &client.Signature{Bytes: ed25519.Sign(privateKey.(ed25519.PrivateKey), message), Signers: []int{0, 1, 2, 3}}
	if s.onSign != nil {
		err = s.onSign(signature.Bytes)
	}
	return signature, err
}

func (s *mockService) RefreshKey(context.Context, string) (*client.Key, error) {
	return &client.Key{Epoch: 1}, nil
}

// makeConfig returns a run with 3 keys, whose events are followed by signCount sign requests 10 us apart.
func makeConfig(t *testing.T, service *mockService, signCount int, events ...history.Event) Config {
	keys := KeySet{}
	require.NoError(t, (&Creator{Service: service}).CreateKeys(t.Context(), keys, map[keyid.Scheme]int{keyid.Ed25519: 3}))
	for i := range signCount {
		events = append(events, history.Event{AtUS: int64(10 * i), Operation: history.OperationSign, Scheme: keyid.Ed25519, KeyIndex: i % 3, MessageBytes: 8 + i})
	}
	return Config{Service: service, Keys: keys, Events: slices.Values(events), VerifyBacklog: 1 << 20}
}

func readRecords(t *testing.T, buffer *bytes.Buffer) (records []*history.Record) {
	require.NoError(t, history.ReadLines(bytes.NewReader(buffer.Bytes()), func(_ int, record *history.Record) error {
		records = append(records, record)
		return nil
	}))
	return records
}

func TestRunIsOpenLoop(t *testing.T) {
	const signCount = 300
	// No request is answered until all have been sent.
	var barrier sync.WaitGroup
	barrier.Add(signCount)
	config := makeConfig(t, &mockService{onSign: func([]byte) error { barrier.Done(); barrier.Wait(); return nil }}, signCount)
	// Latency counts from the schedule, also for a generator that is late.
	config.StartTime = time.Now().Add(-time.Second)
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	summary := result.Summarize()
	require.EqualValues(t, signCount, summary.SignCount)
	require.Zero(t, summary.InvalidCount)
	require.Greater(t, summary.Schemes["ed25519"].P50MS, 990.0)
}

func TestRunCountsEveryInvalidSignature(t *testing.T) {
	for _, backlog := range []int{0, 1 << 20} {
		var callCount atomic.Int64
		config := makeConfig(t, &mockService{onSign: func(signature []byte) error {
			if callCount.Add(1)%100 == 0 {
				signature[5] ^= 1
			}
			return nil
		}}, 700)
		config.VerifyBacklog = backlog
		result, err := Run(t.Context(), config)
		require.NoError(t, err)
		require.EqualValues(t, 7, result.InvalidCount)
		require.Contains(t, result.FirstInvalid, "key key_")
	}
}

func TestRefusalCountsAsInfiniteLatency(t *testing.T) {
	var callCount atomic.Int64
	result, err := Run(t.Context(), makeConfig(t, &mockService{onSign: func([]byte) error {
		if callCount.Add(1) <= 2 {
			return apierror.New(apierror.Overloaded, "the queue is full")
		}
		return nil
	}}, 200))
	require.NoError(t, err)
	encoded, err := json.Marshal(result.Summarize())
	require.NoError(t, err)
	var summary Summary
	require.NoError(t, json.Unmarshal(encoded, &summary))
	require.EqualValues(t, 198, summary.SignCount)
	require.EqualValues(t, 2, summary.RefusedCount)
	require.Equal(t, map[string]int64{"overloaded": 2}, summary.Refusals)
	latency := summary.Schemes["ed25519"]
	require.Less(t, latency.P99MS, InfiniteMS)
	require.Equal(t, []float64{InfiniteMS, InfiniteMS}, []float64{latency.P999MS, latency.MaxMS})
	require.Contains(t, summary.String(), "inf")
}

func TestRequestWaitsForCreationOfItsKey(t *testing.T) {
	for _, creationErr := range []error{nil, apierror.New(apierror.NoCapacity, "no free slot")} {
		service := &mockService{}
		config := makeConfig(t, service, 50,
			history.Event{Operation: history.OperationCreateKey, Scheme: keyid.Ed25519},
			history.Event{Operation: history.OperationSign, Scheme: keyid.Ed25519, KeyIndex: 3})
		// The creation ends after the 50 other requests, which it must not hold up.
		signed := make(chan struct{}, 51)
		service.onSign = func([]byte) error { signed <- struct{}{}; return nil }
		service.onCreate = func() error {
			for range 50 {
				<-signed
			}
			return creationErr
		}
		var buffer bytes.Buffer
		config.History = &buffer
		_, err := Run(t.Context(), config)
		require.NoError(t, err)

		records := readRecords(t, &buffer)
		require.Len(t, records, 52)
		creation := records[slices.IndexFunc(records, func(r *history.Record) bool { return r.Operation == history.OperationCreateKey })]
		waiter := records[slices.IndexFunc(records, func(r *history.Record) bool { return r.KeyReadyUS > 0 })]
		require.Equal(t, creation.DoneUS, waiter.KeyReadyUS)
		require.Equal(t, creation.KeyID, waiter.KeyID)
		require.Equal(t, creationErr != nil, waiter.Error == string(CodeKeyNotCreated))
		report, err := history.CheckRecords(&buffer, nil, history.Options{MaxLatency: time.Hour})
		require.NoError(t, err)
		require.Empty(t, report.Violations)
	}
}

func TestFaultsKeepOrderAndDoNotHoldUpRequests(t *testing.T) {
	signed := make(chan struct{}, 1)
	config := makeConfig(t, &mockService{onSign: func([]byte) error { signed <- struct{}{}; return nil }}, 1,
		history.Event{Operation: history.OperationFault, Action: history.ActionKill, Nodes: []int{2}},
		history.Event{Operation: history.OperationFault, Action: history.ActionStart, Nodes: []int{2}})
	var actions []history.Action
	config.ApplyFault = func(_ context.Context, action history.Action, _ int) error {
		if action == history.ActionKill {
			<-signed
		}
		actions = append(actions, action)
		return nil
	}
	_, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Equal(t, []history.Action{history.ActionKill, history.ActionStart}, actions)
}

func TestFailedFaultEndsRun(t *testing.T) {
	expected := errors.New("the node does not start")
	config := makeConfig(t, &mockService{}, 0,
		history.Event{Operation: history.OperationFault, Action: history.ActionStart, Nodes: []int{2}},
		history.Event{AtUS: time.Hour.Microseconds(), Operation: history.OperationSign, Scheme: keyid.Ed25519})
	config.ApplyFault = func(context.Context, history.Action, int) error { return expected }
	_, err := Run(t.Context(), config)
	require.ErrorIs(t, err, expected)
}

func TestMergedResultsEqualOneResult(t *testing.T) {
	whole, parts := Result{DurationS: 2}, []Result{{Version: resultVersion, DurationS: 2}, {Version: resultVersion, DurationS: 2}}
	for i := range int64(2000) {
		record := &history.Record{Operation: history.OperationSign, Scheme: keyid.BIP340, AtUS: i * 1000, DoneUS: i*1000 + (i+1)*100}
		whole.addRecord("", record, record.AtUS)
		parts[i%2].addRecord("", record, record.AtUS)
	}
	encoded, err := json.Marshal(parts[0])
	require.NoError(t, err)
	merged, err := ReadResult(bytes.NewReader(encoded))
	require.NoError(t, err)
	require.NoError(t, merged.Merge(&parts[1]))
	require.Equal(t, whole.Summarize(), merged.Summarize())

	latency := merged.Summarize().Schemes["bip340"]
	require.Equal(t, 1000.0, latency.RatePerS)
	for expected, actual := range map[float64]float64{100: latency.P50MS, 198: latency.P99MS, 199.8: latency.P999MS, 200: latency.MaxMS} {
		require.GreaterOrEqual(t, actual, expected)
		require.Less(t, actual, expected*1.008)
	}
	var series bytes.Buffer
	require.NoError(t, merged.WriteSeries(&series))
	require.Contains(t, series.String(), `{"second":1,"class":"bip340","count":1000,"refused_count":0,"rate_per_s":1000,`)
	require.ErrorContains(t, merged.Merge(&Result{StartUnixMS: 1}), "--start-at")
}

func TestKeyFileRoundTrip(t *testing.T) {
	keys := KeySet{}
	var buffer bytes.Buffer
	require.NoError(t, (&Creator{Service: &mockService{}, KeyFile: &buffer}).CreateKeys(t.Context(), keys, map[keyid.Scheme]int{keyid.Ed25519: 3}))
	decoded, err := ReadKeys(&buffer)
	require.NoError(t, err)
	require.Equal(t, keys, decoded)
	_, err = ReadKeys(bytes.NewBufferString(`{"key_id": "` + keys[keyid.Ed25519][0].ID.String() + `", "public_key": "00"}`))
	require.ErrorContains(t, err, "has 1 bytes, expected 32")
}

func TestMeterAddsUsageAcrossRestarts(t *testing.T) {
	var status client.NodeStatus
	var statusErr error
	meter := NewMeter(7, func(context.Context, int) (*client.NodeStatus, error) { return &status, statusErr })
	status.Counters = client.Counters{CPUTime: 5 * time.Second, RefreshedKeys: 10}
	meter.takeUsage(t.Context())
	statusErr = errors.New("connection refused")
	require.Zero(t, meter.takeUsage(t.Context()))
	status.Counters, statusErr = client.Counters{CPUTime: time.Second, RefreshedKeys: 3}, nil
	require.Equal(t, usage{cpuTime: 7 * time.Second, refreshedKeys: 7 * 3}, meter.takeUsage(t.Context()))
}
