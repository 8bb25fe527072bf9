package kms

import (
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	v4 "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/stretchr/testify/require"
)

var (
	testCredentials = Credentials{"ID": "secret"}
	testTime        = time.Unix(1_800_000_000, 0)
	testBody        = []byte(`{"KeyId": "alias/a"}`)
)

// buildSignedRequest lets change alter the input before it is signed.
func buildSignedRequest(t testing.TB, change func(*sigv4.SignRequestInput, *v4.SignerOptions)) *http.Request {
	request := httptest.NewRequest(http.MethodPost, "http://127.0.0.1:4599/", nil)
	request.Header.Set("X-Amz-Target", "TrentService.DescribeKey")
	input := &sigv4.SignRequestInput{
		Request: request, PayloadHash: new(sha256.Sum256(testBody))[:], Credentials: credentials.Credentials{AccessKeyID: "ID", SecretAccessKey: "secret"}, Service: "kms", Region: "eu-west-1", Time: testTime,
	}
	require.NoError(t, sigv4.New(func(options *v4.SignerOptions) { change(input, options) }).SignRequest(input))
	return request
}

func TestSignatureMustBeFreshAndCoverTheRequest(t *testing.T) {
	buildValid := func() *http.Request {
		return buildSignedRequest(t, func(*sigv4.SignRequestInput, *v4.SignerOptions) {})
	}
	requireRefusal := func(request *http.Request, expectedType string) {
		t.Helper()
		_, failure := testCredentials.verifyRequest(request, testBody, testTime)
		require.NotNil(t, failure)
		require.Equal(t, expectedType, failure.Type)
	}
	region, failure := testCredentials.verifyRequest(buildValid(), testBody, testTime.Add(maxClockSkew))
	require.Nil(t, failure)
	require.Equal(t, "eu-west-1", region)
	for _, change := range []func(*sigv4.SignRequestInput){
		func(input *sigv4.SignRequestInput) { input.Credentials.SecretAccessKey = "other" },
		func(input *sigv4.SignRequestInput) { input.Time = testTime.Add(-maxClockSkew - time.Second) },
		func(input *sigv4.SignRequestInput) { input.Time = testTime.Add(maxClockSkew + time.Second) },
		func(input *sigv4.SignRequestInput) { input.Service = "s3" },
		func(input *sigv4.SignRequestInput) { input.PayloadHash = v4.UnsignedPayload() },
		func(input *sigv4.SignRequestInput) { input.PayloadHash[0]++ },
	} {
		requireRefusal(buildSignedRequest(t, func(input *sigv4.SignRequestInput, _ *v4.SignerOptions) { change(input) }), "InvalidSignatureException")
	}
	requireRefusal(buildSignedRequest(t, func(input *sigv4.SignRequestInput, _ *v4.SignerOptions) {
		input.Credentials = credentials.Credentials{AccessKeyID: "unknown"}
	}), "UnrecognizedClientException")
	requireRefusal(buildSignedRequest(t, func(_ *sigv4.SignRequestInput, options *v4.SignerOptions) {
		options.HeaderRules = headerNames{"host", "x-amz-date"}
	}), "IncompleteSignatureException")
	for name, value := range map[string]string{"X-Amz-Target": "TrentService.Sign", "X-Amz-Date": testTime.Add(time.Second).UTC().Format(timeLayout)} {
		altered := buildValid()
		altered.Header.Set(name, value)
		requireRefusal(altered, "InvalidSignatureException")
	}
	requireRefusal(httptest.NewRequest(http.MethodPost, "/", nil), "MissingAuthenticationTokenException")
}

func TestCredentialsFileGivesTheKeysOfAllProfiles(t *testing.T) {
	parsed, err := ParseCredentials([]byte("# note\r\n[default]\r\nAWS_ACCESS_KEY_ID=A\r\naws_secret_access_key = a/b+c#d= ; note\r\n[sso]\r\nregion=x\r\n[bot]\naws_access_key_id=B\naws_secret_access_key=e"))
	require.NoError(t, err)
	require.Equal(t, Credentials{"A": "a/b+c#d=", "B": "e"}, parsed)
	for _, text := range []string{"", "topsecret", "[a]\naws_access_key_id=A\naws_secret_access_key=", "[a]\naws_secret_access_key=topsecret"} {
		_, err := ParseCredentials([]byte(text))
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), "topsecret")
	}
}

func FuzzVerifyRequest(f *testing.F) {
	valid := buildSignedRequest(f, func(*sigv4.SignRequestInput, *v4.SignerOptions) {})
	_, signature, _ := strings.CutLast(valid.Header.Get("Authorization"), "=")
	f.Add(valid.Header.Get("Authorization"))
	f.Fuzz(func(t *testing.T, header string) {
		request := valid.Clone(t.Context())
		request.Header.Set("Authorization", header)
		if _, failure := testCredentials.verifyRequest(request, testBody, testTime); failure == nil {
			require.True(t, strings.HasSuffix(header, signature))
		}
	})
}
