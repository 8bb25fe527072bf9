package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

const (
	// A batch has importBatchSize keys per group, which share their reservations, and maxImportBatchCount batches run at once. A crash wastes at most their slots.
	importBatchSize, maxImportBatchCount = auth.MaxCreateCount, 3
	// maxRunningImportCount creations or lookups run per group. That leaves room in the backlog at which a member refuses creations.
	maxRunningImportCount = 3 * apiwire.MaxImportCount
	// reservationRetryDelay separates the rounds in which no group takes a reservation.
	reservationRetryDelay = 250 * time.Millisecond
)

// importer is one call of ImportKeys. It looks labels up while it finds any, so that a repetition takes few slots. For the other
// keys it reserves slots in batches, and then makes one creation per key, with the key's difference to its slot.
type importer struct {
	client    *Client
	options   ImportOptions
	namespace string
	// callSize is the number of creations or lookups in one call.
	callSize int
	// limits maps a group to the *semaphore.Weighted of its running creations and lookups.
	limits sync.Map
	// hasOnlyNewKeys is true from a batch whose lookups found nothing until a creation finds a key. It only saves lookups.
	hasOnlyNewKeys atomic.Bool
	// progressTime is that of the last result or first lookup of a key, or of the start.
	progressTime atomic.Pointer[time.Time]
}

// importTask is an Import with the element that gets its result.
type importTask struct {
	*Import
	result *ImportResult
}

func (t importTask) isDone() bool { return t.result.Key != nil || t.result.Err != nil }

func newImporter(c *Client, options ImportOptions) *importer {
	m := &importer{client: c, options: options, namespace: c.GetNamespace(), callSize: apiwire.MaxImportCount}
	// A node refuses a whole call for one missing token.
	if credential := c.topology.Load().FindCredential(c.credentialID); credential != nil && credential.RateLimit > 0 {
		m.callSize = min(m.callSize, max(credential.RateLimit/seat.Threshold, 1))
	}
	m.progressTime.Store(new(time.Now()))
	return m
}

