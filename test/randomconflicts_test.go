package test

import (
	"fmt"
	"math/rand/v2"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The steps in this file run with every seed of TestRandomOrdersUndoNothing, because 10 random orders rarely have them.

// confirmOrder gives an order from source, and repeats it from the original directory until it exits with 0.
func (o *orderTest) confirmOrder(source, commandLine string, beforeSubmission func()) {
	// A slow disk can delay the confirmation beyond the command's timeout.
	if !o.giveOrder(source, commandLine, beforeSubmission) {
		o.waitUntil(func() error {
			if !o.giveOrder("cluster", commandLine, func() {}) {
				return fmt.Errorf("%q is not confirmed", commandLine)
			}
			return nil
		})
	}
}

// confirmCredentialOrder adds or revokes a credential from the original directory.
func (o *orderTest) confirmCredentialOrder(id string, isAuthorized bool, beforeSubmission func()) {
	commandLine := "credential revoke " + id
	if isAuthorized {
		commandLine = formatCredentialAddition(id)
	}
	o.confirmOrder("cluster", commandLine, beforeSubmission)
	o.isAuthorized[id] = isAuthorized
}

// giveConflictingOrders gives 3 random members of each group unconfirmed orders, and the others confirmed ones with a lower version.
func (o *orderTest) giveConflictingOrders() {
	random := rand.New(rand.NewPCG(*orderSeed, 1))
	minority := random.Perm(seat.Count)[:seat.Threshold-1]
	for _, index := range random.Perm(seat.Count)[:seat.Threshold-1] {
		minority = append(minority, seat.Count+index)
	}
	for _, id := range []string{"revoked-by-quorum", "revoked-by-one"} {
		o.confirmCredentialOrder(id, true, func() {})
	}
	conflicting := o.restoreDirectory("cluster", "minority")
	o.setStoppedNodes(o.listNodesExcept(minority))
	for hourCount := range 4 {
		require.False(o.t, o.giveOrder(conflicting, fmt.Sprintf("fleet configure --max-absence %dh", 100+hourCount), func() {}), "a minority has confirmed an order")
	}
	o.setStoppedNodes(minority)
	o.confirmCredentialOrder("revoked-by-quorum", false, func() {})
	o.confirmCredentialOrder("added-beside-conflict", true, func() {
		// The copy leaves the original directory without the revocation.
		if o.giveOrder(o.restoreDirectory("cluster", "one-operator"), "credential revoke revoked-by-one --operator-key bob.key", func() {}) {
			o.isAuthorized["revoked-by-one"] = false
		} else {
			delete(o.isAuthorized, "revoked-by-one")
		}
	})
	o.unconfirmedDirectories = append(o.unconfirmedDirectories, conflicting)
	o.followRemedies()
	o.checkCredentials()
}
