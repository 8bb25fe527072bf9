package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"
)

// writeOldProfile writes a profile of the admin credential whose topology and CA certificate are never updated.
func (w *workload) writeOldProfile() error {
	profile, err := os.ReadFile(w.admin.profilePath)
	directory := filepath.Dir(w.admin.profilePath)
	for _, name := range []string{"topology.json", "ca.crt"} {
		content, readError := os.ReadFile(filepath.Join(directory, name))
		err = errors.Join(err, readError, os.WriteFile(filepath.Join(directory, "old-"+name), content, 0o600))
		profile = bytes.Replace(profile, []byte(name), []byte("old-"+name), 1)
	}
	return errors.Join(err, os.WriteFile(w.getOldProfilePath(), profile, 0o600))
}

func (w *workload) getOldProfilePath() string {
	return filepath.Join(filepath.Dir(w.admin.profilePath), "old-profile.json")
}

// sendWithOldProfile sends a request from a new client, which knows only the first groups.
func (w *workload) sendWithOldProfile(request event) event {
	identity, err := loadCredential(w.getOldProfilePath())
	if w.requireSuccess(err); err != nil {
		return event{}
	}
	defer identity.closeClients()
	return w.sendRequestAs(identity, request)
}

// runCreation creates keys in group or wherever the nodes choose, some with a label. A second client sends each
// creation at the same time. After each, it repeats an earlier one.
func (w *workload) runCreation(ctx context.Context, random *rand.Rand, group int) {
	for sleepFor(ctx, 500*time.Millisecond) {
		request := w.newCreateRequest(random, group)
		if request.IsPlaced = random.IntN(3) > 0; request.IsPlaced && random.IntN(2) == 0 {
			request.Count, request.KeyLabel = 1, cryptorand.Text()
		}
		var duplicate sync.WaitGroup
		duplicateRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		duplicate.Go(func() { w.storeKeys(w.repeatCreation(duplicateRandom, request).Keys, true) })
		result := w.sendUntilDefinite(ctx, random, request)
		duplicate.Wait()
		if result.Code != "" {
			continue
		}
		w.storeKeys(result.Keys, true)
		w.keyMutex.Lock()
		w.creations = append(w.creations, request)
		earlier := pickItem(random, w.creations...)
		w.keyMutex.Unlock()
		switch draw := random.IntN(8); {
		case draw < 2 && earlier.KeyLabel == "":
			earlier.Count, earlier.Label, earlier.ExpectedCode = earlier.Count+1, "request ID with another count", "conflict"
		case draw == 0 && earlier.NewOwner == nil:
			earlier.NewOwner, earlier.Label, earlier.ExpectedCode = w.owners[0].publicKey, "label with another owner", "conflict"
		case draw < 4 && earlier.KeyLabel != "":
			earlier = event{Op: "find_key", Scheme: earlier.Scheme, Count: 1, KeyLabel: earlier.KeyLabel}
			if draw == 1 {
				earlier.KeyLabel, earlier.Label, earlier.ExpectedCode = cryptorand.Text(), "unused label", "key_not_found"
			}
		}
		w.repeatCreation(random, earlier)
	}
}

// runLabels creates a key with a request ID, with or without a label, and then repeats it in the other form.
// Both names must return that key. It also sends the creations that the docs say are refused.
func (w *workload) runLabels(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, time.Second) {
		request := w.newCreateRequest(random, 0)
		request.IsPlaced, request.Count = true, 1
		labels := []string{"", cryptorand.Text()}
		if random.IntN(3) == 0 {
			slices.Reverse(labels)
		}
		request.KeyLabel = labels[0]
		created := w.sendUntilDefinite(ctx, random, request).Keys
		if len(created) == 0 {
			continue
		}
		w.storeKeys(created, true)
		request.Route, request.KeyLabel = newRequest(random, request.Op, 10).Route, labels[1]
		switch probe, draw := request, random.IntN(4); {
		case draw == 0 && request.NewOwner == nil && request.KeyLabel != "":
			probe.NewOwner, probe.Label, probe.ExpectedCode = w.owners[0].publicKey, "new label with another owner", "conflict"
			w.sendRequest(probe)
			continue
		case draw == 1:
			probe.Route, probe.RequestID, probe.KeyLabel = pickItem(random, routeJSON, routeAgent), "", ""
			probe.Label, probe.ExpectedCode = probeEmptyLabel, "invalid_argument"
			w.sendRequest(probe)
		}
		if repeated := w.sendUntilDefinite(ctx, random, request).Keys; len(repeated) > 0 {
			w.storeKeys(repeated, true)
			w.repeatCreation(random, event{Op: "find_key", Scheme: request.Scheme, Count: 1, KeyLabel: labels[0] + labels[1]})
		}
	}
}