func (m *importer) importAll(ctx context.Context, imports []*Import) error {
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(maxImportBatchCount)
	// Each batch reports once the channel of its predecessor is closed.
	reported := make(chan struct{})
	close(reported)
	batchSize := importBatchSize * m.client.GetGroupCount()
	for firstIndex := 0; firstIndex < len(imports) && batchCtx.Err() == nil; firstIndex += batchSize {
		previous, own := reported, make(chan struct{})
		reported = own
		batches.Go(func() error {
			results, err := m.importBatch(batchCtx, imports[firstIndex:min(firstIndex+batchSize, len(imports))])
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
			if err := m.findKeys(ctx, tasks, isFirstRound); err != nil {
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

// waitForRetry returns err, unless progressTime is within the stall timeout.
func (m *importer) waitForRetry(ctx context.Context, err error, delay time.Duration) error {
	if stallTime := time.Since(*m.progressTime.Load()); stallTime > m.options.StallTimeout {
		return err
	} else if stallTime > time.Second && m.options.OnStall != nil {
		m.options.OnStall(err)
	}
	return wait.Sleep(ctx, delay)
}

// importRequest is the creation or the lookup of a task. Each repetition sends the same body.
type importRequest struct {
	importTask
	body auth.Request
	// group is the one to ask, after referralCount referrals.
	group         uint16
	referralCount int
	// handleAnswer receives the key with the task's public key, or an error that no repetition changes.
	handleAnswer func(*Key, error) error
}

// sendRequests returns once each request's handleAnswer has.
func (m *importer) sendRequests(ctx context.Context, requests []importRequest) error {
	parts := map[uint16][]importRequest{}
	for _, request := range requests {
		if request.referralCount == 0 {
			request.group = request.body.GetHomeGroup(m.client.topology.Load().Topology)
		}
		parts[request.group] = append(parts[request.group], request)
	}
	var calls [][]importRequest
	for _, part := range parts {
		callSize := m.callSize
		for _, request := range part {
			callSize = min(callSize, apiwire.CountImportsPerCall(len(request.owner)))
		}
		calls = slices.AppendSeq(calls, slices.Chunk(part, callSize))
	}
	return m.runCalls(ctx, calls)
}

func (m *importer) runCalls(ctx context.Context, calls [][]importRequest) error {
	running, ctx := errgroup.WithContext(ctx)
	for _, requests := range calls {
		running.Go(func() error { return m.runCall(ctx, requests) })
	}
	return running.Wait()
}

// runCall is sendRequests for one call to one group. It repeats a failed call in halves, so that a request whose route is down delays no other.
func (m *importer) runCall(ctx context.Context, requests []importRequest) error {
	answers, err := m.fetchAnswers(ctx, requests)
	if err != nil {
		switch isShardLost := apierror.IsShardLost(err); {
		case isShardLost && len(requests) == 1:
			m.setResult(requests[0].importTask, ImportResult{Err: err})
			return nil
		case !apierror.GetCode(err).IsRetryable():
			return err
		case !isShardLost:
			if err := m.waitForRetry(ctx, err, batchRetryDelay); err != nil {
				return err
			}
		}
		return m.runCalls(ctx, slices.Collect(slices.Chunk(requests, (len(requests)+1)/2)))
	}
	var referred []importRequest
	for i, request := range requests {
		switch key := answers[i].Key; {
		case key != nil && string(key.root.PublicKey) != string(request.secret.PublicKey):
			return apierror.New(apierror.Internal, "the members confirm key %s for label %q, which is not the imported one", key.ID, request.label)
		case key != nil || answers[i].Err != nil:
			if err := request.handleAnswer(key, answers[i].Err); err != nil {
				return err
			}
		case request.referralCount == auth.MaxRouteStep:
			return apierror.New(apierror.Unavailable, "the groups disagree on which of them has label %q", request.label)
		default:
			request.group, request.referralCount = answers[i].group, request.referralCount+1
			referred = append(referred, request)
		}
	}
	return m.sendRequests(ctx, referred)
}

func (m *importer) fetchAnswers(ctx context.Context, requests []importRequest) ([]importAnswer, error) {
	stored, _ := m.limits.LoadOrStore(requests[0].group, semaphore.NewWeighted(maxRunningImportCount))
	limit := stored.(*semaphore.Weighted)
	if err := limit.Acquire(ctx, int64(len(requests))); err != nil {
		return nil, err
	}
	defer limit.Release(int64(len(requests)))
	bodies := make([]*auth.Request, len(requests))
	for i := range requests {
		bodies[i] = new(requests[i].body)
	}
	return m.client.fetchImportAnswers(ctx, requests[0].group, bodies)
}

func (m *importer) setResult(task importTask, result ImportResult) {
	if key := result.Key; key != nil {
		key.LacksOrigin = key.root.Origin.Depth == 0 && task.secret.Origin.Depth > 0
	}
	*task.result = result
	m.progressTime.Store(new(time.Now()))
}

// findKeys sets the result of each task, unless its label is unused.
func (m *importer) findKeys(ctx context.Context, tasks []importTask, isFirstRound bool) error {
	lookups := make([]importRequest, len(tasks))
	for i, task := range tasks {
		lookups[i] = importRequest{importTask: task, body: task.buildRequest(m.namespace), handleAnswer: func(key *Key, err error) error {
			// Under a rate limit, a batch's lookups alone can outlast the stall timeout. Later rounds do not count, because they may repeat without end.
			if isFirstRound {
				m.progressTime.Store(new(time.Now()))
			}
			return m.handleLookup(task, key, err)
		}}
		lookups[i].body.FindOnly = true
	}
	return m.sendRequests(ctx, lookups)
}

func (m *importer) handleLookup(task importTask, key *Key, err error) error {
	switch code := apierror.GetCode(err); {
	case err == nil && key.State == KeyDeleted:
		m.setResult(task, ImportResult{Err: apierror.New(apierror.KeyDeleted, "label %q names the deleted key %s; use a new label", task.label, key.ID)})
	case err == nil && key.State == KeyPendingDeletion:
		m.setResult(task, ImportResult{Err: apierror.New(apierror.KeyDisabled, "label %q names key %s, which is scheduled for deletion; cancel that, or use a new label", task.label, key.ID)})
	// The lookup states no origin, because a key that was imported without one must stay the result of a repetition.
	case err == nil && key.root.Origin.Depth > 0 && task.secret.Origin.Depth > 0 && key.root.Origin != task.secret.Origin:
		m.setResult(task, ImportResult{Err: apierror.New(apierror.Conflict, "label %q names this key with another depth, parent fingerprint or child index, and so with another xpub; use a new label", task.label)})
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
				group, masks, err := m.reserveMasks(ctx, to.group, part[0].scheme, min(len(part), auth.MaxCreateCount))
				if err != nil {
					return err
				}
				served := part[:min(len(masks), len(part))]
				part = part[len(served):]
				running.Go(func() error {
					creations := make([]importRequest, len(served))
					for i, task := range served {
						creations[i] = m.buildCreation(ctx, task, group, &masks[i])
					}
					clear(masks)
					return m.sendRequests(ctx, creations)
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

// buildCreation overwrites the secret of mask. The creation leaves the task without a result if the slot's reservation has ended, or another creation has taken the label.
func (m *importer) buildCreation(ctx context.Context, task importTask, group uint16, mask *importshare.Mask) importRequest {
	body := task.buildRequest(m.namespace)
	body.Group, body.HasGroup, body.CredentialID, body.RequestID = group, true, m.client.credentialID, auth.GeneratedIDPrefix+rand.Text()
	body.Import.Shard, body.Import.Slot, body.Import.Origin = mask.Shard, mask.Slot, auth.ImportOrigin(task.secret.Origin)
	body.Import.Tweak = new(mask.Secret.Subtract(&task.secret.Scalar, &mask.Secret).Encode())[:]
	body.ProveImport(m.client.topology.Load().ClusterID, &task.secret.Scalar)
	return importRequest{importTask: task, body: body, handleAnswer: func(key *Key, err error) error {
		switch code := apierror.GetCode(err); {
		case err == nil:
			if id, _ := keyid.Parse(key.ID); id.Shard != body.Import.Shard || uint32(id.Slot) != body.Import.Slot {
				m.hasOnlyNewKeys.Store(false)
			}
			m.setResult(task, ImportResult{Key: key})
		case code.IsRetryable() || code == apierror.Conflict || code == apierror.KeyDeleted || code == apierror.KeyDisabled:
			return m.waitForRetry(ctx, err, 0)
		}
		return err
	}}
}
