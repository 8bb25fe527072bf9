//go:build goexperiment.runtimesecret

package erase

import (
	"runtime"
	"runtime/secret"
	"sync/atomic"
	"time"
)

// IsBuilt reports whether the build has GOEXPERIMENT=runtimesecret.
const IsBuilt = true

// collectionDelay bounds the life of a heap copy, and the rate of forced garbage collections.
const collectionDelay = time.Second

var isCollectionScheduled atomic.Bool

// Call runs operation, and erases its registers and stack before it returns. The
// heap objects that operation has allocated and dropped are erased by a garbage
// collection that starts within collectionDelay. A goroutine that it starts is covered
// until it ends, and only then erased, so operation must start no long-lived one.
func Call(operation func()) {
	secret.Do(operation)
	if !secret.Enabled() {
		scheduleCollection()
	}
}

func scheduleCollection() {
	if isCollectionScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(collectionDelay, func() {
			isCollectionScheduled.Store(false)
			runtime.GC()
		})
	}
}

// CallFrequent is Call without the forced garbage collection, for the secrets of signing. Those
// must last no longer than their epoch, and the refresh that ends it forces a collection.
func CallFrequent(operation func()) {
	if secret.Enabled() {
		operation()
	} else {
		secret.Do(operation)
	}
}
