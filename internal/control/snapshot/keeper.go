package snapshot

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/chunkstore"
)

const (
	// A job runs at least every auditInterval. It rewrites missing files, and continues the scrub, which starts every scrubInterval.
	auditInterval = 5 * time.Second
	scrubInterval = time.Minute
	// offerLifetime is the time for which a snapshot stays on disk after it was named to a peer, and requestLifetime after a peer's request for it.
	offerLifetime   = 30 * time.Second
	requestLifetime = 5 * time.Minute
	// maxCandidateCount bounds the own snapshots that wait for votes, and maxVoteCount the votes per seat, which wait for a slow disk.
	maxCandidateCount = 4
	maxVoteCount      = 16
)

// Config holds the parameters of OpenKeeper.
type Config struct {
	Store  *grouplog.Store
	Chunks *chunkstore.Store
	Logger *slog.Logger
	// StartTask runs task in the background. Advance should be called soon after it has returned.
	StartTask func(task func())
	// SendVote signs a summary with the member's key in members, if it still has that, and sends the vote to all seats.
	SendVote func(summary Summary, members *roster.Roster)
}

// capture is a snapshot of this member. summary lacks its root until a job has written tree.
type capture struct {
	tree    *chunkstore.Tree
	summary Summary
	members roster.Roster
	// needsVote is true from a capture for signatures until this member has voted.
	needsVote bool
}

type pin struct {
	tree      *chunkstore.Tree
	expiresAt time.Duration
}

// Keeper stores the snapshots of one replica, collects their signatures, and deletes the chunks that none of them needs.
// It reports each disk error through Config.Store.
type Keeper struct {
	config  Config
	applier *migration.Applier
	writer  *writer
	// running is the job that the writer has, or nil. isJobNeeded is true if the next one should not wait for auditAt.
	running          *job
	isJobNeeded      bool
	auditAt, scrubAt time.Duration
	// requestedScrub is the next step of a pass that RequestScrub has asked for, or skipScrub if that is complete.
	requestedScrub scrubStep
	// writtenTrees are those of the last finished job. They include what the log store names, even if its last commit has failed.
	writtenTrees []*chunkstore.Tree

	// restart is the snapshot from which a restart replays the log. isRestartStored is false until the log store names it.
	restart         *capture
	isRestartStored bool
	// signed is the last snapshot with 4 signatures, or nil.
	signed *signedSnapshot
	links  linkChunks
	// queued waits for the writer. candidates are written, ascend by index, and wait for votes.
	queued     *capture
	candidates []*capture
	votes      [seat.Count][]*Vote
	hasNewVote bool

	offered   []pin
	requested [seat.Count]pin
}

// OpenKeeper takes over the snapshots of the log store. loaded must not have applied an entry yet. Nothing else may write to Config.Chunks until Close.
func OpenKeeper(config Config, loaded *Loaded) *Keeper {
	k := &Keeper{
		config: config, applier: loaded.Applier, isJobNeeded: true,
		writer: &writer{chunks: config.Chunks, logger: config.Logger, pointedChunks: map[string][]chunkstore.Ref{}, useCounts: map[[32]byte]int{}},
	}
	k.restart = k.describeCapture(loaded.Tree)
	k.restart.setRoot()
	var storedRoot chunkstore.Ref
	k.isRestartStored = config.Store.LoadRow(grouplog.TableSnapshots, rowRestartRoot, &storedRoot) && storedRoot == k.restart.summary.GetRoot()
	if signed, isFound := loadSignedRow(config.Store); isFound {
		if tree, err := k.readTree(signed.Summary.GetRoot(), loaded); errors.Is(err, chunkstore.ErrDamaged) {
			config.Logger.Warn("cannot read the signed snapshot; continuing with a later one", "error", err)
		} else if config.Store.RecordError(err); err == nil {
			k.setSigned(signed.Summary, signed.Signatures, tree)
		}
	}
	return k
}

// readTree holds in memory the chunks of a stored snapshot that loaded lacks.
func (k *Keeper) readTree(root chunkstore.Ref, loaded *Loaded) (*chunkstore.Tree, error) {
	if root == loaded.Tree.Root.GetRef() {
		return loaded.Tree, nil
	}
	readChunk, shared := loaded.readChunk, map[chunkstore.Ref]*chunkstore.Chunk{}
	if readChunk == nil {
		readChunk = k.config.Chunks.ReadChunk
	}
	for _, chunk := range loaded.Tree.Children {
		shared[chunk.GetRef()] = chunk
	}
	data, err := readChunk(root)
	if err != nil {
		return nil, err
	}
	tree := &chunkstore.Tree{Root: chunkstore.WrapBytes(data)}
	refs, err := migration.ListChunks(data)
	for _, ref := range refs {
		if shared[ref] == nil {
			if data, err = readChunk(ref); err != nil {
				return nil, err
			}
			shared[ref] = chunkstore.WrapBytes(data)
		}
		tree.Children = append(tree.Children, shared[ref])
	}
	return tree, err
}

