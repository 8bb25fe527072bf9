package provision

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
)

// appendNodes adds whole groups, and checks that they can become a valid topology.
func (m *Manifest) appendNodes(placements []Placement) error {
	if len(placements) == 0 || len(placements)%seat.Count != 0 {
		return fmt.Errorf("the node count is %d, expected a positive multiple of %d", len(placements), seat.Count)
	}
	for _, placement := range placements {
		m.Nodes = append(m.Nodes, ManifestNode{Placement: placement})
	}
	draft := &topology.Topology{ClusterID: m.ClusterID, Settings: m.InitialSettings}
	m.extendTopology(draft, roster.Authority{})
	return errors.Join(m.validatePorts(), draft.Validate())
}

// extendTopology appends the groups that t lacks, with roster version 0.
func (m *Manifest) extendTopology(t *topology.Topology, authority roster.Authority) {
	generation, isAddition := t.GetNextGeneration(), len(t.Groups) > 0
	for nodes := range slices.Chunk(m.Nodes[t.GetNodeCount():], seat.Count) {
		group := topology.Group{Generation: generation, RecordsStart: isAddition, Checkpoint: roster.Roster{Authority: authority}}
		for index, entry := range nodes {
			entry.applyTo(&group.Members[index])
			group.Checkpoint.Keys[index] = entry.Request.MemberKey
		}
		t.Groups = append(t.Groups, group)
	}
}

func (p Placement) applyTo(member *topology.Member) {
	addresses := p.GetAddresses()
	member.Zone, member.PeerAddress, member.APIAddress = p.Zone, addresses.Peer, addresses.API
}

// GetEnrolledCount returns the number of nodes in the topology. Nodes from
// that number on await enrollment.
func (o *Operator) GetEnrolledCount() int {
	if o.Topology == nil {
		return 0
	}
	return o.Topology.GetNodeCount()
}

// AddNodes plans new groups after the enrolled ones. It replaces an earlier
// plan that was not enrolled. computePlacements receives the manifest of the enrolled nodes.
func (o *Operator) AddNodes(computePlacements func(*Manifest) ([]Placement, error)) error {
	o.Manifest.Nodes = o.Manifest.Nodes[:o.GetEnrolledCount()]
	placements, err := computePlacements(o.Manifest)
	if err != nil {
		return err
	}
	if err := o.Manifest.appendNodes(placements); err != nil {
		return err
	}
	return o.saveFiles()
}

// EnrollNodes certifies the planned nodes and adds their groups to the topology. It
// needs the request of each, or of none, which keeps the plan. Repeated requests of enrolled nodes are ignored,
// and one with the enrolled member key and a new TLS key gets a certificate.
func (o *Operator) EnrollNodes(requests []Request) error {
	enrolledCount := o.GetEnrolledCount()
	accepted := map[int]Request{}
	for _, request := range requests {
		if err := o.validateRequest(request); err != nil {
			return err
		}
		if enrolled := o.Manifest.Nodes[request.Node].Request; request.MemberKey == enrolled.getFirstMemberKey() {
			request = request.replaceMemberKey(enrolled.MemberKey)
		}
		if request.Node < enrolledCount && request.MemberKey != o.getEnrolledKey(request.Node) {
			return fmt.Errorf("node %d is enrolled with other keys; remove its request, or run `dilmun node replace %[1]d --request FILE`", request.Node)
		}
		if node := request.Node; node < enrolledCount && request.TLSKeySerial < o.Manifest.Nodes[node].Request.TLSKeySerial {
			return fmt.Errorf("the request of node %d has a replaced TLS key; remove the request, or remove the node's %s and run `dilmun node init` with the newest manifest", node, tlsKeyName)
		}
		if previous, isRepeated := accepted[request.Node]; isRepeated && previous != request {
			return fmt.Errorf("there are two different requests for node %d; keep only that of its machine", request.Node)
		}
		accepted[request.Node] = request
	}
	nodeCount := len(o.Manifest.Nodes)
	if len(requests) > 0 && !slices.ContainsFunc(requests, func(request Request) bool { return request.Node >= enrolledCount }) {
		nodeCount = enrolledCount
	}
	for node := range nodeCount {
		request, isPresent := accepted[node]
		if node < enrolledCount && (!isPresent || o.Manifest.IsEnrolled(request)) {
			continue
		}
		if !isPresent {
			return fmt.Errorf("the request of node %d is missing; run `dilmun node init` on %s and pass the files that it writes", node, o.Manifest.Nodes[node].Host)
		}
		o.Manifest.Nodes[node].Request = request
		if err := o.issueCertificate(node, pki.DefaultValidity); err != nil {
			return err
		}
	}
	if enrolledCount == nodeCount {
		return o.saveFiles()
	}
	if o.Topology != nil {
		return o.updateTopology(func(t *topology.Topology) error {
			o.Manifest.extendTopology(t, o.Topology.Authority)
			return o.checkGroupNumbers()
		})
	}
	first, err := o.draftFirstTopology()
	if err != nil {
		return err
	}
	o.Manifest.extendTopology(first, o.Manifest.InitialOperators.ComputeFirstAuthority())
	first.StartTerm(0)
	return o.signTopology(nil, first)
}

