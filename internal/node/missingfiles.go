package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/eventloop"
	"github.com/dilmun-keyvault/dilmun/internal/control/member"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/storage/kv"
	"github.com/dilmun-keyvault/dilmun/internal/storage/nodestore"
)

// This file has the rule for files that are no longer at their paths; see docs/storage.md#missing-files.
// It runs on the driver's goroutine, or after that has ended.

const (
	// maxProofAge tolerates one unanswered query. Each attempt to reopen the stores sends one.
	maxProofAge = 2 * eventloop.ReopenInterval
	// finalProofTimeout bounds the wait for a proof at a stop.
	finalProofTimeout = 3 * time.Second
)

var (
	errMissingFiles   = errors.New("the node's files are not at their paths")
	errUnfinishedCopy = errors.New("the files that are there now may still be being copied")
)

// suspension lasts from the loss of the files until the node opens its stores again.
type suspension struct {
	survey    *member.HolderSurvey
	startedAt time.Duration
	// proofAge is the age from which a proof no longer counts.
	proofAge time.Duration
}

// resolveMissingFiles returns nil if the node may open the stores at their paths. No rescue copy exists then, or n.files is nil.
func (n *node) resolveMissingFiles() error {
	n.driver.rescueError = nil
	loss := n.files.RepairFiles()
	switch cause := n.files.CheckPaths(); {
	// A repair that fails changes the files at each attempt, which must not count as a copy.
	case cause == nil && loss.GetError() == nil && n.files.IsLogBeingOverwritten(systemClock{}.GetUptime()):
		return fmt.Errorf("%w: %w", kv.ErrOverwritten, errUnfinishedCopy)
	case cause == nil:
		if err := n.files.EraseRedundantCopy(loss); err != nil {
			return err
		}
	case n.files.HasFilesAtPaths() && !n.mustAwaitLog():
		if !n.files.IsCopyFinished(systemClock{}.GetUptime()) {
			return fmt.Errorf("%w: %w", errMissingFiles, errors.Join(errUnfinishedCopy, cause, n.holdMissingFiles(loss)))
		}
		// The operator has put other files there, so the node continues as at a start.
		err := n.files.WriteRescueCopy(loss)
		if err == nil {
			n.closeFiles()
			break
		} else if !n.canDiscardFiles(loss) {
			n.queryHolders()
			n.driver.rescueError = err
			return fmt.Errorf("%w: %w", errMissingFiles, errors.Join(cause, err))
		}
		fallthrough
	case n.canDiscardFiles(loss):
		if err := n.files.EraseRescueCopy(); err != nil {
			return err
		}
		// The files may have been moved, and now become outdated. A member that has done this gives no proof, so at most 3 do it.
		n.logger.Warn("4 peers hold every shard, so the node continues without its missing files; if they were moved, they become outdated", "cause", cause)
		n.hasDiscardedFiles = true
		n.files.ReleaseData()
	default:
		if n.files.HasFilesAtPaths() {
			cause = errors.Join(errUnfinishedCopy, cause)
		}
		return fmt.Errorf("%w: %w", errMissingFiles, errors.Join(cause, n.holdMissingFiles(loss)))
	}
	n.closeSuspendedMember()
	n.suspension = nil
	return nil
}

// canDiscardFiles holds if the peers can replace all that is missing, whatever the data directory has now.
func (n *node) canDiscardFiles(loss nodestore.Loss) bool {
	return loss.Keystore == nil && n.hasRecentProof()
}

// mustAwaitLog is false for a node that has no member to sign with during the wait, if a late copy over its logs would lose nothing.
func (n *node) mustAwaitLog() bool {
	return n.files.AwaitsLog() && (n.suspendedMember != nil || !n.files.CanRestoreLogs())
}

// holdMissingFiles asks the peers for a proof, and keeps a complete rescue copy unless it has one.
func (n *node) holdMissingFiles(loss nodestore.Loss) error {
	n.queryHolders()
	if (systemClock{}).GetUptime()-n.suspension.startedAt > n.topology.Load().Settings.GetMaxAbsence() {
		n.ring.SetServing(false)
	}
	if n.hasRecentProof() {
		n.driver.rescueError = n.files.ReduceRescueCopy(loss)
	} else {
		n.driver.rescueError = n.files.WriteRescueCopy(loss)
	}
	return n.driver.rescueError
}

