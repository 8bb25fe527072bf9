package member

import (
	"bytes"
	"fmt"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
)

// A value of 1 byte can take 350 to decode, so each peer may have 500,000 values of uncertified entries decoded per second.
// That is over 10,000 requests. A message that is dropped is repeated, or its entries arrive in a page.
const (
	decodeTimePerValue = 2 * time.Microsecond
	decodeBurstTime    = 500 * time.Millisecond
	// maxValueCount bounds one message. The topology of the largest fleet has less than half as many.
	maxValueCount = 1 << 20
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
	valueCount := 0
	for _, entry := range entries {
		// The separators count the values of a topology document.
		valueCount += codec.CountValues(entry.Data) + bytes.Count(entry.Data, []byte{','}) + bytes.Count(entry.Data, []byte{'{'})
	}
	p.entryDecodeAt = max(p.entryDecodeAt, now-decodeBurstTime) + time.Duration(min(valueCount, maxValueCount))*decodeTimePerValue
	if valueCount > maxValueCount {
		return fmt.Errorf("%d entries have %d values, expected at most %d", len(entries), valueCount, maxValueCount)
	}
	return nil
}
