package adversary

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/sharing"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// The rank test. All that the adversary knows of an epoch is a system of linear equations in the 7
// shares. An exchange adds one polynomial per seed, with a pseudorandom factor. A known seed changes
// the equations' values. An unknown one is a new variable, whose elimination costs at most one
// equation. Every exchange keeps the value at 0, so the last epoch's system decides for all epochs.

// equation states that the sum of weights[i] times the share of seat i is values[slot], in every slot.
type equation struct {
	weights [seat.Count]curve.Scalar
	values  []curve.Scalar
}

// polynomial is given by its values at the seats.
type polynomial [seat.Count]int64

// placeholderSeed replaces each unknown seed. Its terms cancel in the equations that the elimination leaves.
var placeholderSeed = sharing.Seed{1}

// buildPolynomial returns x^power times the product of (x - j) over the seats j of roots.
func buildPolynomial(power int, roots seat.Set) (p polynomial) {
	for index := range seat.Full.All() {
		p[index] = 1
		for range power {
			p[index] *= curve.GetX(index)
		}
		for root := range roots.All() {
			p[index] *= curve.GetX(index) - curve.GetX(root)
		}
	}
	return p
}

func decodeScalars(c curve.ID, vector []byte) []curve.Scalar {
	scalars := make([]curve.Scalar, len(vector)/curve.ScalarSize)
	for slot := range scalars {
		requireNoError(scalars[slot].Decode(c, vector[slot*curve.ScalarSize:][:curve.ScalarSize]))
	}
	return scalars
}

func requireNoError(err error) {
	if err != nil {
		panic(fmt.Errorf("adversary: %w", err))
	}
}

// newEquation returns the equation in which the shares of seats, weighted as for an interpolation at x from basis, sum to vector.
func newEquation(c curve.ID, seats, basis seat.Set, x int64, vector []byte) equation {
	e := equation{values: decodeScalars(c, vector)}
	for index := range seat.Full.All() {
		if e.weights[index].SetUint64(c, 0); seats.Has(index) {
			e.weights[index].SetLagrangeAt(c, basis, index, x)
		}
	}
	return e
}

func newShareEquation(c curve.ID, holder seat.Index, shares []byte) equation {
	e := newEquation(c, 0, 0, 0, shares)
	e.weights[holder].SetUint64(c, 1)
	return e
}

// evaluatePolynomial returns the left side of the equation for the shares of p.
func (e *equation) evaluatePolynomial(p polynomial) *curve.Scalar {
	c := e.weights[0].GetCurve()
	sum := new(curve.Scalar).SetUint64(c, 0)
	for index := range e.weights {
		sum.MultiplyAdd(&e.weights[index], new(curve.Scalar).SetInt64(c, p[index]), sum)
	}
	return sum
}

// isTrivial reports whether the left side is 0 for every sharing.
func (e *equation) isTrivial() bool {
	for power := range seat.Threshold {
		if !e.evaluatePolynomial(buildPolynomial(power, 0)).IsZero() {
			return false
		}
	}
	return true
}

func addMultiples(sums []curve.Scalar, factor *curve.Scalar, addends []curve.Scalar) {
	for i := range sums {
		sums[i].MultiplyAdd(factor, &addends[i], &sums[i])
	}
}

// eliminateVariable returns the equations that still hold after an unknown multiple of p was added to the shares.
func eliminateVariable(system []equation, p polynomial) []equation {
	pivotIndex := slices.IndexFunc(system, func(e equation) bool { return !e.evaluatePolynomial(p).IsZero() })
	if pivotIndex < 0 {
		return system
	}
	pivot := system[pivotIndex]
	scale := pivot.evaluatePolynomial(p)
	scale.Negate(scale.Invert(scale))
	system = slices.Delete(system, pivotIndex, pivotIndex+1)
	for i := range system {
		factor := system[i].evaluatePolynomial(p)
		addMultiples(system[i].weights[:], factor.Multiply(factor, scale), pivot.weights[:])
		addMultiples(system[i].values, factor, pivot.values)
	}
	return slices.DeleteFunc(system, func(e equation) bool { return e.isTrivial() })
}

// advanceSystem returns the equations of the epoch after record.
func (a *Adversary) advanceSystem(system []equation, record *groupstate.Record) []equation {
	subject := record.Plan.Subject
	seeds := make([]sharing.Seed, len(record.Commitments))
	for number, roots := range subject.ListSeedSets() {
		if seeds[number] = a.seeds[record.Commitments[number]]; seeds[number] == (sharing.Seed{}) {
			seeds[number], system = placeholderSeed, eliminateVariable(system, buildPolynomial(seat.Threshold-1-roots.GetSize(), roots))
		}
	}
	if len(system) == 0 {
		return nil
	}
	for holder := range seat.Full.All() {
		var err error
		addends := make([]byte, subject.SlotCount*curve.ScalarSize)
		if subject.IsKeygen() {
			addends, err = sharing.DeriveShares(subject.Curve, holder, seeds, subject.SlotCount)
		} else {
			err = sharing.AddZeroSharing(subject.Curve, holder, seeds, addends)
		}
		requireNoError(err)
		for i := range system {
			addMultiples(system[i].values, &system[i].weights[holder], decodeScalars(subject.Curve, addends))
		}
	}
	return system
}

// CountRebuiltKeys returns the number of private keys of a shard that follow from the
// adversary's secrets. It computes each of them, and compares it with the public key.
func (a *Adversary) CountRebuiltKeys(number uint32) (count int) {
	shard := a.transcript.getState().Shards[number]
	// The shares before the key generation are 0.
	var system []equation
	for holder := range seat.Index(seat.Threshold) {
		system = append(system, newShareEquation(shard.Curve, holder, make([]byte, shard.SlotCount*curve.ScalarSize)))
	}
	for id := (EpochID{number, 1}); id.Epoch <= shard.Epoch; id.Epoch++ {
		system = a.advanceSystem(system, a.transcript.records[id])
		for holder, shares := range a.shares[id] {
			if shares != nil {
				system = append(system, newShareEquation(shard.Curve, seat.Index(holder), shares))
			}
		}
		for _, r := range a.repairs[id] {
			system = append(system, newEquation(shard.Curve, r.Honest, r.Session.Helpers, curve.GetX(r.Session.Recipient), r.sum))
		}
	}
	// An equation that no coefficient but the constant term affects gives a multiple of the key.
	for power := 1; power < seat.Threshold; power++ {
		system = eliminateVariable(system, buildPolynomial(power, 0))
	}
	index := slices.IndexFunc(system, func(e equation) bool { return !e.isTrivial() })
	if index < 0 {
		return 0
	}
	scale := system[index].evaluatePolynomial(buildPolynomial(0, 0))
	scale.Invert(scale)
	for slot, key := range system[index].values {
		if bytes.HasPrefix(shard.PublicKeys[slot*shard.Curve.GetPointSize():], new(curve.Point).MultiplyBase(key.Multiply(&key, scale)).Encode()) {
			count++
		}
	}
	if count == 0 {
		panic(fmt.Errorf("adversary: the equations of shard %d have full rank, but their solution matches no public key", number))
	}
	return count
}
