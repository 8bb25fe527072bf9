package client

import (
	"cmp"
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

const (
	// MaxCreateCount bounds the count of one CreateKeys call.
	MaxCreateCount  = auth.MaxBatchedCreateCount
	minBatchSize    = 16
	batchesPerGroup = 2
	// batchRetryTimeout is how long a batch is repeated while no batch succeeds. A creation that ends
	// at an election, at a pause in key generation or beside other creations leaves unclaimed keys.
	batchRetryTimeout = 20 * time.Second
	batchRetryDelay   = 100 * time.Millisecond
	// batchOverloadTimeout replaces batchRetryTimeout while the groups answer that they are busy with other creations.
	batchOverloadTimeout = 5 * time.Minute
)

// CreateOptions are the optional parameters of CreateKeys.
type CreateOptions struct {
	// RequestID names the keys for good: a repetition with the same credential
	// returns the same keys, or CodeConflict if its scheme, count or owner differs.
	RequestID string
	// Label, such as a user ID, names one key of the scheme and namespace for good, whatever the credential:
	// FindKey and a repetition return that key. A repetition with another owner gets CodeConflict.
	// If RequestID names a key already, that key gets the label. Once the key is deleted, a repetition gets CodeKeyDeleted.
	Label string
	// Owner is the result of EncodeOwner. Signing then needs the owner's signature too.
	Owner []byte
	// OwnerType is the type of Owner. Without it, an Owner that could be a secp256k1 key is refused.
	OwnerType OwnerType
	// OwnerSigners sign the creation, so that a mistaken Owner locks no key. Pass every owner and recovery
	// owner that can sign now. Without Owner, they become the owners.
	OwnerSigners []crypto.Signer
	// Group puts all keys into one group. By default they are spread over all groups.
	Group *int
	// OnProgress receives each confirmed batch with the index of its first key.
	// Calls do not overlap, and come in any order.
	OnProgress func(firstIndex int, keys []Key)
	// DiscardKeys makes CreateKeys return no keys, for a caller that stores them in OnProgress.
	DiscardKeys bool
}

// creation is one call of CreateKeys. The nodes choose the group of each batch.
type creation struct {
	client *Client
	// template is the request for batch 0. Without a request ID, each batch is a creation of its own.
	template auth.Request
	// addOwnerSignatures may be nil. The first batch gets them, and the others wait for its success.
	addOwnerSignatures func(*auth.Request) error
	// firstHome is the home group of batch 0 if there is no request ID.
	firstHome int
	// successCount is the number of batches that have succeeded.
	successCount atomic.Int64
}

func newCreation(c *Client, template auth.Request) *creation {
	return &creation{client: c, template: template, firstHome: mathrand.N(c.GetGroupCount())}
}

// CreateKey creates one key. See CreateKeys.
func (c *Client) CreateKey(ctx context.Context, scheme Scheme, options CreateOptions) (*Key, error) {
	options.DiscardKeys = false
	keys, err := c.CreateKeys(ctx, scheme, 1, options)
	if err != nil {
		return nil, err
	}
	return &keys[0], nil
}

// FindKey returns the confirmed record of the key that was created with a label, or CodeKeyNotFound. It needs the role read.
func (c *Client) FindKey(ctx context.Context, scheme Scheme, label string) (*Key, error) {
	start := time.Now()
	namespace, err := c.ResolveNamespace(ctx)
	if err != nil {
		return nil, err
	}
	lookup := &creation{client: c.deductTime(start)}
	keys, err := lookup.fetchBatch(ctx, auth.Request{Operation: auth.CreateKey, Scheme: scheme, Count: 1, BatchSize: 1, Label: label, Namespace: namespace, FindOnly: true})
	if err != nil {
		// A node may report the outcome of a change, but a lookup makes none.
		if !apierror.IsRejected(err) {
			err = apierror.SetOutcome(err, "")
		}
		return nil, err
	}
	return &keys[0], nil
}

// CreateKeys creates count keys in parallel batches. 4 members have stored each
// returned key, and have attested that they created it for this request. After
// an error some batches may exist; repeat the call with the same RequestID.
func (c *Client) CreateKeys(ctx context.Context, scheme Scheme, count int, options CreateOptions) ([]Key, error) {
	if len(options.OwnerSigners) == 0 {
		return c.createKeys(ctx, scheme, count, options, nil)
	}
	owner, err := selectOwner(options.Owner, options.OwnerSigners)
	if err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
	}
	options.Owner, options.OwnerType = owner, cmp.Or(options.OwnerType, owner.GetType())
	return c.createKeys(ctx, scheme, count, options, func(request *auth.Request) error { return c.signAsNewOwners(request, options.OwnerSigners) })
}

