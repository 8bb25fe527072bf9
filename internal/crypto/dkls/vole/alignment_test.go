package vole

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/dkls/blocks"
)

// A pointer in a workspace, or a short field before its vectors, would make half of the vector loads cross a cache line.
func TestWorkspacesAreAligned(t *testing.T) {
	sender, receiver, batch := senderWorkspaces.acquireValue(), receiverWorkspaces.acquireValue(), receiverBatches.acquireValue()
	for name, address := range map[string]unsafe.Pointer{
		"sender's rows": unsafe.Pointer(sender.batch.GetRows(0)), "sender's nodes": unsafe.Pointer(&sender.nodes), "receiver's rows": unsafe.Pointer(batch.GetRows(0)),
		"receiver's nodes": unsafe.Pointer(&receiver.nodes), "values": unsafe.Pointer(&receiver.values), "combiner": unsafe.Pointer(&receiver.combiner),
	} {
		require.Zero(t, uintptr(address)%blocks.Alignment, name)
	}
}
