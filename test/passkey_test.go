package test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/webauthn"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/testing/chromium"
)

const passkeyExampleDirectory = "../examples/passkey"

// passkeyBrowser is a Chromium tab with a virtual authenticator, on the page of the passkey example.
type passkeyBrowser struct {
	t               *testing.T
	ctx             context.Context
	authenticatorID webauthn.AuthenticatorID
}

func openPasskeyBrowser(t *testing.T, origin string) passkeyBrowser {
	ctx := chromium.OpenTab(t, 3*time.Minute)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(origin)))
	_, err := chromedp.Call(ctx, webauthn.Enable, webauthn.EnableParams{})
	require.NoError(t, err)
	added, err := chromedp.Call(ctx, webauthn.AddVirtualAuthenticator, webauthn.AddVirtualAuthenticatorParams{Options: &webauthn.VirtualAuthenticatorOptions{
		Protocol: webauthn.AuthenticatorProtocolCtap2, Transport: webauthn.AuthenticatorTransportInternal,
		HasResidentKey: true, HasUserVerification: true, IsUserVerified: true, AutomaticPresenceSimulation: true,
	}})
	require.NoError(t, err)
	return passkeyBrowser{t, ctx, added.AuthenticatorID}
}

func (b passkeyBrowser) evaluateScript(format string, args ...any) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(format, args...), chromedp.EvalAwaitPromise))
	require.NoError(b.t, err)
	return result
}

// pressButton returns the result that the page shows, and fails the test if that is a retryable refusal.
func (b passkeyBrowser) pressButton(id string) (result map[string]string) {
	b.t.Helper()
	text := b.evaluateScript(`getElement(%q).onclick().then(() => getElement("result").textContent)`, id)
	require.NoError(b.t, json.Unmarshal([]byte(text), &result))
	if code, _, _ := strings.Cut(result["error"], ": "); apierror.Code(code).IsRetryable() {
		require.NoError(b.t, errors.New(result["error"]), "button %s", id)
	}
	return result
}

// startPasskeyExample returns the origin of the example's backend.
func (c *cluster) startPasskeyExample() string {
	binary := filepath.Join(c.t.TempDir(), "passkey")
	output, err := exec.CommandContext(c.ctx, "go", "build", "-o", binary, passkeyExampleDirectory).CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	command := exec.CommandContext(c.t.Context(), binary, "-port", "0")
	command.Env, command.Stderr = append(os.Environ(), "DILMUN_PROFILE="+c.GetProfilePath()), os.Stderr
	stdout, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	origin, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(c.t, err)
	return strings.TrimSpace(origin)
}

// signThroughCommand answers the challenge that `dilmun sign` prints.
func (b passkeyBrowser) signThroughCommand(c *cluster, key *client.Key, passkeyFile map[string]string) {
	path := filepath.Join(b.t.TempDir(), "passkey.json")
	text, err := json.Marshal(passkeyFile)
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(path, text, 0o600))
	var created struct{ Owner string }
	c.requireCommand(&created, "key", "create", "--scheme", "ed25519", "--owner", "passkey:"+path)
	require.Equal(b.t, fmt.Sprintf("%x", key.Owner), created.Owner)

	command := exec.CommandContext(c.ctx, executable, "sign", key.ID, "--profile", c.GetProfilePath(), "--message-hex", "00", "--owner-key", "passkey:"+path)
	stdin, err := command.StdinPipe()
	require.NoError(b.t, err)
	stderr, err := command.StderrPipe()
	require.NoError(b.t, err)
	require.NoError(b.t, command.Start())
	lines := bufio.NewScanner(stderr)
	for !strings.HasSuffix(lines.Text(), "challenge:") {
		require.True(b.t, lines.Scan())
	}
	require.True(b.t, lines.Scan())
	fmt.Fprintln(stdin, b.evaluateScript(`navigator.credentials.get({publicKey: PublicKeyCredential.parseRequestOptionsFromJSON({challenge: %q, userVerification: "required"})})
		.then((credential) => JSON.stringify(credential.toJSON().response))`, lines.Text()))
	require.NoError(b.t, command.Wait())
}

