package apierror

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// Serials lists the serial of each seat's last replacement as a member knows it, with commas between them.
// It is empty if the member has no shard, and so cannot report them.
type Serials string

// FormatSerials returns the Serials of values.
func FormatSerials(values [seat.Count]uint64) Serials {
	var texts [seat.Count]string
	for i, value := range values {
		texts[i] = strconv.FormatUint(value, 10)
	}
	return Serials(strings.Join(texts[:], ","))
}

// HasAgreeingQuorum reports whether 4 of senders agree on the Serials of their own seats. One of them then has each
// acknowledged change. A replaced machine and 3 other members may all have missed it. failures is indexed by seat.
// A sender without Serials may be the first machine of its seat, so its own serial counts as 0.
func HasAgreeingQuorum(senders seat.Set, failures *[seat.Count]*Error) bool {
	if senders.GetSize() < seat.Threshold {
		return false
	}
	var serials [seat.Count][]string
	for i := range senders.All() {
		serials[i] = strings.SplitN(string(failures[i].Serials), ",", seat.Count)
	}
	withSerials := senders.Filter(func(i seat.Index) bool { return len(serials[i]) == seat.Count })
	return slices.ContainsFunc(seat.ListSets(seat.Threshold), func(quorum seat.Set) bool {
		for i := range quorum.All() {
			ownSerial := "0"
			if withSerials.Has(i) {
				ownSerial = serials[i][i]
			}
			if (quorum & withSerials).Filter(func(peer seat.Index) bool { return serials[peer][i] != ownSerial }) != 0 {
				return false
			}
		}
		return quorum&^senders == 0
	})
}
