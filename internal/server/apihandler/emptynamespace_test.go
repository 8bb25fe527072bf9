package apihandler

import (
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
)

func TestEmptyNamespaceIsRefusedInEveryMessage(t *testing.T) {
	for _, message := range []any{&dilmunv1.CreateKeysRequest{}, &dilmunv1.FindKeyRequest{}, &dilmunv1.ListKeysRequest{}, &dilmunv1.ImportInput{}} {
		for _, text := range []string{`{"namespace": ""}`, `{"namespace": null}`} {
			require.ErrorContains(t, strictJSONCodec("json").Unmarshal([]byte(text), message), "namespace is empty", "%T", message)
		}
		for _, text := range []string{`{}`, `{"namespace": "fees"}`} {
			require.NoError(t, strictJSONCodec("json").Unmarshal([]byte(text), message))
		}
	}
}