func (k *Keeper) describeCapture(tree *chunkstore.Tree) *capture {
	state := k.applier.State
	return &capture{tree: tree, members: state.Roster, summary: Summary{Anchor: k.config.Store.GetAnchor(state.Index), RosterVersion: state.Roster.Version}}
}

func (c *capture) setRoot() {
	root := c.tree.Root.GetRef()
	c.summary.Hash, c.summary.Size = root.Hash, root.Size
}

func (k *Keeper) setSigned(summary Summary, signatures roster.Signatures, tree *chunkstore.Tree) {
	k.signed = &signedSnapshot{summary: summary, signatures: signatures, tree: tree, links: k.links.listChunks(k.config.Store, summary.RosterVersion)}
}

// CaptureState queues a snapshot of the present state, in place of an earlier one that still waits for the writer.
// It becomes the one for a restart. With needsVote, the member also votes for it.
func (k *Keeper) CaptureState(needsVote bool) {
	k.queued = k.describeCapture(k.applier.CaptureSnapshot())
	k.queued.needsVote = needsVote
}

// IsWriting reports whether a result of CaptureState is not yet on disk.
func (k *Keeper) IsWriting() bool {
	return k.queued != nil || k.running != nil && k.running.captured != nil
}

// ReceiveVote records a vote of any seat, also this member's. It is verified once 4 seats agree with a snapshot of this member.
func (k *Keeper) ReceiveVote(from seat.Index, vote *Vote) {
	if len(vote.Signature) != ed25519.SignatureSize {
		return
	}
	votes := append(slices.DeleteFunc(k.votes[from], func(known *Vote) bool { return known.Summary == vote.Summary }), vote)
	k.votes[from], k.hasNewVote = votes[max(0, len(votes)-maxVoteCount):], true
}

// Advance collects the writer's result, votes, stores a signed snapshot, and starts the next job. The member's shard
// files have the records through settledIndex. It votes for no later snapshot, which could not be used without the log.
func (k *Keeper) Advance(settledIndex uint64, now time.Duration) {
	if k.running != nil && k.running.isDone.Load() {
		k.finishJob()
	}
	for _, candidate := range k.candidates {
		if candidate.needsVote && candidate.summary.Anchor.Index <= settledIndex {
			candidate.needsVote = false
			k.config.SendVote(candidate.summary, &candidate.members)
		}
	}
	if k.hasNewVote {
		k.collectVotes()
	}
	if k.running == nil && (k.queued != nil || k.isJobNeeded || k.IsScrubRequested() || now >= k.auditAt) {
		k.startJob(now)
	}
}

func (k *Keeper) finishJob() {
	finished := k.running
	k.running = nil
	if k.config.Store.RecordError(finished.err); finished.err != nil {
		return
	}
	if k.writtenTrees = finished.trees; k.requestedScrub == continueScrub && finished.isScrubComplete {
		k.requestedScrub = skipScrub
	}
	if written := finished.captured; written != nil {
		written.setRoot()
		k.restart, k.isRestartStored = written, false
		if written.needsVote {
			k.candidates, k.hasNewVote = append(k.candidates[max(0, len(k.candidates)+1-maxCandidateCount):], written), true
		}
	}
	if !k.isRestartStored {
		putRestartRoot(k.config.Store, k.restart.summary.GetRoot())
		k.isRestartStored = true
	}
}

func (k *Keeper) collectVotes() {
	k.hasNewVote = false
	for i, candidate := range slices.Backward(k.candidates) {
		if signatures := k.gatherSignatures(candidate); signatures.GetSigners().GetSize() == seat.Threshold {
			k.setSigned(candidate.summary, signatures, candidate.tree)
			k.config.Store.PutRow(grouplog.TableSnapshots, rowSigned, codec.Marshal(Describe(candidate.summary, signatures)))
			k.candidates, k.isJobNeeded = slices.Clone(k.candidates[i+1:]), true
			return
		}
	}
}

// gatherSignatures returns up to 4 valid signatures. It verifies none until 4 seats have voted, and deletes each invalid vote.
func (k *Keeper) gatherSignatures(candidate *capture) (signatures roster.Signatures) {
	findVote := func(voter seat.Index) int {
		return slices.IndexFunc(k.votes[voter], func(vote *Vote) bool { return vote.Summary == candidate.summary })
	}
	voters := seat.Full.Filter(func(voter seat.Index) bool { return findVote(voter) >= 0 })
	if voters.GetSize() < seat.Threshold {
		return signatures
	}
	digest := candidate.summary.ComputeDigest(k.applier.State.Scope)
	for voter := range voters.All() {
		i := findVote(voter)
		if signature := k.votes[voter][i].Signature; !candidate.members.Keys[voter].Verify(digest, signature) {
			k.votes[voter] = slices.Delete(k.votes[voter], i, i+1)
		} else if signatures[voter] = signature; signatures.GetSigners().GetSize() == seat.Threshold {
			break
		}
	}
	return signatures
}

