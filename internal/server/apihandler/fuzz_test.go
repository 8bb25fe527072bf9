package apihandler

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
)

func FuzzUnmarshalJSON(f *testing.F) {
	const privateKey = "1234567890123456789012345678901234567890123456789012345678901234"
	f.Add([]byte(`{"inputs": [{"label": "a", "namespace": "n", "privateKey": "` + privateKey + `"}, {"label": "b", "owner": "AQ=="}]}`))
	f.Add([]byte(`{"label": "a", "count": 1, "owner": "AQ==", "authorization": {"request_id": "r", "expiresAtMs": "1"}}`))
	f.Add([]byte(`{"request": {"label": "a", "authorization": {"requestId": "r"}}, "route": {"group": 1}, "options": "oA=="}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []proto.Message{
			&dilmunv1.ImportKeysRequest{}, &dilmunv1.CreateKeysRequest{}, &dilmunv1.DecideStepRequest{}, &dilmunv1.CreateImportsRequest{}, &dilmunv1.SignBatchRequest{},
		} {
			codec := strictJSONCodec("json")
			if err := codec.Unmarshal(data, message); err != nil {
				require.NotContains(t, err.Error(), privateKey[:32])
				continue
			}
			encoded, err := codec.Marshal(message)
			require.NoError(t, err)
			decoded := message.ProtoReflect().New().Interface()
			require.NoError(t, codec.Unmarshal(encoded, decoded))
			require.True(t, proto.Equal(message, decoded))
		}
	})
}
