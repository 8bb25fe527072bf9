// Package baseot makes a batch of Count random OTs in two messages. It uses the
// 1-out-of-16 OT of Naor and Pinkas (SODA 2001, sections 3.1 and 4) on secp256k1
// for every 4 of them, so that these share one scalar multiplication.
//
//	request  = per instance: x*G + (d+1)*C (65)
//	response = B (65) | per instance, per value of d: 4 encrypted seeds (16 each)
//
// Two properties are left to the caller; ../README.md shows that package
// softspoken has both. A corrupt sender can make a pad wrong for some choices, so
// the pads must be checked. A corrupt receiver fixes its choices only when it
// computes its pads, so it must be made to do that.
package baseot

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"

	"github.com/dilmun-keyvault/dilmun/internal/base/processors"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/oracle"
)

const (
	// Count is the number of OTs in a batch.
	Count = 128
	// An instance transfers the seeds of digitWidth OTs, and has digitCount choices.
	digitWidth    = 4
	digitCount    = 1 << digitWidth
	instanceCount = Count / digitWidth

	pointSize      = len(curve.SEC1Point{})
	seedSize       = 16
	ciphertextSize = digitWidth * seedSize
	// RequestSize is the length of the receiver's message.
	RequestSize = instanceCount * pointSize
	// ResponseSize is the length of the sender's message.
	ResponseSize = pointSize + instanceCount*digitCount*ciphertextSize
)

// ErrMalformed is returned for a message with a wrong length or an invalid point.
var ErrMalformed = errors.New("base OT message has a wrong length or an invalid secp256k1 point")

// Pad is the output of one OT for one choice bit.
type Pad = [32]byte

// Receiver holds the receiver's secrets between the two messages.
type Receiver struct {
	// Choices holds one uniform bit per OT, each 0 or 1.
	Choices [Count]byte
	context [32]byte
	keys    [instanceCount]curve.Scalar
	request [RequestSize]byte
}

// NewReceiver draws the choice bits and returns the request. The context must
// be unique to the batch and name both parties.
func NewReceiver(context [32]byte) (*Receiver, []byte) {
	r := &Receiver{context: context}
	rand.Read(r.Choices[:])
	for i := range r.Choices {
		r.Choices[i] &= 1
	}
	var multiples [digitCount]curve.Point
	multiples[0] = hashToPoint(&context)
	for digit := 1; digit < digitCount; digit++ {
		multiples[digit].Add(&multiples[digit-1], &multiples[0])
	}
	table := appendPoints(nil, multiples[:])

	var points [instanceCount]curve.Point
	var selected curve.SEC1Point
	var multiple curve.Point
	for instance := range points {
		r.keys[instance].SetRandom(curve.Secp256k1)
	}
	curve.MultiplyBases(points[:], r.keys[:])
	for instance := range points {
		selectEntry(selected[:], table, r.getDigit(instance))
		if err := multiple.DecodeSEC1(&selected); err != nil {
			panic(err) // The table holds only valid encodings.
		}
		points[instance].Add(&points[instance], &multiple)
	}
	selected, multiple = curve.SEC1Point{}, curve.Point{}
	return r, appendPoints(r.request[:0], points[:])
}

// Respond returns both pads of every OT, and the sender's response.
func Respond(context [32]byte, request []byte) (*[Count][2]Pad, []byte, error) {
	if len(request) != RequestSize {
		return nil, nil, ErrMalformed
	}
	var points [instanceCount]curve.Point
	for instance := range points {
		if points[instance].DecodeSEC1(getPoint(request, instance)) != nil {
			return nil, nil, ErrMalformed
		}
	}
	var key curve.Scalar
	var seeds [Count * 2 * seedSize]byte
	var step curve.Point
	shared := make([]curve.Point, instanceCount*digitCount)
	defer func() {
		key.Erase()
		clear(seeds[:])
		clear(shared)
		step = curve.Point{}
	}()
	senderKey, base := new(curve.Point).MultiplyBase(key.SetRandom(curve.Secp256k1)).EncodeSEC1(), hashToPoint(&context)
	step.Multiply(&key, &base)
	for instance := range points {
		processors.YieldToForeground()
		// Entry d is key * (point - (d+1)*C), which is x*B for the receiver's d.
		previous := shared[instance*digitCount].Multiply(&key, &points[instance])
		for digit := range digitCount {
			previous = shared[instance*digitCount+digit].Subtract(previous, &step)
		}
	}
	curve.NormalizePoints(shared)

	rand.Read(seeds[:])
	response := append(make([]byte, 0, ResponseSize), senderKey[:]...)
	pads := new([Count][2]Pad)
	for instance := range instanceCount {
		processors.YieldToForeground()
		digest := digestInstance(&context, request, &senderKey, instance)
		for digit := range digitCount {
			for bit := range digitWidth {
				response = append(response, seeds[(2*(instance*digitWidth+bit)+digit>>bit&1)*seedSize:][:seedSize]...)
			}
			applyKeystream(response[len(response)-ciphertextSize:], &digest, byte(digit), &shared[instance*digitCount+digit])
		}
	}
	for i := range 2 * Count {
		pads[i/2][i%2] = derivePad(&context, i/2, byte(i%2), seeds[i*seedSize:])
	}
	return pads, response, nil
}

