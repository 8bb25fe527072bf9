package rejoin

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// SnapshotRow is the row of grouplog.TableLocal with the snapshot from which a restart replays the log.
const SnapshotRow = 0

// The rows of grouplog.TableSignedSnapshot.
const (
	rowDescription = iota
	// rowData is empty while SnapshotRow holds the signed snapshot.
	rowData
)

var errOtherBranch = errors.New("the log does not continue the signed snapshot")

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

func describeSnapshot(summary Summary, signatures roster.Signatures) *Description {
	return &Description{Summary: summary, Signatures: signatures, Head: summary.Anchor, HeadRosterVersion: summary.RosterVersion}
}

// IsSigned reports whether the description claims signatures. It does not verify them.
func (d *Description) IsSigned() bool { return d.Signatures.GetSigners() != 0 }

// getStateID omits a signed snapshot, because members with the same log may have different ones.
func (d *Description) getStateID(scope roster.Scope) topology.StateID {
	if d.IsSigned() {
		return Summary{Anchor: d.Head}.GetStateID(scope)
	}
	return d.Summary.GetStateID(scope)
}

// verifySignatures checks the snapshot's signatures and the head's certificate. rosters is a verified chain.
func (d *Description) verifySignatures(scope roster.Scope, rosters []roster.Roster, recoveries []roster.KeyRecovery) error {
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

// collectSignatures returns the valid signatures of summary, if they are a quorum.
func collectSignatures(offers *[seat.Count]*Offer, summary Summary, scope roster.Scope, members *roster.Roster) *Description {
	matching := seat.Full.Filter(func(i seat.Index) bool { return offers[i] != nil && offers[i].Summary == summary })
	if matching.GetSize() < seat.Threshold {
		return nil
	}
	var signatures roster.Signatures
	for i := range matching.All() {
		if members.Keys[i].Verify(summary.ComputeDigest(scope), offers[i].Signature) {
			signatures[i] = offers[i].Signature
		}
	}
	if signatures.GetSigners().GetSize() < seat.Threshold {
		return nil
	}
	return describeSnapshot(summary, signatures)
}

// LoadSignedSummary returns the summary of the store's signed snapshot, or zero. No entry after it may be compacted.
func LoadSignedSummary(store *grouplog.Store) Summary { return describeLog(store).Summary }

// describeLog describes the certified log, except for HeadRosterVersion.
func describeLog(store *grouplog.Store) *Description {
	var d Description
	store.LoadRow(grouplog.TableSignedSnapshot, rowDescription, &d)
	index := store.GetCertifiedIndex()
	d.Head, d.Certificate = store.GetAnchor(index), store.GetCertificate(index)
	return &d
}

func loadSignedSnapshot(store *grouplog.Store) []byte {
	if data := store.GetRow(grouplog.TableSignedSnapshot, rowData); data != nil {
		return data
	}
	return store.GetRow(grouplog.TableLocal, SnapshotRow)
}

func storeSignedSnapshot(store *grouplog.Store, d *Description, data []byte) {
	store.PutRow(grouplog.TableSignedSnapshot, rowDescription, codec.Marshal(describeSnapshot(d.Summary, d.Signatures)))
	store.PutRow(grouplog.TableSignedSnapshot, rowData, nil)
	store.PutRow(grouplog.TableLocal, SnapshotRow, data)
}

// StoreUnsignedSnapshot replaces the snapshot for restarts, and keeps the signed one.
func StoreUnsignedSnapshot(store *grouplog.Store, data []byte) {
	if LoadSignedSummary(store).Size != 0 && store.GetRow(grouplog.TableSignedSnapshot, rowData) == nil {
		store.PutRow(grouplog.TableSignedSnapshot, rowData, store.GetRow(grouplog.TableLocal, SnapshotRow))
	}
	store.PutRow(grouplog.TableLocal, SnapshotRow, data)
}

// VerifyStore returns the signed snapshot of an untrusted store, if its certified log continues it.
func VerifyStore(store *grouplog.Store, scope roster.Scope, checkpoint roster.Roster, recoveries ...roster.KeyRecovery) ([]byte, error) {
	rosters := []roster.Roster{checkpoint}
	links := store.ListRosterLinks(checkpoint.Version, math.MaxInt)
	if _, err := checkpoint.FollowChain(scope, links, recoveries...); err != nil {
		return nil, err
	}
	for _, link := range links {
		rosters = append(rosters, link.Roster)
	}
	d, data := describeLog(store), loadSignedSnapshot(store)
	if err := d.verifySignatures(scope, rosters, recoveries); err != nil {
		return nil, err
	}
	if !store.ContainsAnchor(d.Summary.Anchor) || sha256.Sum256(data) != d.Summary.Hash {
		return nil, errOtherBranch
	}
	return data, nil
}
