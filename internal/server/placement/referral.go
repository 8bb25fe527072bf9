package placement

import (
	"context"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// A client that follows referrals asks each group of a route itself. No member then waits for another group's log or key generation, so
// the client's failovers are not multiplied by those of nested calls. A referral needs no proof, because it leads to no attested answer:
// the members to which it points follow the route from its home.

type referralCountKey struct{}

// AllowReferrals returns the context of a client that has followed referralCount referrals for its batch, and will follow another.
func AllowReferrals(ctx context.Context, referralCount int) context.Context {
	return context.WithValue(ctx, referralCountKey{}, referralCount)
}

// getReferralCount reports whether the batch of route may end in a referral. Batch 0 may not while it only supplies the parameters of a later one.
func getReferralCount(ctx context.Context, request *auth.Request, route auth.Route) (referralCount int, mayRefer bool) {
	referralCount, mayRefer = ctx.Value(referralCountKey{}).(int)
	return referralCount, mayRefer && request.BatchSize != 0 && route.BatchIndex == request.BatchIndex
}

// referralError names the group at which the client must continue.
type referralError struct{ group uint16 }

func (e referralError) Error() string { return fmt.Sprintf("the route continues in group %d", e.group) }

// checkHomeReferral returns a referralError if the client has just asked this group as the home of first, and next is in another group.
// It asks no other group, whose outage would otherwise hold the client's place in this one.
func (s *Service) checkHomeReferral(ctx context.Context, request *auth.Request, first, next auth.Route) error {
	if referralCount, mayRefer := getReferralCount(ctx, request, first); mayRefer && referralCount == 0 && first.Group == s.config.Group && next.Group != s.config.Group {
		return referralError{next.Group}
	}
	return nil
}
