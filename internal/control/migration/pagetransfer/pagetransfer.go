// Package pagetransfer brings the pages of package format1 from their source groups into their home group's log. Start with Service.
package pagetransfer

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration/format1"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// namePageTimeout bounds the conversion of one page.
	namePageTimeout      = 10 * time.Second
	namePageResendDelay  = 500 * time.Millisecond
	namePagePollInterval = 10 * time.Millisecond

	retryDelay                = time.Second
	conversionWarningInterval = 30 * time.Second
)

// Backend is the node's member. Its methods are called concurrently.
type Backend interface {
	// GetTopology returns the newest topology without blocking.
	GetTopology() *topology.Signed
	// ReadState calls read with the result of member.Member.GetState, which it must not keep or modify.
	ReadState(ctx context.Context, read func(*groupstate.State) error) error
	// ProposeCommand is member.Member.ProposeCommand.
	ProposeCommand(ctx context.Context, command *groupstate.Command) error
}

// Config holds everything that a Service uses.
type Config struct {
	Group   uint16
	Backend Backend
	Router  *routing.Router
	// Attest returns this member's signature of digest, or nil.
	Attest func(ctx context.Context, digest [32]byte) *dilmunv1.Attestation
	Logger *slog.Logger
}

// Service is the transfer of one node. It is safe for concurrent use.
type Service struct {
	config Config
	// ownPages maps the format1.PageID of a first page to all pages of this group for that home.
	ownPages sync.Map
	// conversion lets concurrent calls of ConvertNames share one run.
	conversion singleflight.Group
}

// New returns a service that is ready to handle requests.
func New(config Config) *Service { return &Service{config: config} }

func (s *Service) getScope(group uint16) roster.Scope {
	return roster.Scope{ClusterID: s.config.Backend.GetTopology().ClusterID, Group: group}
}

// ConvertNamesInAdvance runs ConvertNames until it succeeds or ctx ends, so that no creation depends on another group later.
func (s *Service) ConvertNamesInAdvance(ctx context.Context) {
	warnedAt := time.Now()
	for s.config.Backend.GetTopology().HasFormat1Groups() && wait.Sleep(ctx, retryDelay) == nil {
		err := s.ConvertNames(ctx)
		if err == nil {
			return
		} else if time.Since(warnedAt) > conversionWarningInterval {
			s.config.Logger.Warn("the request IDs of log format 1 are not yet converted", "error", err)
			warnedAt = time.Now()
		}
	}
}

