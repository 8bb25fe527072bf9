package test

import (
	"fmt"
	"regexp"
)

// waitForLog waits because a node continues while its log's disk stalls.
func (c *cluster) waitForLog(node int, pattern string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if !regexp.MustCompile(pattern).MatchString(c.readLog(node)) {
			return fmt.Errorf("the log of node %d does not match %q", node, pattern)
		}
		return nil
	})
}
