package grouplog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

func TestReturnedPeerIsAwaitedAgainOnlyIfItMayHoldAnotherCertificate(t *testing.T) {
	const peer = 6
	n := newNetwork(t, seat.NewSet(0, 1, 2, 3))
	n.unstable = seat.NewSet(peer)
	log := n.nodes[0].Log
	certified := log.Store.GetAnchor(0)
	for name, test := range map[string]struct {
		message   Message
		isAwaited bool
	}{
		"vote":                     {Message{Vote: &Vote{}}, false},
		"check of a known entry":   {Message{Check: &roster.Position{LogHash: certified.Hash}}, false},
		"check of a later entry":   {Message{Check: &roster.Position{Index: 1}}, true},
		"check of another entry":   {Message{Check: &roster.Position{LogHash: [32]byte{1}}}, true},
		"reply with a known entry": {Message{CheckReply: &CheckReply{Highest: certified}}, false},
		"reply with another entry": {Message{CheckReply: &CheckReply{Highest: Anchor{Hash: [32]byte{1}}}}, true},
		"late reply of a conflict": {Message{CheckReply: &CheckReply{Highest: certified, HasConflict: true}}, true},
	} {
		log.unansweredPeers = seat.NewSet(peer)
		log.Receive(peer, &test.message)
		require.Equal(t, test.isAwaited, !log.unansweredPeers.Has(peer), name)
	}
}