// expectRefusedCreation repeats the labelled creation of a key whose deletion is pending or final, also with another
// credential. It omits JSON to a node, whose answer to a repetition may be its own older record.
func (w *workload) expectRefusedCreation(request event, expectedCode string) {
	request.Label, request.ExpectedCode = "creation of a deleted key", expectedCode
	for _, identity := range []*credential{w.admin, w.creator} {
		for _, request.Route = range []string{routeSDK, routeAgent, routeCLI} {
			w.expectWithin(ruleDeletion, "a repeated creation gets "+expectedCode, 2*recoveryTimeout,
				func() bool { return w.sendRequestAs(identity, request).Code == expectedCode })
		}
	}
}

// repeatCreation sends request over a new route: with the old profile, or a label with another credential and request ID.
func (w *workload) repeatCreation(random *rand.Rand, request event) event {
	route := newRequest(random, request.Op, 10)
	request.Route, request.Node = route.Route, route.Node
	switch draw := random.IntN(6); {
	case draw == 0:
		return w.sendWithOldProfile(request)
	case draw < 4 && request.KeyLabel != "":
		request.RequestID = cryptorand.Text()
		return w.sendRequestAs(w.creator, request)
	}
	return w.sendRequest(request)
}

// repeatAllCreations requires an answer to a repetition of each acknowledged creation. No fault may be active.
func (w *workload) repeatAllCreations(random *rand.Rand) {
	w.keyMutex.Lock()
	creations := slices.Clone(w.creations)
	w.keyMutex.Unlock()
	runWorkers(random, len(creations), func(random *rand.Rand, index int) {
		w.expectWithin(ruleCreation, "repetition of "+creations[index].RequestID, 10*time.Second,
			func() bool { return len(w.repeatCreation(random, creations[index]).Keys) > 0 })
	})
}

// addGroups grows the cluster under load, repeats all creations, and expects that the nodes also place
// the keys of clients with the old profile in the new groups. The command would start stopped nodes, so all must run.
func (w *workload) addGroups(random *rand.Rand) bool {
	log.Printf("growing to %d groups", groupCount)
	w.orderMutex.Lock()
	start := getTime()
	err := w.startCluster(groupCount)
	w.addEvent(event{Op: "add_groups", Start: start})
	w.orderMutex.Unlock()
	if err == nil {
		_, err = w.api.loadAddresses(w.directory)
	}
	if w.requireSuccess(err); err != nil {
		return false
	}
	w.repeatAllCreations(random)
	hasNewGroup := false
	for attemptCount := 0; attemptCount < 60 && !hasNewGroup; attemptCount++ {
		result := w.sendWithOldProfile(event{Op: "create_keys", Route: routeSDK, IsPlaced: true, Scheme: pickItem(random, schemes...), Count: 1})
		w.storeKeys(result.Keys, true)
		hasNewGroup = len(result.Keys) == 1 && getShardID(result.Keys[0].KeyID).group >= initialGroupCount
	}
	w.addEvent(event{Op: "expectation", Rule: rulePlacement, Label: "one of 60 keys is in a new group", Expected: "true", Observed: strconv.FormatBool(hasNewGroup)})
	return true
}
