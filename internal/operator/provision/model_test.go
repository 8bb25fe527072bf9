package provision

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
	"github.com/dilmun-keyvault/dilmun/internal/testing/ordertest"
)

const (
	modelGroupCount = 2
	modelSeedCount  = 6
	modelOrderCount = 30
	settleStepCount = 40
)

// fleetModel runs two real operator directories against the real rules of documents and logs. It replaces Raft by one state per group, which advances while 4 members run.
type fleetModel struct {
	t           *testing.T
	random      *rand.Rand
	directories [2]*Operator
	logs        [modelGroupCount]*groupstate.State
	documents   [modelGroupCount * seat.Count]*topology.Signed
	isRunning   [modelGroupCount * seat.Count]bool
	// sent holds every document that a node has received. The network may repeat any of them.
	sent []*topology.Signed
	// successors holds the certified successor of each version.
	successors map[topology.ID]topology.ID
	// decisions holds the order that the log has taken, by node and serial.
	decisions map[[2]uint64]topology.Replacement
	// isLost and isAuthorized hold the results of acknowledged orders, unless a later order may have changed them.
	isLost       map[int]bool
	isAuthorized map[string]bool
	isUncertain  [modelGroupCount * seat.Count]bool
}

func newFleetModel(t *testing.T, seed uint64) *fleetModel {
	operator := createTestOperator(t, modelGroupCount)
	_, requests := initNodes(t, operator.Manifest)
	require.NoError(t, operator.EnrollNodes(requests))
	m := &fleetModel{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), directories: [2]*Operator{operator, openBackup(t, operator)},
		successors: map[topology.ID]topology.ID{}, decisions: map[[2]uint64]topology.Replacement{}, isLost: map[int]bool{}, isAuthorized: map[string]bool{},
	}
	for node := range m.documents {
		m.documents[node], m.isRunning[node] = operator.Topology, true
	}
	groupKey := ordertest.GetGroupKey()
	for group := range m.logs {
		m.logs[group] = groupstate.New(roster.Scope{ClusterID: operator.Manifest.ClusterID, Group: uint16(group)}, operator.Topology.Groups[group].Checkpoint, operator.Manifest.OperatorKey)
		m.logs[group].Shards = []*groupstate.Shard{{SlotCount: 1, HasGroupKey: true, PublicKeys: groupKey[:]}}
	}
	m.advanceGroups(settleStepCount)
	return m
}

