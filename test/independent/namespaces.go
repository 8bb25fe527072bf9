package main

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
)

// tenantNamespace is the only namespace of the credential workload.tenant.
const tenantNamespace = "tenant"

// runNamespaces uses each label in the default namespace and in the tenant's. The tenant must sign with its own key, and reach no other.
func (w *workload) runNamespaces(ctx context.Context, random *rand.Rand) {
	var tenantKeys []keyRecord
	for sleepFor(ctx, time.Second) {
		request := w.newCreateRequest(random, 0)
		request.IsPlaced, request.Count, request.KeyLabel = true, 1, cryptorand.Text()
		foreignKeys := w.sendUntilDefinite(ctx, random, request).Keys
		w.storeKeys(foreignKeys, true)
		request.Namespace, request.RequestID = tenantNamespace, cryptorand.Text()
		ownKeys := w.sendRequestAs(w.tenant, request).Keys
		w.storeKeys(ownKeys, true)
		if len(foreignKeys) == 0 || len(ownKeys) == 0 {
			continue
		}
		tenantKeys = append(tenantKeys, ownKeys[0])
		w.sendRequestAs(w.tenant, newSignRequest(random, pickItem(random, tenantKeys...), 20))
		search := event{Op: "find_key", Scheme: request.Scheme, Count: 1, KeyLabel: request.KeyLabel, Namespace: pickItem(random, "", tenantNamespace)}
		w.repeatCreation(random, search)

		// Without a namespace, the SDK and the agent would use the tenant's.
		search.Route, search.Node, search.Namespace = routeJSON, random.IntN(nodeCount), ""
		request.Namespace, request.RequestID = "other", cryptorand.Text()
		access := newRequest(random, pickItem(random, "get_key", "disable_key", "refresh_key"), 10)
		access.KeyID = foreignKeys[0].KeyID
		for _, probe := range []event{newSignRequest(random, foreignKeys[0], 20), pickItem(random, search, request, access)} {
			probe.Label, probe.ExpectedCode = "another namespace", "permission_denied"
			w.sendRequestAs(w.tenant, probe)
		}
		if random.IntN(4) == 0 {
			w.checkTenantList(ctx, tenantKeys)
		}
	}
}

// checkTenantList expects that the tenant's list has each of its acknowledged keys, and no key of another namespace.
func (w *workload) checkTenantList(ctx context.Context, acknowledged []keyRecord) {
	missing := map[string]bool{}
	for _, key := range acknowledged {
		missing[key.KeyID] = true
	}
	foreignCount := 0
	for options := (client.ListOptions{}); ; {
		page, err := w.tenant.sdkClients[routeSDK].ListKeys(ctx, options)
		if err != nil {
			return // a list needs a quorum in every group
		}
		for _, key := range page.Keys {
			if delete(missing, key.ID); key.Namespace != tenantNamespace {
				foreignCount++
			}
		}
		if options.PageToken = page.NextPageToken; options.PageToken == "" {
			break
		}
	}
	w.addEvent(event{Op: "expectation", Rule: ruleNamespace, Label: "listed keys of other namespaces", Expected: "0", Observed: strconv.Itoa(foreignCount)})
	w.addEvent(event{Op: "expectation", Rule: ruleNamespace, Label: "acknowledged keys that the list omits", Expected: "0", Observed: strconv.Itoa(len(missing))})
}
