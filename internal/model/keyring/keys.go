package keyring

import (
	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/curve"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// KeyState is a key's position in its lifecycle. Only an enabled key signs.
type KeyState uint8

// The states of a key. A cancelled deletion leads to KeyDisabled; KeyDeleted is final.
const (
	KeyEnabled KeyState = iota
	KeyDisabled
	KeyPendingDeletion
	KeyDeleted
)

// Recovery is a pending replacement of a key's owners. It is immutable once published.
type Recovery struct {
	_ struct{} `cbor:",toarray"`
	// Owner replaces Slot.Owner at the first tick from the Unix time RecoverAtMS.
	Owner       []byte
	RecoverAtMS int64
	DelayMS     int64
	// RecentIndex is the entry that started the recovery, or 0 once a later tick has bounded that entry's time.
	RecentIndex uint64
}

// ShardKeys is the certified public data of a shard. It is immutable once published.
type ShardKeys struct {
	Group uint16
	Shard uint32
	Curve curve.ID
	// Epoch is the shard's epoch in the certified log. The local shares may lag.
	Epoch uint64
	// IsLost means that an order has declared the shard lost in that epoch.
	IsLost bool
	// PublicKeys holds the generated key of each slot, assigned or not.
	PublicKeys []byte
	// ChainSeed is the value from which the keys' BIP-32 chain codes are derived.
	ChainSeed [32]byte
	// Slots holds the records of the keys, in order of assignment.
	Slots    Slots
	Bindings Bindings
	// Recoveries and Cache are indexed like Slots. Cache may be shorter.
	Recoveries map[int]*Recovery
	Cache      []CachedKey
	// SessionAnchor is the log's hash at the group's last recovery order, or zero.
	SessionAnchor SessionAnchor
	// Replacements is the zero value until a seat of the group has been replaced.
	Replacements Replacements
}

// Key is the public record of one key. Its slices must not be modified.
type Key struct {
	ID keyid.ID
	// Index is the key's index in ShardKeys.Slots. It is ID.Slot unless the key was imported or restored.
	Index int
	// PublicKey is the compressed point: 32 bytes on Ed25519, 33 on secp256k1.
	PublicKey  []byte
	Owner      []byte
	State      KeyState
	DeleteAtMS int64
	// Namespace is empty for the default one.
	Namespace string
	Import    Import
	Origin    bip32.Origin
	// Recovery is nil unless one is pending.
	Recovery *Recovery
	// Epoch is the epoch of the key's shard in this member's certified log.
	Epoch uint64
	// SessionBeacons are the group's. They belong to no shard, so ShardKeys leaves them nil.
	SessionBeacons *SessionBeacons `cbor:"-"`

	chainSeed, creationDigest [32]byte
	generatedKey              []byte
	// sessionAnchors holds that of the group and that of the key.
	sessionAnchors [2]SessionAnchor
}

// IsImported reports whether the private key existed before its record.
func (k *Key) IsImported() bool { return k.Import != Import{} }

// GetChainCode returns the key's BIP-32 chain code.
func (k *Key) GetChainCode() [32]byte {
	if k.Import.ChainCode != [32]byte{} {
		return k.Import.ChainCode
	}
	if k.creationDigest == [32]byte{} {
		return codec.ComputeDigest("chain-code", k.chainSeed, k.ID.Slot)
	}
	return codec.ComputeDigest("chain-code", k.chainSeed, k.ID.Slot, k.creationDigest)
}

// getRecord is GetKey without PublicKey and ID.Binding.
func (s *ShardKeys) getRecord(index int) Key {
	record, size := s.Slots.Get(index), s.Curve.GetPointSize()
	slot, digest := s.Bindings.LocateRecord(index)
	return Key{
		ID: keyid.ID{Slot: uint16(slot), Scheme: record.Scheme}, Index: index, Owner: record.Owner, State: record.State, DeleteAtMS: record.DeleteAtMS,
		Recovery: s.Recoveries[index], Epoch: s.Epoch, Namespace: record.Namespace, Import: record.Import, Origin: record.Origin,
		sessionAnchors: [2]SessionAnchor{s.SessionAnchor, record.SessionAnchor},
		chainSeed:      s.ChainSeed, creationDigest: digest, generatedKey: s.PublicKeys[slot*size : (slot+1)*size : (slot+1)*size],
	}
}

// GetKey returns the key at an index of Slots.
func (s *ShardKeys) GetKey(index int) Key {
	key := s.getRecord(index)
	if key.PublicKey = key.generatedKey; key.creationDigest != [32]byte{} {
		key.PublicKey = s.getTweakedPublicKey(index)
	}
	key.ID = keyid.New(s.Group, s.Shard, key.ID.Slot, key.ID.Scheme, key.PublicKey)
	return key
}

// FindKey returns the key with the given ID, or ErrUnassigned. The receiver may be nil.
func (s *ShardKeys) FindKey(id keyid.ID) (Key, error) {
	if s == nil {
		return Key{}, ErrUnassigned
	}
	for index := range s.ListRecords(int(id.Slot)) {
		if key := s.GetKey(index); key.ID == id {
			return key, nil
		}
	}
	return Key{}, ErrUnassigned
}
