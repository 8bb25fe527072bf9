package loadgen

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// mockDirectory records the owner and the label of each key, and lists one key per page.
type mockDirectory struct {
	mockService
	mutex   sync.Mutex
	records []client.Key
	labels  map[string]client.Key
}

func (d *mockDirectory) CreateKeys(ctx context.Context, scheme keyid.Scheme, count int, options client.CreateOptions) ([]client.Key, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	keys, err := d.mockService.CreateKeys(ctx, scheme, count, options)
	if err != nil {
		return nil, err
	}
	keys[0].Owner, err = client.EncodeOwner(options.OwnerSigners[0].Public())
	d.records, d.labels[options.Label] = append(d.records, keys[0]), keys[0]
	return keys, err
}

func (d *mockDirectory) ListKeys(_ context.Context, options client.ListOptions) (*client.KeyPage, error) {
	index, _ := strconv.Atoi(options.PageToken)
	page := &client.KeyPage{Keys: d.records[index : index+1]}
	if index+1 < len(d.records) {
		page.NextPageToken = strconv.Itoa(index + 1)
	}
	return page, nil
}

func (d *mockDirectory) FindKey(_ context.Context, _ keyid.Scheme, label string) (*client.Key, error) {
	return new(d.labels[label]), nil
}

func TestCheckKeysFindsEachDifferenceFromTheKeyFile(t *testing.T) {
	for expected, corrupt := range map[string]func(*mockDirectory, KeySet){
		"":                    func(*mockDirectory, KeySet) {},
		"1 acknowledged keys": func(d *mockDirectory, _ KeySet) { d.records = d.records[1:] },
		"listed twice":        func(d *mockDirectory, _ KeySet) { d.records = append(d.records, d.records[0]) },
		"and owner":           func(d *mockDirectory, _ KeySet) { d.records[0].Owner = d.records[1].Owner },
		"two requests":        func(_ *mockDirectory, keys KeySet) { keys.AddKeys(keys[keyid.BIP340][0]) },
		"check the label": func(d *mockDirectory, keys KeySet) {
			d.labels[keys[keyid.BIP340][0].wallet.getName()] = d.labels[keys[keyid.BIP340][1].wallet.getName()]
		},
	} {
		directory := &mockDirectory{labels: map[string]client.Key{}}
		errs := []error{apierror.New(apierror.NoCapacity, "no free slot")}
		directory.onCreate = func() (err error) {
			err, errs = errs[0], append(errs[1:], nil)
			return err
		}
		var keyFile bytes.Buffer
		creator := Creator{Service: directory, Wallets: WalletOptions{Owner: OwnerPasskey, HasLabel: true}, Concurrency: 3, KeyFile: &keyFile}
		require.NoError(t, creator.CreateKeys(t.Context(), KeySet{}, map[keyid.Scheme]int{keyid.Ed25519: 7, keyid.BIP340: 3}))
		require.Equal(t, map[string]int64{"no_capacity": 1}, creator.Latencies.Refusals)
		keys, err := ReadKeys(&keyFile)
		require.NoError(t, err)
		require.Len(t, keys[keyid.BIP340], 3)
		keys[keyid.Ed25519] = slices.Delete(keys[keyid.Ed25519], 6, 7)

		corrupt(directory, keys)
		check, err := CheckKeys(t.Context(), directory, keys, 2)
		if expected != "" {
			require.ErrorContains(t, err, expected)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, []int{9, 1, 9}, []int{check.ListedCount, check.OtherCount, check.LabelCount})
	}
}
