package nodestore

import "testing"

// The held descriptors have no name and no content by the time of the node's check.
func TestShreddedLogsOfARunningNodeLoseNoCommit(t *testing.T) {
	n := newTestNode(t)
	n.shredFile(n.getPath(logPath))
	n.shredFile(n.getPath(logCopyPath))
	n.closeFailedLog()
	n.rescueFiles()
	n.restartProcess()
	n.requireEpoch(1)
}
