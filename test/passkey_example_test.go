package test

import (
	"path"
	"testing"

	"github.com/chromedp/cdproto/webauthn"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func (b passkeyBrowser) countPasskeys() int {
	result, err := chromedp.Call(b.ctx, webauthn.GetCredentials, webauthn.GetCredentialsParams{AuthenticatorID: b.authenticatorID})
	require.NoError(b.t, err)
	return len(result.Credentials)
}

func (b passkeyBrowser) deletePasskeys() {
	_, err := chromedp.Call(b.ctx, webauthn.ClearCredentials, webauthn.ClearCredentialsParams{AuthenticatorID: b.authenticatorID})
	require.NoError(b.t, err)
}

func (b passkeyBrowser) setField(id, value string) {
	b.evaluateScript(`getElement(%[1]q).value = %[2]q; getElement(%[1]q).dispatchEvent(new Event("input")); ""`, id, value)
}

func (b passkeyBrowser) getCode() string { return b.evaluateScript(`getElement("code").value`) }

func (b passkeyBrowser) pressButtonTwice(id string) {
	b.evaluateScript(`Promise.all([getElement(%[1]q).onclick(), getElement(%[1]q).onclick()]).then(() => "")`, id)
}

// reloadDuringOperation presses a button, and reloads the page once the call with this index has returned.
// The calls are those of the backend and of the authenticator. It reports whether the operation made that call.
func (b passkeyBrowser) reloadDuringOperation(origin, id string, callIndex int) bool {
	result := b.evaluateScript(`new Promise((resolve) => {
		let callIndex = 0;
		for (const [target, name] of [[window, "fetch"], [navigator.credentials, "create"], [navigator.credentials, "get"]]) {
			const call = target[name].bind(target);
			target[name] = async (...args) => {
				const result = await call(...args);
				return callIndex++ === %d ? new Promise(() => resolve("interrupted")) : result;
			};
		}
		getElement(%q).onclick().then(() => resolve("complete"));
	})`, callIndex, id)
	require.NoError(b.t, chromedp.Do(b.ctx, chromedp.Navigate(origin)))
	return result == "interrupted"
}

// requireRecoveryAndCancellation also requires that the old passkey signs beside the new one.
func (b passkeyBrowser) requireRecoveryAndCancellation(code string) {
	b.t.Helper()
	b.setField("code", code)
	require.Contains(b.t, b.pressButton("recover"), "recoverAt")
	require.Contains(b.t, b.pressButton("sign"), "signature")
	cancelled := b.pressButton("cancel")
	require.Contains(b.t, cancelled, "address")
	require.NotContains(b.t, cancelled, "recoverAt")
}

func TestPasskeyExampleWithstandsMistakes(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	origin := c.startPasskeyExample()
	// The virtual authenticator holds 3 passkeys.
	openBrowser := func(t *testing.T) passkeyBrowser {
		browser := openPasskeyBrowser(t, origin)
		browser.setField("user", path.Base(t.Name()))
		return browser
	}

	t.Run("double clicks", func(t *testing.T) {
		phone := openBrowser(t)
		phone.pressButtonTwice("create")
		require.Equal(t, 1, phone.countPasskeys())
		phone.pressButtonTwice("recover")
		phone.requireRecoveryAndCancellation(phone.getCode())
		require.Equal(t, 2, phone.countPasskeys())
	})

	t.Run("mistyped code", func(t *testing.T) {
		phone := openBrowser(t)
		phone.pressButton("create")
		code := phone.getCode()
		mistyped := []byte(code)
		if mistyped[40] = 'A'; code[40] == 'A' {
			mistyped[40] = 'B'
		}
		phone.setField("code", string(mistyped))
		require.Contains(t, phone.pressButton("recover")["error"], "the recovery code is invalid")
		require.Equal(t, 1, phone.countPasskeys())
		phone.requireRecoveryAndCancellation(code[:32] + "\n" + code[32:] + " ")
	})

	t.Run("several wallets", func(t *testing.T) {
		phone, users := openBrowser(t), []string{"first", "second", "third"}
		// The passkeys of some password managers have no working toJSON.
		phone.evaluateScript(`delete PublicKeyCredential.prototype.toJSON; ""`)
		for _, user := range users {
			phone.setField("user", user)
			require.Contains(t, phone.pressButton("create"), "address")
		}
		for _, user := range users {
			phone.setField("user", user)
			require.Contains(t, phone.pressButton("sign"), "signature")
		}
	})

	t.Run("the code stays until it is confirmed", func(t *testing.T) {
		phone := openBrowser(t)
		phone.pressButton("create")
		code := phone.getCode()
		require.Equal(t, "true", phone.evaluateScript(`var field = getElement("code"); String(field.scrollWidth <= field.clientWidth && field.scrollHeight <= field.clientHeight)`))
		require.NoError(t, chromedp.Do(phone.ctx, chromedp.Navigate(origin)))
		require.Equal(t, code, phone.getCode())
		phone.pressButton("confirm")
		require.Empty(t, phone.getCode())
		require.NotContains(t, phone.evaluateScript(`JSON.stringify(localStorage)`), code)
		phone.requireRecoveryAndCancellation(code)
	})

	t.Run("another device creates the wallet first", func(t *testing.T) {
		phone, laptop := openBrowser(t), openBrowser(t)
		phone.evaluateScript(`const send = fetch; window.fetch = (url, options) => url.endsWith("create") ? Promise.reject(new Error("offline")) : send(url, options); ""`)
		require.Equal(t, "offline", phone.pressButton("create")["error"])
		code := phone.getCode()
		address := laptop.pressButton("create")["address"]
		require.NoError(t, chromedp.Do(phone.ctx, chromedp.Navigate(origin)))
		phone.setField("user", path.Base(t.Name()))
		require.Contains(t, phone.pressButton("create")["error"], "already has the wallet "+address)
		require.Empty(t, phone.getCode())
		require.NotContains(t, phone.evaluateScript(`JSON.stringify(localStorage)`), code)
	})

	t.Run("the passkey of an unfinished creation is deleted", func(t *testing.T) {
		phone := openBrowser(t)
		phone.evaluateScript(`const send = fetch; window.fetch = (url, options) => url.endsWith("create") ? Promise.reject(new Error("offline")) : send(url, options); ""`)
		require.Equal(t, "offline", phone.pressButton("create")["error"])
		code := phone.getCode()
		phone.deletePasskeys()
		require.NoError(t, chromedp.Do(phone.ctx, chromedp.Navigate(origin)))
		require.Contains(t, phone.pressButton("create"), "error")
		require.Contains(t, phone.pressButton("create"), "address")
		phone.requireRecoveryAndCancellation(code)
	})

	t.Run("the passkey of a pending recovery is deleted", func(t *testing.T) {
		phone := openBrowser(t)
		phone.pressButton("create")
		deleted := phone.pressButton("recover")["newPasskey"]
		phone.deletePasskeys()
		require.Contains(t, phone.pressButton("recover"), "error")
		restarted := phone.pressButton("recover")
		require.Contains(t, restarted, "newPasskey")
		require.NotEqual(t, deleted, restarted["newPasskey"])
	})

	t.Run("a second recovery is dismissed", func(t *testing.T) {
		phone := openBrowser(t)
		phone.pressButton("create")
		require.Contains(t, phone.pressButton("recover"), "recoverAt")
		phone.evaluateScript(`localStorage.clear(); navigator.credentials.get = () => Promise.reject(new Error("dismissed")); ""`)
		require.Equal(t, "dismissed", phone.pressButton("recover")["error"])
		require.Equal(t, 3, phone.countPasskeys(), "the passkey of the pending recovery is replaced")
	})

	t.Run("a reload at each step", func(t *testing.T) {
		phone := openBrowser(t)
		callIndex := 0
		for phone.reloadDuringOperation(origin, "create", callIndex) {
			callIndex++
		}
		require.GreaterOrEqual(t, callIndex, 2)
		require.Equal(t, 1, phone.countPasskeys())
		code := phone.getCode()
		for callIndex = 0; phone.reloadDuringOperation(origin, "recover", callIndex); callIndex++ {
			phone.setField("code", code)
		}
		require.GreaterOrEqual(t, callIndex, 5)
		phone.requireRecoveryAndCancellation(code)
		require.Equal(t, 2, phone.countPasskeys())
	})
}