func (k *Keeper) listTrees() []*chunkstore.Tree {
	trees := []*chunkstore.Tree{k.restart.tree}
	addTree := func(tree *chunkstore.Tree) {
		if tree != nil && !slices.Contains(trees, tree) {
			trees = append(trees, tree)
		}
	}
	if k.signed != nil {
		addTree(k.signed.tree)
	}
	for _, candidate := range k.candidates {
		addTree(candidate.tree)
	}
	for _, pinned := range slices.Concat(k.offered, k.requested[:]) {
		addTree(pinned.tree)
	}
	return trees
}

func (k *Keeper) startJob(now time.Duration) {
	k.offered = slices.DeleteFunc(k.offered, func(pinned pin) bool { return now >= pinned.expiresAt })
	for i, pinned := range k.requested {
		if now >= pinned.expiresAt {
			k.requested[i] = pin{}
		}
	}
	// Garbage is what no durable row names. Another directory at the store's path must not lose its chunks.
	store := k.config.Store
	if store.Sync() == nil {
		store.RecordError(store.CheckLinked())
	}
	if store.HasFailed() {
		return
	}
	next := &job{Copy: Copy{trees: k.listTrees(), signed: k.signed}, scrub: k.selectScrubStep(now)}
	if next.captured, k.queued = k.queued, nil; next.captured != nil {
		next.trees = append(next.trees, next.captured.tree)
	}
	k.running, k.isJobNeeded = next, false
	k.config.StartTask(func() { k.writer.runJob(next) })
}

func (k *Keeper) selectScrubStep(now time.Duration) scrubStep {
	// The first job follows a load or a download, which has just read every chunk.
	if k.auditAt == 0 {
		k.scrubAt = now + scrubInterval
	}
	switch step, isAuditDue := k.requestedScrub, deadline.AdvanceIfDue(&k.auditAt, now, auditInterval); {
	case step != skipScrub:
		k.requestedScrub = continueScrub
		return step
	case !isAuditDue:
		return skipScrub
	case deadline.AdvanceIfDue(&k.scrubAt, now, scrubInterval):
		return startScrub
	}
	return continueScrub
}

// RequestScrub starts to read all chunks from the device, without a pause, and to rewrite the damaged ones.
func (k *Keeper) RequestScrub() { k.requestedScrub = restartScrub }

// IsScrubRequested reports whether the pass of the last RequestScrub is incomplete.
func (k *Keeper) IsScrubRequested() bool { return k.requestedScrub != skipScrub }

// Close returns once no background task uses the chunk store. Only GetCopy may follow it.
func (k *Keeper) Close() { k.writer.cancelJobs() }

// GetCopy returns the snapshots that the log store and the pointer file may name.
func (k *Keeper) GetCopy() *Copy {
	return &Copy{trees: slices.Concat(k.writtenTrees, k.listTrees()), signed: k.signed}
}

// GetSignedSummary returns the summary of the last signed snapshot, or zero. No entry after it may be compacted.
func (k *Keeper) GetSignedSummary() Summary {
	if k.signed == nil {
		return Summary{}
	}
	return k.signed.summary
}

// GetRestartIndex returns the index of the last stored snapshot.
func (k *Keeper) GetRestartIndex() uint64 { return k.restart.summary.Anchor.Index }

// OfferSigned describes the last signed snapshot, which must exist, and keeps its chunks for offerLifetime.
func (k *Keeper) OfferSigned(now time.Duration) *Description {
	k.pinOffer(k.signed.tree, now)
	return Describe(k.signed.summary, k.signed.signatures)
}

// OfferUnsigned is OfferSigned for the last stored snapshot, without signatures.
func (k *Keeper) OfferUnsigned(now time.Duration) *Description {
	k.pinOffer(k.restart.tree, now)
	return Describe(k.restart.summary, roster.Signatures{})
}

func (k *Keeper) pinOffer(tree *chunkstore.Tree, now time.Duration) {
	k.offered = append(slices.DeleteFunc(k.offered, func(pinned pin) bool { return pinned.tree == tree }), pin{tree, now + offerLifetime})
}

// PinRequested keeps the chunks of the snapshot that a peer downloads, if this member has it, in place of that peer's previous one.
func (k *Keeper) PinRequested(peer seat.Index, rootHash [32]byte, now time.Duration) {
	for _, tree := range k.listTrees() {
		if tree.Root.GetRef().Hash == rootHash {
			k.requested[peer] = pin{tree, now + requestLifetime}
		}
	}
}
