package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// importBatchSize keys share their reservations, and maxImportBatchCount batches run at once. A crash wastes at most their slots.
	importBatchSize, maxImportBatchCount = auth.MaxCreateCount, 3
	// importCallsPerGroup stays below the backlog at which a member refuses creations.
	importCallsPerGroup = 128
	// reservationRetryDelay separates the rounds in which no group takes a reservation.
	reservationRetryDelay = 250 * time.Millisecond
)

// importer is one call of ImportKeys. It looks labels up while it finds any, so that a repetition takes few slots. For the other
// keys it reserves slots in batches, and then makes one creation per key, with the key's difference to its slot.
type importer struct {
	client    *Client
	options   ImportOptions
	namespace string
	// calls has one element per running lookup or creation.
	calls chan struct{}
	// hasOnlyNewKeys is true from a batch whose lookups found nothing until a creation finds a key. It only saves lookups.
	hasOnlyNewKeys atomic.Bool
	// progressTime is that of the last result, or of the start.
	progressTime atomic.Pointer[time.Time]
}

// importTask is an Import with the element that gets its result.
type importTask struct {
	*Import
	result *ImportResult
}

func (t importTask) isDone() bool { return t.result.Key != nil || t.result.Err != nil }

func newImporter(c *Client, options ImportOptions) *importer {
	m := &importer{client: c, options: options, namespace: c.getNamespace(), calls: make(chan struct{}, importCallsPerGroup*c.GetGroupCount())}
	m.progressTime.Store(new(time.Now()))
	return m
}

func (m *importer) importAll(ctx context.Context, imports []*Import) error {
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(maxImportBatchCount)
	// Each batch reports once the channel of its predecessor is closed.
	reported := make(chan struct{})
	close(reported)
	for firstIndex := 0; firstIndex < len(imports) && batchCtx.Err() == nil; firstIndex += importBatchSize {
		previous, own := reported, make(chan struct{})
		reported = own
		batches.Go(func() error {
			results, err := m.importBatch(batchCtx, imports[firstIndex:min(firstIndex+importBatchSize, len(imports))])
			if err != nil {
				return err
			}
			select {
			case <-previous:
				m.options.OnProgress(firstIndex, results)
				close(own)
			case <-batchCtx.Done():
			}
			return nil
		})
	}
	return cmp.Or(batches.Wait(), ctx.Err())
}

func (m *importer) importBatch(ctx context.Context, imports []*Import) ([]ImportResult, error) {
	results, tasks := make([]ImportResult, len(imports)), make([]importTask, len(imports))
	for i := range tasks {
		tasks[i] = importTask{imports[i], &results[i]}
	}
	for isFirstRound := true; len(tasks) > 0; isFirstRound = false {
		if !isFirstRound || !m.hasOnlyNewKeys.Load() {
			if err := m.runCalls(ctx, len(tasks), func(ctx context.Context, i int) error { return m.findKey(ctx, tasks[i]) }); err != nil {
				return nil, err
			}
			m.hasOnlyNewKeys.Store(!slices.ContainsFunc(tasks, importTask.isDone))
		}
		if err := m.createKeys(ctx, slices.DeleteFunc(slices.Clone(tasks), importTask.isDone)); err != nil {
			return nil, err
		}
		tasks = slices.DeleteFunc(tasks, importTask.isDone)
	}
	return results, nil
}

// runCalls runs call for each index below count, within the limit of m.calls.
func (m *importer) runCalls(ctx context.Context, count int, call func(ctx context.Context, index int) error) error {
	running, callCtx := errgroup.WithContext(ctx)
	for index := 0; index < count && callCtx.Err() == nil; index++ {
		m.calls <- struct{}{} // The holders end with the same ctx, so this wait does too.
		running.Go(func() error {
			defer func() { <-m.calls }()
			return call(callCtx, index)
		})
	}
	return cmp.Or(running.Wait(), ctx.Err())
}

// waitForRetry returns err, unless a result has arrived within the stall timeout.
func (m *importer) waitForRetry(ctx context.Context, err error, delay time.Duration) error {
	if stallTime := time.Since(*m.progressTime.Load()); stallTime > m.options.StallTimeout {
		return err
	} else if stallTime > time.Second && m.options.OnStall != nil {
		m.options.OnStall(err)
	}
	return wait.Sleep(ctx, delay)
}

// fetchKey repeats a lookup or a creation until the log has decided it, or the error is not retryable.
func (m *importer) fetchKey(ctx context.Context, task importTask, request auth.Request) (*Key, error) {
	for {
		keys, err := (&creation{client: m.client}).fetchBatch(ctx, request, false)
		switch {
		case err == nil && string(keys[0].root.PublicKey) != string(task.secret.PublicKey):
			return nil, apierror.New(apierror.Internal, "the members confirm key %s for label %q, which is not the imported one", keys[0].ID, task.label)
		case err == nil:
			return &keys[0], nil
		case !apierror.GetCode(err).IsRetryable() || apierror.IsRejected(err):
			return nil, err
		}
		if err := m.waitForRetry(ctx, err, batchRetryDelay); err != nil {
			return nil, err
		}
	}
}

