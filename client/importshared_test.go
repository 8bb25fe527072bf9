package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/server/apiserver"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

var errUsedLabel = apierror.New(apierror.Conflict, "the label names another key").WithOutcome(apierror.OutcomeRejected)

func TestConcurrentImportsRepeatOneReservation(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	bodies, signatures := map[[32]byte]bool{}, map[string]bool{}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	defer cancel()
	sdk := startImportCluster(t, 1, func(_ context.Context, _ int, request *auth.Request) error {
		if request.FindOnly {
			return errUnusedLabel
		}
		mutex.Lock()
		defer mutex.Unlock()
		if bodies[request.GetBodyDigest()], signatures[string(request.Signature)] = true, true; len(signatures) == 4 {
			cancel()
		}
		return apierror.New(apierror.NoCapacity, "scripted").WithOutcome(apierror.OutcomeRejected)
	}).NewClient(longTimeout)
	imports := parseImports(t, 16)
	var running sync.WaitGroup
	for i := range imports {
		running.Go(func() {
			_, err := sdk.ImportKeys(ctx, imports[i:i+1], client.ImportOptions{StallTimeout: time.Minute})
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	running.Wait()
	mutex.Lock()
	defer mutex.Unlock()
	require.Len(t, bodies, 1)
}

func TestImportBeyondTheClientsLimitIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	isAdmitted := make(chan struct{})
	reportAdmission := sync.OnceFunc(func() { close(isAdmitted) })
	sdk := startImportCluster(t, 1, func(context.Context, int, *auth.Request) error {
		reportAdmission()
		<-ctx.Done()
		return errUsedLabel
	}).NewClient(longTimeout)
	imports, firstErr := parseImports(t, 3072), make(chan error)
	go func() {
		_, err := sdk.ImportKeys(ctx, imports, client.ImportOptions{})
		firstErr <- err
	}()
	<-isAdmitted
	// 4 further calls may wait. The fifth is refused with all that have not started. At most 2 have, because 4 batches may run.
	bulkErrs := make(chan error, 5)
	for range cap(bulkErrs) {
		go func() {
			_, err := sdk.ImportKeys(ctx, imports, client.ImportOptions{})
			bulkErrs <- err
		}()
	}
	for range 3 {
		requireCode(t, client.CodeOverloaded, <-bulkErrs)
	}
	// Only a call that waits for the nodes reaches this timeout.
	limited, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := sdk.ImportKeys(limited, imports[:1025], client.ImportOptions{})
	requireCode(t, client.CodeOverloaded, err)
	require.True(t, apierror.IsRejected(err))

	// 16 of 17 small calls fill their own limit, and wait.
	smallErrs := make(chan error, 17)
	for range cap(smallErrs) {
		go func() {
			_, err := sdk.ImportKeys(ctx, imports[:64], client.ImportOptions{})
			smallErrs <- err
		}()
	}
	requireCode(t, client.CodeOverloaded, <-smallErrs)

	leave()
	require.ErrorIs(t, <-firstErr, context.Canceled)
	for range cap(bulkErrs) - 3 {
		require.Error(t, <-bulkErrs)
	}
	for range cap(smallErrs) - 1 {
		require.ErrorIs(t, <-smallErrs, context.Canceled)
	}
	_, err = sdk.ImportKeys(ctx, imports, client.ImportOptions{})
	require.ErrorIs(t, err, context.Canceled, "the limit is free again")
}

func TestDeniedImportFailsNoConcurrentOne(t *testing.T) {
	t.Parallel()
	cluster := startImportCluster(t, 1, func(context.Context, int, *auth.Request) error { return errUsedLabel })
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].Namespaces = []string{"granted"} })
	sdk := cluster.NewClient(longTimeout)
	var running sync.WaitGroup
	for namespace, expected := range map[string]client.Code{"granted": client.CodeConflict, "other": client.CodePermissionDenied} {
		for i := range 8 {
			running.Go(func() {
				_, err := sdk.ImportKey(t.Context(), client.ImportInput{Scheme: client.Ed25519, PrivateKey: fmt.Sprintf("%064x", i+1), Label: "user", Namespace: namespace})
				assert.Equal(t, expected, apierror.GetCode(err), "%v", err)
			})
		}
	}
	running.Wait()
}

func TestLabelOfAStoppedGroupGetsItsOwnResult(t *testing.T) {
	t.Parallel()
	cluster := startImportCluster(t, 2, func(_ context.Context, group int, _ *auth.Request) error {
		if group == 1 {
			return apierror.New(apierror.NoQuorum, "3 members are voting")
		}
		return errUsedLabel
	})
	results, err := cluster.NewClient(longTimeout).ImportKeys(t.Context(), parseImports(t, 3), client.ImportOptions{StallTimeout: time.Millisecond})
	require.NoError(t, err)
	codes := map[apierror.Code]bool{}
	for _, result := range results {
		codes[apierror.GetCode(result.Err)] = true
	}
	require.Equal(t, map[apierror.Code]bool{apierror.Conflict: true, apierror.NoQuorum: true}, codes)
}

