package kv

import (
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// unlockMap exempts the file's memory map from mlockall, because it holds no secret. bbolt replaces
// the map only when the file grows, and not while transaction is open. It reads no page beyond Size.
func (s *boltStore) unlockMap(transaction *bbolt.Tx) {
	if size := transaction.Size(); s.unlockedSize.Swap(size) != size {
		// After an error, the pages only stay in memory.
		_, _, _ = unix.Syscall(unix.SYS_MUNLOCK, s.database.Info().Data, uintptr(size), 0)
	}
}

// releaseMap follows unlockMap. The pages stay in the page cache, and the next read maps them again.
func (s *boltStore) releaseMap(transaction *bbolt.Tx) {
	// After an error, the pages only stay resident.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.database.Info().Data, uintptr(transaction.Size()), unix.MADV_DONTNEED)
}
