package signingtest

import (
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// GetRegionDelay returns the one-way delay between two seats in regions of 3, 2 and 2 members, whose
// round trips are 14, 66 and 54 ms. ClientSeat is in the first.
func GetRegionDelay(from, to seat.Index) time.Duration {
	regions := [...]int{0, 0, 0, 1, 1, 2, 2, ClientSeat: 0}
	return [3][3]time.Duration{{0, 7, 33}, {7, 0, 27}, {33, 27, 0}}[regions[from]][regions[to]] * time.Millisecond
}
