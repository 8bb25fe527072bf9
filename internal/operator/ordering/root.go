package ordering

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/wait"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	certificatePollInterval = 50 * time.Millisecond
	// candidateResendInterval allows for a change of the leader.
	candidateResendInterval = time.Second
)

var (
	// ErrRootUnavailable reports a candidate that was not sent.
	ErrRootUnavailable = errors.New("the order is refused, and has changed nothing")
	// ErrUncertified reports a candidate that the root may still certify.
	ErrUncertified = errors.New("the order is not certified, and may still take effect")
	// ErrSuperseded reports an order that a concurrent one has overridden.
	ErrSuperseded = errors.New("a concurrent order has taken effect in place of this one")
	// ErrConflict reports groups that refuse every version of the root.
	ErrConflict = errors.New("a topology that conflicts with the root's")
)

// NewConflictError returns an ErrConflict with its remedy.
func NewConflictError(groups []int) error {
	return fmt.Errorf("groups %v have %w, and refuse its versions; `dilmun fleet move-root` supersedes both", groups, ErrConflict)
}

// ListRefusingGroups returns the unconfirmed groups in which more members have refused signed than have stored it.
func ListRefusingGroups(confirmation *client.Confirmation, signed *topology.Signed) []int {
	return slices.DeleteFunc(slices.Clone(confirmation.UnconfirmedGroups), func(group int) bool {
		members := confirmation.Receipts[group*seat.Count:][:seat.Count]
		refusing := slices.DeleteFunc(slices.Clone(members), func(receipt client.TopologyReceipt) bool { return receipt.Refusal == nil || receipt.HasStored(signed) })
		return len(refusing) <= client.CountReceipts(members, func(receipt *topology.Receipt) bool { return receipt.HasStored(signed) })
	})
}

// NewRootError returns an ErrRootUnavailable for a root without a quorum or without a group key.
func NewRootError(group uint16, detail string) error {
	return fmt.Errorf("%w: the root, which is group %d, %s\nFollow its remedies in `dilmun status`, or run `dilmun fleet move-root` if it cannot return", ErrRootUnavailable, group, detail)
}

// WaitForRoot sends the root the directory's document, and returns a survey of the root once 4 members have logged their topology.
func WaitForRoot(ctx context.Context, sdk *client.Client, own *topology.Signed) (*Survey, error) {
	root := int(own.Root.Group)
	isReady := func(_ int, members []client.TopologyReceipt) bool {
		return client.CountReceipts(members, func(receipt *topology.Receipt) bool {
			return receipt.IsLogged && receipt.CandidateID == topology.ID{} && receipt.GroupKey != [32]byte{} && !receipt.LacksGroupKeyShare
		}) >= seat.Threshold
	}
	receipts, err := sdk.Deliver(ctx, client.Delivery{Topology: own, Groups: []int{root}, IsComplete: isReady})
	if err != nil {
		return nil, err
	}
	if (&Survey{Receipts: receipts}).HasLostGroupKey(root) {
		return nil, fmt.Errorf("%w: the root, which is group %d, lacks the shares of its group key; run `dilmun fleet move-root` with another group", ErrRootUnavailable, root)
	}
	if members := receipts[root*seat.Count:][:seat.Count]; !isReady(root, members) {
		return nil, NewRootError(own.Root.Group, fmt.Sprintf("lacks %d current members that can certify it%s", seat.Threshold, client.DescribeFailure(members)))
	}
	return completeSurvey(ctx, sdk, own, receipts)
}

// Certify returns candidate, the approved successor of own, with the root's certificate. The result may also be a successor of it.
func Certify(ctx context.Context, sdk *client.Client, own, candidate *topology.Signed) (*topology.Signed, error) {
	survey, err := WaitForRoot(ctx, sdk, own)
	if err != nil {
		return nil, err
	}
	root := int(own.Root.Group)
	if key, _ := survey.FindGroupKey(own.Root.Group); key != candidate.Root.GroupKey {
		return nil, NewRootError(own.Root.Group, "has lost the group key of this term, so the command needs `dilmun fleet move-root` first")
	}
	members, resendAt := survey.getMembers(root), time.Time{}
	for deadline := time.Now().Add(client.OrderTimeout); time.Now().Before(deadline); {
		for index, receipt := range members {
			if receipt.Err != nil || receipt.ApprovedID == candidate.Parent || receipt.ApprovedID.Version <= own.ApprovedID.Version {
				continue
			}
			fetched, _ := sdk.FetchNodeTopology(ctx, root*seat.Count+index) // After an error the document is empty.
			switch held, err := topology.Parse(fetched.Document, own.GetRootKey()); {
			case err != nil || held.CheckSuccessorOf(own) != nil:
			case held.ApprovedID == candidate.ApprovedID || held.Parent == candidate.ApprovedID:
				return held, nil
			case held.Parent == candidate.Parent || resendAt.IsZero():
				return nil, fmt.Errorf("%w: topology version %d has changed the fleet meanwhile; repeat the order's command", ErrSuperseded, held.Version)
			}
		}
		var document []byte
		if time.Now().After(resendAt) {
			document, resendAt = candidate.Document, time.Now().Add(candidateResendInterval)
		}
		var requests sync.WaitGroup
		for index, receipt := range slices.Clone(members) {
			// A member that is down would delay each round.
			if receipt.Err == nil || time.Until(deadline) < client.OrderTimeout/2 {
				requests.Go(func() { members[index] = sdk.ProposeTopology(ctx, root*seat.Count+index, document) })
			}
		}
		if requests.Wait(); wait.Sleep(ctx, certificatePollInterval) != nil {
			break
		}
	}
	return nil, fmt.Errorf("%w: group %d has not certified topology version %d%s\nFollow its remedies in `dilmun status`, and repeat the command", ErrUncertified, root, candidate.Version, client.DescribeFailure(members))
}
