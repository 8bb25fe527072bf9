package volepool

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Each iteration redeems the token of a random client at R, and issues its next one.
func BenchmarkRedeemToken(b *testing.B) {
	for _, tokenCount := range []int{20, maxTokenCount} {
		b.Run(fmt.Sprint(tokenCount), func(b *testing.B) {
			var s stock
			setup, tokens := newTestSetup(1), make([]wire.VOLEID, tokenCount)
			issueToken := func() wire.VOLEID {
				if len(s.batches) == 0 {
					storeMessage(&s, setup, otBatchSize)
				}
				single := s.takeVOLE(s.batches[0], s.batches[0].firstIndex)
				s.singles.addSingle(single, maxTokenCount)
				return single.getFirstID()
			}
			for i := range tokens {
				tokens[i] = issueToken()
			}
			for b.Loop() {
				token := &tokens[rand.IntN(tokenCount)]
				s.takeVOLE(s.singles.findSingle(*token), token.Index)
				*token = issueToken()
			}
		})
	}
}
