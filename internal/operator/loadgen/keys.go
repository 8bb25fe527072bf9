package loadgen

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

const maxPublicKeySize = 33

// Key is a key with the public key that its creation returned. It has no
// pointer, so the garbage collector does not scan millions of them.
type Key struct {
	ID            keyid.ID
	publicKey     [maxPublicKeySize]byte
	publicKeySize uint8
	wallet        wallet
}

// NewKey parses a key ID. publicKey is in the scheme's own format.
func NewKey(keyID string, publicKey []byte) (Key, error) {
	id, err := keyid.Parse(keyID)
	if err != nil {
		return Key{}, err
	}
	expectedSize := maxPublicKeySize - 1
	if id.Scheme == keyid.ECDSA {
		expectedSize = maxPublicKeySize
	}
	if len(publicKey) != expectedSize {
		return Key{}, fmt.Errorf("the public key of %s has %d bytes, expected %d", keyID, len(publicKey), expectedSize)
	}
	key := Key{ID: id, publicKeySize: uint8(expectedSize)}
	copy(key.publicKey[:], publicKey)
	return key, nil
}

// GetPublicKey returns the public key, which the caller must not modify.
func (k *Key) GetPublicKey() []byte { return k.publicKey[:k.publicKeySize] }

// KeySet holds keys by scheme. A key's position is its index in events.
type KeySet map[keyid.Scheme][]Key

// AddKeys appends each key to those of its scheme.
func (s KeySet) AddKeys(keys ...Key) {
	for _, key := range keys {
		s[key.ID.Scheme] = append(s[key.ID.Scheme], key)
	}
}

func (s KeySet) listKeys(yield func(*Key) bool) {
	for _, keys := range s {
		for i := range keys {
			if !yield(&keys[i]) {
				return
			}
		}
	}
}

// keyLine is a line of a key file. The output of `dilmun key create --json` has the first two fields.
type keyLine struct {
	KeyID     string        `json:"key_id"`
	PublicKey history.Bytes `json:"public_key"`
	wallet
}

func (k *Key) newLine() keyLine { return keyLine{k.ID.String(), k.GetPublicKey(), k.wallet} }

// ReadKeys decodes a key file.
func ReadKeys(reader io.Reader) (KeySet, error) {
	keys := KeySet{}
	return keys, history.ReadLines(reader, func(_ int, line *keyLine) error {
		key, err := NewKey(line.KeyID, line.PublicKey)
		if err == nil {
			key.wallet = line.wallet
			keys.AddKeys(key)
		}
		return err
	})
}

// maxConcurrentRefreshes lets many requests share one replacement of the member keys, which takes about a second.
const maxConcurrentRefreshes = 128

func refreshShards(ctx context.Context, service Service, keys KeySet, shardCount int) error {
	isSelected := map[keyid.ID]bool{}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentRefreshes)
	for _, schemeKeys := range keys {
		for _, key := range schemeKeys {
			if shard := (keyid.ID{Group: key.ID.Group, Shard: key.ID.Shard}); !isSelected[shard] && len(isSelected) < shardCount {
				isSelected[shard] = true
				tasks.Go(func() error {
					if _, err := service.RefreshKey(ctx, key.ID.String()); err != nil {
						return fmt.Errorf("refresh key %s: %w", key.ID, err)
					}
					return nil
				})
			}
		}
	}
	return tasks.Wait()
}
