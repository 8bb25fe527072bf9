package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/api/auth"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/network/routing"
)

const (
	// MaxCreateCount bounds the count of one CreateKeys call.
	MaxCreateCount = 100_000_000
	// maxCreateRequestIDLength reserves characters for the suffix of a batch.
	maxCreateRequestIDLength = auth.MaxIdentifierLength - 16
	minBatchSize             = 16
	batchesPerGroup          = 2
	// bulkRedirectDelay is how long a batch of a bulk creation waits for its
	// group to generate keys, which keeps the groups evenly filled.
	bulkRedirectDelay = 10 * time.Second
	// capacityTimeout is how long a batch waits for the last group that it can use.
	capacityTimeout = 20 * time.Second
	// quorumRetryTimeout keeps an election from ending a creation of which a batch has succeeded.
	quorumRetryTimeout = 10 * time.Second
	createRetryDelay   = 100 * time.Millisecond
)

// CreateOptions are the optional parameters of CreateKeys.
type CreateOptions struct {
	// RequestID makes the call idempotent: a repetition with the same
	// credential, parameters and number of groups returns the same keys.
	RequestID string
	// Owner is the result of EncodeOwner. Signing then needs the owner's signature too.
	Owner []byte
	// OwnerType is the type of Owner. Without it, an Owner that could be a secp256k1 key is refused.
	OwnerType OwnerType
	// Group puts all keys into one group. By default they are spread over all groups.
	Group *int
	// OnProgress receives each confirmed batch with the index of its first key.
	// Calls do not overlap, and come in any order.
	OnProgress func(firstIndex int, keys []Key)
	// DiscardKeys makes CreateKeys return no keys, for a caller that stores them in OnProgress.
	DiscardKeys bool
}

