package apihandler

import (
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
)

func TestCreationWithAnEmptyNameIsRefused(t *testing.T) {
	for _, text := range []string{`{"label": ""}`, `{"owner":""}`, `{"authorization": {"requestId": ""}}`, `{"authorization": {"request_id": ""}}`} {
		require.ErrorContains(t, strictJSONCodec("json").Unmarshal([]byte(text), &dilmunv1.CreateKeysRequest{}), "is empty", text)
	}
	require.NoError(t, strictJSONCodec("json").Unmarshal([]byte(`{"label": "a", "authorization": {"requestId": null}}`), &dilmunv1.CreateKeysRequest{}))
}

func TestCreationWithANullOrBlankOwnerIsRefused(t *testing.T) {
	for _, text := range []string{`{"owner": null}`, `{"label": null}`, `{"label": "a", "owner": "\n"}`} {
		require.ErrorContains(t, strictJSONCodec("json").Unmarshal([]byte(text), &dilmunv1.CreateKeysRequest{}), "is empty", text)
	}
}