// ConvertNames returns nil once this member's state lacks no page.
func (s *Service) ConvertNames(ctx context.Context) error {
	select {
	case result := <-s.conversion.DoChan("", func() (any, error) { return nil, s.convertMissingPages(context.Background()) }):
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Service) convertMissingPages(ctx context.Context) error {
	for {
		missing, err := s.listMissingPages(ctx)
		if len(missing) == 0 {
			return err
		}
		var pages errgroup.Group
		for _, id := range missing {
			pages.Go(func() error { return s.convertPage(ctx, id) })
		}
		if err := pages.Wait(); err != nil {
			return err
		}
	}
}

func (s *Service) listMissingPages(ctx context.Context) ([]format1.PageID, error) {
	return readState(ctx, s, func(state *groupstate.State) ([]format1.PageID, error) {
		return state.GetFormat1Group().ListMissingPages(), nil
	})
}

// readState returns the result of read, which may still run after ctx has ended.
func readState[Result any](ctx context.Context, s *Service, read func(*groupstate.State) (Result, error)) (none Result, err error) {
	var result Result
	err = s.config.Backend.ReadState(ctx, func(state *groupstate.State) (err error) {
		result, err = read(state)
		return err
	})
	if err != nil {
		return none, err
	}
	return result, nil
}

// convertPage proposes a page until the state has it. Every member does so, and the log takes the first copy.
func (s *Service) convertPage(ctx context.Context, id format1.PageID) error {
	ctx, cancel := context.WithTimeout(ctx, namePageTimeout)
	defer cancel()
	var proposedAt time.Time
	err := wait.Until(ctx, namePagePollInterval, func() (bool, error) {
		if missing, err := s.listMissingPages(ctx); !slices.Contains(missing, id) || time.Since(proposedAt) < namePageResendDelay {
			return !slices.Contains(missing, id), err
		}
		page, endorsement, err := s.fetchNamePage(ctx, s.config.Group, id)
		if err == nil {
			err = s.config.Backend.ProposeCommand(ctx, &groupstate.Command{NamePage: &format1.EndorsedPage{Page: page, Endorsement: *endorsement}})
		}
		proposedAt = time.Now()
		return false, err
	})
	if err != nil {
		return apierror.New(apierror.Unavailable, "group %d serves no new label and no request ID until it has read those that group %d had before the upgrade; upgrade and start that group: %v", s.config.Group, id.Source, err)
	}
	return nil
}

func (s *Service) digestPageQuery(id format1.PageID) [32]byte {
	return codec.ComputeDigest("name-page-query", s.config.Backend.GetTopology().ClusterID, id)
}

// fetchNamePage returns the page that 4 members of its source or its home sign.
func (s *Service) fetchNamePage(ctx context.Context, group uint16, id format1.PageID) (format1.Page, *roster.Signatures, error) {
	message := &dilmunv1.GetNamePageRequest{PageId: codec.Marshal(id), Attestation: s.config.Attest(ctx, s.digestPageQuery(id))}
	scope := s.getScope(group)
	return routing.FetchAttested(ctx, s.config.Router, routing.Call[routing.Vote[format1.Page]]{
		Group: group, NeedsOtherGroups: group != id.Source, InitialWidth: seat.Threshold,
		Send: func(ctx context.Context, node *routing.Node) (vote routing.Vote[format1.Page], err error) {
			response, err := node.Placement.GetNamePage(ctx, message)
			if err == nil {
				err = codec.Unmarshal(response.GetPage(), &vote.Answer)
			}
			// The signature of another page must not pass for this one.
			vote.Answer.ID = id
			vote.Digest, vote.Attestation = vote.Answer.ComputeDigest(scope), response.GetAttestation()
			return vote, err
		},
	})
}

// GetNamePage answers members of the page's home only, because the hash of a request ID such as a user's name can be guessed.
func (s *Service) GetNamePage(ctx context.Context, message *dilmunv1.GetNamePageRequest) (*dilmunv1.GetNamePageResponse, error) {
	var id format1.PageID
	var attestedBy roster.Key
	caller := int(message.GetAttestation().GetNode())
	if codec.Unmarshal(message.GetPageId(), &id) == nil && caller/seat.Count == int(id.Home) && caller < s.config.Backend.GetTopology().GetNodeCount() {
		// After an error attestedBy is zero.
		attestedBy, _ = s.config.Router.VerifyAttestation(ctx, s.config.Router.GetNode(caller), s.digestPageQuery(id), message.GetAttestation())
	}
	if attestedBy == (roster.Key{}) {
		return nil, apierror.New(apierror.Unauthenticated, "the query is not signed by a current member key of the page's home group")
	}
	page, err := s.findNamePage(ctx, id)
	if err != nil {
		return nil, err
	}
	return &dilmunv1.GetNamePageResponse{Page: codec.Marshal(page), Attestation: s.config.Attest(ctx, page.ComputeDigest(s.getScope(s.config.Group)))}, nil
}

func (s *Service) findNamePage(ctx context.Context, id format1.PageID) (page format1.Page, err error) {
	if id.Source != s.config.Group {
		if id.Home != s.config.Group || int(id.Source) >= len(s.config.Backend.GetTopology().Groups) {
			return page, apierror.New(apierror.Unavailable, "group %d has no page of group %d for group %d", s.config.Group, id.Source, id.Home)
		}
		page, _, err = s.fetchNamePage(ctx, id.Source, id)
		return page, err
	}
	pages, err := s.listOwnPages(ctx, id)
	if err != nil {
		return page, err
	} else if int(id.Index) >= len(pages) {
		return page, apierror.New(apierror.InvalidArgument, "the page index is %d, expected less than %d", id.Index, len(pages))
	}
	return pages[id.Index], nil
}

// listOwnPages returns the pages of this group that id is one of. They never change.
func (s *Service) listOwnPages(ctx context.Context, id format1.PageID) ([]format1.Page, error) {
	id.Index = 0
	return readState(ctx, s, func(state *groupstate.State) ([]format1.Page, error) {
		if pages, isCached := s.ownPages.Load(id); isCached {
			return pages.([]format1.Page), nil
		}
		pages, err := state.GetFormat1Group().BuildPages(id.Homes, id.Home)
		if err == nil {
			s.ownPages.Store(id, pages)
		}
		return pages, err
	})
}
