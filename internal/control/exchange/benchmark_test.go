package exchange_test

import (
	"testing"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/exchangetest"
)

// BenchmarkRefreshExchange runs all 7 members' rounds for a shard of 1,024 keys.
// With GOEXPERIMENT=runtimesecret it includes the cost of package erase.
func BenchmarkRefreshExchange(b *testing.B) {
	g := exchangetest.NewGroup(b, scope)
	subject := g.GetKeygenSubject(curve.Ed25519)
	subject.SlotCount = 1024
	g.CommitRecord(g.RequireRecord(subject, seat.Full))
	for b.Loop() {
		g.RequireRecord(g.State.GetSubject(0), seat.Full)
	}
}
