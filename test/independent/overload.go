package main

import (
	"context"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// overloadGroup has 720 callers request ECDSA signatures of one group for 4 s: with 7 members, and then with 4.
// The other clients continue. It reports whether the group recovered.
func (w *workload) overloadGroup(random *rand.Rand) bool {
	const callerCount, retryDelay = 720, 100 * time.Millisecond
	group := random.IntN(initialGroupCount)
	members := listMembers(group)
	log.Printf("group %d: overload", group)
	identity, err := w.addCredential("flood", "sign")
	if w.requireSuccess(err); err != nil {
		return false
	}
	defer w.closeCredential(identity)
	w.keyMutex.Lock()
	keys := slices.DeleteFunc(slices.Clone(w.stableKeys), func(key keyRecord) bool {
		return key.Scheme != "ecdsa-secp256k1" || getShardID(key.KeyID).group != group
	})
	w.keyMutex.Unlock()
	scenarioStart := getTime()
	for _, runningCount := range []int{groupSize, quorumSize} {
		w.killNodes(members[runningCount:]...)
		time.Sleep(settleTime)
		start := getTime()
		ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
		var callers sync.WaitGroup
		for range callerCount {
			callerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			callers.Go(func() {
				for ctx.Err() == nil {
					request := newSignRequest(callerRandom, pickItem(callerRandom, keys...), 0)
					request.Node = members[callerRandom.IntN(runningCount)]
					if w.sendRequestAs(identity, request).Code != "" {
						sleepFor(ctx, retryDelay)
					}
				}
			})
		}
		callers.Wait()
		cancel()
		w.addEvent(event{Op: "overload", Group: group, Start: start})
		time.Sleep(2 * overloadRecoveryTime)
		w.startNodes(members[runningCount:]...)
	}
	w.addEvent(event{Op: "scenario", Label: "overload", Group: group, Start: scenarioStart})
	return w.expectCurrent(members...)
}
