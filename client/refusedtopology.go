package client

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// A move of the root needs no certificate, so an outdated operator directory can sign one that the nodes refuse, with any version.
// The client gives it up if 4 members of the root that it names have one body that it does not supersede. Those never
// adopt it, so it gets no successor. Fewer members can therefore make no client return to an earlier topology.
// The groups that only the refused body has end with it, so a call in flight finds its group with FindGroup.

// rootSurvey is guarded by adoptionMutex.
type rootSurvey struct {
	// answers holds, by seat of the root, the member's topology since the client adopted its own.
	answers map[seat.Index]rootAnswer
	// refusedIDs holds the bodies that the client has given up.
	refusedIDs []topology.ID
}

type rootAnswer struct {
	version uint64
	// conflictingID is zero if the client's topology is or supersedes the member's.
	conflictingID topology.ID
}

// locateRootMember reports whether current moves the root to the group of node.
func locateRootMember(current *topology.Signed, node int) (index seat.Index, isMember bool) {
	group, index := topology.LocateNode(node)
	return index, current != nil && current.Parent == topology.ID{} && current.Root.AfterVersion > 0 && group == current.Root.Group
}

// needsDocument implements routing.Config.NeedsDocument.
func (c *Client) needsDocument(node int, version uint64) bool {
	index, isMember := locateRootMember(c.topology.Load(), node)
	if !isMember {
		return false
	}
	c.adoptionMutex.Lock()
	defer c.adoptionMutex.Unlock()
	return c.rootSurvey.answers[index].version != version
}

// compareTopology implements routing.Config.CompareTopology.
func (c *Client) compareTopology(node int, version uint64, document []byte) {
	other, err := c.parseTopology(document)
	c.adoptionMutex.Lock()
	defer c.adoptionMutex.Unlock()
	current, survey := c.topology.Load(), &c.rootSurvey
	index, isMember := locateRootMember(current, node)
	if !isMember {
		return
	}
	answer := rootAnswer{version: version}
	if err == nil && other.Root.Term != current.Root.Term && !current.Supersedes(other) {
		answer.conflictingID = other.ApprovedID
	}
	survey.answers[index] = answer
	agreeing := seat.Full.Filter(func(i seat.Index) bool { return survey.answers[i].conflictingID == answer.conflictingID })
	if answer.conflictingID != (topology.ID{}) && agreeing.GetSize() >= seat.Threshold && checkReplacement(current, other) == nil {
		survey.refusedIDs = append(survey.refusedIDs, current.ApprovedID)
		c.storeTopology(other, c.options.OnTopology)
	}
}
