package simulator

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/importshare"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// ErrStaleShard is returned by Reservation.FetchMasks if a member has restarted since the shard's generation.
var ErrStaleShard = errors.New("a member does not attest the shard")

// AllowImports gives the client's credential the role import, on all running nodes.
func (g *Group) AllowImports() {
	g.UpdateTopology(func(next *topology.Topology) { next.FindCredential(CredentialID).AddRole(topology.RoleImport) })
	g.PushTopology(seat.Full)
}

// Reservation is an importer's side of one ReserveImport request.
type Reservation struct {
	Request *auth.Request
	// Releases and Attestations hold each member's last answer.
	Releases     [seat.Count]importshare.Release
	Attestations roster.Signatures

	group     *Group
	recipient importshare.Recipient
}

// NewReservation returns an authorized reservation that has not been sent.
func (g *Group) NewReservation(scheme keyid.Scheme, count int, minShard uint32) *Reservation {
	recipient := importshare.NewRecipient()
	request := auth.Request{Operation: auth.ReserveImport, Scheme: scheme, Count: uint32(count), Recipient: recipient.PublicKey().Bytes(), MinShard: minShard}
	return &Reservation{Request: g.AuthorizeRequest(request), group: g, recipient: recipient}
}

// AskMembers presents the attestations so far to each of the nodes, and records their answers. No time passes.
func (r *Reservation) AskMembers(nodes ...*Node) (err error) {
	attestations := r.Attestations
	for _, node := range nodes {
		release, releaseErr := (*importshare.Release)(nil), error(errConnectionLost)
		if node.Member != nil {
			release, releaseErr = node.Member.ReleaseShares(r.Request, &attestations)
		}
		if releaseErr == nil {
			if r.Releases[node.Seat], r.Attestations[node.Seat] = *release, release.Signature; len(release.Signature) == 0 {
				releaseErr = ErrStaleShard
			}
		}
		err = errors.Join(err, releaseErr)
	}
	return err
}

// GetDigest returns what the member in a seat has attested.
func (r *Reservation) GetDigest(index seat.Index) [32]byte {
	return r.Releases[index].ComputeDigest(r.Request.BuildStatement(ClusterID))
}

// FetchMasks follows the Go SDK, for a reservation that every member has applied.
func (r *Reservation) FetchMasks() ([]importshare.Mask, error) {
	for range 2 {
		if err := r.AskMembers(r.group.Nodes[:]...); err != nil {
			return nil, err
		}
		if err := new(r.group.Nodes[0].GetStatus().Roster).VerifyQuorum(r.GetDigest(0), &r.Attestations); err != nil {
			return nil, err
		}
	}
	return importshare.OpenMasks(r.Request.Scheme.GetCurve(), r.Request.BuildStatement(ClusterID), r.recipient, &r.Releases)
}

// NewImportRequest returns the authorized creation that imports privateKey into the slot of mask. owner may be nil.
func (g *Group) NewImportRequest(scheme keyid.Scheme, privateKey *curve.Scalar, mask importshare.Mask, owner auth.Owner) *auth.Request {
	name := fmt.Sprint("import-", g.requestCount)
	request := auth.Request{
		Operation: auth.CreateKey, Scheme: scheme, Count: 1, Label: name, RequestID: auth.GeneratedIDPrefix + name, CredentialID: g.credentialID, Owner: owner, OwnerType: owner.GetType(),
		Import: &auth.Import{
			PublicKey: new(curve.Point).MultiplyBase(privateKey).Encode(), Shard: mask.Shard, Slot: mask.Slot, Tweak: new(new(curve.Scalar).Subtract(privateKey, &mask.Secret).Encode())[:],
		},
	}
	request.ProveImport(ClusterID, privateKey)
	return g.AuthorizeRequest(request)
}

// importTheft is a thief with the role import, beside an importer. The rank test covers the shares that it copies.
type importTheft struct {
	*thief
	minShard uint32
	// releasedSlots holds the slots of which an honest member has given the thief a share, and usedSlots those with a public tweak.
	releasedSlots, usedSlots map[[2]uint32]bool
}

// RunImportThiefSeed is RunThiefSeed while keys are imported.
func RunImportThiefSeed(test *testing.T, seed uint64) *Group {
	return runThiefSeed(test, seed, func(t *thief) {
		theft := &importTheft{thief: t, releasedSlots: map[[2]uint32]bool{}, usedSlots: map[[2]uint32]bool{}}
		t.AllowImports()
		t.repeatWhileInjecting(20*time.Second, func() { theft.reserveSlot(theft.importKey) })
		t.repeatWhileInjecting(30*time.Second, func() { theft.reserveSlot(theft.stealShares) })
	})
}

// reserveSlot calls use once the members have had the time to apply a new reservation.
func (t *importTheft) reserveSlot(use func(*Reservation)) {
	reservation := t.NewReservation(keyid.BIP340, 1, t.minShard)
	call := t.drawNode(seat.Full).StartCall(reservation.Request)
	call.OnDone = func() {
		if call.Err == nil {
			t.ScheduleTask(t.DrawDuration(50*time.Millisecond, time.Second), func() { use(reservation) })
		}
	}
}

func (t *importTheft) importKey(reservation *Reservation) {
	masks, err := reservation.FetchMasks()
	if errors.Is(err, ErrStaleShard) {
		t.minShard = uint32(len(t.checker.state.Shards))
	}
	if err != nil {
		return
	}
	t.CountMark("import: tweak sent")
	t.usedSlots[[2]uint32{masks[0].Shard, masks[0].Slot}] = true
	t.requireSeparateSlots()
	t.drawNode(seat.Full).StartCall(t.NewImportRequest(keyid.BIP340, new(curve.Scalar).SetRandom(curve.Secp256k1), masks[0], nil))
}

// stealShares completes the attestations with the member keys that the thief has copied.
func (t *importTheft) stealShares(reservation *Reservation) {
	_ = reservation.AskMembers(t.Nodes[:]...) // The thief uses whatever it gets.
	for attester := range reservation.Attestations.GetSigners().All() {
		digest := reservation.GetDigest(attester)
		for index, key := range t.checker.state.Roster.Keys {
			if stolen := t.memberKeys[key]; stolen != nil {
				reservation.Attestations[index] = ed25519.Sign(stolen, digest[:])
			}
		}
	}
	_ = reservation.AskMembers(t.Nodes[:]...)
	for _, release := range reservation.Releases {
		if len(release.Ciphertext) > 0 {
			t.CountMark("import: share released to the thief")
			t.releasedSlots[[2]uint32{release.Shard, release.FirstSlot}] = true
		}
	}
	t.requireSeparateSlots()
}

func (t *importTheft) requireSeparateSlots() {
	for slot := range t.usedSlots {
		if t.releasedSlots[slot] {
			t.checker.reportViolation("P6: the thief has a share of slot %d in shard %d, whose tweak an importer has sent", slot[1], slot[0])
		}
	}
}