func (m *fleetModel) listRunning(group int) (nodes []int) {
	for node := group * seat.Count; node < (group+1)*seat.Count; node++ {
		if m.isRunning[node] {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// deliverDocument follows member.Member.AdoptSignedTopology.
func (m *fleetModel) deliverDocument(node int, signed *topology.Signed) {
	if !m.isRunning[node] {
		return
	}
	group, own := uint16(node/seat.Count), m.documents[node]
	offered, err := signed.SelectGroup(group)
	require.NoError(m.t, err)
	merged, _ := own.Merge(offered)
	if merged.CheckOrdersOf(own, group) != nil {
		merged, _ = own.Admit(own, offered, own.Authority)
	}
	m.documents[node], err = m.logs[group].ApplyTopologyDecisions(merged, true)
	require.NoError(m.t, err)
}

func (m *fleetModel) applyCommand(group int, command groupstate.Command) {
	state := m.logs[group]
	before := state.Roster
	require.Empty(m.t, state.ApplyEntry(groupstate.EncodeEntry(nil, []groupstate.Command{command}), [32]byte{}).Errors)
	for index := range seat.Full.All() {
		order := state.GetLoggedTopology().Groups[group].Members[index].Replacement
		key := [2]uint64{uint64(topology.GetNodeNumber(uint16(group), index)), order.Serial}
		if earlier, isDecided := m.decisions[key]; isDecided {
			require.Equal(m.t, []any{earlier.IsWithdrawn, earlier.MemberKey}, []any{order.IsWithdrawn, order.MemberKey}, "the log has changed its decision")
		}
		m.decisions[key] = order
		require.Equal(m.t, order.Serial, state.Roster.GetDecidedSerial(index))
		require.True(m.t, state.Roster.Serials[index] == before.Serials[index] || state.Roster.Keys[index] == order.MemberKey && !order.IsWithdrawn)
	}
}

// advanceGroup lets one member pass its document on, and lead.
func (m *fleetModel) advanceGroup(group int) {
	running, state := m.listRunning(group), m.logs[group]
	if len(running) == 0 {
		return
	}
	leader := running[m.random.IntN(len(running))]
	m.deliverDocument(leader, m.documents[leader])
	if len(running) >= seat.Threshold {
		if admitted, err := state.AdmitTopology(m.documents[leader]); err == nil && state.CheckTopology(admitted) == nil {
			m.applyCommand(group, groupstate.Command{Topology: admitted.Document})
		} else if candidate := state.GetCandidate(); candidate != nil && candidate.Parent == m.documents[leader].ApprovedID {
			certified, err := ordertest.Certify(candidate)
			require.NoError(m.t, err)
			require.Contains(m.t, []topology.ID{{}, certified.ID}, m.successors[certified.Parent], "a version has two successors")
			m.successors[certified.Parent] = certified.ID
			m.deliverDocument(leader, certified)
		}
	}
	for _, node := range running {
		m.deliverDocument(node, m.documents[leader])
	}
	if other := (leader + seat.Count) % len(m.documents); m.random.IntN(3) == 0 {
		m.deliverDocument(other, m.documents[leader])
	}
}

func (m *fleetModel) advanceGroups(stepCount int) {
	for range stepCount {
		m.advanceGroup(m.random.IntN(modelGroupCount))
	}
}

func (m *fleetModel) followNodes(operator *Operator, own *topology.Signed) *ordering.Survey {
	var documents []*topology.Signed
	receipts := make([]client.TopologyReceipt, len(m.documents))
	for node := range receipts {
		if !m.isRunning[node] {
			receipts[node].Err = errors.New("stopped")
			continue
		}
		m.deliverDocument(node, m.documents[node])
		held, logged := m.documents[node], m.logs[node/seat.Count].GetLoggedTopology()
		receipts[node].Receipt = describeMember(node/seat.Count, held, logged)
		if !slices.ContainsFunc(documents, held.IsEqual) {
			documents = append(documents, held)
		}
	}
	survey, err := ordering.NewSurvey(own, receipts, documents)
	require.NoError(m.t, err)
	require.NoError(m.t, operator.FollowSurvey(survey))
	return survey
}

// sendDocument reaches each running node with the given probability.
func (m *fleetModel) sendDocument(signed *topology.Signed, probability float64) {
	m.sent = append(m.sent, signed)
	for node := range m.documents {
		if m.random.Float64() < probability {
			m.deliverDocument(node, signed)
		}
	}
}

// openDirectory prepares one command. The root gets stepCount steps for its certificate.
func (m *fleetModel) openDirectory(operator *Operator, stepCount int) *ordering.Survey {
	require.NoError(m.t, operator.loadFiles())
	operator.Confirmation, operator.NextRootGroup = ordering.Confirmation{}, nil
	operator.Certify = func(candidate *topology.Signed) (*topology.Signed, error) {
		root := int(candidate.Root.Group)
		m.sendDocument(operator.Topology, 1)
		m.advanceGroups(stepCount)
		if len(m.listRunning(root)) < seat.Threshold || m.logs[root].CheckCandidate(candidate) != nil {
			return nil, ordering.ErrRootUnavailable
		}
		m.applyCommand(root, groupstate.Command{Candidate: candidate.Document})
		m.advanceGroups(stepCount)
		for _, node := range m.listRunning(root) {
			if m.documents[node].ApprovedID == candidate.ApprovedID {
				return m.documents[node], nil
			}
		}
		return nil, ordering.ErrUncertified
	}
	return m.followNodes(operator, operator.Topology)
}

// confirmOrders reports whether the log has taken the directory's new orders.
func (m *fleetModel) confirmOrders(operator *Operator, stepCount int) bool {
	orders := operator.NewOrders
	m.sendDocument(operator.Topology, m.random.Float64())
	m.advanceGroups(stepCount)
	stored, err := operator.Topology.FilterOrders(func(order *topology.SignedOrder) bool {
		return operator.savedTopology.HasOrder(order.ID) || slices.ContainsFunc(m.documents[:], func(held *topology.Signed) bool { return held.HasOrder(order.ID) })
	})
	require.NoError(m.t, err)
	survey := m.followNodes(operator, stored)
	_, err = operator.RecordConfirmation(survey.IsReplaced)
	require.NoError(m.t, err)
	return len(orders) > 0 && survey.IsLogged(&orders[0]) && orders[0].IsInEffect(survey.Topology.Topology)
}

func (m *fleetModel) giveRandomOrder(index int, movesRoot bool) {
	operator, stepCount := m.directories[m.random.IntN(2)], m.random.IntN(8)
	survey := m.openDirectory(operator, stepCount)
	node := []int{1, 2, 8, 9}[m.random.IntN(4)]
	switch kind := m.random.IntN(9); kind {
	case 0, 1:
		id := fmt.Sprint("credential-", index)
		if operator.authorizeCredential(topology.Credential{ID: id}) == nil {
			m.sendDocument(operator.Topology, m.random.Float64())
			// A move of the root discards a version that only the former root has.
			if !movesRoot {
				m.isAuthorized[id] = true
			}
		}
	case 2:
		id := operator.Topology.Credentials[len(operator.Topology.Credentials)-1].ID
		if delete(m.isAuthorized, id); id != AdminCredentialID && operator.RevokeCredential(id) == nil {
			m.sendDocument(operator.Topology, 1)
			m.isAuthorized[id] = false
			// Only the root must have it, as the next move keeps the revocations of a conflicting body.
			if m.advanceGroups(stepCount); m.logs[operator.Topology.Root.Group].GetLoggedTopology().FindCredential(id) != nil {
				delete(m.isAuthorized, id)
			}
		}
	case 3, 4:
		giveOrder := map[int]func(...int) error{3: operator.DeclareLost, 4: operator.ReadmitNode}[kind]
		if require.NoError(m.t, giveOrder(node)); len(operator.NewOrders) > 0 {
			m.recordSeatOrder(node, kind == 3, m.confirmOrders(operator, stepCount))
		}
	case 5, 6, 7:
		var err error
		if kind == 7 {
			err = operator.WithdrawReplacement(node)
		} else {
			request, stagingErr := Host{Directory: m.t.TempDir()}.StageReplacement(operator.Manifest, node, InitOptions{})
			require.NoError(m.t, stagingErr)
			err = operator.ReplaceNode(request, operator.Manifest.Nodes[node].Placement, false, false, roster.Roster{})
		}
		if orders := operator.NewOrders; err == nil && len(orders) > 0 {
			m.recordSeatOrder(node, false, false)
			if m.confirmOrders(operator, stepCount) {
				decided := m.decisions[[2]uint64{uint64(node), orders[0].Serial}]
				require.True(m.t, decided.IsWithdrawn == orders[0].Replacement.IsWithdrawn && (decided.IsWithdrawn || decided.MemberKey == orders[0].Replacement.MemberKey))
			}
		}
	default:
		if group := m.random.IntN(modelGroupCount); movesRoot && !slices.Contains(survey.ListSilentGroups(), group) {
			require.NoError(m.t, operator.MoveRoot(uint16(group)))
			m.sendDocument(operator.Topology, m.random.Float64())
		}
	}
}

// recordSeatOrder expects nothing of a node after an unconfirmed order, which may take effect at any time.
func (m *fleetModel) recordSeatOrder(node int, isLost, isConfirmed bool) {
	if m.isUncertain[node] = m.isUncertain[node] || !isConfirmed; m.isUncertain[node] {
		delete(m.isLost, node)
	} else {
		m.isLost[node] = isLost
	}
}

func TestOrdersOfTwoDirectoriesUndoNothingInAModel(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newFleetModel(t, seed)
			for index := range modelOrderCount {
				for group := range modelGroupCount {
					runningCount := []int{0, 3, 4, 4, seat.Count, seat.Count}[m.random.IntN(6)]
					for position, index := range m.random.Perm(seat.Count) {
						m.isRunning[group*seat.Count+index] = position < runningCount
					}
				}
				if len(m.sent) > 0 {
					m.sendDocument(m.sent[m.random.IntN(len(m.sent))], 0.1)
				}
				if m.random.IntN(10) == 0 {
					m.directories[1] = openBackup(t, m.directories[0])
				}
				m.giveRandomOrder(index, seed%2 == 1)
			}
			m.requireConvergence()
		})
	}
}

