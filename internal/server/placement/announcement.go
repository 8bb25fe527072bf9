package placement

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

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

// announceGroup returns nil once this group may assign its first key: the root has recorded its start, so that revocations wait for it, and it has logged the root's topology.
func (s *Service) announceGroup(ctx context.Context) error {
	// An earlier release may have added the group without telling the root.
	groups := s.config.Backend.GetTopology().Groups
	own := groups[s.config.Group]
	if !own.RecordsStart && (own.Generation == groups[0].Generation || s.config.Backend.GetStatus().KeyCount > 0) {
		return nil
	}
	// A key does not show the record, because one corrupt member can create it.
	_, err := s.announcements.getValue(ctx, s.config.Group, noExpiry, func(ctx context.Context) (*struct{}, error) {
		path := filepath.Join(s.config.DataDirectory, startMarkerName)
		marker := fmt.Sprintln(s.config.Backend.GetTopology().ClusterID, s.config.Group)
		if stored, _ := os.ReadFile(path); string(stored) == marker {
			return nil, nil
		}
		if err := s.recordStart(ctx); err != nil {
			return nil, apierror.New(apierror.Unavailable, "group %d creates no key until the root has recorded its start: %v", s.config.Group, err)
		}
		if !own.RecordsStart {
			return nil, nil
		}
		if err := atomicfile.Write(path, []byte(marker), 0o600); err != nil {
			s.config.Logger.Warn("cannot store that the root has recorded this group's start; the next start asks it again", "error", err)
		}
		return nil, nil
	})
	return err
}

// AnnounceInAdvance runs announceGroup once this group has a key, so that no member depends on the root later. It returns after that, or when ctx ends.
func (s *Service) AnnounceInAdvance(ctx context.Context) {
	for wait.Sleep(ctx, backgroundRetryDelay) == nil && s.config.Backend.GetTopology().Groups[s.config.Group].RecordsStart {
		if s.config.Backend.GetStatus().KeyCount > 0 && s.announceGroup(ctx) == nil {
			return
		}
	}
}

// recordStart returns once 4 members of the root have logged this group's start. This group has then
// logged their topologies, of which an honest member's holds every order that was confirmed without this group.
func (s *Service) recordStart(ctx context.Context) error {
	backend, recorded := s.config.Backend, seat.Set(0)
	_, err := routing.Run(ctx, s.config.Router, routing.Call[topology.Receipt]{
		Group: backend.GetTopology().Root.Group,
		Send: func(ctx context.Context, node *routing.Node) (topology.Receipt, error) {
			response, err := node.Cluster.PushTopology(ctx, &dilmunv1.PushTopologyRequest{Document: backend.GetTopology().Document, StartedGroup: uint32(s.config.Group)})
			if err == nil && backend.GetTopology().ID != (topology.ID{Version: response.GetVersion(), Digest: response.GetDigest()}) {
				// The node has accepted this member's document, so its own has a higher version.
				err = s.config.Router.PollTopology(ctx, []*routing.Node{node}, startTimeout)
			}
			return topology.Receipt{IsLogged: response.GetIsLogged(), GroupStarts: topology.GroupStarts(response.GetGroupStarts())}, err
		},
		Collect: func(node *routing.Node, receipt topology.Receipt) (missingCount int) {
			if receipt.IsLogged && (receipt.GroupStarts.HasStarted(int(s.config.Group)) || !backend.GetTopology().Groups[s.config.Group].RecordsStart) {
				recorded = recorded.With(node.GetSeat())
			}
			return seat.Threshold - recorded.GetSize()
		},
	})
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; err == nil; err = wait.Sleep(ctx, startPollInterval) {
		if own, err := backend.SyncTopology(ctx); own.LacksCheckpoint {
			return fmt.Errorf("the log has not had the checkpoint of topology version %d, which may give the group's number to other machines", own.ID.Version)
		} else if err != nil || own.IsLogged {
			return err
		}
	}
	return err
}
