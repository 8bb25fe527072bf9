package proposal

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/migration"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// This file has the limits of an entry, for the leader that builds it and for the followers that admit it.
//
// A message has one entry, or several whose page costs add up to at most grouplog.MaxEntrySize. A leader's entry has
// at most one value per minBytesPerValue of its page cost, so no message of honest entries exceeds MaxValueCount.
const (
	minBytesPerValue = 3
	// MaxValueCount bounds the values of one message's entries, because a value of 1 byte can take 350 to decode.
	MaxValueCount = (grouplog.MaxEntrySize + grouplog.PageOverhead) / minBytesPerValue
	// maxCommandSize holds the largest valid request: an owner set with the assertions of all its passkeys.
	maxCommandSize = 7<<10 + 512
)

// CountValues returns the values that decoding untrusted entries takes, or MaxValueCount and an error if there are more.
func CountValues(entries []grouplog.Entry) (count int, err error) {
	for _, stored := range entries {
		if count += codec.CountValues(stored.Data); count <= MaxValueCount {
			entry, _ := migration.DecodeEntry(stored.Data) // A malformed entry is empty.
			for _, command := range entry.Commands {
				count += topology.CountValues(command.Topology) + topology.CountValues(command.Candidate)
			}
		}
		if count > MaxValueCount {
			return MaxValueCount, fmt.Errorf("%d entries have at least %d values, expected at most %d", len(entries), count, MaxValueCount)
		}
	}
	return count, nil
}

// entryLoad measures an entry, or a part of one, that has no topology document.
type entryLoad struct{ size, valueCount int }

func measureLoad(data []byte) entryLoad { return entryLoad{len(data), codec.CountValues(data)} }

// measureEntry returns the load to which that of further commands is added. It allows for a snapshot point and for the longest head of the list.
func measureEntry(record *groupstate.Record, commands []groupstate.Command) entryLoad {
	return measureLoad(groupstate.EncodeSnapshotPoint(record, commands)).addLoad(entryLoad{size: 4, valueCount: 3})
}

func (l entryLoad) addLoad(other entryLoad) entryLoad {
	return entryLoad{l.size + other.size, l.valueCount + other.valueCount}
}

func (l entryLoad) fitsEntry(maxSize int) bool {
	return l.size <= maxSize && l.valueCount*minBytesPerValue <= l.size+grouplog.PageOverhead
}

var emptyEntryLoad = measureEntry(nil, nil)

func (l entryLoad) fitsQueue() bool {
	return l.size <= maxCommandSize && emptyEntryLoad.addLoad(l).fitsEntry(grouplog.MaxEntrySize)
}

// FitsQueue reports whether a leader queues a command, which then fits an entry of its own.
func FitsQueue(command *groupstate.Command) bool {
	return measureLoad(codec.Marshal(command)).fitsQueue()
}