// slotLedger is one group's record of its reservations, and of the label for which each slot's tweak was sent.
type slotLedger struct {
	mutex      sync.Mutex
	firstSlots map[[32]byte]uint32
	slotCount  uint32
	labels     map[uint32]string
}

// releasingBackend gives slot i the private key i+1, and each member that as its share.
type releasingBackend struct {
	apiserver.Backend
	seat   seat.Index
	ledger *slotLedger
}

func (b releasingBackend) ReleaseShares(ctx context.Context, request *auth.Request, _ *roster.Signatures) (_ *importshare.Release, err error) {
	b.ledger.mutex.Lock()
	release := &importshare.Release{FirstSlot: b.ledger.firstSlots[request.GetBodyDigest()]}
	b.ledger.mutex.Unlock()
	var shares []byte
	for slot := range request.Count {
		secret := new(curve.Scalar).SetUint64(curve.Ed25519, uint64(release.FirstSlot+slot+1))
		shares, release.PublicKeys = append(shares, new(secret.Encode())[:]...), new(curve.Point).MultiplyBase(secret).AppendEncoding(release.PublicKeys)
	}
	statement := request.BuildStatement(apitest.ClusterID)
	if release.RosterVersion, release.Signature, err = b.Attest(ctx, release.ComputeDigest(statement)); err != nil {
		return nil, err
	}
	return release, release.Seal(statement, b.seat, request.Recipient, shares)
}

// The first import leaves when the group applies its last reservation. Each creation gets a conflict, and so does the next lookup of its label.
func TestLaterImportUsesTheUnsentSlotsOfAnAbandonedOne(t *testing.T) {
	t.Parallel()
	const abandonedCount, laterCount = 128, 64
	ledger := &slotLedger{firstSlots: map[[32]byte]uint32{}, labels: map[uint32]string{}}
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	usedLabels := map[string]bool{}
	recordRequest := func(_ context.Context, _ int, request *auth.Request) error {
		ledger.mutex.Lock()
		defer ledger.mutex.Unlock()
		switch _, isApplied := ledger.firstSlots[request.GetBodyDigest()]; {
		case request.Operation == auth.ReserveImport:
			if !isApplied {
				ledger.firstSlots[request.GetBodyDigest()], ledger.slotCount = ledger.slotCount, ledger.slotCount+request.Count
			}
			if ledger.slotCount >= abandonedCount {
				leave()
			}
			return nil
		case request.FindOnly && !usedLabels[request.Label]:
			return errUnusedLabel
		case !request.FindOnly:
			assert.Contains(t, []string{"", request.Label}, ledger.labels[request.Import.Slot], "slot %d has the tweaks of two keys", request.Import.Slot)
			ledger.labels[request.Import.Slot], usedLabels[request.Label] = request.Label, true
		}
		return errUsedLabel
	}
	cluster := apitest.StartCluster(t, 1, func(config *apiserver.Config) {
		config.Backend = releasingBackend{scriptedBackend{config.Backend, 0, recordRequest}, seat.Index(config.Node), ledger}
	})
	cluster.PublishTopology(func(next *topology.Topology) { next.Credentials[0].IsImporter = true })
	sdk, imports := cluster.NewClient(longTimeout), parseImports(t, abandonedCount+laterCount)
	_, err := sdk.ImportKeys(ctx, imports[:abandonedCount], client.ImportOptions{StallTimeout: time.Minute})
	require.ErrorIs(t, err, context.Canceled)
	_, err = sdk.ImportKeys(t.Context(), imports[abandonedCount:], client.ImportOptions{StallTimeout: time.Minute})
	require.NoError(t, err)
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	require.Less(t, ledger.slotCount, uint32(abandonedCount+laterCount))
}

// The bulk import needs 16 rounds of 192 lookups, and the nodes hold the first until the small import has had time to join the queue.
func TestSmallImportWaitsForNoBulkImport(t *testing.T) {
	t.Parallel()
	const bulkCount = 3072
	var mutex sync.Mutex
	earlierLabels, hasSmallImport := map[string]bool{}, false
	hasStarted, isReleased := make(chan struct{}), make(chan struct{})
	reportStart := sync.OnceFunc(func() { close(hasStarted) })
	sdk := startImportCluster(t, 1, func(_ context.Context, _ int, request *auth.Request) error {
		reportStart()
		<-isReleased
		mutex.Lock()
		defer mutex.Unlock()
		if hasSmallImport = hasSmallImport || request.Label == "user-0"; !hasSmallImport {
			earlierLabels[request.Label] = true
		}
		return errUsedLabel
	}).NewClient(longTimeout)
	imports := parseImports(t, bulkCount+1)
	ctx, leave := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer leave()
	running.Go(func() { _, _ = sdk.ImportKeys(ctx, imports[1:], client.ImportOptions{}) })
	<-hasStarted
	time.Sleep(200 * time.Millisecond) // The other keys join the queue.
	time.AfterFunc(500*time.Millisecond, func() { close(isReleased) })
	_, err := sdk.ImportKeys(ctx, imports[:1], client.ImportOptions{})
	require.NoError(t, err)
	mutex.Lock()
	defer mutex.Unlock()
	require.Less(t, len(earlierLabels), bulkCount/2)
}
