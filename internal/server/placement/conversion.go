package placement

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// This file brings the pages of groupstate.NameConversion from their source groups into this group's log.

const (
	// namePageTimeout bounds the conversion of one page.
	namePageTimeout      = 10 * time.Second
	namePageResendDelay  = 500 * time.Millisecond
	namePagePollInterval = 10 * time.Millisecond

	conversionWarningInterval = 30 * time.Second
)

// ConvertNamesInAdvance runs convertNames until it succeeds or ctx ends, so that no creation depends on another group later.
func (s *Service) ConvertNamesInAdvance(ctx context.Context) {
	warnedAt := time.Now()
	for s.config.Backend.GetTopology().HasFormat1Groups() && wait.Sleep(ctx, backgroundRetryDelay) == nil {
		err := s.convertNames(ctx)
		if err == nil {
			return
		} else if time.Since(warnedAt) > conversionWarningInterval {
			s.config.Logger.Warn("the request IDs of log format 1 are not yet converted", "error", err)
			warnedAt = time.Now()
		}
	}
}

// convertNames returns nil once this member's state lacks no page.
func (s *Service) convertNames(ctx context.Context) error {
	_, err := s.conversion.getValue(ctx, struct{}{}, 0, func(ctx context.Context) (struct{}, error) {
		for {
			missing, err := s.listMissingPages(ctx)
			if len(missing) == 0 {
				return struct{}{}, err
			}
			var pages errgroup.Group
			for _, id := range missing {
				pages.Go(func() error { return s.convertPage(ctx, id) })
			}
			if err := pages.Wait(); err != nil {
				return struct{}{}, err
			}
		}
	})
	return err
}

func (s *Service) listMissingPages(ctx context.Context) ([]groupstate.NamePageID, error) {
	return readState(ctx, s, func(state *groupstate.State) ([]groupstate.NamePageID, error) {
		return state.ListMissingNamePages(), nil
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
func (s *Service) convertPage(ctx context.Context, id groupstate.NamePageID) error {
	ctx, cancel := context.WithTimeout(ctx, namePageTimeout)
	defer cancel()
	var proposedAt time.Time
	err := wait.Until(ctx, namePagePollInterval, func() (bool, error) {
		if missing, err := s.listMissingPages(ctx); !slices.Contains(missing, id) || time.Since(proposedAt) < namePageResendDelay {
			return !slices.Contains(missing, id), err
		}
		page, endorsement, err := s.fetchNamePage(ctx, s.config.Group, id)
		if err == nil {
			err = s.config.Backend.ProposeCommand(ctx, &groupstate.Command{NamePage: &groupstate.EndorsedNamePage{Page: page, Endorsement: *endorsement}})
		}
		proposedAt = time.Now()
		return false, err
	})
	if err != nil {
		return apierror.New(apierror.Unavailable, "group %d serves no new label and no request ID until it has read those that group %d had before the upgrade; upgrade and start that group: %v", s.config.Group, id.Source, err)
	}
	return nil
}

func (s *Service) digestPageQuery(id groupstate.NamePageID) [32]byte {
	return codec.ComputeDigest("name-page-query", s.config.Backend.GetTopology().ClusterID, id)
}

// fetchNamePage returns the page that 4 members of its source or its home sign.
func (s *Service) fetchNamePage(ctx context.Context, group uint16, id groupstate.NamePageID) (groupstate.NamePage, *roster.Signatures, error) {
	message := &dilmunv1.GetNamePageRequest{PageId: codec.Marshal(id), Attestation: s.config.Attest(ctx, s.digestPageQuery(id))}
	scope := roster.Scope{ClusterID: s.config.Backend.GetTopology().ClusterID, Group: group}
	return fetchAttested(ctx, s, routing.Call[routing.Vote[groupstate.NamePage]]{
		Group: group, NeedsOtherGroups: group != id.Source, InitialWidth: seat.Threshold,
		Send: func(ctx context.Context, node *routing.Node) (vote routing.Vote[groupstate.NamePage], err error) {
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
	var id groupstate.NamePageID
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
	return &dilmunv1.GetNamePageResponse{Page: codec.Marshal(page), Attestation: s.config.Attest(ctx, page.ComputeDigest(s.getScope()))}, nil
}

func (s *Service) findNamePage(ctx context.Context, id groupstate.NamePageID) (page groupstate.NamePage, err error) {
	if id.Source != s.config.Group {
		if id.Home != s.config.Group || int(id.Source) >= len(s.config.Backend.GetTopology().Groups) {
			return page, apierror.New(apierror.Unavailable, "group %d has no page of group %d for group %d", s.config.Group, id.Source, id.Home)
		}
		page, _, err = s.fetchNamePage(ctx, id.Source, id)
		return page, err
	}
	first := id
	first.Index = 0
	pages, err := s.namePages.getValue(ctx, first, noExpiry, func(ctx context.Context) ([]groupstate.NamePage, error) {
		return readState(ctx, s, func(state *groupstate.State) ([]groupstate.NamePage, error) {
			return state.BuildNamePages(id.Homes, id.Home)
		})
	})
	if err != nil {
		return page, err
	} else if int(id.Index) >= len(pages) {
		return page, apierror.New(apierror.InvalidArgument, "the page index is %d, expected less than %d", id.Index, len(pages))
	}
	return pages[id.Index], nil
}