func (c *Client) createKeys(ctx context.Context, scheme Scheme, count int, options CreateOptions, addOwnerSignatures func(*auth.Request) error) ([]Key, error) {
	if count < 1 || count > MaxCreateCount {
		return nil, apierror.New(apierror.InvalidArgument, "count is %d, expected 1 to %d", count, MaxCreateCount)
	}
	namespace, err := c.ResolveNamespace(ctx)
	if err != nil {
		// Nothing has been sent.
		return nil, apierror.SetOutcome(err, apierror.OutcomeRejected)
	}
	groupCount := c.GetGroupCount()
	creation := newCreation(c, auth.Request{
		Operation: auth.CreateKey, Scheme: scheme, Count: uint32(count), Owner: slices.Clone(options.Owner), OwnerType: options.OwnerType, RequestID: options.RequestID,
		Label: options.Label, Namespace: namespace,
	})
	creation.addOwnerSignatures, creation.template.HomeGroup = addOwnerSignatures, parseHomeGroup(&creation.template)
	if options.Group != nil {
		if err := c.checkGroup(ctx, *options.Group); err != nil {
			return nil, err
		}
		creation.template.Group, creation.template.HasGroup, groupCount = uint16(*options.Group), true, 1
	}
	batchSize := min(max((count+groupCount-1)/groupCount, minBatchSize), c.topology.Load().Settings.ShardSize, auth.MaxCreateCount)

	var keys []Key
	if !options.DiscardKeys {
		keys = make([]Key, count)
	}
	var progressMutex sync.Mutex
	runBatch := func(ctx context.Context, batchIndex int) (keyCount int, err error) {
		batch, err := creation.createBatch(ctx, uint32(batchIndex), uint32(batchSize))
		if err != nil {
			return 0, err
		}
		if keys != nil {
			copy(keys[batchIndex*batchSize:], batch)
		}
		if options.OnProgress != nil {
			progressMutex.Lock()
			defer progressMutex.Unlock()
			options.OnProgress(batchIndex*batchSize, batch)
		}
		return len(batch), nil
	}
	nextIndex := 0
	if options.RequestID != "" || count <= batchSize || addOwnerSignatures != nil {
		// The first use of a request ID has fixed its batch size, which batch 0 shows.
		keyCount, err := runBatch(ctx, 0)
		if err != nil {
			return nil, err
		}
		nextIndex, batchSize = 1, keyCount
	}
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(batchesPerGroup * groupCount)
	for batchIndex := nextIndex; batchIndex*batchSize < count; batchIndex++ {
		if batchCtx.Err() != nil {
			return nil, apierror.SetOutcome(cmp.Or(batches.Wait(), ctx.Err()), apierror.OutcomeUnknown)
		}
		batches.Go(func() error {
			_, err := runBatch(batchCtx, batchIndex)
			return err
		})
	}
	if err := batches.Wait(); err != nil {
		return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
	}
	return keys, nil
}

func (c *creation) createBatch(ctx context.Context, batchIndex, batchSize uint32) ([]Key, error) {
	request := c.template
	request.BatchIndex, request.BatchSize, request.CredentialID = batchIndex, batchSize, c.client.credentialID
	var homes []uint16
	if request.Label != "" {
		request.RequestID = cmp.Or(request.RequestID, auth.GeneratedIDPrefix+rand.Text())
	} else if request.RequestID == "" {
		request.RequestID, request.Count, request.BatchIndex = rand.Text(), uint32(request.CountBatchKeys(batchIndex, batchSize)), 0
		homes = c.listHomeGroups(int(batchIndex))
	}
	request.KnownGroupCount = uint16(c.client.GetGroupCount())
	retries := batchRetries{isBulk: c.template.Count > batchSize}
	for {
		var keys []Key
		var err error
		// The home group is part of the batch's name. Any attempt may still take effect, so it never changes after the first.
		if len(homes) > 0 && request.HomeGroup == nil {
			request.HomeGroup, err = c.selectHomeGroup(ctx, homes)
		}
		if err == nil {
			keys, err = c.fetchBatch(ctx, request)
		}
		if err == nil {
			c.successCount.Add(1)
			return keys, nil
		}
		delay, mayRetry := retries.recordFailure(apierror.GetCode(err), c.successCount.Load(), len(homes) > 1 && request.HomeGroup != nil)
		if !mayRetry {
			return nil, err
		}
		if wait.Sleep(ctx, delay) != nil {
			return nil, ctx.Err()
		}
	}
}

// batchRetries decides whether a batch that has failed is repeated.
type batchRetries struct {
	isBulk bool
	// successCount is that of the creation at progressTime, which is the first failure that saw it.
	successCount int64
	progressTime time.Time
	// aliveTime is progressTime, or a later Overloaded.
	aliveTime       time.Time
	overloadedCount int
}