func TestPasskeyExampleCreatesSignsAndStartsARecovery(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	origin := c.startPasskeyExample()
	phone, newPhone := openPasskeyBrowser(t, origin), openPasskeyBrowser(t, origin)
	created := phone.pressButton("create")
	key, err := c.sdk.GetKey(c.ctx, created["keyId"])
	require.NoError(t, err, created)
	require.Equal(t, created, phone.pressButton("create"))
	require.Equal(t, 1, phone.countPasskeys())
	require.Contains(t, newPhone.pressButton("create")["error"], "already has the wallet "+created["address"])
	require.Contains(t, newPhone.pressButton("recover")["error"], "the recovery code is invalid")
	signed := phone.pressButton("sign")
	signature, err := base64.StdEncoding.DecodeString(signed["signature"])
	require.NoError(t, err)
	require.True(t, ed25519.Verify(key.PublicKey, []byte("hello"), signature), signed)

	newPhone.evaluateScript(`getElement("code").value = %q`, phone.evaluateScript(`getElement("code").value`))
	require.Contains(t, newPhone.pressButton("recover"), "recoverAt")
	require.Contains(t, phone.pressButton("show"), "recoverAt")
	require.Contains(t, newPhone.pressButton("sign")["error"], "permission_denied")
	require.Contains(t, newPhone.pressButton("sign")["error"], "another passkey made it")
	require.Contains(t, newPhone.pressButton("cancel")["error"], "permission_denied")
	require.Equal(t, created, phone.pressButton("cancel"))
}

func TestPasskeyExampleKeepsTheRecoveryCodeOfALostResponse(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	origin := c.startPasskeyExample()
	phone := openPasskeyBrowser(t, origin)
	phone.evaluateScript(`const send = fetch; window.fetch = async (url, options) => {
		const response = await send(url, options);
		if (!url.endsWith("create")) return response;
		// The statements arrive, and the wallet does not.
		return new Response(response.body.pipeThrough(new TransformStream({ transform(chunk, controller) {
			if (new TextDecoder().decode(chunk).includes('"address"')) throw new Error("the response is lost");
			controller.enqueue(chunk);
		} })));
	}; ""`)
	require.Equal(t, "the response is lost", phone.pressButton("create")["error"])
	code := phone.evaluateScript(`getElement("code").value`)
	require.NotEmpty(t, code)

	require.NoError(t, chromedp.Do(phone.ctx, chromedp.Navigate(origin)))
	require.Contains(t, phone.pressButton("create"), "address")
	require.Equal(t, code, phone.evaluateScript(`getElement("code").value`))
	require.Contains(t, phone.pressButton("recover"), "recoverAt")
}

