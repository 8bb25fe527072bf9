package provision

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// RunInParallel calls visit for each index below count, in parallel, and returns the
// first error. The work per node mostly waits for fsync or for another process.
func RunInParallel(count int, visit func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(max(16, 4*runtime.GOMAXPROCS(0)))
	for index := range count {
		group.Go(func() error { return visit(index) })
	}
	return group.Wait()
}