// recordFailure returns the delay before the next attempt. hasProbedHome means that the batch's home has answered its probes.
func (r *batchRetries) recordFailure(code apierror.Code, successCount int64, hasProbedHome bool) (delay time.Duration, mayRetry bool) {
	now := time.Now()
	if r.progressTime.IsZero() || successCount > r.successCount {
		r.successCount, r.progressTime, r.aliveTime = successCount, now, now
	}
	if code == apierror.Overloaded {
		r.aliveTime, r.overloadedCount = now, r.overloadedCount+1
	}
	// A group that has shown a quorum is as likely to return as one that has created a batch. Unavailable follows a wait beside a quorum.
	wasAlive := r.overloadedCount > 0 || code == apierror.Unavailable || code == apierror.NoQuorum && hasProbedHome
	mayRetry = code.IsRetryable() && (successCount > 0 || r.isBulk && wasAlive) && now.Sub(r.aliveTime) <= batchRetryTimeout && now.Sub(r.progressTime) <= batchOverloadTimeout
	return batchRetryDelay + routing.ComputeOverloadBackoff(r.overloadedCount), mayRetry
}

// selectHomeGroup returns the first of homes that shows a quorum. It sends no creation.
func (c *creation) selectHomeGroup(ctx context.Context, homes []uint16) (_ *uint16, err error) {
	if len(homes) == 1 {
		return &homes[0], nil
	}
	for i, home := range homes {
		if err = c.client.router.ProbeQuorum(ctx, home, c.client.getTimeout(), i < len(homes)-1); err == nil {
			return &home, nil
		}
		if c.client.pollAfterError(err, home); !apierror.GetCode(err).IsRetryable() {
			break
		}
	}
	return nil, apierror.SetOutcome(err, apierror.OutcomeUnknown)
}

// listHomeGroups returns the candidates of a batch without a request ID. Nobody
// repeats its generated ID, so any group can be its home, and none without a quorum delays it.
func (c *creation) listHomeGroups(batchIndex int) []uint16 {
	if c.template.HasGroup {
		return []uint16{c.template.Group}
	}
	groupCount := c.client.GetGroupCount()
	homes := make([]uint16, groupCount)
	for i, group := range mathrand.Perm(groupCount) {
		homes[i] = uint16(group)
	}
	moveToFront := func(matches func(uint16) bool) {
		index := max(slices.IndexFunc(homes, matches), 0)
		homes[0], homes[index] = homes[index], homes[0]
	}
	moveToFront(func(home uint16) bool { return int(home) == (c.firstHome+batchIndex)%groupCount })
	moveToFront(c.client.router.HasQuorum)
	return homes
}

// groupReferral is one member's claim that another group holds a batch. That group's members verify it.
type groupReferral struct{ group uint16 }

func (r groupReferral) Error() string { return fmt.Sprintf("the keys are in group %d", r.group) }

// fetchBatch asks the home group, and then the group to which a member refers it.
func (c *creation) fetchBatch(ctx context.Context, request auth.Request) ([]Key, error) {
	err := c.client.completeRequest(&request, nil)
	if err == nil && c.addOwnerSignatures != nil && c.successCount.Load() == 0 {
		err = c.addOwnerSignatures(&request)
	}
	if err != nil {
		return nil, err
	}
	c.client.signRequest(&request)
	c.client.coverOwnerSignatures(&request)
	group := request.GetHomeGroup(c.client.topology.Load().Topology)
	for step := range uint32(auth.MaxRouteStep) {
		start := time.Now()
		routed := request.WithRoute(auth.Route{Group: group, Step: step})
		keys, err := runInTurn(ctx, c.client, routed, func(ctx context.Context, timed *Client) ([]Key, error) {
			return (&creation{client: timed}).fetchFromGroup(routing.WithReferralCount(ctx, int(step)), routed)
		})
		referral, isReferred := errors.AsType[groupReferral](err)
		if !isReferred {
			return keys, err
		}
		if group = referral.group; request.FindOnly {
			c = &creation{client: c.client.deductTime(start)}
		}
	}
	return nil, apierror.New(apierror.Unavailable, "the members disagree on the group of request ID %q", request.RequestID).WithOutcome(apierror.OutcomeUnknown)
}

func (c *creation) fetchFromGroup(ctx context.Context, request *auth.Request) ([]Key, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	message := apiwire.EncodeCreateKeys(request)
	var hasKeys atomic.Bool
	keys, err := c.client.fetchConfirmedKeys(ctx, request, func(ctx context.Context, node *routing.Node) ([]*dilmunv1.Key, *dilmunv1.Attestation, error) {
		response, err := node.Keys.CreateKeys(ctx, message)
		if err != nil {
			return nil, nil, err
		}
		group := response.GetGroup()
		if group == uint32(request.GetGroup()) {
			hasKeys.Store(true)
			return response.GetKeys(), response.GetAttestation(), nil
		}
		referral := groupReferral{uint16(group)}
		if !hasKeys.Load() && c.client.checkGroup(ctx, int(group)) == nil {
			cancel(referral)
		}
		return nil, nil, errors.New(referral.Error())
	})
	if referral, isReferred := errors.AsType[groupReferral](context.Cause(ctx)); err != nil && isReferred {
		return nil, referral
	}
	return keys, err
}
