package apihandler

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

func TestErrorKeepsCodeOutcomeAndRetryDelay(t *testing.T) {
	expected := apierror.NewOverloaded(70*time.Millisecond, "scripted").WithOutcome(apierror.OutcomeUnknown)
	_, err := interceptCall(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return nil, fmt.Errorf("wrapped: %w", expected)
	})(t.Context(), connect.NewRequest(&dilmunv1.ProbeRequest{}))
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	require.Equal(t, expected, apiwire.DecodeError(err))
}
