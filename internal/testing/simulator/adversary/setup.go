package adversary

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/assisted"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/modq"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/softspoken"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/vole"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// The message kinds of package volepool, and the layouts of packages softspoken and vole.
const (
	kindVOLERequest = assisted.KindCount + 3 + iota
	kindVOLEResponse
	kindGadgetSeeds

	sequenceSize = 8
	saltSize     = blocks.BlockSize
	// columnBlockSize is the length of a request's corrections for one block of the columns.
	columnBlockSize = blocks.MatrixOrder / blocks.Depth * blocks.BlockSize
	// keyCorrectionOffset locates the first digit's correction of the key's product in a response.
	keyCorrectionOffset = saltSize + (blocks.Depth-1)*blocks.VectorSize + keyIndex*modq.Size
)

// elementSizes holds the length per VOLE of each kind of message. Each element begins with its sequence number.
var elementSizes = map[assisted.Kind]int{
	kindVOLERequest: vole.RequestSize, kindVOLEResponse: sequenceSize + vole.ResponseSize, kindGadgetSeeds: sequenceSize + len(vole.Seed{}),
}

// recordedVOLE holds the elements of one VOLE from OT, by kind.
type recordedVOLE map[assisted.Kind][]byte

// setupCopy identifies one member's half of an OT setup.
type setupCopy struct {
	holder  seat.Index
	pairKey [32]byte
}

// copiedSetup replays the recorded VOLEs of a setup, also those from before the copy.
type copiedSetup struct {
	isSender bool
	// deriveMask reports whether the VOLE belongs to the setup.
	deriveMask func(id wire.VOLEID, recorded recordedVOLE) bool
	// nextIndexes holds the first VOLE of each recorded setup that has not been replayed.
	nextIndexes map[exchangeName]uint64
}

func (v *VOLEs) addSetupMessage(name exchangeName, kind assisted.Kind, body []byte) {
	if v.setups[name] == nil {
		v.setups[name] = map[uint64]recordedVOLE{}
	}
	for element := range slices.Chunk(body, elementSizes[kind]) {
		sequence := binary.BigEndian.Uint64(element)
		if v.setups[name][sequence] == nil {
			v.setups[name][sequence] = recordedVOLE{}
		}
		v.setups[name][sequence][kind] = element
	}
}

// rewindSetup returns a copy of setup whose next extension has the given sequence number.
func rewindSetup[Setup any](setup Setup, sequence uint64) *Setup {
	*(*uint64)(reflect.ValueOf(&setup).Elem().FieldByName("sequence").Addr().UnsafePointer()) = sequence
	return &setup
}

// replayStep runs step with the given output of crypto/rand, which is global. The simulator has one goroutine.
func replayStep(randomness []byte, step func()) {
	original := rand.Reader
	defer func() { rand.Reader = original }()
	rand.Reader = bytes.NewReader(randomness)
	step()
}

func (v *VOLEs) addSetup(key setupCopy, isSender bool, deriveMask func(wire.VOLEID, recordedVOLE) bool) {
	if v.copiedSetups[key] == nil && key.pairKey != new(softspoken.Sender).DerivePairKey() {
		v.copiedSetups[key] = &copiedSetup{isSender, deriveMask, map[exchangeName]uint64{}}
	}
}

// AddSenderSetup adds a sender's half of a setup. Its response with the factors 0 differs from the recorded one by the real factors.
func (v *VOLEs) AddSenderSetup(holder seat.Index, setup softspoken.Sender) {
	v.addSetup(setupCopy{holder, setup.DerivePairKey()}, true, func(id wire.VOLEID, recorded recordedVOLE) bool {
		var replayed []byte
		var err error
		response := recorded[kindVOLEResponse][sequenceSize:]
		replayStep(append(make([]byte, (vole.Length+1)*modq.Size), response[:saltSize]...), func() {
			_, replayed, err = vole.Respond(nil, rewindSetup(setup, id.Index), recorded[kindVOLERequest])
		})
		if err == nil {
			v.addSenderMask(modq.Load(response[keyCorrectionOffset:]).Subtract(modq.Load(replayed[keyCorrectionOffset:])), OriginSetup)
		}
		return err == nil
	})
}

// AddReceiverSetup adds a receiver's half of a setup. Its request with the choice bits 0 differs from the recorded one by the real bits.
func (v *VOLEs) AddReceiverSetup(holder seat.Index, setup softspoken.Receiver) {
	v.addSetup(setupCopy{holder, setup.DerivePairKey()}, false, func(id wire.VOLEID, recorded recordedVOLE) bool {
		var pending vole.PendingReceiver
		var request []byte
		choices := make([]byte, blocks.ColumnLength*blocks.BlockSize)
		startVOLE := func() { pending, request, _ = vole.Start(nil, rewindSetup(setup, id.Index)) } // The setup is not erased.
		replayStep(choices, startVOLE)
		for block := range blocks.ColumnLength {
			offset := sequenceSize + block*columnBlockSize
			subtle.XORBytes(choices[block*blocks.BlockSize:], request[offset:][:blocks.BlockSize], recorded[kindVOLERequest][offset:])
		}
		if replayStep(choices, startVOLE); !bytes.Equal(request, recorded[kindVOLERequest]) {
			return false
		}
		replayStep(recorded[kindGadgetSeeds][sequenceSize:], func() {
			_, err := pending.Finish(recorded[kindVOLEResponse][sequenceSize:])
			requireNoError(err)
		})
		v.receiverMasks[id] = OriginSetup
		return true
	})
}

// replaySetups tries each copied setup on each recorded one of its holder. A recorded VOLE is complete once R can use it.
func (v *VOLEs) replaySetups() {
	for key, copied := range v.copiedSetups {
		for name, recorded := range v.setups {
			if copied.isSender && name.Sender != key.holder || !copied.isSender && name.Receiver != key.holder {
				continue
			}
			for index := copied.nextIndexes[name]; len(recorded[index]) == len(elementSizes); index = copied.nextIndexes[name] {
				if copied.nextIndexes[name]++; !copied.deriveMask(wire.VOLEID{Exchange: name.ID, Index: index}, recorded[index]) {
					copied.nextIndexes[name] = ^uint64(0)
				}
			}
		}
	}
}
