package placement

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// In log format 1 the client chose the group, and split a large creation into the request
// IDs "ID", "ID#1" and so on. Each group's list of those creations is final, so the
// members of a home group fetch their part of every list once, and store it.
const (
	// minFormat1BatchSize is the least size of such a batch, unless shards were smaller.
	minFormat1BatchSize = 16
	format1PageSize     = 4096
	// format1RetryDelay separates the attempts to fetch a list in the background.
	format1RetryDelay = time.Second
	noExpiry          = time.Duration(math.MaxInt64)
)

// format1Query selects the creations in Group whose request IDs have the home group Home.
type format1Query struct {
	_           struct{} `cbor:",toarray"`
	Group, Home uint16
}

// format1Version holds the values of a topology on which the lists depend.
type format1Version struct {
	// homeCount divides the lists. homeLimit is Topology.HomeGroupCount, whose change adds the earlier placements even if homeCount stays.
	homeCount, homeLimit int
}

type format1CacheKey struct {
	query   format1Query
	version format1Version
}

func (s *Service) getFormat1Key(query format1Query) format1CacheKey {
	current := s.config.Backend.GetTopology()
	return format1CacheKey{query, format1Version{current.CountHomeGroups(), current.HomeGroupCount}}
}

// findFormat1Batch returns the step to the keys of a batch if the request ID was used in log format 1, and otherwise nil.
func (s *Service) findFormat1Batch(ctx context.Context, request *auth.Request, route auth.Route) (*decision, error) {
	first, err := s.findFormat1Creation(ctx, request, 0)
	if first == nil || err != nil {
		return nil, err
	}
	if request.StepOptions.HasLegacyLabel && !first.MatchesRequest(request.BuildFormat1Batch(0, first.Group, 1)) {
		return &decision{route: route, flags: groupstate.StepFlags{IsUnrelated: true}}, nil
	}
	batchSize := uint32(first.KeyCount)
	if !first.MatchesRequest(request.BuildFormat1Batch(0, first.Group, request.CountBatchKeys(0, batchSize))) ||
		request.Count > batchSize && !s.isFormat1BatchSize(first.KeyCount) || route.BatchIndex > 0 && route.BatchSize != batchSize {
		return nil, newConflict("request ID %q was used with another scheme, count or owner", request.RequestID)
	}
	if err := s.checkFormat1Suffix(ctx, request); err != nil {
		return nil, err
	}
	if err := s.checkFormat1Count(ctx, request, batchSize); err != nil {
		return nil, err
	}
	// The last batch shows another count before any keys are returned.
	batch := first
	for _, batchIndex := range []uint32{(request.Count - 1) / batchSize, route.BatchIndex} {
		if batch, err = s.findFormat1Creation(ctx, request, batchIndex); err != nil {
			return nil, err
		}
		if batch == nil || !batch.MatchesRequest(request.BuildFormat1Batch(batchIndex, batch.Group, request.CountBatchKeys(batchIndex, batchSize))) {
			return nil, newConflict("request ID %q was used before the upgrade, with another count or without completing batch %d", request.RequestID, batchIndex)
		}
	}
	return &decision{route: auth.Route{Group: batch.Group, Step: 1, BatchIndex: route.BatchIndex, BatchSize: batchSize, IsFormat1: true}}, nil
}

func (s *Service) isFormat1BatchSize(keyCount int) bool {
	return keyCount >= min(minFormat1BatchSize, s.config.Backend.GetTopology().Settings.ShardSize)
}

// checkFormat1Count refuses a count after which the earlier creation had a further batch,
// unless the request names the group, as a client of format 1 does for each batch.
func (s *Service) checkFormat1Count(ctx context.Context, request *auth.Request, batchSize uint32) error {
	if request.HasGroup || request.Count%batchSize != 0 || !s.isFormat1BatchSize(int(batchSize)) {
		return nil
	}
	batchIndex := request.Count / batchSize
	creations, err := s.listFormat1Creations(ctx, request.BuildFormat1Batch(batchIndex, 0, 0).HashID())
	for _, next := range creations {
		if next.MatchesRequest(request.BuildFormat1Batch(batchIndex, next.Group, next.KeyCount)) {
			return apierror.New(apierror.Conflict, "before the upgrade, request ID %q had more than %d keys; repeat its count, or name the group to get one batch", request.RequestID, request.Count)
		}
	}
	return err
}

