package placement

import (
	"context"
	"slices"
	"sync/atomic"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A node that has seen a home pass a name to its group shows the attestations to its endorsers, who then need not ask the home.
// A pass is permanent, and a log never rejects a step that it has passed, so they stay true for their request.

// passProofKey selects the *atomic.Pointer with the last proof that one call of CreateKeys has received.
type passProofKey struct{}

func withPassProof(ctx context.Context) context.Context {
	return context.WithValue(ctx, passProofKey{}, new(atomic.Pointer[dilmunv1.PassProof]))
}

// getPassProof may return nil.
func getPassProof(ctx context.Context) *dilmunv1.PassProof {
	if last, isKept := ctx.Value(passProofKey{}).(*atomic.Pointer[dilmunv1.PassProof]); isKept {
		return last.Load()
	}
	return nil
}

func setPassProof(ctx context.Context, proof *dilmunv1.PassProof) {
	if last, isKept := ctx.Value(passProofKey{}).(*atomic.Pointer[dilmunv1.PassProof]); isKept {
		last.Store(proof)
	}
}

func (s *Service) buildPassProof(step *dilmunv1.DecideStepRequest, signatures *roster.Signatures, path [][32]byte) *dilmunv1.PassProof {
	version := s.config.Router.GetRoster(decodeRoute(step.GetRoute()).Group).Version
	proof := &dilmunv1.PassProof{Route: step.GetRoute(), Options: step.GetOptions(), RosterVersion: version, Signatures: signatures[:]}
	for _, sibling := range path {
		proof.Path = append(proof.Path, sibling[:]...)
	}
	return proof
}

// matchPassProof returns the digest that the members of home must have signed, if proof concerns the way of the query's name to target.
func (s *Service) matchPassProof(proof *dilmunv1.PassProof, query *auth.Request, home uint16, target auth.Route) (digest [32]byte, isMatch bool) {
	route := decodeRoute(proof.GetRoute())
	options, err := DecodeStepOptions(proof.GetOptions())
	target.NextGroup = 0
	if err != nil || len(proof.GetSignatures()) != seat.Count || options.Names != query.StepOptions.Names || options.IsShortcut || options.IsFormat1Batch ||
		route.Group != home || route.Step != 0 || target != buildPass(route, s.config.Group).route || int(home) >= len(s.config.Backend.GetTopology().Groups) {
		return digest, false
	}
	var path [][32]byte
	for rest := proof.GetPath(); len(rest) >= len(digest); rest = rest[len(digest):] {
		path = append(path, [32]byte(rest))
	}
	digest, err = groupstate.ComputeEndorsementRoot(s.digestDecision(query.WithStepOptions(options), route, &decision{route: target}), path)
	return digest, err == nil
}

// verifyPassProof reports whether 4 members of home attest that it has passed the query's name to target.
func (s *Service) verifyPassProof(ctx context.Context, proof *dilmunv1.PassProof, query *auth.Request, home uint16, target auth.Route) bool {
	digest, isMatch := s.matchPassProof(proof, query, home, target)
	signer := slices.IndexFunc(proof.GetSignatures(), func(signature []byte) bool { return len(signature) > 0 })
	if !isMatch || signer < 0 {
		return false
	}
	members, err := s.config.Router.FollowRoster(ctx, s.config.Router.GetNode(topology.GetNodeNumber(home, seat.Index(signer))), proof.GetRosterVersion())
	return err == nil && members.VerifyQuorum(digest, (*roster.Signatures)(proof.GetSignatures())) == nil
}
