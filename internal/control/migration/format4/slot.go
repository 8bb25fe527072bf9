package format4

import (
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

// Slot is keyring.Slot in the encoding of these formats.
type Slot struct {
	_          struct{} `cbor:",toarray"`
	Scheme     keyid.Scheme
	State      keyring.KeyState
	DeleteAtMS int64
	Owner      []byte
}

// packedSlots caches the conversion of source.
type packedSlots struct {
	source []Slot
	slots  keyring.Slots
}

// PackSlots returns Slots in the form of the key ring. It converts only the records that were appended since its last call, unless Slots was replaced.
func (shard *Shard) PackSlots() keyring.Slots {
	p := &shard.packed
	if count := len(p.source); count > len(shard.Slots) || count > 0 && &p.source[0] != &shard.Slots[0] {
		*p = packedSlots{}
	}
	for _, slot := range shard.Slots[len(p.source):] {
		p.slots = p.slots.Append(keyring.Slot{Scheme: slot.Scheme, State: slot.State, DeleteAtMS: slot.DeleteAtMS, Owner: slot.Owner}, 1)
	}
	p.source = shard.Slots
	return p.slots.Clip()
}
