package test

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
)

func TestPasskeyExampleShowsTheStateOfTheSelectedUser(t *testing.T) {
	origin := startCluster(t, localcluster.Options{}).startPasskeyExample()
	createWallet := func(t *testing.T) (phone passkeyBrowser, user, address string) {
		phone, user = openPasskeyBrowser(t, origin), path.Base(t.Name())
		phone.setField("user", user)
		address = phone.pressButton("create")["address"]
		require.NotEmpty(t, address)
		return phone, user, address
	}

	t.Run("another name hides the address", func(t *testing.T) {
		phone, user, _ := createWallet(t)
		phone.setField("user", "other")
		require.Empty(t, phone.evaluateScript(`getElement("result").textContent`))
		phone.setField("user", user)
		require.Empty(t, phone.evaluateScript(`const send = fetch;
			window.fetch = (...args) => { getElement("user").value = "other"; getElement("user").oninput(); return send(...args); };
			getElement("show").onclick().then(() => getElement("result").textContent)`))
	})

	t.Run("a confirmation names the codes that remain", func(t *testing.T) {
		phone, user, _ := createWallet(t)
		phone.setField("user", "other")
		require.Contains(t, phone.pressButton("confirm")["status"], "still has one for "+user)
		phone.setField("user", user)
		require.Equal(t, "this browser has no recovery code for "+user, phone.pressButton("confirm")["status"])
	})

	t.Run("a slow double click", func(t *testing.T) {
		phone, _, address := createWallet(t)
		code := phone.getCode()
		require.Equal(t, address, phone.pressButton("create")["address"])
		require.Equal(t, code, phone.getCode())
		for _, id := range []string{"recover", "cancel", "confirm"} {
			first := phone.pressButton(id)
			require.NotContains(t, first, "error")
			require.Equal(t, first, phone.pressButton(id))
		}
	})

	t.Run("a corrected name keeps the typed code", func(t *testing.T) {
		phone, user, _ := createWallet(t)
		laptop := openPasskeyBrowser(t, origin)
		laptop.setField("code", phone.getCode())
		laptop.setField("user", user)
		require.Equal(t, phone.getCode(), laptop.getCode())
		require.Contains(t, laptop.pressButton("recover"), "recoverAt")
	})
}
