//go:build !linux

package kv

import "go.etcd.io/bbolt"

// unlockMap does nothing, because a node locks its memory only on Linux.
func (*boltStore) unlockMap(*bbolt.Tx) {}

func (*boltStore) releaseMap(*bbolt.Tx) {}
