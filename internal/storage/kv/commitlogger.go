package kv

import (
	"io"
	"log"
	"slices"
	"strings"

	"go.etcd.io/bbolt"
)

// rollbackPrefixes start the messages that Tx.Commit logs, without holding a mutex, before it rolls back.
var rollbackPrefixes = []string{"spilling data", "growing db size", "writing data", "writeMeta"}

// commitFailure is the panic value with which commitLogger aborts Tx.Commit.
type commitFailure struct{ err error }

// commitLogger prevents the rollback of a failed Tx.Commit. That traverses the tree in a new goroutine,
// where a damaged page ends the process. It only rebuilds the freelist, which no later commit uses.
type commitLogger struct{ bbolt.Logger }

func newCommitLogger() commitLogger {
	return commitLogger{&bbolt.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}
}

// Errorf implements bbolt.Logger.
func (commitLogger) Errorf(format string, arguments ...any) {
	if slices.ContainsFunc(rollbackPrefixes, func(prefix string) bool { return strings.HasPrefix(format, prefix) }) {
		panic(commitFailure{arguments[len(arguments)-1].(error)})
	}
}
