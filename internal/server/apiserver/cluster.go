package apiserver

import (
	"context"
	"fmt"
	"syscall"
	"time"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/base/release"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/transport"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus/advice"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// clusterService implements dilmunv1connect.ClusterServiceHandler. Only GetStatus, CompareBranch
// and the methods of drain.go need a credential: the other methods carry public data that proves itself.
type clusterService struct{ *Server }

func (s clusterService) GetStatus(ctx context.Context, message *dilmunv1.GetStatusRequest) (*dilmunv1.GetStatusResponse, error) {
	return handleRequest(ctx, s.Server, auth.GetStatus, message, handler[dilmunv1.GetStatusResponse]{serve: s.serveStatus})
}

// GetWireVersion joins the versions of the protocols between members.
func GetWireVersion() string {
	return fmt.Sprintf("%d.%d.%d", transport.ProtocolVersion, member.WireFormat, wire.Version)
}

func (s *Server) serveStatus(context.Context, *auth.Request) (*dilmunv1.GetStatusResponse, error) {
	status := s.config.Backend.GetStatus()
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return nil, err
	}
	signatureCount, signTime := s.config.Backend.GetSignerTotals()
	response := &dilmunv1.GetStatusResponse{
		Node: uint32(s.config.Node), WaitingFor: status.WaitingFor, Remedy: advice.DescribeRemedy(s.config.Node, status.Remedy, &status.Recovery),
		Recovery: codec.Marshal(status.Recovery),
		Release:  release.GetVersion(), WireVersion: GetWireVersion(), EcdsaSource: s.config.Backend.GetECDSASource(),
		Leader: -1, Term: status.Term, CertifiedIndex: status.CertifiedIndex,
		TopologyVersion: s.config.Backend.GetTopology().Version, RosterVersion: status.Roster.Version,
		ShardCount: uint32(status.ShardCount), KeyCount: uint32(status.KeyCount),
		SpareEd25519Keys: uint32(status.SpareEd25519Keys), SpareSecp256K1Keys: uint32(status.SpareSecp256k1Keys), IsFull: status.IsFull,
		OldestShareAgeMs: status.OldestShareAge.Milliseconds(), RetainedBytes: status.RetainedBytes,
		IsDraining: s.drainLeases.isHeld(time.Now()),
		Counters: &dilmunv1.Counters{
			AppliedEpochs: status.Counters.AppliedEpochs, RefreshedKeys: status.Counters.RefreshedKeys,
			GeneratedKeys: status.Counters.GeneratedKeys, RepairedShards: status.Counters.RepairedShards,
			Signatures: signatureCount, SignTimeUs: uint64(signTime.Microseconds()),
			CpuTimeUs: uint64(time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Microseconds()),
		},
	}
	s.addSignResults(response, &status)
	if status.Leader >= 0 {
		response.Leader = int32(topology.GetNodeNumber(s.group, seat.Index(status.Leader)))
	}
	for _, view := range status.Seats {
		response.Seats = append(response.Seats, &dilmunv1.SeatStatus{
			State: string(view.State), PendingUpdates: uint32(view.PendingUpdates), AbsenceMs: view.GetLag().Milliseconds(),
		})
	}
	for _, alert := range status.Alerts {
		response.Alerts = append(response.Alerts, &dilmunv1.Alert{Name: string(alert.Name), Message: alert.Message})
	}
	return response, nil
}

func (s clusterService) GetTopology(ctx context.Context, message *dilmunv1.GetTopologyRequest) (*dilmunv1.GetTopologyResponse, error) {
	current := s.config.Backend.GetTopology()
	response := &dilmunv1.GetTopologyResponse{Version: current.Version}
	if message.GetKnownVersion() == 0 || current.Version > message.GetKnownVersion() {
		response.Document = current.Document
	}
	return response, connlimit.ReserveMemory(ctx, responseCopyCount*len(response.Document))
}