// creation is one call of CreateKeys.
type creation struct {
	client  *Client
	scheme  Scheme
	options CreateOptions
	// groups lists the usable groups. Batch i starts at groups[i%len(groups)].
	groups []uint16
	isBulk bool
	// isRepeatable is set if the caller may repeat the call. A batch must then
	// stay with a group until that group has answered Redirected.
	isRepeatable bool
	// hasProgress is set once a batch has succeeded.
	hasProgress atomic.Bool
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

// CreateKeys creates count keys in parallel batches. 4 members have stored each
// returned key, and have attested that they created it for this request. After
// an error some batches may exist; repeat the call with the same RequestID.
func (c *Client) CreateKeys(ctx context.Context, scheme Scheme, count int, options CreateOptions) ([]Key, error) {
	if count < 1 || count > MaxCreateCount {
		return nil, apierror.New(apierror.InvalidArgument, "count is %d, expected 1 to %d", count, MaxCreateCount)
	}
	creation, err := c.newCreation(ctx, scheme, options)
	if err != nil {
		return nil, err
	}
	groupCount := len(creation.groups)
	batchSize := min(max((count+groupCount-1)/groupCount, minBatchSize), c.topology.Load().Settings.ShardSize, auth.MaxCreateCount)
	creation.isBulk = count > batchSize

	var keys []Key
	if !options.DiscardKeys {
		keys = make([]Key, count)
	}
	var progressMutex sync.Mutex
	batches, batchCtx := errgroup.WithContext(ctx)
	batches.SetLimit(batchesPerGroup * groupCount)
	for firstIndex := 0; firstIndex < count; firstIndex += batchSize {
		if batchCtx.Err() != nil {
			return nil, cmp.Or(batches.Wait(), ctx.Err())
		}
		batches.Go(func() error {
			batch, err := creation.createBatch(batchCtx, firstIndex/batchSize, min(batchSize, count-firstIndex))
			if err != nil {
				return err
			}
			if keys != nil {
				copy(keys[firstIndex:], batch)
			}
			if options.OnProgress != nil {
				progressMutex.Lock()
				defer progressMutex.Unlock()
				options.OnProgress(firstIndex, batch)
			}
			return nil
		})
	}
	if err := batches.Wait(); err != nil {
		return nil, err
	}
	return keys, nil
}

func (c *Client) newCreation(ctx context.Context, scheme Scheme, options CreateOptions) (*creation, error) {
	if len(options.RequestID) > maxCreateRequestIDLength {
		return nil, apierror.New(apierror.InvalidArgument, "the request ID has %d characters, expected at most %d", len(options.RequestID), maxCreateRequestIDLength)
	}
	options.Owner = slices.Clone(options.Owner)
	creation := &creation{client: c, scheme: scheme, options: options, isRepeatable: options.RequestID != ""}
	if !creation.isRepeatable {
		creation.options.RequestID = rand.Text()
	}
	if options.Group != nil {
		creation.groups = []uint16{uint16(*options.Group)}
		return creation, c.checkGroup(ctx, *options.Group)
	}
	digest := sha256.Sum256([]byte(creation.options.RequestID))
	groupCount := c.GetGroupCount()
	for i := range groupCount {
		creation.groups = append(creation.groups, uint16((int(binary.BigEndian.Uint32(digest[:])>>1)+i)%groupCount))
	}
	return creation, nil
}

// orderGroups returns the groups in the order in which a batch tries them. For
// a repeatable call, it depends only on the request ID and the batch.
func (c *creation) orderGroups(batchIndex int, batchRequestID string) []uint16 {
	first := batchIndex % len(c.groups)
	groups := slices.Concat(c.groups[first:], c.groups[:first])
	// Keys never move, so the batches of a group without free slots must not all go to the same alternative.
	ranks := map[uint16]uint32{}
	for _, group := range groups {
		digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d", batchRequestID, group))
		ranks[group] = binary.BigEndian.Uint32(digest[:])
	}
	slices.SortStableFunc(groups[1:], func(a, b uint16) int { return cmp.Compare(ranks[a], ranks[b]) })
	if !c.isRepeatable {
		if usable := slices.IndexFunc(groups, c.client.router.HasQuorum); usable > 0 {
			groups = slices.Concat(groups[usable:], groups[:usable])
		}
	}
	return groups
}

func (c *creation) createBatch(ctx context.Context, batchIndex, count int) (keys []Key, err error) {
	request := auth.Request{Operation: auth.CreateKey, Scheme: c.scheme, Count: uint32(count), Owner: c.options.Owner, OwnerType: c.options.OwnerType, RequestID: c.options.RequestID}
	if batchIndex > 0 {
		request.RequestID = fmt.Sprintf("%s#%d", request.RequestID, batchIndex)
	}
	var retryDeadline time.Time
	startTimes := map[uint16]time.Time{}
	for groups := c.orderGroups(batchIndex, request.RequestID); ; {
		keys, groups, err = c.createInAnyGroup(ctx, request, groups, startTimes)
		retryDeadline = cmp.Or(retryDeadline, time.Now().Add(quorumRetryTimeout))
		if len(groups) == 0 || !c.hasProgress.Load() || time.Now().After(retryDeadline) {
			return keys, err
		}
		if wait.Sleep(ctx, createRetryDelay) != nil {
			return nil, ctx.Err()
		}
	}
}

// createInAnyGroup tries groups in order. If it fails for lack of a quorum, it returns
// the groups that a retry may use, and the error of the first of them. startTimes holds the time of each group's first attempt.
func (c *creation) createInAnyGroup(ctx context.Context, request auth.Request, groups []uint16, startTimes map[uint16]time.Time) (_ []Key, retryGroups []uint16, quorumErr error) {
	for step, group := range groups {
		request.Group, startTimes[group] = group, cmp.Or(startTimes[group], time.Now())
		isLast := step == len(groups)-1
		keys, err := c.createInGroup(ctx, request, startTimes[group], isLast)
		switch code := apierror.GetCode(err); {
		case code == apierror.NoQuorum && c.isRepeatable:
			return nil, groups[step:], err
		case code == apierror.NoQuorum:
			// Keys that this group creates later stay unused, unless a retry returns to it.
			retryGroups, quorumErr = append(retryGroups, group), cmp.Or(quorumErr, err)
		case code != apierror.Redirected || isLast && quorumErr == nil:
			return keys, nil, err
		}
	}
	return nil, retryGroups, quorumErr
}

// createInGroup waits for free slots, and then lets the group redirect the
// request unless the group is the last.
func (c *creation) createInGroup(ctx context.Context, template auth.Request, start time.Time, isLast bool) ([]Key, error) {
	hasAlternative := !isLast && !c.isRepeatable
	for {
		request := template
		request.AllowRedirect = !isLast && (!c.isBulk || time.Since(start) >= bulkRedirectDelay)
		if err := c.client.authorizeRequest(&request, nil); err != nil {
			return nil, err
		}
		keys, err := c.client.fetchConfirmedKeys(ctx, &request, hasAlternative, func(ctx context.Context, node *routing.Node) ([]*dilmunv1.Key, *dilmunv1.Attestation, error) {
			response, err := apiwire.SendCreateKeys(ctx, node.Keys, &request)
			return response.GetKeys(), response.GetAttestation(), err
		})
		switch code := apierror.GetCode(err); {
		case err == nil:
			c.hasProgress.Store(true)
			return keys, nil
		case code == apierror.NoCapacity && time.Since(start) < capacityTimeout:
		default:
			return nil, err
		}
		if wait.Sleep(ctx, createRetryDelay) != nil {
			return nil, ctx.Err()
		}
	}
}
