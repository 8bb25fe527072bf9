package scenario

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/control/proposal"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/possession"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/testing/simulator"
)

// fieldLengths descends, and has each length at which a field's limit lies.
var fieldLengths = []int{4096, 1024, 819, 128, 72, 65, 64, 33, 32, 16, 6, 5, 4, 1}

// valueGenerator sets the fields of any struct, so it also covers a field that is added later.
type valueGenerator struct {
	*rand.Rand
	// alphabet has the bytes of all strings. An empty one stands for any byte.
	alphabet string
}

func (g valueGenerator) drawBytes(length int) []byte {
	data := make([]byte, length)
	for i := range data {
		if data[i] = byte(g.Uint32()); g.alphabet != "" {
			data[i] = g.alphabet[int(data[i])%len(g.alphabet)]
		}
	}
	return data
}

// extendFields gives each field of value the largest content for which isValid holds, but never a shorter one.
func (g valueGenerator) extendFields(value reflect.Value, isValid func() bool) {
	trySet := func(next reflect.Value) bool {
		previous := reflect.New(value.Type()).Elem()
		previous.Set(value)
		if value.Set(next.Convert(value.Type())); isValid() {
			return true
		}
		value.Set(previous)
		return false
	}
	switch kind := value.Kind(); {
	case !value.CanSet():
	case kind == reflect.Struct:
		for _, i := range g.Perm(value.NumField()) {
			g.extendFields(value.Field(i), isValid)
		}
	case kind == reflect.Pointer && (!value.IsNil() || trySet(reflect.New(value.Type().Elem()))):
		g.extendFields(value.Elem(), isValid)
	case kind == reflect.Bool:
		trySet(reflect.ValueOf(true))
	case value.CanUint() || value.CanInt():
		_ = trySet(reflect.ValueOf(g.Uint64())) || trySet(reflect.ValueOf(auth.MaxCreateCount))
	case kind == reflect.String || kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		for _, length := range fieldLengths {
			if length < value.Len() || trySet(reflect.ValueOf(g.drawBytes(length))) {
				break
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for _, length := range fieldLengths[len(fieldLengths)-5:] {
			if kind == reflect.Array || length < value.Len() || trySet(reflect.MakeSlice(value.Type(), length, length)) {
				break
			}
		}
		for i := range value.Len() {
			g.extendFields(value.Index(i), isValid)
		}
	}
}

func buildLargestOwner(t *testing.T, hasRecoveryOwner bool) auth.Owner {
	var signers [][]byte
	for i := range byte(auth.MaxOwnerCount + 1) {
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{i + 1}, 32))
		require.NoError(t, err)
		domain := strings.Repeat("a", 60) + "." + strings.Repeat("b", 13) + ".com"
		signer, err := auth.NewOwner(auth.Passkey{PublicKey: &key.PublicKey, RelyingPartyID: domain, Origin: "https://" + domain})
		require.NoError(t, err)
		signers = append(signers, signer)
	}
	set := auth.OwnerSet{Owners: signers[1:]}
	if hasRecoveryOwner {
		set.RecoveryOwner, set.RecoveryDelay = signers[0], auth.MaxDeletionDelay
	}
	owner, err := set.Encode()
	require.NoError(t, err)
	return owner
}

// listSmallestChanges returns a valid request of each operation that the log decides, and an import.
func listSmallestChanges(t *testing.T, id keyid.ID) (changes []auth.Request) {
	owner := buildLargestOwner(t, true)
	templates := []auth.Request{
		{KeyID: id}, {KeyID: id, Owner: owner}, {KeyID: id, Owner: buildLargestOwner(t, false)},
		{KeyID: id, DeletionDelayMS: auth.MaxDeletionDelay.Milliseconds()},
		{Scheme: keyid.Ed25519, Count: 1, Owner: owner}, {Scheme: keyid.Ed25519, Count: 1, Recipient: make([]byte, 32)},
		{Scheme: keyid.BIP340, Count: 1, Owner: owner, Label: "a", Import: &auth.Import{
			PublicKey: make([]byte, 33), Tweak: make([]byte, curve.ScalarSize), Proof: make([]byte, possession.GetProofSize(curve.Secp256k1)),
		}},
	}
	for operation := auth.CreateKey; operation.IsValid(); operation++ {
		count := len(changes)
		for _, request := range templates {
			if request.Operation, request.RequestID, request.CredentialID = operation, "a", "a"; operation.IsChange() && request.Validate() == nil {
				changes = append(changes, request)
			}
		}
		require.Equal(t, operation.IsChange(), len(changes) > count, "%v needs a template", operation)
	}
	return changes
}

