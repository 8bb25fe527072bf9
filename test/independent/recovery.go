package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"
)

// probeUnprovenOwner labels a request without the signatures of the owners that it adds.
const probeUnprovenOwner = "missing signature of an added owner"

// recoveryEndings are the operations that runRecovery sends during the delay. The empty one lets the recovery complete.
var recoveryEndings = []string{"", "cancel_recovery", "set_owner", "start_recovery"}

// pickOwners returns count distinct owners.
func (w *workload) pickOwners(random *rand.Rand, count int) (owners [][]byte) {
	for _, index := range random.Perm(len(w.owners))[:count] {
		owners = append(owners, w.owners[index].publicKey)
	}
	return owners
}

// pickOwnerValue returns one owner or a set. No recovery of such a set completes during a run.
func (w *workload) pickOwnerValue(random *rand.Rand) []byte {
	if random.IntN(2) == 0 {
		return pickItem(random, w.owners...).publicKey
	}
	set := ownerSet{owners: w.pickOwners(random, 1+random.IntN(4))}
	if random.IntN(4) > 0 {
		set.recoveryOwner, set.recoveryDelay = pickItem(random, w.recoveryOwners...).publicKey, time.Hour
	}
	return set.encodeValue()
}

// pickSigner returns one of the owners in value, or nil.
func pickSigner(random *rand.Rand, value []byte) []byte {
	if owners := decodeOwner(value).owners; len(owners) > 0 {
		return pickItem(random, owners...)
	}
	return nil
}

// runRecovery starts the recovery of a key with the least delay, and sends the operation ending within that delay. Until
// the run ends it reads the key, and signs as a first owner, as the owner that the recovery names and as the recovery owner.
func (w *workload) runRecovery(ctx context.Context, random *rand.Rand, group int, ending string) {
	candidates := w.pickOwners(random, 5)
	set := ownerSet{candidates[:3], pickItem(random, w.recoveryOwners...).publicKey, minDeletionDelay}
	request := w.newCreateRequest(random, group)
	request.Count, request.NewOwner = 1, set.encodeValue()
	created := w.sendUntilDefinite(ctx, random, request).Keys
	if len(created) == 0 {
		return
	}
	w.storeKeys(created, false)
	key := created[0]
	changeKey := func(op string, signingOwner, newOwner []byte) {
		w.sendUntilDefinite(ctx, random, event{Op: op, Route: routeJSON, Node: random.IntN(nodeCount), KeyID: key.KeyID,
			SigningOwner: signingOwner, NewOwner: newOwner, lifetime: 15 * time.Second})
	}
	changeKey("start_recovery", set.recoveryOwner, candidates[3])
	for endingRound, round := 10+random.IntN(80), 0; sleepFor(ctx, 2*time.Second); round++ {
		if round == endingRound {
			switch ending {
			case "cancel_recovery":
				changeKey(ending, pickItem(random, set.owners...), nil)
			case "set_owner":
				changeKey(ending, pickItem(random, set.owners...), key.Owner)
			case "start_recovery":
				changeKey(ending, set.recoveryOwner, candidates[4])
			}
		}
		read := w.sendRequest(event{Op: "get_key", Route: pickItem(random, routeSDK, routeAgent), KeyID: key.KeyID})
		// The loss of a log ends a pending recovery.
		if read.IsConfirmed && (ending == "" || round < endingRound) && len(read.Keys[0].PendingOwner) == 0 && bytes.Equal(read.Keys[0].Owner, key.Owner) {
			changeKey("start_recovery", set.recoveryOwner, candidates[3])
		}
		request := newSignRequest(random, key, 0)
		request.SigningOwner = pickItem(random, request.SigningOwner, candidates[3], set.recoveryOwner)
		w.sendRequest(request)
	}
}

// runOwnerProbes sends requests whose owner signatures the docs say are refused.
func (w *workload) runOwnerProbes(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, 50*time.Millisecond) {
		key := w.pickKey(random, true)
		set, e := decodeOwner(key.Owner), newSignRequest(random, key, 0)
		e.Route, e.ExpectedCode = pickItem(random, routeJSON, routeAgent), "permission_denied"
		switch other := pickItem(random, w.owners...).publicKey; {
		case len(set.owners) == 0:
			continue
		case set.hasRecoveryOwner() && random.IntN(4) == 0:
			e = event{Op: "set_owner", Route: e.Route, Node: e.Node, KeyID: key.KeyID, SigningOwner: e.SigningOwner, ExpectedCode: "invalid_argument",
				NewOwner: e.SigningOwner, omitsRemoval: true, Label: "omitted recovery owner"}
		case getOwnerType(e.SigningOwner) == ownerPasskey:
			e.Label = pickItem(random, probeOtherOrigin, probeOtherRelyingParty, probeOtherChallenge, probeCrossOrigin, probeUnverifiedUser)
		case set.hasOwner(other):
			continue
		case random.IntN(2) == 0:
			e.SigningOwner, e.Label = other, "signature of another owner"
		default:
			e = event{Op: "set_owner", Route: e.Route, Node: e.Node, KeyID: key.KeyID, SigningOwner: e.SigningOwner, ExpectedCode: e.ExpectedCode,
				NewOwner: ownerSet{owners: [][]byte{e.SigningOwner, other}}.encodeValue(), Label: probeUnprovenOwner}
		}
		w.sendRequest(e)
	}
}
