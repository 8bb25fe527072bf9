package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

const (
	// A batch has importBatchSize keys per group, which are reported together, and maxImportBatchCount batches run at once.
	importBatchSize, maxImportBatchCount = auth.MaxCreateCount, 3
	// reservationRetryDelay separates the rounds in which no group takes a reservation.
	reservationRetryDelay = 250 * time.Millisecond
)

// importer is one call of ImportKeys. Each key proceeds by itself: a lookup of its label, so that a repetition takes
// no slot, and then a creation with the key's difference to a reserved slot. sharedImports combines those steps.
type importer struct {
	client    *Client
	options   ImportOptions
	namespace string
	isBulk    bool
	// hasOnlyNewKeys is true from a batch that created all its keys until a key is not created. It only saves lookups.
	hasOnlyNewKeys atomic.Bool
	// hasOutage is true once a key has waited the whole stall timeout for a quorum. No later key waits for one.
	hasOutage atomic.Bool
	// progressTime is that of the last result or first lookup of a key, or of the start.
	progressTime atomic.Pointer[time.Time]
}

func newImporter(c *Client, options ImportOptions, keyCount int) *importer {
	m := &importer{client: c, options: options, namespace: c.GetNamespace(), isBulk: isBulkImport(keyCount)}
	m.recordProgress()
	return m
}

func (m *importer) recordProgress() { m.progressTime.Store(new(time.Now())) }

