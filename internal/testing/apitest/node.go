package apitest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Faults change the behavior of one node's backend.
type Faults struct {
	// IsLagging stops the node from learning of changes to keys.
	IsLagging bool
	// IsWiped makes the node stop serving. Combine it with IsLagging.
	IsWiped bool
	// Err is the result of Sign and Submit.
	Err error
	// AlterSignature and AlterKeys change the results of Sign and Submit.
	AlterSignature func(*signing.Result)
	AlterKeys      func([]keyring.Key) []keyring.Key
	// MemberKey, if set, signs the attestations, which claim roster version 0.
	MemberKey ed25519.PrivateKey
	// AlterStatus changes the result of GetStatus.
	AlterStatus func(*member.Status)
}

// Node is one API server, and its apiserver.Backend.
type Node struct {
	Number  int
	Address string
	// SignCount counts the calls of Sign.
	SignCount atomic.Int64

	group       *Group
	ring        *keyring.Ring
	topology    atomic.Pointer[topology.Signed]
	listener    net.Listener
	network     atomic.Int32
	connections sync.Map
	// faults is guarded by the group's mutex.
	faults Faults
}

// SetFaults replaces the node's faults.
func (n *Node) SetFaults(faults Faults) {
	n.group.mutex.Lock()
	defer n.group.mutex.Unlock()
	n.faults = faults
	n.ring.SetServing(!faults.IsWiped)
	n.group.publishKeys()
}

func (n *Node) getFaults() Faults {
	n.group.mutex.Lock()
	defer n.group.mutex.Unlock()
	return n.faults
}

// GetTopology implements apiserver.Backend.
func (n *Node) GetTopology() *topology.Signed { return n.topology.Load() }

// AdoptTopology implements apiserver.Backend.
func (n *Node) AdoptTopology(_ context.Context, document []byte) error {
	next, err := topology.Parse(document, roster.GetPublicKey(operatorKey))
	if current := n.topology.Load(); err == nil && next.Version > current.Version && n.Number < next.GetNodeCount() {
		n.topology.CompareAndSwap(current, next)
	}
	return err
}

// ProposeCandidate implements apiserver.Backend. A test cluster has no root.
func (n *Node) ProposeCandidate(context.Context, []byte) error { return nil }

// ProposeGroupStart implements apiserver.Backend. No group of a test cluster has RecordsStart.
func (n *Node) ProposeGroupStart(context.Context, uint16) error { return nil }

// SyncTopology implements apiserver.Backend.
func (n *Node) SyncTopology(context.Context) (topology.Receipt, error) {
	isProven := !n.getFaults().IsWiped
	return topology.Receipt{ID: n.topology.Load().ID, IsProven: isProven, IsLogged: isProven, IsCurrent: isProven}, nil
}

// CompareBranch implements apiserver.Backend. The node lacks nothing.
func (n *Node) CompareBranch(context.Context, *groupstate.RestorePart) (groupstate.RestoreComparison, error) {
	return groupstate.RestoreComparison{}, nil
}

// Sign implements apiserver.Backend. It decides by this node's own record.
func (n *Node) Sign(_ context.Context, request *auth.Request) (*signing.Result, error) {
	n.SignCount.Add(1)
	faults := n.getFaults()
	if faults.Err != nil {
		return nil, faults.Err
	}
	key, err := n.ring.FindKey(request.KeyID)
	if err != nil {
		return nil, err
	}
	result, err := signRequest(key, request)
	if err == nil && faults.AlterSignature != nil {
		faults.AlterSignature(result)
	}
	return result, err
}

// CheckCapacity implements apiserver.Backend. The node is never overloaded.
func (n *Node) CheckCapacity(context.Context, *auth.Request) error { return nil }

// GetSignerTotals implements apiserver.Backend. The node counts nothing.
func (n *Node) GetSignerTotals() (count uint64, duration time.Duration) { return 0, 0 }

// GetSignResults implements apiserver.Backend.
func (n *Node) GetSignResults() wire.Outcomes { return wire.Outcomes{} }

// GetECDSASource implements apiserver.Backend.
func (n *Node) GetECDSASource() string { return "" }

// Submit implements apiserver.Backend.
func (n *Node) Submit(_ context.Context, request *auth.Request) (member.Reply, error) {
	faults := n.getFaults()
	if faults.Err != nil {
		return member.Reply{}, faults.Err
	}
	if request.Operation == auth.ListKeys {
		if faults.IsLagging {
			return member.Reply{}, apierror.New(apierror.Unavailable, "this member has not caught up")
		}
		return member.Reply{}, nil
	}
	reply, err := n.group.applyRequest(request)
	if len(reply.Keys) > 0 && faults.AlterKeys != nil {
		reply.Keys = faults.AlterKeys(reply.Keys)
	}
	return reply, err
}

// ReadState implements apiserver.Backend. The group has no log.
func (n *Node) ReadState(context.Context, func(*groupstate.State) error) error {
	return errors.ErrUnsupported
}

// ProposeCommand implements apiserver.Backend.
func (n *Node) ProposeCommand(context.Context, *groupstate.Command) error {
	return errors.ErrUnsupported
}

// GetStatus implements apiserver.Backend.
func (n *Node) GetStatus() member.Status {
	status := n.group.getStatus()
	for i := range status.Seats {
		status.Seats[i].State = member.StateCurrent
	}
	if alter := n.getFaults().AlterStatus; alter != nil {
		alter(&status)
	}
	return status
}

// ListRosterLinks implements apiserver.Backend. It returns at most 2 links, so that clients need several pages.
func (n *Node) ListRosterLinks(_ context.Context, afterVersion uint64) ([]roster.Link, error) {
	n.group.mutex.Lock()
	defer n.group.mutex.Unlock()
	links := n.group.links[min(afterVersion, uint64(len(n.group.links))):]
	return slices.Clone(links[:min(len(links), 2)]), nil
}

// ProveRoster implements apiserver.Backend. It fails, so that clients follow the links.
func (n *Node) ProveRoster(context.Context, roster.Key) (*rosterproof.Part, error) {
	return nil, errors.ErrUnsupported
}

// Attest implements apiserver.Backend.
func (n *Node) Attest(_ context.Context, digest [32]byte) (uint64, []byte, error) {
	n.group.mutex.Lock()
	defer n.group.mutex.Unlock()
	if n.faults.MemberKey != nil {
		return 0, ed25519.Sign(n.faults.MemberKey, digest[:]), nil
	}
	return n.group.roster.Version, ed25519.Sign(n.group.memberKeys[n.Number%seat.Count], digest[:]), nil
}

// ReleaseShares implements apiserver.Backend.
func (n *Node) ReleaseShares(context.Context, *auth.Request, *roster.Signatures) (*importshare.Release, error) {
	return nil, apierror.New(apierror.Unavailable, "the test node holds no shares")
}