// queryHolders returns the uptime in its query.
func (n *node) queryHolders() time.Duration {
	now := systemClock{}.GetUptime()
	if n.suspension == nil {
		holdings := member.Holdings{Certified: n.certifiedAnchor, Epochs: n.files.ListEpochs()}
		n.suspension = &suspension{survey: member.NewHolderSurvey(holdings), startedAt: now, proofAge: maxProofAge + 2*member.GetHoldingInterval(len(holdings.Epochs))}
	}
	// No peer can vouch for an archive.
	if !n.files.HasArchives() {
		payload := n.suspension.survey.EncodeQuery(now)
		for peer := range seat.Full.Without(n.seat).All() {
			controlNetwork{n.transport}.Send(peer, payload)
		}
	}
	return now
}

func (n *node) hasRecentProof() bool {
	return n.suspension != nil && n.suspension.survey.HasProof(systemClock{}.GetUptime()-n.suspension.proofAge)
}

// observeMessage receives the control messages while no member runs.
func (n *node) observeMessage(envelope member.Envelope) {
	if n.suspension != nil {
		n.suspension.survey.ObserveMessage(envelope, systemClock{}.GetUptime())
		n.observeUnadoptedTopology(n.suspension.survey.TopologyVersion, n.suspension.survey.OrderDigest)
	}
}

// observeUnadoptedTopology ends the signing of a suspended member, because a later version may revoke a credential, and an order may refuse the node. Any goroutine may call it.
func (n *node) observeUnadoptedTopology(version uint64, orderDigest string) {
	if own := n.topology.Load(); version > own.Version || version >= own.ApprovedID.Version && orderDigest != "" && orderDigest != own.OrderDigest {
		n.ring.SetServing(false)
	}
}

func (n *node) closeSuspendedMember() {
	if n.suspendedMember != nil {
		n.suspendedMember.close(nil)
		n.suspendedMember = nil
	}
}

func (n *node) closeFiles() {
	n.closeSuspendedMember()
	if err := n.files.Close(); err != nil {
		n.logger.Error("cannot close the keystore", "error", err)
	}
	n.files = nil
}

// saveAndCloseFiles runs at a stop. Whatever is neither at its path nor in the rescue copy afterwards, 4 peers hold.
func (n *node) saveAndCloseFiles() {
	if n.files == nil {
		return
	}
	defer n.closeFiles()
	n.closeSuspendedMember()
	// Each failed attempt has waited finalProofTimeout.
	for !n.trySaveFiles() {
	}
}

// trySaveFiles returns false if the process may still have the only copy of a file.
func (n *node) trySaveFiles() bool {
	loss := n.files.RepairFiles()
	var err error
	if loss.GetError() == nil {
		err = n.files.EraseRescueCopy()
	} else if err = n.files.WriteRescueCopy(loss); n.waitForProof() {
		err = n.files.ReduceRescueCopy(loss)
	} else if err == nil {
		n.logger.Warn("stopping with a rescue copy, which the next start restores", "directory", n.config.getRescueDirectory(), "cause", loss.GetError())
	} else {
		n.logger.Error("cannot update the rescue copy, so the stop waits; free space in that directory or repair it; a second signal ends the process, and can lose its shares",
			"directory", n.config.getRescueDirectory(), "error", err, "cause", loss.GetError())
		return false
	}
	if err != nil {
		n.logger.Error("cannot update the rescue copy before stopping", "error", err, "cause", loss.GetError())
	}
	return true
}

// waitForProof accepts only answers to a new query.
func (n *node) waitForProof() bool {
	sentAt, timeout := n.queryHolders(), time.After(finalProofTimeout)
	for !n.suspension.survey.HasProof(sentAt) {
		select {
		case envelope := <-n.driver.messages:
			n.driver.deliverMessage(envelope)
		case <-timeout:
			return false
		}
	}
	return true
}
