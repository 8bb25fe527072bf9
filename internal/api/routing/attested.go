package routing

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// FetchAttested is for a node that asks a group's log. It returns the answer that 4 members attest, and their signatures.
func FetchAttested[Answer any](ctx context.Context, router *Router, call Call[Vote[Answer]]) (confirmed Answer, signatures *roster.Signatures, err error) {
	var tally Tally[Answer]
	call.IsWrite, call.QuorumTimeout = true, ComputeQuorumTimeout(ctx)
	tally.RequireAgreement(router, &call)
	_, err = Run(ctx, router, call)
	signatures = new(roster.Signatures)
	for i := range tally.Agreeing.All() {
		confirmed, signatures[i] = tally.Votes[i].Answer, tally.Votes[i].Attestation.GetSignature()
	}
	return confirmed, signatures, err
}