// checkFormat1Suffix refuses a request ID that may be a batch of another creation, unless the request names the group.
func (s *Service) checkFormat1Suffix(ctx context.Context, request *auth.Request) error {
	position := strings.LastIndexByte(request.RequestID, '#')
	if number, err := strconv.Atoi(request.RequestID[position+1:]); request.HasGroup || position < 0 || err != nil || number < 1 {
		return nil //nolint:nilerr // A suffix that is no number belongs to no batch.
	}
	whole := *request
	whole.RequestID = request.RequestID[:position]
	creations, err := s.listFormat1Creations(ctx, whole.HashID())
	for _, first := range creations {
		if s.isFormat1BatchSize(first.KeyCount) && first.MatchesRequest(whole.BuildFormat1Batch(0, first.Group, first.KeyCount)) {
			return apierror.New(apierror.Conflict, "before the upgrade, request ID %q may have been a batch of request ID %q; name its group to get its keys", request.RequestID, whole.RequestID)
		}
	}
	return err
}

// findFormat1Creation returns the creation of a batch, or nil. If several groups have one, the request must name the group.
func (s *Service) findFormat1Creation(ctx context.Context, request *auth.Request, batchIndex uint32) (*groupstate.Format1Creation, error) {
	batch := request.BuildFormat1Batch(batchIndex, 0, 0)
	creations, err := s.listFormat1Creations(ctx, batch.HashID())
	if len(creations) == 0 || err != nil {
		return nil, err
	}
	var groups []uint16
	for _, creation := range creations {
		if len(creations) == 1 || request.HasGroup && creation.Group == request.Group {
			return &creation, nil
		}
		groups = append(groups, creation.Group)
	}
	// This is no rejection, because the same statement can name group 0.
	return nil, apierror.New(apierror.Conflict, "before the upgrade, request ID %q got different keys in the groups %v; name one of them", batch.RequestID, groups)
}

// listFormat1Creations returns the creations of a request ID in all groups.
func (s *Service) listFormat1Creations(ctx context.Context, idHash auth.IDHash) ([]groupstate.Format1Creation, error) {
	return s.searchFormat1Lists(ctx, idHash.GetHomeGroup(s.config.Backend.GetTopology().Topology), idHash)
}

// searchFormat1Lists returns the entries with idHash in the lists of a home group, by ascending group.
func (s *Service) searchFormat1Lists(ctx context.Context, home uint16, idHash auth.IDHash) (creations []groupstate.Format1Creation, err error) {
	current := s.config.Backend.GetTopology()
	for group := range uint16(current.CountOldestGroups()) {
		list, err := s.getFormat1List(ctx, s.getFormat1Key(format1Query{Group: group, Home: home}))
		if err != nil {
			return nil, apierror.New(apierror.Unavailable, "cannot read which request IDs group %d served before the upgrade: %v", group, err)
		}
		if index, isFound := slices.BinarySearchFunc(list, groupstate.Format1Creation{IDHash: idHash}, groupstate.CompareFormat1Creations); isFound {
			creations = append(creations, list[index])
		}
	}
	return creations, nil
}

// LoadFormat1Lists fetches this home group's lists in advance, so that its creations
// do not depend on the other groups later. It returns when it has all, or ctx ends.
func (s *Service) LoadFormat1Lists(ctx context.Context) {
	for isComplete := false; !isComplete && wait.Sleep(ctx, format1RetryDelay) == nil; {
		current := s.config.Backend.GetTopology()
		if !current.HasFormat1Groups() || int(s.config.Group) >= current.CountHomeGroups() {
			return
		}
		isComplete = true
		for group := range uint16(current.CountOldestGroups()) {
			_, err := s.getFormat1List(ctx, s.getFormat1Key(format1Query{Group: group, Home: s.config.Group}))
			isComplete = isComplete && err == nil
		}
	}
}

// getFormat1List returns a list that is sorted by ID hash.
func (s *Service) getFormat1List(ctx context.Context, key format1CacheKey) ([]groupstate.Format1Creation, error) {
	if key.query.Group == s.config.Group {
		lists, err := s.ownFormat1Lists.getValue(ctx, key.version, noExpiry, s.loadOwnFormat1Lists)
		return lists[key.query.Home], err
	}
	return s.format1Lists.getValue(ctx, key, noExpiry, func(ctx context.Context) (list []groupstate.Format1Creation, err error) {
		if stored, isStored := s.readFormat1List(key); isStored {
			return stored, nil
		}
		for pageIndex := uint32(0); len(list) == int(pageIndex)*format1PageSize; pageIndex++ {
			page, err := s.fetchFormat1Page(ctx, key, pageIndex)
			if err != nil {
				return nil, err
			}
			list = append(list, page...)
		}
		s.writeFormat1List(key, list)
		return list, nil
	})
}

