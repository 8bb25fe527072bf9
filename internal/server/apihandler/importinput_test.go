package apihandler

import (
	"testing"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
)

func TestImportRefusesANullOwnerOrNamespace(t *testing.T) {
	for _, field := range []string{`"owner": null`, `"namespace": null`, `"namespace": ""`} {
		err := strictJSONCodec("json").Unmarshal([]byte(`{"inputs": [{"label": "a", `+field+`}]}`), &dilmunv1.ImportKeysRequest{})
		require.ErrorContains(t, err, "is empty", field)
	}
}

func TestMalformedImportErrorOmitsThePrivateKey(t *testing.T) {
	const privateKey = "1234567890123456789012345678901234567890123456789012345678901234"
	for _, input := range []string{`"` + privateKey + `"`, `{"privateKey": ` + privateKey + `}`, `{"` + privateKey + `": "a"}`, `{"privateKey": x` + privateKey[:31] + `}`} {
		err := strictJSONCodec("json").Unmarshal([]byte(`{"inputs": [`+input+`]}`), &dilmunv1.ImportKeysRequest{})
		require.ErrorContains(t, err, "(line 1:")
		require.NotContains(t, err.Error(), privateKey[:8])
	}
}

func TestEmptyNamesAreAcceptedOutsideKeyDefinitions(t *testing.T) {
	require.NoError(t, strictJSONCodec("json").Unmarshal([]byte(`{"owner": "", "authorization": {"requestId": ""}}`), &dilmunv1.UpdateKeyRequest{}))
}