func (m *importer) setResult(task importTask, result ImportResult) {
	*task.result = result
	m.progressTime.Store(new(time.Now()))
}

// findKey sets the task's result, unless its label is unused.
func (m *importer) findKey(ctx context.Context, task importTask) error {
	request := task.buildRequest(m.namespace)
	request.FindOnly = true
	key, err := m.fetchKey(ctx, task, request)
	switch code := apierror.GetCode(err); {
	case err == nil && key.State == KeyDeleted:
		m.setResult(task, ImportResult{Err: apierror.New(apierror.KeyDeleted, "label %q names the deleted key %s; use a new label", task.label, key.ID)})
	case err == nil && key.State == KeyPendingDeletion:
		m.setResult(task, ImportResult{Err: apierror.New(apierror.KeyDisabled, "label %q names key %s, which is scheduled for deletion; cancel that, or use a new label", task.label, key.ID)})
	case err == nil || code == apierror.Conflict:
		m.setResult(task, ImportResult{Key: key, Err: err})
	case code != apierror.KeyNotFound:
		return err
	}
	return nil
}

// createKeys tries each task once, in the group that a creation with its label would prefer.
func (m *importer) createKeys(ctx context.Context, tasks []importTask) error {
	type destination struct {
		group uint16
		curve curve.ID
	}
	parts, current := map[destination][]importTask{}, m.client.topology.Load()
	for _, task := range tasks {
		name := new(task.buildRequest(m.namespace)).HashID()
		to := destination{name.SelectGroup(name.GetHomeGroup(current.Topology), current.CountHomeGroups(), len(current.Groups)), task.scheme.GetCurve()}
		parts[to] = append(parts[to], task)
	}
	running, ctx := errgroup.WithContext(ctx)
	for to, part := range parts {
		running.Go(func() error {
			for len(part) > 0 {
				group, masks, err := m.reserveMasks(ctx, to.group, part[0].scheme, len(part))
				if err != nil {
					return err
				}
				served := part[:min(len(masks), len(part))]
				part = part[len(served):]
				running.Go(func() error {
					defer clear(masks)
					return m.runCalls(ctx, len(served), func(ctx context.Context, i int) error { return m.createKey(ctx, served[i], group, &masks[i]) })
				})
			}
			return nil
		})
	}
	return running.Wait()
}

// reserveMasks uses the first group from preferred on whose members all answer.
func (m *importer) reserveMasks(ctx context.Context, preferred uint16, scheme Scheme, count int) (uint16, []importshare.Mask, error) {
	for {
		var firstErr error
		for offset := range m.client.GetGroupCount() {
			group := uint16((int(preferred) + offset) % m.client.GetGroupCount())
			masks, err := m.client.reserveMasks(ctx, group, scheme, count)
			if err == nil || !apierror.GetCode(err).IsRetryable() {
				return group, masks, err
			}
			firstErr = cmp.Or(firstErr, err)
		}
		if err := m.waitForRetry(ctx, firstErr, reservationRetryDelay); err != nil {
			return 0, nil, err
		}
	}
}

// createKey leaves the task without a result if the slot's reservation has ended, or another creation has taken the label. It erases mask.
func (m *importer) createKey(ctx context.Context, task importTask, group uint16, mask *importshare.Mask) error {
	request := task.buildRequest(m.namespace)
	request.Group, request.HasGroup, request.CredentialID, request.RequestID = group, true, m.client.credentialID, auth.GeneratedIDPrefix+rand.Text()
	request.Import.Shard, request.Import.Slot = mask.Shard, mask.Slot
	request.Import.Tweak = new(mask.Secret.Subtract(&task.secret.Scalar, &mask.Secret).Encode())[:]
	request.ProveImport(m.client.topology.Load().ClusterID, &task.secret.Scalar)
	key, err := m.fetchKey(ctx, task, request)
	switch code := apierror.GetCode(err); {
	case err == nil:
		if id, _ := keyid.Parse(key.ID); id.Shard != mask.Shard || uint32(id.Slot) != mask.Slot {
			m.hasOnlyNewKeys.Store(false)
		}
		m.setResult(task, ImportResult{Key: key})
	case code.IsRetryable() || code == apierror.Conflict || code == apierror.KeyDeleted || code == apierror.KeyDisabled:
		return m.waitForRetry(ctx, err, 0)
	}
	return err
}
