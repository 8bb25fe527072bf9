package loadgen

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/client"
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

// keyLine is a line of a key file: a subset of the output of `dilmun key create --json`.
type keyLine struct {
	KeyID     string        `json:"key_id"`
	PublicKey history.Bytes `json:"public_key"`
}

// ReadKeys decodes a key file.
func ReadKeys(reader io.Reader) (KeySet, error) {
	keys := KeySet{}
	return keys, history.ReadLines(reader, func(_ int, line *keyLine) error {
		key, err := NewKey(line.KeyID, line.PublicKey)
		if err == nil {
			keys[key.ID.Scheme] = append(keys[key.ID.Scheme], key)
		}
		return err
	})
}

// WriteKeys writes keys in the format of a key file.
func (s KeySet) WriteKeys(writer io.Writer) error {
	buffered := bufio.NewWriter(writer)
	encoder := json.NewEncoder(buffered)
	for _, scheme := range slices.Sorted(maps.Keys(s)) {
		for i := range s[scheme] {
			key := &s[scheme][i]
			if err := encoder.Encode(keyLine{key.ID.String(), key.GetPublicKey()}); err != nil {
				return err
			}
		}
	}
	return buffered.Flush()
}

// CreateKeys creates the given number of keys per scheme. It calls onProgress
// concurrently with the size of each batch.
func CreateKeys(ctx context.Context, service Service, counts map[keyid.Scheme]int, onProgress func(keyCount int)) (KeySet, error) {
	tasks, ctx := errgroup.WithContext(ctx)
	keys := KeySet{}
	for scheme, count := range counts {
		if count == 0 {
			continue
		}
		created := make([]Key, count)
		keys[scheme] = created
		tasks.Go(func() (keyErr error) {
			_, err := service.CreateKeys(ctx, scheme, count, client.CreateOptions{DiscardKeys: true, OnProgress: func(firstIndex int, batch []client.Key) {
				for i := 0; i < len(batch) && keyErr == nil; i++ {
					created[firstIndex+i], keyErr = NewKey(batch[i].ID, batch[i].PublicKey)
				}
				onProgress(len(batch))
			}})
			if err = cmp.Or(err, keyErr); err != nil {
				return fmt.Errorf("create %d %s keys: %w", count, scheme, err)
			}
			return nil
		})
	}
	return keys, tasks.Wait()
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
