package startup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The model follows one change, because no step depends on what a change is. A
// member that is stopped is an unproven one that every partition leaves out.
type modelMember uint8

const (
	hasChange modelMember = 1 << iota
	isProven
	// isRestored lasts from a restore or wipe of the disk until the next proof.
	isRestored
	hasWitness
	// witnessHasChange tells the two states of a disk apart, as the tag does.
	witnessHasChange
)

func (m modelMember) has(flag modelMember) bool { return m&flag != 0 }

// prove returns the member after a proof, with a witness of its disk.
func (m modelMember) prove() modelMember {
	if m.has(hasChange) {
		return hasChange | isProven | hasWitness | witnessHasChange
	}
	return isProven | hasWitness
}

// modelState keeps its members sorted, since the rule treats all seats alike.
type modelState struct {
	members        [seat.Count]modelMember
	isAcknowledged bool
}

func (s modelState) filterMembers(flag modelMember) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool { return s.members[i].has(flag) })
}

type modelRules struct {
	hasEnoughAnswers func(silentCount, unprovenCount int) bool
	isWitnessed      func(modelMember) bool
	// isOrderProof lets a declare-intact order, which can be wrong, prove a member.
	isOrderProof  bool
	adoptsAnswers bool
	// confirmsUnproven counts unproven members towards an acknowledgement.
	confirmsUnproven bool
	maxRestoredCount int
}

func newModelRules() modelRules {
	return modelRules{
		hasEnoughAnswers: HasEnoughAnswers, adoptsAnswers: true, maxRestoredCount: maxLostDisks,
		isWitnessed: func(m modelMember) bool { return m.has(hasWitness) && m.has(witnessHasChange) == m.has(hasChange) },
	}
}

// visitSuccessors calls visit with the result of every step that is possible in s.
func (r modelRules) visitSuccessors(s modelState, visit func(step string, next modelState)) {
	holders, proven := s.filterMembers(hasChange), s.filterMembers(isProven)
	confirming := holders & proven
	if r.confirmsUnproven {
		confirming = holders
	}
	if confirming.GetSize() >= seat.Threshold {
		visit("acknowledge", modelState{members: s.members, isAcknowledged: true})
	}
	restoredCount := s.filterMembers(isRestored).GetSize()
	for self := range seat.Full.All() {
		m := s.members[self]
		if self > 0 && m == s.members[self-1] {
			continue
		}
		change := func(step string, changed modelMember) {
			next := s
			next.members[self] = changed
			slices.Sort(next.members[:])
			visit(step, next)
		}
		change("reboot", m&(hasChange|isRestored))
		if m.has(isProven) {
			change("store", (m | hasChange).prove())
			change("restart", m&^isProven)
			continue
		}
		change("catch up", m|hasChange)
		if m.has(isRestored) || restoredCount < r.maxRestoredCount {
			change("restore", m&^hasChange|isRestored)
		}
		if r.isWitnessed(m) {
			change("witness", m.prove())
		}
		if r.isOrderProof {
			change("order", m.prove())
		}
		// Each set of answering members is one side of a partition.
		var outcomes [2]bool
		for answering := range seat.Full + 1 {
			if answering.Has(self) && r.hasEnoughAnswers(seat.Count-answering.GetSize(), (answering&^proven).GetSize()) {
				if r.adoptsAnswers && answering&holders != 0 {
					outcomes[hasChange] = true
				} else {
					outcomes[0] = true
				}
			}
		}
		for adopted, isPossible := range outcomes {
			if isPossible {
				change("peers", (m | modelMember(adopted)).prove())
			}
		}
	}
}

// findViolation searches every reachable state for 4 proven members that lack an
// acknowledged change. They could sign against it, or give its log index to another.
func (r modelRules) findViolation() (steps []string, stateCount int) {
	type origin struct {
		step  string
		state modelState
	}
	var initial modelState
	origins := map[modelState]origin{initial: {}}
	for queue := []modelState{initial}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		if s.isAcknowledged && (s.filterMembers(isProven)&^s.filterMembers(hasChange)).GetSize() >= seat.Threshold {
			for ; s != initial; s = origins[s].state {
				steps = append(steps, origins[s].step)
			}
			slices.Reverse(steps)
			return steps, len(origins)
		}
		r.visitSuccessors(s, func(step string, next modelState) {
			if _, isKnown := origins[next]; !isKnown {
				origins[next], queue = origin{step, s}, append(queue, next)
			}
		})
	}
	return nil, len(origins)
}

func TestNoQuorumOfProvenMembersLacksAnAcknowledgedChange(t *testing.T) {
	steps, stateCount := newModelRules().findViolation()
	require.Empty(t, steps)
	t.Logf("searched %d states", stateCount)
}

func TestEveryMemberPassesOnceAllOrFourProvenOnesAnswer(t *testing.T) {
	for unprovenCount := 1; unprovenCount <= seat.Count; unprovenCount++ {
		require.True(t, HasEnoughAnswers(0, unprovenCount))
		if silentCount := seat.Count - seat.Threshold - unprovenCount; silentCount >= 0 {
			require.True(t, HasEnoughAnswers(silentCount, unprovenCount))
		}
	}
}

func TestEveryWeakerRuleLosesAnAcknowledgedChange(t *testing.T) {
	weakenings := map[string]func(*modelRules){
		"a missing witness proves":  func(r *modelRules) { r.isWitnessed = func(m modelMember) bool { return !m.has(hasWitness) } },
		"any witness proves":        func(r *modelRules) { r.isWitnessed = func(m modelMember) bool { return m.has(hasWitness) } },
		"an order proves":           func(r *modelRules) { r.isOrderProof = true },
		"answers are not adopted":   func(r *modelRules) { r.adoptsAnswers = false },
		"unproven members confirm":  func(r *modelRules) { r.confirmsUnproven = true },
		"a fourth disk is restored": func(r *modelRules) { r.maxRestoredCount++ },
	}
	// The rule is tight: it cannot accept one more pair of counts.
	for silentCount := range seat.Count {
		for unprovenCount := 1; silentCount+unprovenCount <= seat.Count; unprovenCount++ {
			if !HasEnoughAnswers(silentCount, unprovenCount) {
				weakenings[fmt.Sprintf("%d silent and %d unproven pass", silentCount, unprovenCount)] = func(r *modelRules) {
					r.hasEnoughAnswers = func(silent, unproven int) bool {
						return HasEnoughAnswers(silent, unproven) || silent == silentCount && unproven == unprovenCount
					}
				}
			}
		}
	}
	for name, weaken := range weakenings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules := newModelRules()
			weaken(&rules)
			steps, _ := rules.findViolation()
			require.NotEmpty(t, steps)
			t.Log(steps)
		})
	}
}
