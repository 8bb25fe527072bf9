package kv

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
)

// bbolt panics in a rollback if an overwritten file has made it free a page that the same transaction has allocated.
// That needs a particular interleaving of the writes, so this test uses its other panic there: that for a managed transaction.
func TestStoreClosesAfterAPanicInARollback(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log.db")
	opened, err := OpenBolt(path)
	require.NoError(t, err)
	store := opened.(*boltStore)
	err = store.runTransaction(true, func(bucket *bbolt.Bucket) error {
		markManaged(bucket.Tx())
		return errors.New("the transaction fails")
	})
	require.ErrorIs(t, err, ErrCorrupt)
	require.True(t, store.isAbandoned.Load(), "Close would wait for the mutex of that transaction")
	require.NoError(t, store.Close())
	opened, err = OpenBolt(path)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
}

func markManaged(transaction *bbolt.Tx) {
	*(*bool)(reflect.ValueOf(transaction).Elem().FieldByName("managed").Addr().UnsafePointer()) = true
}