// Finish returns the chosen pad of every OT.
func (r *Receiver) Finish(response []byte) (*[Count]Pad, error) {
	var senderKey curve.Point
	if len(response) != ResponseSize || senderKey.DecodeSEC1(getPoint(response, 0)) != nil {
		return nil, ErrMalformed
	}
	var shared [instanceCount]curve.Point
	var seeds [ciphertextSize]byte
	defer clear(shared[:])
	defer clear(seeds[:])
	table := curve.NewFixedBase(&senderKey)
	for instance := range shared {
		processors.YieldToForeground()
		shared[instance].MultiplyFixed(&r.keys[instance], table)
	}
	curve.NormalizePoints(shared[:])
	pads := new([Count]Pad)
	for instance := range shared {
		digest := digestInstance(&r.context, r.request[:], getPoint(response, 0), instance)
		selectEntry(seeds[:], response[pointSize+instance*digitCount*ciphertextSize:], r.getDigit(instance))
		applyKeystream(seeds[:], &digest, r.getDigit(instance), &shared[instance])
		for bit := range digitWidth {
			i := instance*digitWidth + bit
			pads[i] = derivePad(&r.context, i, r.Choices[i], seeds[bit*seedSize:])
		}
	}
	return pads, nil
}

// Erase zeroes the receiver's secrets.
func (r *Receiver) Erase() {
	clear(r.Choices[:])
	clear(r.keys[:])
}

func (r *Receiver) getDigit(instance int) (digit byte) {
	for bit := range digitWidth {
		digit |= r.Choices[instance*digitWidth+bit] << bit
	}
	return digit
}

// selectEntry copies one of the first digitCount entries of table to entry, in constant time.
func selectEntry(entry, table []byte, digit byte) {
	for index := range digitCount {
		subtle.ConstantTimeCopy(subtle.ConstantTimeByteEq(byte(index), digit), entry, table[index*len(entry):][:len(entry)])
	}
}

func getPoint(message []byte, index int) *curve.SEC1Point {
	return (*curve.SEC1Point)(message[index*pointSize:])
}

func appendPoints(output []byte, points []curve.Point) []byte {
	curve.NormalizePoints(points)
	for i := range points {
		encoding := points[i].EncodeSEC1()
		output = append(output, encoding[:]...)
	}
	return output
}

// hashToPoint returns C, whose logarithm nobody knows. Its input is public.
func hashToPoint(context *[32]byte) (point curve.Point) {
	for x := oracle.Hash("base-ot/point", context[:]); ; x = oracle.Hash("base-ot/point", context[:], x[:]) {
		if point.Decode(curve.Secp256k1, append([]byte{2}, x[:]...)) == nil {
			return point
		}
	}
}

func digestInstance(context *[32]byte, request []byte, senderKey *curve.SEC1Point, instance int) [32]byte {
	return oracle.Hash("base-ot/instance", context[:], []byte{byte(instance)}, getPoint(request, instance)[:], senderKey[:])
}

// applyKeystream encrypts or decrypts the seeds of one choice.
func applyKeystream(seeds []byte, instanceDigest *[32]byte, digit byte, shared *curve.Point) {
	encoding := shared.EncodeSEC1()
	for half := range byte(2) {
		keystream := oracle.Hash("base-ot/key", instanceDigest[:], []byte{digit, half}, encoding[:])
		subtle.XORBytes(seeds[32*half:], seeds[32*half:], keystream[:])
		clear(keystream[:])
	}
	clear(encoding[:])
}

func derivePad(context *[32]byte, index int, choice byte, seed []byte) Pad {
	return oracle.Hash("base-ot/pad", context[:], []byte{byte(index), choice}, seed[:seedSize])
}