func (m *importer) importAll(ctx context.Context, ticket *importTicket, imports []*Import) error {
	batchSize := importBatchSize * ticket.groupCount
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(maxImportBatchCount)
	// Each batch reports once the channel of its predecessor is closed.
	reported := make(chan struct{})
	close(reported)
	for firstIndex := 0; firstIndex < len(imports) && batchCtx.Err() == nil; firstIndex += batchSize {
		previous, own := reported, make(chan struct{})
		reported = own
		batch, hasTurn := imports[firstIndex:min(firstIndex+batchSize, len(imports))], make(chan struct{})
		batches.Go(func() error {
			endTurn, err := ticket.waitForTurn(batchCtx, len(batch), firstIndex == 0)
			if err != nil {
				return err
			}
			close(hasTurn)
			results, err := m.importBatch(batchCtx, batch)
			if endTurn(); err != nil {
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
		// A call waits with one batch, so concurrent calls alternate, and a refused one has stored no key.
		select {
		case <-hasTurn:
		case <-batchCtx.Done():
		}
	}
	return cmp.Or(batches.Wait(), ctx.Err())
}

// importBatch gives a key whose group has no quorum that error as its result, unless no key of the batch has another result.
func (m *importer) importBatch(ctx context.Context, imports []*Import) ([]ImportResult, error) {
	results, skipsLookups, hasOtherGroups := make([]ImportResult, len(imports)), m.hasOnlyNewKeys.Load(), m.client.GetGroupCount() > 1
	var createdCount, outageCount atomic.Int64
	running, ctx := errgroup.WithContext(ctx)
	for i, input := range imports {
		running.Go(func() error {
			result, isCreated, err := m.importKey(ctx, input, skipsLookups)
			if apierror.GetCode(err) == apierror.NoQuorum && hasOtherGroups {
				m.hasOutage.Store(true)
				outageCount.Add(1)
				result = ImportResult{Err: apierror.SetOutcome(err, apierror.OutcomeUnknown)}
			} else if err != nil {
				return err
			}
			if isCreated {
				createdCount.Add(1)
			} else {
				m.hasOnlyNewKeys.Store(false)
			}
			if key := result.Key; key != nil {
				key.LacksOrigin = key.root.Origin.Depth == 0 && input.secret.Origin.Depth > 0
			}
			results[i] = result
			m.recordProgress()
			return nil
		})
	}
	if err := running.Wait(); err != nil {
		return nil, err
	} else if int(outageCount.Load()) == len(imports) {
		return nil, results[0].Err
	} else if !skipsLookups && int(createdCount.Load()) == len(imports) {
		m.hasOnlyNewKeys.Store(true)
	}
	return results, nil
}

// importKey starts again if the slot's reservation has ended, or another creation has taken the label.
func (m *importer) importKey(ctx context.Context, input *Import, skipsLookup bool) (result ImportResult, isCreated bool, err error) {
	for roundCount := 0; ; roundCount++ {
		if roundCount > 0 || !skipsLookup {
			lookup := input.buildRequest(m.namespace)
			lookup.FindOnly = true
			found, _, lookupErr := m.sendRequest(ctx, input, &lookup, lookup.GetHomeGroup(m.client.topology.Load().Topology))
			if lookupErr != nil {
				return result, false, lookupErr
			} else if apierror.GetCode(found.Err) != apierror.KeyNotFound {
				result, err = checkFoundKey(input, found)
				return result, false, err
			}
		}
		// Under a rate limit, the lookups alone can outlast the stall timeout. Later rounds do not count, because they may repeat without end.
		if roundCount == 0 {
			m.recordProgress()
		} else if err := m.waitForRetry(ctx, result.Err, batchRetryDelay); err != nil {
			return result, false, err
		}
		result, isCreated, err = m.createKey(ctx, input)
		switch code := apierror.GetCode(result.Err); {
		case err != nil || result.Err == nil || apierror.IsShardLost(result.Err):
			return result, isCreated, err
		case !code.IsRetryable() && !slices.Contains([]apierror.Code{apierror.Conflict, apierror.KeyDeleted, apierror.KeyDisabled}, code):
			return result, false, result.Err
		}
	}
}

// checkFoundKey returns the result of an input whose label is in use.
func checkFoundKey(input *Import, found ImportResult) (ImportResult, error) {
	switch key := found.Key; {
	case found.Err != nil && apierror.GetCode(found.Err) != apierror.Conflict && !apierror.IsShardLost(found.Err):
		return ImportResult{}, found.Err
	case found.Err != nil:
	case key.State == KeyDeleted:
		found = ImportResult{Err: apierror.New(apierror.KeyDeleted, "label %q names the deleted key %s; use a new label", input.label, key.ID)}
	case key.State == KeyPendingDeletion:
		found = ImportResult{Err: apierror.New(apierror.KeyDisabled, "label %q names key %s, which is scheduled for deletion; cancel that, or use a new label", input.label, key.ID)}
	// The lookup states no origin, because a key that was imported without one must stay the result of a repetition.
	case key.root.Origin.Depth > 0 && input.secret.Origin.Depth > 0 && key.root.Origin != input.secret.Origin:
		found = ImportResult{Err: apierror.New(apierror.Conflict, "label %q names this key with another depth, parent fingerprint or child index, and so with another xpub; use a new label", input.label)}
	}
	return found, nil //nolint:nilerr // A conflict or a lost shard is the result of this key alone.
}

// waitForRetry returns err, unless progressTime is within the stall timeout.
func (m *importer) waitForRetry(ctx context.Context, err error, delay time.Duration) error {
	if stallTime := time.Since(*m.progressTime.Load()); stallTime > m.options.StallTimeout || apierror.GetCode(err) == apierror.NoQuorum && m.hasOutage.Load() {
		return err
	} else if stallTime > time.Second && m.options.OnStall != nil {
		m.options.OnStall(err)
	}
	return wait.Sleep(ctx, delay)
}

// sendRequest returns the key with the input's public key, or an error that no repetition of body changes. If isSent is false, body has not left the process.
func (m *importer) sendRequest(ctx context.Context, input *Import, body *auth.Request, group uint16) (_ ImportResult, isSent bool, _ error) {
	maxCallSize := apiwire.CountImportsPerCall(len(input.owner))
	for referralCount := 0; ; {
		request := &queuedImport{importer: m, body: *body, maxCallSize: maxCallSize}
		isAttempted, err := m.client.getImportQueue(group).waitForAnswer(ctx, request)
		if isSent = isSent || isAttempted; err != nil {
			return ImportResult{}, isSent, err
		}
		switch key, err := request.answer.Key, request.err; {
		case apierror.IsShardLost(err) && request.callSize == 1:
			return ImportResult{Err: err}, true, nil
		case err != nil && !apierror.GetCode(err).IsRetryable():
			return ImportResult{}, true, err
		case err != nil:
			if m.mayConcernOneRequest(group, err) && request.callSize > 1 {
				// The call is repeated in halves, so that a request whose route is down delays no other.
				if maxCallSize = (request.callSize + 1) / 2; apierror.GetCode(err) == apierror.NoQuorum {
					continue
				}
			}
			if apierror.GetCode(err) == apierror.NoQuorum {
				m.hasOnlyNewKeys.Store(false) // A creation that fails has taken a slot, unlike a lookup.
			}
			if err := m.waitForRetry(ctx, err, batchRetryDelay); err != nil {
				return ImportResult{}, true, err
			}
		case key != nil && string(key.root.PublicKey) != string(input.secret.PublicKey):
			return ImportResult{}, true, apierror.New(apierror.Internal, "the members confirm key %s for label %q, which is not the imported one", key.ID, input.label)
		case key != nil || request.answer.Err != nil:
			return request.answer.ImportResult, true, nil //nolint:nilerr // The error is that of this key alone.
		case referralCount == auth.MaxRouteStep:
			return ImportResult{}, true, apierror.New(apierror.Unavailable, "the groups disagree on which of them has label %q", input.label)
		default:
			group, referralCount = request.answer.group, referralCount+1
		}
	}
}

// mayConcernOneRequest is false if group is overloaded or down. Smaller calls would then only multiply the failures.
func (m *importer) mayConcernOneRequest(group uint16, err error) bool {
	return apierror.IsShardLost(err) ||
		apierror.GetCode(err) != apierror.Overloaded && m.client.router.ExplainTimeout(group, m.client.options.Timeout).Code != apierror.NoQuorum
}

// createKey tries one slot. isCreated is false if the result is a key in another slot.
func (m *importer) createKey(ctx context.Context, input *Import) (result ImportResult, isCreated bool, err error) {
	mask, err := m.takeMask(ctx, input)
	if err != nil {
		return result, false, err
	}
	body := input.buildRequest(m.namespace)
	body.Group, body.HasGroup, body.CredentialID, body.RequestID = mask.group, true, m.client.credentialID, auth.GeneratedIDPrefix+rand.Text()
	body.Import.Shard, body.Import.Slot, body.Import.Origin = mask.Shard, mask.Slot, auth.ImportOrigin(input.secret.Origin)
	var tweak curve.Scalar
	body.Import.Tweak = new(tweak.Subtract(&input.secret.Scalar, &mask.Secret).Encode())[:]
	tweak.Erase()
	body.ProveImport(m.client.topology.Load().ClusterID, &input.secret.Scalar)
	// The members of the slot's group ask the label's home.
	result, isSent, err := m.sendRequest(ctx, input, &body, mask.group)
	if isSent {
		mask.Secret.Erase()
	} else {
		clear(body.Import.Tweak)
		m.client.getMaskPool(mask.group, input.scheme).returnMask(mask)
	}
	if result.Key != nil {
		id, _ := keyid.Parse(result.Key.ID)
		isCreated = id.Group == mask.group && id.Shard == mask.Shard && uint32(id.Slot) == mask.Slot
	}
	return result, isCreated, err
}

// takeMask uses the group that a creation with the input's label would prefer, or the next one whose members all answer.
func (m *importer) takeMask(ctx context.Context, input *Import) (reservedMask, error) {
	name, current := new(input.buildRequest(m.namespace)).HashID(), m.client.topology.Load()
	preferred := name.SelectGroup(name.GetHomeGroup(current.Topology), current.CountHomeGroups(), len(current.Groups))
	for {
		var cause error
		for offset := range len(current.Groups) {
			mask, err := m.client.getMaskPool(uint16((int(preferred)+offset)%len(current.Groups)), input.scheme).takeMask(ctx, m.isBulk)
			if err == nil || ctx.Err() != nil || !apierror.GetCode(err).IsRetryable() {
				return mask, err
			}
			// A busy group still has the reservation, so one in another group would take slots twice.
			if apierror.GetCode(err) == apierror.Overloaded {
				cause = err
				break
			}
			cause = cmp.Or(cause, err)
		}
		if err := m.waitForRetry(ctx, cause, reservationRetryDelay); err != nil {
			return reservedMask{}, err
		}
	}
}
