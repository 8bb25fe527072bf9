package placement_test

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/testing/apitest"
)

var seedCount = flag.Int("seed-count", 3, "number of seeds of the test against the sequential model")

// A history has names of its own, and rounds of concurrent calls.
const (
	historyCount = 6
	roundCount   = 4
	roundSize    = 3
	callCount    = roundCount * roundSize
)

// modelCall is a creation or a lookup, with its answer. A group of 0 is none.
type modelCall struct {
	credential, requestID, label string
	scheme                       client.Scheme
	group                        int
	// owner is the name of the owner's key, or empty.
	owner    string
	isLookup bool

	err        error
	keyID      keyid.ID
	code       client.Code
	isRejected bool
}

// isUnknown reports a refusal without an outcome, after which the call may take effect at any time.
func (c *modelCall) isUnknown() bool {
	return !c.isRejected && slices.Contains([]client.Code{client.CodeNoQuorum, client.CodeUnavailable, client.CodeOverloaded}, c.code)
}

// modelState is indexed by call. A key is 1 plus the index of the call that created it.
type modelState struct {
	isDone [callCount]bool
	// keys holds the key that each creation gave to its names, or 0.
	keys [callCount]int
	// keyIDs holds the ID of each key that an answer has shown.
	keyIDs [callCount + 1]keyid.ID
}

type history [callCount]modelCall

// predictAnswer is the sequential model. It returns the key or the error code of a call.
func (h *history) predictAnswer(state *modelState, index int) (key int, code client.Code) {
	call := &h[index]
	if role := map[bool]string{true: "read", false: "create"}[call.isLookup]; call.credential != apitest.CredentialID && call.credential != role {
		return 0, client.CodePermissionDenied
	}
	for i, earlier := range h {
		isSameLabel := call.label != "" && earlier.label == call.label && earlier.scheme == call.scheme
		isSameID := call.requestID != "" && earlier.requestID == call.requestID && earlier.credential == call.credential
		if state.keys[i] == 0 || !isSameLabel && !isSameID {
			continue
		}
		hasOtherLabel := earlier.label != "" && call.label != "" && earlier.label != call.label
		if !call.isLookup && (key != 0 && key != state.keys[i] || earlier.scheme != call.scheme || earlier.owner != call.owner || hasOtherLabel) {
			return 0, client.CodeConflict
		}
		key = state.keys[i]
	}
	switch id := state.keyIDs[key]; {
	case key != 0 && call.group != 0 && (id.IsZero() && call.code == client.CodeConflict || !id.IsZero() && int(id.Group) != call.group):
		return 0, client.CodeConflict
	case key != 0:
		return key, ""
	case call.isLookup:
		return 0, client.CodeKeyNotFound
	case call.group == fullGroup:
		return 0, client.CodeNoCapacity
	}
	return index + 1, ""
}

// applyCall reports whether the call's answer is the model's.
func (h *history) applyCall(state *modelState, index int) bool {
	call := &h[index]
	key, code := h.predictAnswer(state, index)
	if !call.isLookup {
		state.keys[index] = key
	}
	if call.isUnknown() || code != "" || call.code != "" {
		return call.isUnknown() || code == call.code && call.isRejected == (code != client.CodePermissionDenied)
	}
	if state.keyIDs[key].IsZero() && !slices.Contains(state.keyIDs[:], call.keyID) {
		state.keyIDs[key] = call.keyID
	}
	return state.keyIDs[key] == call.keyID && (call.group == 0 || call.group == int(call.keyID.Group))
}

// isLinearizable reports whether some order of the remaining calls explains their answers.
func (h *history) isLinearizable(state modelState) bool {
	first := 0
	for first < callCount && (state.isDone[first] || h[first].isUnknown()) {
		first++
	}
	if first == callCount {
		return true
	}
	for index := range (first/roundSize + 1) * roundSize {
		next := state
		next.isDone[index] = true
		if !state.isDone[index] && h.applyCall(&next, index) && h.isLinearizable(next) {
			return true
		}
	}
	return false
}

func pickValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func generateCall(random *rand.Rand, prefix, owner string) modelCall {
	call := modelCall{scheme: pickValue(random, client.Ed25519, client.Ed25519, client.Ed25519, client.BIP340), isLookup: random.IntN(5) == 0}
	if call.isLookup {
		call.credential, call.label = pickValue(random, apitest.CredentialID, "read", "read", "sign"), pickValue(random, prefix+"a", prefix+"b")
		return call
	}
	call.credential = pickValue(random, apitest.CredentialID, apitest.CredentialID, apitest.CredentialID, apitest.CredentialID, "create", "create", "read")
	call.label, call.requestID = pickValue(random, "", prefix+"a", prefix+"b"), pickValue(random, prefix+"a", prefix+"b", prefix+"c")
	if call.label != "" && random.IntN(4) == 0 {
		call.requestID = ""
	}
	if random.IntN(5) == 0 {
		call.owner = owner
	}
	call.group = pickValue(random, 0, 0, 0, 0, 1, fullGroup)
	return call
}

func (c *logCluster) sendCall(sdk *client.Client, call *modelCall) {
	options := client.CreateOptions{RequestID: call.requestID, Label: call.label}
	if call.owner != "" {
		options.Owner, options.OwnerType = apitest.DeriveKey(call.owner).Public().(ed25519.PublicKey), client.OwnerEd25519
	}
	if call.group != 0 {
		options.Group = &call.group
	}
	var key *client.Key
	var err error
	if call.isLookup {
		key, err = sdk.FindKey(c.t.Context(), call.scheme, call.label)
	} else {
		key, err = sdk.CreateKey(c.t.Context(), call.scheme, options)
	}
	if err == nil {
		call.keyID, err = keyid.Parse(key.ID)
	}
	if err != nil {
		call.err, call.code, call.isRejected = err, client.GetErrorCode(err), client.IsRejected(err)
	}
}

func TestConcurrentCreationsAndLookupsMatchTheSequentialModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c, random := startLogCluster(t), rand.New(rand.NewPCG(seed, 0))
			for historyIndex := range historyCount {
				var calls history
				for round := range roundCount {
					hasOutage := historyIndex == historyCount-1 && round == 1
					if hasOutage {
						c.setGroupNetwork(1, apitest.Refusing)
					}
					var running sync.WaitGroup
					for index := round * roundSize; index < (round+1)*roundSize; index++ {
						call := &calls[index]
						*call = generateCall(random, fmt.Sprint(seed, "-", historyIndex, "-"), fmt.Sprint("owner-", index%2))
						sdk := c.clients[call.credential]
						if hasOutage {
							sdk = c.openClient(call.credential, client.Options{})
						}
						running.Go(func() { c.sendCall(sdk, call) })
					}
					running.Wait()
					for _, call := range calls[round*roundSize:][:roundSize] {
						if call.isUnknown() && (!hasOutage || call.code == client.CodeOverloaded) {
							assert.NoError(t, call.err, "round %d of history %d", round, historyIndex)
						} else if call.code == client.CodeNoCapacity && call.group != fullGroup {
							// A group that reports its capacity late gets no key, which the model cannot explain.
							require.NoError(t, call.err, "round %d of history %d", round, historyIndex)
						}
					}
					if hasOutage {
						c.setGroupNetwork(1, apitest.Connected)
					}
				}
				require.True(t, calls.isLinearizable(modelState{}), "no order explains history %d: %+v", historyIndex, calls)
			}
		})
	}
}