func TestSignersRefuseAlteredAssertions(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	servePage := func() string {
		server := httptest.NewServer(http.FileServer(http.Dir(passkeyExampleDirectory)))
		t.Cleanup(server.Close)
		return strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
	}
	origin := servePage()
	browser := openPasskeyBrowser(t, origin)
	encoded, err := base64.StdEncoding.DecodeString(browser.evaluateScript(`createPasskey().then((passkey) => encodeBase64(passkey.response.getPublicKey()))`))
	require.NoError(t, err)
	publicKey, err := x509.ParsePKIXPublicKey(encoded)
	require.NoError(t, err)
	passkey := client.Passkey{PublicKey: publicKey.(*ecdsa.PublicKey), RelyingPartyID: "localhost", Origin: origin}
	owner, err := client.EncodeOwner(passkey)
	require.NoError(t, err)

	var lastAssertion []byte
	getAssertion := func(statement []byte) []byte {
		lastAssertion = []byte(browser.evaluateScript(`signWithPasskey(%q)`, statement))
		return lastAssertion
	}
	newOptions := func(get func(statement []byte) []byte) client.SignOptions {
		return client.SignOptions{Owner: client.PasskeySigner{Passkey: passkey, GetAssertion: func(statement []byte) ([]byte, error) { return get(statement), nil }}}
	}
	// The last key is one of Ed25519, which signs the longest messages.
	var key *client.Key
	for _, scheme := range []client.Scheme{client.ECDSA, client.BIP340, client.Ed25519} {
		key, err = c.sdk.CreateKey(c.ctx, scheme, client.CreateOptions{Owner: owner})
		require.NoError(t, err)
		require.Equal(t, client.OwnerPasskey, key.OwnerType)
		_, err = c.signWithOptions(c.sdk, *key, newOptions(getAssertion))
		require.NoError(t, err)
	}

	browser.signThroughCommand(c, key, map[string]string{"rpId": "localhost", "origin": origin, "publicKey": base64.RawURLEncoding.EncodeToString(encoded)})

	// The largest request fits a direct connection and the messages of a coordinating member.
	forwarding, err := c.OpenClient(c.ctx, client.Options{DisableDirectSigning: true})
	require.NoError(t, err)
	defer forwarding.Close()
	for _, sdk := range []*client.Client{c.sdk, forwarding} {
		options := newOptions(func(statement []byte) []byte { return fmt.Appendf(nil, "%-1024s", getAssertion(statement)) })
		options.RequestID = strings.Repeat("r", auth.MaxIdentifierLength)
		_, err = sdk.Sign(c.ctx, key.ID, make([]byte, auth.MaxMessageSize), options)
		require.NoError(t, err)
	}

	requireDenial := func(expected string, get func(statement []byte) []byte) {
		t.Helper()
		for _, sdk := range []*client.Client{c.sdk, forwarding} {
			_, err := c.signWithOptions(sdk, *key, newOptions(get))
			require.Equal(t, apierror.PermissionDenied, apierror.GetCode(err), err)
			require.ErrorContains(t, err, expected)
		}
	}
	requireDenial("challenge", func([]byte) []byte { return lastAssertion })
	requireDenial("JSON of an assertion", func(statement []byte) []byte { return getAssertion(statement)[1:] })
	for field, change := range map[string]func([]byte) []byte{
		"clientDataJSON":    func(data []byte) []byte { return append(data, ' ') },
		"authenticatorData": func(data []byte) []byte { return append(bytes.Clone(data[:len(data)-1]), ^data[len(data)-1]) },
	} {
		requireDenial("assertion signature", func(statement []byte) []byte {
			var response map[string]string
			require.NoError(t, json.Unmarshal(getAssertion(statement), &response))
			data, err := base64.RawURLEncoding.DecodeString(response[field])
			require.NoError(t, err)
			response[field] = base64.RawURLEncoding.EncodeToString(change(data))
			altered, err := json.Marshal(response)
			require.NoError(t, err)
			return altered
		})
	}
	for expected, override := range map[string]webauthn.SetResponseOverrideBitsParams{
		"User verification": {IsBadUV: new(true)}, "User presence": {IsBadUP: new(true)}, "assertion signature": {IsBogusSignature: new(true)},
	} {
		override.AuthenticatorID = browser.authenticatorID
		_, err := chromedp.Call(browser.ctx, webauthn.SetResponseOverrideBits, override)
		require.NoError(t, err)
		requireDenial(expected, getAssertion)
	}
	require.NoError(t, chromedp.Do(browser.ctx, chromedp.Navigate(servePage())))
	requireDenial("origin", getAssertion)
}

func TestPasskeyExampleWarnsTheOwnerOfAPendingRecovery(t *testing.T) {
	origin := startCluster(t, localcluster.Options{}).startPasskeyExample()
	phone, otherPhone := openPasskeyBrowser(t, origin), openPasskeyBrowser(t, origin)
	const getWarning, isReadOnly = `getElement("warning").textContent`, `String(getElement("code").readOnly)`
	require.Contains(t, phone.pressButton("create"), "address")
	require.Equal(t, []string{"true", "false"}, []string{phone.evaluateScript(isReadOnly), otherPhone.evaluateScript(isReadOnly)})
	otherPhone.evaluateScript(`getElement("code").value = %q`, phone.evaluateScript(`getElement("code").value`))
	require.Contains(t, otherPhone.pressButton("recover"), "recoverAt")
	require.Empty(t, otherPhone.evaluateScript(getWarning))
	require.Contains(t, phone.pressButton("sign"), "signature")
	require.Contains(t, phone.evaluateScript(getWarning), "Cancel the recovery")
	require.NotContains(t, phone.pressButton("cancel"), "error")
	require.Empty(t, phone.evaluateScript(getWarning))
}
