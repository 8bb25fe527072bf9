package auth

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// MaxBatchedCreateCount bounds the count of a creation that has a batch size.
	MaxBatchedCreateCount = 100_000_000
	// MaxRouteStep bounds the referrals that a client follows, and the steps of a route before log format 4.
	MaxRouteStep = 15
)

// IDHash identifies a request ID together with its credential.
type IDHash [16]byte

// HashID returns the hash of the request's label, or else of its ID.
func (r *Request) HashID() IDHash {
	var digest [32]byte
	if r.Label != "" {
		digest = codec.ComputeDigest("label", r.AppendNamespace(r.Scheme.String(), r.Label)...)
	} else {
		digest = codec.ComputeDigest("request-key", r.CredentialID, r.RequestID)
	}
	return IDHash(digest[:])
}

// DescribeID names what HashID hashes, for an error message.
func (r *Request) DescribeID() string {
	if namespace := r.GetNamespace(); r.Label != "" && namespace != "" {
		return fmt.Sprintf("label %q in namespace %q", r.Label, namespace)
	} else if r.Label != "" {
		return fmt.Sprintf("label %q", r.Label)
	}
	return fmt.Sprintf("request ID %q", r.RequestID)
}

// GetHomeGroup returns the group that records where the keys of the ID are. No later topology changes it.
func (h IDHash) GetHomeGroup(t *topology.Topology) uint16 {
	return uint16(binary.BigEndian.Uint32(h[:]) % uint32(t.CountHomeGroups()))
}

// SelectGroup returns the group for the keys of the ID, such that every group gets the same share. Homes are uniform
// among the first homeCount groups, so staying at home is as even as moving among them, and saves a step.
func (h IDHash) SelectGroup(home uint16, homeCount, groupCount int) uint16 {
	if group := int(binary.BigEndian.Uint32(h[4:]) % uint32(groupCount)); group >= homeCount {
		return uint16(group)
	}
	return home
}

// GetHomeGroup returns the group at which the route of each batch of a creation starts.
func (r *Request) GetHomeGroup(t *topology.Topology) uint16 {
	if r.HomeGroup != nil {
		return *r.HomeGroup
	}
	return r.HashID().GetHomeGroup(t)
}

// Route locates one step of one batch of a creation. Nodes choose it, and nobody signs it.
type Route struct {
	_ struct{} `cbor:",toarray"`
	// Group decides the step. Step 0 is at the home group.
	Group uint16
	Step  uint32
	// BatchSize is a proposal for batch 0. The step that creates its keys records it.
	BatchIndex, BatchSize uint32
	// NextGroup proposes where the batch goes. If it equals Group, that group creates the keys.
	NextGroup uint16
	// IsFormat1 is read only by the rules of log formats 2 to 4.
	IsFormat1 bool
}

// IsRoot reports whether the step is the first one of batch 0.
func (r Route) IsRoot() bool { return r.Step == 0 && r.BatchIndex == 0 }

// GetRoute returns Route. Its default creates the keys in Group, at the first step.
func (r *Request) GetRoute() Route {
	if r.Route != nil {
		return *r.Route
	}
	return Route{Group: r.Group, NextGroup: r.Group, BatchIndex: r.BatchIndex, BatchSize: cmp.Or(r.BatchSize, r.Count)}
}

// WithRoute returns a copy of r with the given route.
func (r *Request) WithRoute(route Route) *Request {
	routed := *r
	routed.Route = &route
	return &routed
}

// CountBatchKeys returns the number of keys in a batch, which is 0 past the last one.
func (r *Request) CountBatchKeys(batchIndex, batchSize uint32) int {
	return int(min(uint64(batchSize), uint64(r.Count)-min(uint64(r.Count), uint64(batchIndex)*uint64(batchSize))))
}

func (r *Request) validateBatches() error {
	switch {
	case !r.Scheme.IsValid():
		return newInvalidArgument("unknown %v, expected one of %v", r.Scheme, keyid.Schemes)
	case (r.Label != "" || r.FindOnly) && !isIdentifier(r.Label):
		return newInvalidArgument("label must be 1 to %d printable ASCII characters without spaces", MaxIdentifierLength)
	case r.Label != "" && (r.Count != 1 || r.HomeGroup != nil):
		return newInvalidArgument("count is %d, but a label names 1 key, and takes no home_group", r.Count)
	case r.FindOnly && len(r.Owner) > 0 && r.Import == nil:
		return newInvalidArgument("find_only does not check an owner; omit it, and compare that of the key")
	case r.BatchSize == 0 && r.Count > MaxCreateCount:
		return newInvalidArgument("count is %d, expected 1 to %d without batch_size", r.Count, MaxCreateCount)
	case r.Count > MaxBatchedCreateCount:
		return newInvalidArgument("count is %d, expected 1 to %d", r.Count, MaxBatchedCreateCount)
	case r.BatchSize > MaxCreateCount:
		return newInvalidArgument("batch_size is %d, expected at most %d", r.BatchSize, MaxCreateCount)
	case r.BatchIndex > 0 && r.CountBatchKeys(r.BatchIndex, r.BatchSize) == 0:
		return newInvalidArgument("batch_index is %d, but count %d and batch_size %d give no such batch", r.BatchIndex, r.Count, r.BatchSize)
	}
	return nil
}

// ValidateRoute checks the route of a creation against its signed fields and the topology.
func (r *Request) ValidateRoute(t *topology.Topology, maxStep uint32) error {
	switch route := r.GetRoute(); {
	case route.Step > maxStep || route.Step == maxStep && route.NextGroup != route.Group:
		return newInvalidArgument("step %d leads from group %d to group %d, expected at most %d steps", route.Step, route.Group, route.NextGroup, maxStep)
	case route.Step == 0 && route.Group != r.GetHomeGroup(t):
		return newInvalidArgument("step 0 is at group %d, expected the home group %d", route.Group, r.GetHomeGroup(t))
	case route.BatchSize > MaxCreateCount || r.CountBatchKeys(route.BatchIndex, route.BatchSize) == 0 || r.BatchSize != 0 && route.BatchIndex != r.BatchIndex:
		return newInvalidArgument("the request has no batch %d of size %d", route.BatchIndex, route.BatchSize)
	}
	return nil
}
