package rejoin

import (
	"errors"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// earlierLinks downloads the roster links from start to end. They are stored only once they lead to end.
type earlierLinks struct {
	start groupstate.LoggedCheckpoint
	end   roster.Roster
	// links lead from start to last.
	links []roster.Link
	last  roster.Roster
	// lacking holds the peers that have sent no valid link.
	lacking     seat.Set
	isAbandoned bool
}

func (e *earlierLinks) isNeeded() bool { return !e.isAbandoned && e.last.Version < e.end.Version }

func (e *earlierLinks) isComplete() bool { return e.last.ComputeDigest() == e.end.ComputeDigest() }

func (e *earlierLinks) appendLinks(b *Backfill, links []roster.Link) error {
	if len(links) == 0 {
		return errors.New("the peer lacks the roster links before the checkpoint")
	}
	links = links[:min(uint64(len(links)), e.end.Version-e.last.Version)]
	last, err := e.last.FollowChain(b.State.Scope, links, b.KeyRecoveries...)
	if err != nil {
		return err
	}
	if e.links, e.last = append(e.links, links...), last; e.isNeeded() {
		return nil
	}
	if links, e.links = e.links, nil; !e.isComplete() {
		e.last = e.start.Roster
		return fmt.Errorf("the roster links do not lead to the checkpoint, version %d", e.end.Version)
	}
	for i := range links {
		b.Store.PutRosterLink(&links[i])
	}
	return nil
}
