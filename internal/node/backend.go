package node

import (
	"context"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/signing"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer/volepool"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// backend implements apiserver.Backend.
type backend struct{ node *node }

func (b backend) GetTopology() *topology.Signed { return b.node.topology.Load() }

func (b backend) GetStatus() member.Status { return b.node.getStatus() }

func (b backend) Sign(ctx context.Context, request *auth.Request) (*signing.Result, error) {
	return b.node.signing.Sign(ctx, request)
}

func (b backend) CheckCapacity(ctx context.Context, request *auth.Request) error {
	return b.node.signing.CheckCapacity(ctx, request)
}

func (b backend) GetSignerTotals() (count uint64, duration time.Duration) {
	return b.node.signing.Signer.GetSignerTotals()
}

func (b backend) GetSignResults() wire.Outcomes { return b.node.signing.GetTotals() }

func (b backend) GetECDSASource() string {
	switch supply := b.node.signing.Signer.GetProtocol(keyid.ECDSA).(interface{ GetSupply() volepool.Supply }).GetSupply(); {
	case supply.NeedsOT:
		return apiwire.SourceReserveOrOT
	case supply.ReserveRatio < 1:
		return apiwire.SourceFilling
	}
	return apiwire.SourceHelpers
}

// useTopology verifies one document at a time, on the caller's goroutine. The control plane gets only verified ones.
func (b backend) useTopology(ctx context.Context, document []byte, use func(controlPlane, *topology.Signed) error) (*topology.Signed, error) {
	select {
	case b.node.topologyParser <- struct{}{}:
		defer func() { <-b.node.topologyParser }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	signed, err := topology.ParseReceived(document, b.node.config.OperatorPublicKey)
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	_, err = callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(struct{}, error)) { finish(struct{}{}, use(plane, signed)) })
	return signed, err
}

func (b backend) AdoptTopology(ctx context.Context, document []byte) error {
	signed, err := b.useTopology(ctx, document, controlPlane.AdoptSignedTopology)
	if apierror.GetCode(err) == apierror.Unavailable && signed != nil {
		if own, _ := signed.SelectGroup(b.node.group); own != nil {
			b.node.observeUnadoptedTopology(own.Version, own.OrderDigest)
		}
	}
	return err
}

func (b backend) ProposeCandidate(ctx context.Context, document []byte) error {
	_, err := b.useTopology(ctx, document, func(plane controlPlane, candidate *topology.Signed) error {
		plane.ProposeCandidate(candidate)
		return nil
	})
	return err
}

func (b backend) ProposeGroupStart(ctx context.Context, group uint16) error {
	_, err := callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(struct{}, error)) {
		plane.ProposeGroupStart(group)
		finish(struct{}{}, nil)
	})
	return err
}

func (b backend) SyncTopology(ctx context.Context) (topology.Receipt, error) {
	return callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(topology.Receipt, error)) { finish(plane.SyncTopology()) })
}

func (b backend) CompareBranch(ctx context.Context, part *groupstate.RestorePart) (groupstate.RestoreComparison, error) {
	return callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(groupstate.RestoreComparison, error)) {
		finish(plane.CompareBranch(part))
	})
}

func (b backend) Submit(ctx context.Context, request *auth.Request) (member.Reply, error) {
	return callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(member.Reply, error)) {
		plane.Submit(ctx, request, func(reply member.Reply) { finish(reply, reply.Err) })
	})
}

func (b backend) ReadState(ctx context.Context, read func(*groupstate.State) error) error {
	_, err := callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(struct{}, error)) {
		state, err := plane.GetState()
		if err == nil {
			err = read(state)
		}
		finish(struct{}{}, err)
	})
	return err
}

func (b backend) ProposeCommand(ctx context.Context, command *groupstate.Command) error {
	_, err := callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(struct{}, error)) {
		plane.ProposeCommand(command)
		finish(struct{}{}, nil)
	})
	return err
}

func (b backend) ListRosterLinks(ctx context.Context, afterVersion uint64) ([]roster.Link, error) {
	return callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func([]roster.Link, error)) {
		finish(plane.ListRosterLinks(afterVersion))
	})
}

func (b backend) ProveRoster(ctx context.Context, memberKey roster.Key) (*rosterproof.Part, error) {
	return callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(*rosterproof.Part, error)) { finish(plane.ProveRoster(memberKey)) })
}

func (b backend) ReleaseShares(ctx context.Context, request *auth.Request, attestations *roster.Signatures) (*importshare.Release, error) {
	return callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(*importshare.Release, error)) {
		finish(plane.ReleaseShares(request, attestations))
	})
}

func (b backend) Attest(ctx context.Context, digest [32]byte) (uint64, []byte, error) {
	type attestation struct {
		rosterVersion uint64
		signature     []byte
	}
	result, err := callControlPlane(ctx, b.node.driver, func(plane controlPlane, finish func(attestation, error)) {
		rosterVersion, signature, err := plane.Attest(digest)
		finish(attestation{rosterVersion, signature}, err)
	})
	return result.rosterVersion, result.signature, err
}
