package vole

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"math/big"
	"testing"
	"testing/cryptotest"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
)

// These are the bounds of ../README.md, as base-2 logarithms.
func TestParametersMeetTheBounds(t *testing.T) {
	const logQ, choiceCount = 256, digitCount * blocks.Depth
	require.LessOrEqual(t, choiceCount, softspoken.OTCount)
	require.LessOrEqual(t, (logQ-choiceCount)/2.0-1, -81.0, "pass probability times the distance of the factor from uniform")
	slopeCount := float64(digitCount * blocks.LeafCount * (blocks.LeafCount - 1) / 2)
	require.Less(t, 128+math.Log2(slopeCount*slopeCount/2)-(logQ-1), -100.0, "two slopes pass check 3 within 2^128 queries")
	hiddenInputCount := float64(choiceCount + digitCount*(blocks.Depth-1+2*rowLength))
	require.Greater(t, 128-math.Log2(hiddenInputCount), 117.5, "work to find a hidden input of the permutation")
}

func TestNoTweakRepeats(t *testing.T) {
	tweaks := map[blocks.Tweak]bool{}
	const sequenceCount, purposeCount = 3, blocks.Depth + 2*rowLength
	for i := range sequenceCount * purposeCount * digitCount {
		digit, purpose := i%digitCount, i/digitCount%purposeCount
		tweak := (&trees{sequence: uint64(i / digitCount / purposeCount)}).getTweak(digit/blocks.LaneCount, purpose)
		tweak.FirstTree ^= uint32(digit % blocks.LaneCount)
		tweaks[tweak] = true
	}
	require.Len(t, tweaks, sequenceCount*purposeCount*digitCount)
}

// requirePassRate allows 4 standard deviations.
func requirePassRate(t *testing.T, expectedRate float64, passCount, trialCount int) {
	expected := expectedRate * float64(trialCount)
	t.Logf("%d of %d trials passed; %.0f expected", passCount, trialCount, expected)
	require.InDelta(t, expected, passCount, 4*math.Sqrt(expected*(1-expectedRate)))
}

// The sender adds an error to one correction, and proves for a guess of that digit.
func TestSenderWithAWrongCorrectionPassesOnlyForItsGuess(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 4)
	sender, receiver := createSetup(t)
	const trialCount = 1600
	passCount, one, response := 0, modq.Load((&[modq.Size]byte{1})[:]), make([]byte, ResponseSize)
	for trial := range trialCount {
		digit, i, guess := trial%digitCount, trial%rowLength, trial/7%blocks.LeafCount
		pending, request, err := Start(nil, receiver)
		require.NoError(t, err)
		var w senderWorkspace
		require.NoError(t, sender.Extend(request, &w.batch))
		w.writeCorrections(response)
		modq.Load(getCorrection(response, digit, i)).Subtract(one).Store(getCorrection(response, digit, i))
		w.values[i][digit] = w.values[i][digit].Subtract(one.MultiplyAdd(uint8(guess), modq.Element{}))
		w.writeProof(response)

		isGuessed := readDigit(&pending, digit) == guess
		received, err := pending.Finish(response)
		require.Equal(t, isGuessed, err == nil)
		if isGuessed {
			passCount++
			sent, err := new(w.savePending()).Finish(&received.Key)
			require.NoError(t, err)
			require.True(t, areProductShares(sent, received), "a sender that passes is bound to one input")
		}
	}
	requirePassRate(t, 1.0/blocks.LeafCount, passCount, trialCount)
}

