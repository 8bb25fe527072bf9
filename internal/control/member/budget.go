package member

import (
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/proposal"
)

// Each peer may have 500,000 values of uncertified entries decoded per second. That is over 10,000 requests.
// A message that is dropped is repeated, or its entries arrive in a page.
const (
	decodeTimePerValue = 2 * time.Microsecond
	decodeBurstTime    = 500 * time.Millisecond
)

// chargeDecoding charges a peer for entries, or returns an error if they must not be decoded.
func (m *Member) chargeDecoding(p *peer, entries []grouplog.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	now := m.getUptime()
	if p.entryDecodeAt > now {
		return fmt.Errorf("the peer's budget for decoding entries is exhausted for %s", p.entryDecodeAt-now)
	}
	valueCount, err := proposal.CountValues(entries)
	p.entryDecodeAt = max(p.entryDecodeAt, now-decodeBurstTime) + time.Duration(valueCount)*decodeTimePerValue
	return err
}
