package placement

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/base/atomicfile"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// startMarkerName is a file in Config.DataDirectory. It names the cluster and the group once announceGroup has succeeded in a group with RecordsStart.
	startMarkerName   = "start-recorded"
	startTimeout      = 5 * time.Second
	startPollInterval = 20 * time.Millisecond
)

// announceGroup returns nil once this group may assign its first key: each group of an earlier generation has logged
// a topology that contains it. Until then, 4 members of such a group would confirm that the key does not exist.
func (s *Service) announceGroup(ctx context.Context) error {
	if !s.config.Backend.GetTopology().Groups[s.config.Group].RecordsStart {
		return s.pushToEarlierGroups(ctx, nil)
	}
	// A key does not show the record, because one corrupt member can create it.
	_, err := s.announcements.getValue(ctx, s.config.Group, noExpiry, func(ctx context.Context) (*dilmunv1.PushTopologyResponse, error) {
		path := filepath.Join(s.config.DataDirectory, startMarkerName)
		marker := fmt.Sprintln(s.config.Backend.GetTopology().ClusterID, s.config.Group)
		if stored, _ := os.ReadFile(path); string(stored) == marker {
			return nil, nil
		}
		receipts, err := s.recordStart(ctx)
		if err != nil {
			return nil, apierror.New(apierror.Unavailable, "group %d creates no key until group 0 has recorded its start: %v", s.config.Group, err)
		}
		if err := s.pushToEarlierGroups(ctx, receipts); err != nil {
			return nil, err
		}
		if err := atomicfile.Write(path, []byte(marker), 0o600); err != nil {
			s.config.Logger.Warn("cannot store that group 0 has recorded this group's start; the next start asks it again", "error", err)
		}
		return nil, nil
	})
	return err
}

// AnnounceInAdvance runs announceGroup once this group has a key, so that no member depends on group 0 later. It returns after that, or when ctx ends.
func (s *Service) AnnounceInAdvance(ctx context.Context) {
	for wait.Sleep(ctx, backgroundRetryDelay) == nil && s.config.Backend.GetTopology().Groups[s.config.Group].RecordsStart {
		if s.config.Backend.GetStatus().KeyCount > 0 && s.announceGroup(ctx) == nil {
			return
		}
	}
}

// recordStart returns the receipts of 4 members of group 0 that have logged this group's start. It has then
// logged their topologies, of which an honest member's holds every order that was confirmed without this group.
func (s *Service) recordStart(ctx context.Context) ([]topology.Receipt, error) {
	backend, receipts := s.config.Backend, map[seat.Index]topology.Receipt{}
	_, err := routing.Run(ctx, s.config.Router, routing.Call[topology.Receipt]{
		Send: func(ctx context.Context, node *routing.Node) (topology.Receipt, error) {
			response, err := node.Cluster.PushTopology(ctx, &dilmunv1.PushTopologyRequest{Document: backend.GetTopology().Document, StartedGroup: uint32(s.config.Group)})
			if err == nil && backend.GetTopology().ID != (topology.ID{Version: response.GetVersion(), Digest: response.GetDigest()}) {
				// The node has accepted this member's document, so its own has a higher version.
				err = s.config.Router.PollTopology(ctx, []*routing.Node{node}, startTimeout)
			}
			return topology.Receipt{IsLogged: response.GetIsLogged(), GroupStarts: topology.GroupStarts(response.GetGroupStarts())}, err
		},
		Collect: func(node *routing.Node, receipt topology.Receipt) (missingCount int) {
			if receipt.IsLogged && receipt.GroupStarts.HasStarted(int(s.config.Group)) {
				receipts[node.GetSeat()] = receipt
			}
			return seat.Threshold - len(receipts)
		},
	})
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; err == nil; err = wait.Sleep(ctx, startPollInterval) {
		if own, err := backend.SyncTopology(ctx); own.LacksCheckpoint {
			return nil, fmt.Errorf("the log has not had the checkpoint of topology version %d, which may give the group's number to other machines", own.ID.Version)
		} else if err != nil || own.IsLogged {
			return slices.Collect(maps.Values(receipts)), err
		}
	}
	return nil, err
}

// pushToEarlierGroups skips each group that receipts, a result of recordStart, show as unstarted.
func (s *Service) pushToEarlierGroups(ctx context.Context, receipts []topology.Receipt) error {
	current := s.config.Backend.GetTopology()
	generation := current.Groups[s.config.Group].Generation
	if generation == current.Groups[0].Generation || s.config.Backend.GetStatus().KeyCount > 0 {
		return nil
	}
	var pushes errgroup.Group
	for group := uint16(0); current.Groups[group].Generation < generation; group++ {
		if current.IsUnstarted(int(group), receipts) {
			continue
		}
		pushes.Go(func() error {
			_, err := s.announcements.getValue(ctx, group, noExpiry, func(ctx context.Context) (*dilmunv1.PushTopologyResponse, error) {
				return s.pushTopology(ctx, group, current.Document)
			})
			if err != nil {
				return apierror.New(apierror.Unavailable, "group %d creates no key until group %d has a topology that contains it: %v", s.config.Group, group, err)
			}
			return nil
		})
	}
	return pushes.Wait()
}

// pushTopology waits until 4 members of group have logged document or a successor. A member refuses a rival.
func (s *Service) pushTopology(ctx context.Context, group uint16, document []byte) (*dilmunv1.PushTopologyResponse, error) {
	var logged seat.Set
	return routing.Run(ctx, s.config.Router, routing.Call[*dilmunv1.PushTopologyResponse]{
		Group: group,
		Send: func(ctx context.Context, node *routing.Node) (*dilmunv1.PushTopologyResponse, error) {
			return node.Cluster.PushTopology(ctx, &dilmunv1.PushTopologyRequest{Document: document})
		},
		Collect: func(node *routing.Node, response *dilmunv1.PushTopologyResponse) (missingCount int) {
			if response.GetIsLogged() {
				logged = logged.With(node.GetSeat())
			}
			return seat.Threshold - logged.GetSize()
		},
	})
}