// The sender replaces both children of one node. Only a receiver that lacks that node gets the same tree.
func TestSenderWithAnInconsistentTreePassesOnlyBelowTheAlteredNode(t *testing.T) {
	cryptotest.SetGlobalRandom(t, 5)
	sender, receiver := createSetup(t)
	const trialCount = 64
	for alteredLevel := 1; alteredLevel < blocks.Depth; alteredLevel++ {
		passCount := 0
		for trial := range trialCount {
			alteredDigit, parent := trial*13%digitCount, trial%(1<<alteredLevel)
			pending, request, err := Start(nil, receiver)
			require.NoError(t, err)
			cheater := referenceSender{inputs: [3]*big.Int{big.NewInt(1), big.NewInt(2), big.NewInt(3)}}
			cheater.alterLevel = func(digit, level int, nodes [][16]byte) {
				if digit == alteredDigit && level == alteredLevel {
					nodes[parent][0] ^= 1
					nodes[parent+1<<level][0] ^= 1
				}
			}
			require.NoError(t, sender.Extend(request, &cheater.batch))
			isGuessed := readDigit(&pending, alteredDigit)%(1<<alteredLevel) == parent
			received, err := pending.Finish(cheater.buildResponse(t, []byte(rand.Text())[:saltSize]))
			require.Equal(t, isGuessed, err == nil)
			if isGuessed {
				passCount++
				require.True(t, areProductShares(*cheater.computeOutput(t, &received.Key), received))
			}
		}
		requirePassRate(t, 1/float64(int(1)<<alteredLevel), passCount, trialCount)
	}
}

// The small instance has 7 digits of 2 bits modulo 5, so its distributions can be computed exactly.
const (
	smallOrder      = 5
	smallDigitCount = 7
	smallLeafCount  = 4
)

// smallStrategy holds, for each digit, the bit set of its values that pass check 3.
type smallStrategy [smallDigitCount]uint8

// computeAdvantage returns the probability of passing times the distance of the factor from uniform.
func (s smallStrategy) computeAdvantage(gadget int) float64 {
	// probabilities[y] is that of passing with the factor y.
	probabilities, passProbability := [smallOrder]float64{1}, 0.0
	for _, passing := range s {
		var next [smallOrder]float64
		for d := range smallLeafCount {
			for y, probability := range probabilities {
				next[(y+gadget%smallOrder*d)%smallOrder] += probability * float64(passing>>d&1) / smallLeafCount
			}
		}
		probabilities, gadget = next, gadget/smallOrder
	}
	for _, probability := range probabilities {
		passProbability += probability
	}
	advantage := 0.0
	for _, probability := range probabilities {
		advantage += math.Abs(probability-passProbability/smallOrder) / 2
	}
	return advantage
}

func TestFactorStaysUniformOnlyIfTheReceiverDrawsTheGadget(t *testing.T) {
	gadgetCount := int(math.Pow(smallOrder, smallDigitCount))
	bound := math.Sqrt(smallOrder/math.Pow(smallLeafCount, smallDigitCount)) / 2
	for _, strategy := range []smallStrategy{
		{15, 15, 15, 15, 15, 15, 15}, {1, 15, 15, 15, 15, 15, 15}, {1, 2, 4, 15, 15, 15, 15},
		{5, 5, 10, 3, 12, 15, 15}, {7, 7, 7, 14, 14, 14, 11}, {1, 1, 1, 1, 1, 1, 15}, {8, 8, 8, 8, 8, 8, 8},
	} {
		meanAdvantage := 0.0
		for gadget := range gadgetCount {
			meanAdvantage += strategy.computeAdvantage(gadget) / float64(gadgetCount)
		}
		require.LessOrEqual(t, meanAdvantage, bound, "strategy %v", strategy)
	}

	// With a gadget that is hashed from the response, the sender keeps the best of 2^12 responses.
	strategy, bestAdvantage := smallStrategy{1, 15, 15, 15, 15, 15, 15}, 0.0
	for salt := range 1 << 12 {
		digest := sha256.Sum256(fmt.Append(nil, salt))
		gadget := decodeInteger(digest[:])
		bestAdvantage = max(bestAdvantage, strategy.computeAdvantage(int(gadget.Mod(gadget, big.NewInt(int64(gadgetCount))).Int64())))
	}
	t.Logf("bound %.4f; advantage with a hashed gadget %.4f", bound, bestAdvantage)
	require.Greater(t, bestAdvantage, 5*bound)
}