// drawLargestRequest leaves the fields that only nodes set to the caller.
func (g valueGenerator) drawLargestRequest(template auth.Request) *auth.Request {
	request := template
	if template.Import != nil {
		request.Import = new(*template.Import)
	}
	g.extendFields(reflect.ValueOf(&request).Elem(), func() bool {
		return request.Validate() == nil && request.Operation == template.Operation && request.KeyID == template.KeyID && !request.FindOnly &&
			request.Route == nil && request.Endorsement == nil && request.EndorsementPath == nil && request.StepOptions == auth.StepOptions{}
	})
	return &request
}

var alphabets = []string{",", "{", `"\,{[`, "a", "\x00", "\x80\x9f\xbf\xff", ""}

func TestLargestValidRequestsFitTheLeadersQueue(t *testing.T) {
	for seed, alphabet := range alphabets {
		g := valueGenerator{rand.New(rand.NewPCG(uint64(seed), 0)), alphabet}
		for _, template := range listSmallestChanges(t, keyid.ID{Scheme: keyid.Ed25519}) {
			request := g.drawLargestRequest(template)
			request.Route, request.Endorsement, request.EndorsementPath = &auth.Route{}, &roster.Signatures{}, make([][32]byte, 6)
			for _, part := range []any{request.Route, &request.StepOptions} {
				g.extendFields(reflect.ValueOf(part).Elem(), func() bool { return true })
			}
			for i := range seat.Count {
				request.Endorsement[i] = make([]byte, ed25519.SignatureSize)
			}
			require.True(t, proposal.FitsQueue(&groupstate.Command{Request: request}), "%v with the alphabet %q", request.Operation, alphabet)
		}
	}
}

// Each seed floods the leader of exactly 4 members with the largest requests, and pads the members' rotations with arbitrary fields.
func TestFollowersAcceptEveryEntryOfAnHonestLeader(t *testing.T) {
	for seed, alphabet := range alphabets {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			g := valueGenerator{rand.New(rand.NewPCG(uint64(seed), 0)), alphabet}
			c := startCluster(t, pacedSettings)
			c.DisableChecker()
			leader, followers := c.GetLeader(), c.listFollowers()
			killNodes(followers[3:]...)
			c.AdvanceTime(3 * time.Second)
			before, largestSize := leader.GetStatus(), 0
			c.interceptMessages(func(_ *simulator.Packet, message *member.Message) bool {
				if command := message.Command; command != nil && command.Rotation != nil {
					g.padRotation(command)
				}
				if message.Log != nil && message.Log.Raft != nil {
					for _, entry := range message.Log.Raft.Entries {
						largestSize = max(largestSize, len(entry.Data))
					}
				}
				return true
			})
			for _, template := range listSmallestChanges(t, c.keyID) {
				largest := g.drawLargestRequest(template)
				count := 4
				if template.Operation == auth.StartRecovery {
					count = groupstate.MaxCommandCount + 100
				}
				for range count {
					request := *largest
					request.Group, request.HomeGroup, request.RequestID = 0, nil, fmt.Sprintf("%0128d", g.Uint64())
					signed := c.AuthorizeRequest(request)
					signed.SignWithOwnerSignatures(c.Topology.ClusterID, c.CredentialKey)
					leader.StartCall(signed)
				}
			}
			c.AdvanceTime(pacedCycle)
			followers[0].RequireCall(c.newRefreshRequest())
			require.Greater(t, largestSize, grouplog.MaxEntrySize*3/4)
			require.Greater(t, leader.GetStatus().Roster.Version, before.Roster.Version)
			require.Equal(t, before.Term, leader.GetStatus().Term)
			for _, follower := range followers[:3] {
				require.Zero(t, follower.GetStatus().Counters.RejectedMessages)
			}
		})
	}
}

// padRotation sets the fields of every other kind of command, as far as a leader queues the result as a rotation.
func (g valueGenerator) padRotation(command *groupstate.Command) {
	rotation := command.Rotation
	command.Rotation = nil
	g.extendFields(reflect.ValueOf(command).Elem(), func() bool {
		padded := *command
		padded.Rotation = rotation
		return command.Rotation == nil && command.Request == nil && command.Rejoin == nil &&
			len(command.Topology)+len(command.Candidate)+len(command.Tick) == 0 && proposal.FitsQueue(&padded)
	})
	command.Rotation = rotation
}
