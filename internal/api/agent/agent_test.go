package agent

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/api/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
)

func TestErrorKeepsCodeOutcomeAndRetryDelay(t *testing.T) {
	expected := apierror.NewOverloaded(70*time.Millisecond, "scripted").WithOutcome(apierror.OutcomeUnknown)
	_, err := encodeErrors(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		return nil, fmt.Errorf("wrapped: %w", expected)
	})(t.Context(), nil)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	require.Equal(t, expected, apiwire.DecodeError(err))
}