func (s *Service) loadOwnFormat1Lists(ctx context.Context) (map[uint16][]groupstate.Format1Creation, error) {
	if s.config.Backend.GetTopology().HomeGroupCount > 0 {
		if receipt, err := s.config.Backend.SyncTopology(ctx); err != nil || !receipt.IsLogged {
			return nil, cmp.Or[error](err, apierror.New(apierror.Unavailable, "this member has not yet applied the topology with home_group_count"))
		}
	}
	creations, err := s.config.Backend.ListFormat1Creations(ctx)
	slices.SortFunc(creations, groupstate.CompareFormat1Creations)
	current, lists := s.config.Backend.GetTopology(), map[uint16][]groupstate.Format1Creation{}
	for _, creation := range creations {
		if creation.IsPlacement() {
			// Its hash does not show the name's home group.
			for home := range uint16(current.CountHomeGroups()) {
				lists[home] = append(lists[home], creation)
			}
			continue
		}
		home := creation.IDHash.GetHomeGroup(current.Topology)
		lists[home] = append(lists[home], creation)
	}
	return lists, err
}

// digestFormat1Page is signed by the caller without creations, and by the answering member with them.
// Without a homeLimit, it is the digest of the releases.
func (s *Service) digestFormat1Page(key format1CacheKey, pageIndex uint32, creations []byte) [32]byte {
	digest := codec.ComputeDigest("format-1-creations", s.config.Backend.GetTopology().ClusterID, key.version.homeCount, key.query, pageIndex, string(creations))
	if key.version.homeLimit == 0 {
		return digest
	}
	return codec.ComputeDigest("format-1-home-limit", digest, key.version.homeLimit)
}

func (s *Service) fetchFormat1Page(ctx context.Context, key format1CacheKey, pageIndex uint32) (page []groupstate.Format1Creation, err error) {
	message := &dilmunv1.ListFormat1CreationsRequest{
		HomeGroup: uint32(key.query.Home), PageIndex: pageIndex, Attestation: s.config.Attest(ctx, s.digestFormat1Page(key, pageIndex, nil)),
	}
	data, err := fetchAttested(ctx, s, routing.Call[routing.Vote[[]byte]]{Group: key.query.Group, Send: func(ctx context.Context, node *routing.Node) (routing.Vote[[]byte], error) {
		response, err := node.Placement.ListFormat1Creations(ctx, message)
		return routing.Vote[[]byte]{Answer: response.GetCreations(), Digest: s.digestFormat1Page(key, pageIndex, response.GetCreations()), Attestation: response.GetAttestation()}, err
	}})
	if err == nil {
		err = codec.UnmarshalTrusted(data, &page)
	}
	return page, err
}

// ListFormat1Creations answers members only, because the hash of a request ID such as a user's name can be guessed.
func (s *Service) ListFormat1Creations(ctx context.Context, message *dilmunv1.ListFormat1CreationsRequest) (*dilmunv1.ListFormat1CreationsResponse, error) {
	key, pageIndex := s.getFormat1Key(format1Query{Group: s.config.Group, Home: uint16(message.GetHomeGroup())}), message.GetPageIndex()
	var attestedBy roster.Key
	if caller := int(message.GetAttestation().GetNode()); caller < s.config.Backend.GetTopology().GetNodeCount() {
		// After an error attestedBy is zero.
		attestedBy, _ = s.config.Router.VerifyAttestation(ctx, s.config.Router.GetNode(caller), s.digestFormat1Page(key, pageIndex, nil), message.GetAttestation())
	}
	if attestedBy == (roster.Key{}) {
		return nil, apierror.New(apierror.Unauthenticated, "the query is not signed by a current member key, or its sender has another number of home groups")
	}
	list, err := s.getFormat1List(ctx, key)
	if err != nil {
		return nil, err
	}
	list = list[min(int(pageIndex)*format1PageSize, len(list)):]
	data := codec.Marshal(list[:min(format1PageSize, len(list))])
	return &dilmunv1.ListFormat1CreationsResponse{Creations: data, Attestation: s.config.Attest(ctx, s.digestFormat1Page(key, pageIndex, data))}, nil
}
