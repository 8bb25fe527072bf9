package routing_test

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/routing"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// scenario is a row of retry-scenarios.json, which describes its fields.
type scenario struct {
	Name, Call, Result string
	Attempts           []string
	LaterAttempts      string `json:"later_attempts"`
}

func TestRetryAndDenialScenarios(t *testing.T) {
	data, err := os.ReadFile("../../../test/testdata/retry-scenarios.json")
	require.NoError(t, err)
	var table struct{ Scenarios []scenario }
	require.NoError(t, json.Unmarshal(data, &table))
	require.NotEmpty(t, table.Scenarios)
	for _, s := range table.Scenarios {
		t.Run(s.Name, func(t *testing.T) { synctest.Test(t, s.checkCall) })
	}
}

func (s scenario) checkCall(t *testing.T) {
	// The members have no address, so a probe fails without a connection.
	current := &topology.Signed{Topology: &topology.Topology{Groups: make([]topology.Group, 1)}}
	router := routing.NewRouter(routing.Config{GetTopology: func() *topology.Signed { return current }})
	defer router.Close()
	var attemptCount atomic.Int64
	call := routing.Call[struct{}]{
		IsWrite: s.Call == "write",
		Send: func(ctx context.Context, _ *routing.Node) (response struct{}, err error) {
			number, answer := int(attemptCount.Add(1)), cmp.Or(s.LaterAttempts, "silent")
			if number <= len(s.Attempts) {
				answer = s.Attempts[number-1]
			}
			time.Sleep(time.Duration(number) * time.Millisecond)
			switch answer {
			case "ok":
				return response, nil
			case "silent":
				<-ctx.Done()
				return response, ctx.Err()
			}
			return response, apierror.New(apierror.Code(answer), "scripted")
		},
	}
	if s.Call != "sign" {
		var responders seat.Set
		call.Collect = func(node *routing.Node, _ struct{}) int {
			responders = responders.With(node.GetSeat())
			return seat.Threshold - responders.GetSize()
		}
	}
	_, err := routing.Run(t.Context(), router, call)
	time.Sleep(time.Second) // Surplus attempts end.
	require.Equal(t, s.Result, cmp.Or(string(apierror.GetCode(err)), "ok"))
	if s.LaterAttempts == "" {
		require.EqualValues(t, len(s.Attempts), attemptCount.Load())
	}
}
