package dashboard

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/testing/chromium"
)

// browser is a Chromium tab that shows a dashboard.
type browser struct {
	t      *testing.T
	ctx    context.Context
	server *httptest.Server
}

func openBrowser(t *testing.T, d *Dashboard, widthPixels int64) browser {
	t.Parallel()
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	ctx := chromium.OpenTab(t, 2*time.Minute)
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(widthPixels, 700), chromedp.Navigate(server.URL)))
	return browser{t: t, ctx: ctx, server: server}
}

// evaluateScript returns the value of a JavaScript expression as a string.
func (b browser) evaluateScript(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	require.NoError(b.t, err)
	return result
}

func (b browser) waitForText(expected string) {
	b.t.Helper()
	for !strings.Contains(b.evaluateScript("document.body.innerText"), expected) {
		time.Sleep(20 * time.Millisecond) // evaluateScript fails at the browser's timeout.
	}
}

func TestChromiumUpdatesThePageAndKeepsMarkupAsText(t *testing.T) {
	const markup = `"><img src=x><script>document.title='changed'</script>`
	fleet := newFleet(280)
	node := &fleet.Nodes[100]
	node.State, node.Zone, node.Address, node.WaitingFor, node.Remedy = markup, markup, markup, markup, markup
	node.Alerts, node.Err = []client.Alert{{Name: markup, Message: markup}}, errors.New(markup)

	d := newDashboard(t, newFleet(7), nil)
	b := openBrowser(t, d, 1440)
	pollFleet(t, d, fleet)
	b.waitForText("279 of 280")
	document := b.evaluateScript("document.documentElement.outerHTML")
	require.Equal(t, 280, strings.Count(document, "<li "))
	require.Contains(t, document, `role="alert" hidden`)
	require.Contains(t, document, "<title>Dilmun Keyvault</title>")
	require.Equal(t, "0", b.evaluateScript("document.images.length"))
	// State and zone in the grid, 2 fields of the alert, and 6 of the flagged node.
	require.Equal(t, 10, strings.Count(document, `>"&gt;&lt;img src=x&gt;&lt;script&gt;`))

	patched := b.evaluateScript(`document.querySelector("main").outerHTML`)
	require.NoError(t, chromedp.Do(b.ctx, chromedp.Reload()))
	require.Equal(t, b.evaluateScript(`document.querySelector("main").outerHTML`), patched)
}

func TestChromiumMarksThePageWhenUpdatesFail(t *testing.T) {
	b := openBrowser(t, newDashboard(t, newFleet(7), nil), 1440)
	b.server.Close()
	b.waitForText("The dashboard process does not answer")
	b.waitForText("All 7 nodes are current")
}

func TestChromiumMarksThePageAfterAnErrorStatus(t *testing.T) {
	b := openBrowser(t, newDashboard(t, newFleet(7), nil), 1440)
	b.evaluateScript(`history.replaceState(null, "", "/missing")`)
	b.waitForText("The dashboard process does not answer")
	b.waitForText("All 7 nodes are current")
}

func TestChromiumKeepsFocusSelectionAndScrollPosition(t *testing.T) {
	fleet := newFleet(280)
	markUnreachable(fleet, 1, 8, 15, 22, 29, 36)
	d := newDashboard(t, fleet, nil)
	b := openBrowser(t, d, 1440)
	b.evaluateScript(`document.querySelector("#banners a").focus()`)
	b.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#node-22 .remedy"))`)
	b.evaluateScript(`document.querySelector("#node-22").scrollIntoView({block: "center"})`)
	const readState = `[document.activeElement.tagName, getSelection(), scrollY]`
	expected := b.evaluateScript(readState)
	require.Regexp(t, "^A,start the node.*replace 22`,[1-9]", expected)

	// The selected row moves to the top, and a row is added below it.
	markUnreachable(fleet, 23)
	pollFleet(t, d, fleet)
	b.waitForText("273 of 280")
	require.Equal(t, expected, b.evaluateScript(readState))
	require.Equal(t, "node-22,node-23,node-1,node-8,node-15,node-29,node-36", b.evaluateScript(`[...document.querySelectorAll("#nodes tr[id]")].map((row) => row.id)`))
}

func TestChromiumFitsANarrowWindow(t *testing.T) {
	fleet := newFleet(14)
	markUnreachable(fleet, 0, 1, 2, 3)
	for node := range fleet.Nodes {
		fleet.Nodes[node].Zone, fleet.Nodes[node].Address = "ap-southeast-1a", "vault-a1.signing.example.com:7401"
	}
	fleet.Nodes[4].Alerts = []client.Alert{{Name: "refresh_overdue", Message: "the oldest share was refreshed 5h0m0s ago"}}
	b := openBrowser(t, newDashboard(t, fleet, nil), 390)
	require.Equal(t, "4", b.evaluateScript(`document.querySelectorAll(".remedy").length`))
	require.Empty(t, b.evaluateScript(`[...document.querySelectorAll("main *:not(svg, path)")]
		.filter((element) => element.getBoundingClientRect().right > 390 || element.clientWidth > 0 && element.scrollWidth > element.clientWidth + 1)
		.map((element) => element.outerHTML.slice(0, 80))`), "elements that overflow")
}