func (m *fleetModel) requireConvergence() {
	for node := range m.isRunning {
		m.isRunning[node] = true
	}
	for i, operator := range m.directories {
		m.advanceGroups(settleStepCount)
		m.openDirectory(operator, 0)
		m.sendDocument(operator.Topology, 1)
		m.advanceGroups(settleStepCount)
		if len(m.openDirectory(operator, 0).ConflictingBodies) > 0 {
			require.NoError(m.t, operator.MoveRoot(0))
			m.sendDocument(operator.Topology, 1)
			m.advanceGroups(settleStepCount)
		}
		m.openDirectory(operator, settleStepCount)
		require.NoError(m.t, operator.UpdateSettings(topology.Settings{SpareShards: 20 + i}), "the next order is blocked")
		m.sendDocument(operator.Topology, 1)
	}
	m.advanceGroups(settleStepCount)
	result := m.directories[1].Topology
	for node, held := range m.documents {
		require.Equal(m.t, result.ID, held.ID, "node %d", node)
		require.Equal(m.t, result.GetMember(node), m.logs[node/seat.Count].GetLoggedTopology().GetMember(node), "node %d", node)
		if expected, isKnown := m.isLost[node]; isKnown {
			require.Equal(m.t, expected, held.GetMember(node).Lost, "node %d", node)
		}
	}
	for id, expected := range m.isAuthorized {
		require.Equal(m.t, expected, result.FindCredential(id) != nil, id)
	}
}