// checkGroupNumbers returns an error if another root may give the next group numbers to other machines. Key IDs contain those, so no move could keep both groups.
// The log of group 0 has one term at a time, so only that term's root enrolls. If that root is group 0, its certificate shows the same.
func (o *Operator) checkGroupNumbers() error {
	if o.Survey == nil || o.Topology.Root.Group == 0 || o.Confirmation.IsForced || o.Survey.HasLoggedTerm(0) {
		return nil
	}
	return fmt.Errorf("no group is enrolled, because group 0 lacks %d members that have logged the move of the root to group %d, and another root may use the same group numbers\n"+
		"Restore group 0 and run `dilmun fleet push`. If it cannot return, and no other operator directory is in use, add --force", seat.Threshold, o.Topology.Root.Group)
}

// getEnrolledKey returns the member key of a node's request. If another copy of the directory has enrolled the node, that is the key of its group's first roster.
func (o *Operator) getEnrolledKey(node int) roster.Key {
	group, index := topology.LocateNode(node)
	if checkpoint := o.Topology.Groups[group].Checkpoint; o.Manifest.Nodes[node].Request == (Request{}) && checkpoint.Version == 0 && o.Topology.GetMember(node).Replacement.Serial == 0 {
		return checkpoint.Keys[index]
	}
	return o.Manifest.Nodes[node].Request.MemberKey
}

// draftFirstTopology returns version 1, without groups.
func (o *Operator) draftFirstTopology() (*topology.Topology, error) {
	adminKey, err := inputfile.LoadEd25519Key(filepath.Join(o.directory, adminKeyName))
	if err != nil {
		return nil, err
	}
	defer clear(adminKey)
	roles := topology.AllRoles
	if !o.Manifest.InitialOperators.IsZero() {
		roles = []topology.Role{topology.RoleRead}
	}
	return &topology.Topology{
		ClusterID:   o.Manifest.ClusterID,
		Version:     1,
		Settings:    o.Manifest.InitialSettings,
		Credentials: []topology.Credential{{ID: AdminCredentialID, PublicKey: roster.GetPublicKey(adminKey), Roles: roles, IsImporter: o.Manifest.InitialOperators.IsZero()}},
		Operators:   o.Manifest.InitialOperators,
	}, nil
}

func (o *Operator) validateRequest(request Request) error {
	if request.ClusterID != o.Manifest.ClusterID {
		return fmt.Errorf("the request of node %d is for cluster %s, expected %s", request.Node, request.ClusterID, o.Manifest.ClusterID)
	}
	return o.Manifest.ValidateNode(request.Node)
}