func (s clusterService) PushTopology(ctx context.Context, message *dilmunv1.PushTopologyRequest) (*dilmunv1.PushTopologyResponse, error) {
	if !message.GetIsQuery() {
		if err := s.config.Backend.AdoptTopology(ctx, message.GetDocument()); apierror.GetCode(err) == apierror.Internal && ctx.Err() == nil {
			return nil, apierror.New(apierror.InvalidArgument, "%v", err)
		} else if err != nil {
			return nil, err
		}
	}
	if candidate := message.GetCandidate(); len(candidate) > 0 {
		if err := s.config.Backend.ProposeCandidate(ctx, candidate); err != nil {
			return nil, err
		}
	}
	if group := message.GetStartedGroup(); group > 0 && group < topology.MaxGroupCount {
		if err := s.config.Backend.ProposeGroupStart(ctx, uint16(group)); err != nil {
			return nil, err
		}
	}
	receipt, err := s.config.Backend.SyncTopology(ctx)
	if err != nil {
		return nil, err
	}
	return &dilmunv1.PushTopologyResponse{
		Version: receipt.ID.Version, Digest: receipt.ID.Digest, IsProven: receipt.IsProven, IsLogged: receipt.IsLogged, IsCurrent: receipt.IsCurrent,
		SignedRosterVersion: receipt.SignedRosterVersion, GroupStarts: []byte(receipt.GroupStarts),
		OrderStatus: codec.Marshal(receipt.OrderStatus), ShardCount: uint32(s.config.Backend.GetStatus().ShardCount),
	}, nil
}

func (s clusterService) ListRosterLinks(ctx context.Context, message *dilmunv1.ListRosterLinksRequest) (*dilmunv1.ListRosterLinksResponse, error) {
	if err := connlimit.ReserveMemory(ctx, responseCopyCount*maxLinksSize); err != nil {
		return nil, err
	}
	links, err := s.config.Backend.ListRosterLinks(ctx, message.GetAfterVersion())
	if err != nil {
		return nil, err
	}
	response := &dilmunv1.ListRosterLinksResponse{}
	for i := range links {
		response.Links = append(response.Links, codec.Marshal(&links[i]))
	}
	return response, nil
}

func (s clusterService) ProveRoster(ctx context.Context, message *dilmunv1.ProveRosterRequest) (*dilmunv1.ProveRosterResponse, error) {
	memberKey := message.GetMemberKey()
	if len(memberKey) != len(roster.Key{}) {
		return nil, apierror.New(apierror.InvalidArgument, "member_key has %d bytes, expected %d", len(memberKey), len(roster.Key{}))
	}
	part, err := s.config.Backend.ProveRoster(ctx, roster.Key(memberKey))
	if err != nil {
		return nil, err
	}
	return &dilmunv1.ProveRosterResponse{Part: codec.Marshal(part)}, nil
}

func (s clusterService) Probe(_ context.Context, message *dilmunv1.ProbeRequest) (*dilmunv1.ProbeResponse, error) {
	// The order matters: a member that starts serving in between has loaded its keys.
	response := &dilmunv1.ProbeResponse{IsServing: s.config.Ring.IsServing()}
	if message.GetKeyId() != "" {
		id, err := keyid.Parse(message.GetKeyId())
		if err != nil {
			return nil, err
		}
		response.IsServing, response.ReplacementSerials = s.config.Ring.HasAllKeys(), string(s.getSerials())
		_, err = s.config.Ring.FindKey(id)
		response.HasKey = err == nil
	} else {
		status := s.config.Backend.GetStatus()
		// The SDKs must keep avoiding a member on the smaller side of a partition.
		reachable := seat.Full.Filter(func(index seat.Index) bool { return status.Seats[index].State != member.StateUnreachable })
		response.IsServing = response.IsServing && (reachable|status.StalledPeers).GetSize() >= seat.Threshold
	}
	return response, nil
}
