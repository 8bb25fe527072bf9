// Package snapshot keeps a member's snapshots of the public state as trees of chunks, and has 4 members sign them.
//
// Start with Keeper. It is passive, and leaves the encoding, hashing and writing of chunks to one background task.
// The log store names the snapshot for a restart and the signed one (rows.go). A pointer file beside the chunks
// names the signed one too, so that the key records outlast the log (pointer.go).
package snapshot

import (
	"encoding/hex"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

// Summary identifies a snapshot.
type Summary struct {
	_ struct{} `cbor:",toarray"`
	// Nonce is zero, except in a stored summary that was signed for a rejoin before format 5.
	Nonce         [16]byte
	Anchor        grouplog.Anchor
	RosterVersion uint64
	// Size and Hash are those of the root chunk.
	Size uint64
	Hash [32]byte
}

// GetRoot returns the Ref of the root chunk.
func (s Summary) GetRoot() chunkstore.Ref { return chunkstore.Ref{Hash: s.Hash, Size: s.Size} }

// ComputeDigest returns the value to sign.
func (s Summary) ComputeDigest(scope roster.Scope) [32]byte {
	return codec.ComputeDigest("snapshot", scope, s)
}

// GetStateID returns the name of the snapshot in an operator's order.
func (s Summary) GetStateID(scope roster.Scope) topology.StateID {
	digest := s.ComputeDigest(scope)
	return topology.StateID{Index: s.Anchor.Index, Digest: hex.EncodeToString(digest[:])}
}

// Vote is one member's signature of a snapshot that it has stored.
type Vote struct {
	_         struct{} `cbor:",toarray"`
	Summary   Summary
	Signature []byte
}

// Description identifies a state as a snapshot and the certified entries after it.
type Description struct {
	_       struct{} `cbor:",toarray"`
	Summary Summary
	// Signatures of Summary are empty if the member has no signed snapshot that its checkpoint can verify.
	Signatures roster.Signatures
	// Head is the last entry. Certificate is its certificate, or nil if it is the snapshot's entry.
	Head              grouplog.Anchor
	HeadRosterVersion uint64
	Certificate       *roster.Certificate
}

// Describe returns the description of a snapshot without later entries.
func Describe(summary Summary, signatures roster.Signatures) *Description {
	return &Description{Summary: summary, Signatures: signatures, Head: summary.Anchor, HeadRosterVersion: summary.RosterVersion}
}

// ExtendToLog returns a copy whose head is the store's last certified entry, after which the roster has headRosterVersion.
func (d Description) ExtendToLog(store *grouplog.Store, headRosterVersion uint64) *Description {
	index := store.GetCertifiedIndex()
	d.Head, d.HeadRosterVersion, d.Certificate = store.GetAnchor(index), headRosterVersion, store.GetCertificate(index)
	return &d
}

// IsSigned reports whether the description claims signatures. It does not verify them.
func (d *Description) IsSigned() bool { return d.Signatures.GetSigners() != 0 }

// GetStateID omits a signed snapshot, because members with the same log may have different ones.
func (d *Description) GetStateID(scope roster.Scope) topology.StateID {
	if d.IsSigned() {
		return Summary{Anchor: d.Head}.GetStateID(scope)
	}
	return d.Summary.GetStateID(scope)
}

// verifyChain is VerifySignatures under the rosters to which the untrusted links lead from checkpoint.
func (d *Description) verifyChain(scope roster.Scope, checkpoint roster.Roster, links []roster.Link, recoveries []roster.KeyRecovery) error {
	if _, err := checkpoint.FollowChain(scope, links, recoveries...); err != nil {
		return err
	}
	rosters := []roster.Roster{checkpoint}
	for _, link := range links {
		rosters = append(rosters, link.Roster)
	}
	return d.VerifySignatures(scope, rosters, recoveries)
}

// VerifySignatures checks the snapshot's signatures and the head's certificate. rosters is a verified chain.
func (d *Description) VerifySignatures(scope roster.Scope, rosters []roster.Roster, recoveries []roster.KeyRecovery) error {
	first := d.Summary.RosterVersion - rosters[0].Version
	if first >= uint64(len(rosters)) || !d.IsSigned() {
		return fmt.Errorf("no snapshot is signed by a roster that follows from the checkpoint, version %d", rosters[0].Version)
	}
	if err := rosters[first].VerifyQuorum(d.Summary.ComputeDigest(scope), &d.Signatures); err != nil || d.Head == d.Summary.Anchor {
		return err
	}
	if c := d.Certificate; c != nil && d.Head.Index > d.Summary.Anchor.Index && c.Position.Index == d.Head.Index && c.Position.LogHash == d.Head.Hash {
		// An entry that changes the roster is certified by the previous one.
		signers := rosters[first]
		for _, after := range rosters[first:] {
			isSigner := func(members roster.Roster) bool {
				return members.VerifyCertificate(scope, c, recoveries) == nil
			}
			if after.ComputeDigest() == c.Position.RosterDigest && (isSigner(after) || isSigner(signers)) {
				return nil
			}
			signers = after
		}
	}
	return fmt.Errorf("the entry at index %d has no valid certificate", d.Head.Index)
}
