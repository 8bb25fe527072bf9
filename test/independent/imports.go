package main

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"encoding/hex"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"

	"github.com/dilmun-keyvault/dilmun/client"
)

// importRecord is the key that an import must return.
type importRecord struct {
	PublicKey  []byte `json:"public_key"`
	ChainCode  []byte `json:"chain_code,omitempty"`
	privateKey []byte
}

func newImportRecord(scheme string) *importRecord {
	privateKey := generateBytes(32)
	if scheme == "ed25519" {
		return &importRecord{ed25519.NewKeyFromSeed(privateKey).Public().(ed25519.PublicKey), nil, privateKey}
	}
	_, point := btcec.PrivKeyFromBytes(privateKey)
	record := &importRecord{point.SerializeCompressed(), generateBytes(32), privateKey}
	if scheme == "bip340" {
		record.PublicKey = record.PublicKey[1:]
	}
	return record
}

// newImportRequest returns a creation, so that every rule for labels and slots applies. The label takes the place of the request ID.
func (w *workload) newImportRequest(random *rand.Rand) event {
	e := event{Op: "create_keys", Route: routeSDK, IsPlaced: true, Scheme: pickItem(random, schemes...), Count: 1, KeyLabel: cryptorand.Text()}
	e.RequestID, e.Import, e.Namespace = e.KeyLabel, newImportRecord(e.Scheme), pickItem(random, "", tenantNamespace)
	if random.IntN(2) == 0 {
		e.NewOwner = w.pickOwnerValue(random)
	}
	return e
}

func callImport(e *event, sdk *client.Client, scheme client.Scheme) (*client.Key, error) {
	return sdk.ImportKey(context.Background(), client.ImportInput{Scheme: scheme, PrivateKey: hex.EncodeToString(e.Import.privateKey),
		ChainCode: e.Import.ChainCode, Label: e.KeyLabel, Owner: e.NewOwner, OwnerType: client.OwnerType(getOwnerType(e.NewOwner))})
}

// importKey reports whether the import was acknowledged.
func (w *workload) importKey(request event) bool {
	result := w.sendRequestAs(w.importer, request)
	w.storeKeys(result.Keys, true)
	return result.Code == ""
}

// runImports imports each key from two callers at once, and repeats that until one succeeds. It then looks up an
// earlier key, imports it again, or imports another private key under its label.
func (w *workload) runImports(ctx context.Context, random *rand.Rand) {
	var imported []event
	for sleepFor(ctx, 2*time.Second) {
		request := w.newImportRequest(random)
		var duplicate sync.WaitGroup
		duplicate.Go(func() { w.importKey(request) })
		isImported := w.importKey(request)
		for ; !isImported && sleepFor(ctx, 200*time.Millisecond); isImported = w.importKey(request) {
		}
		if duplicate.Wait(); !isImported {
			return
		}
		imported = append(imported, request)
		switch earlier := pickItem(random, imported...); random.IntN(3) {
		case 0:
			w.importKey(earlier)
		case 1:
			earlier.Import, earlier.Label, earlier.ExpectedCode = newImportRecord(earlier.Scheme), "label with another private key", "conflict"
			w.sendRequestAs(w.importer, earlier)
		default:
			w.repeatCreation(random, event{Op: "find_key", Scheme: earlier.Scheme, Count: 1, KeyLabel: earlier.KeyLabel, Namespace: earlier.Namespace})
		}
	}
}
