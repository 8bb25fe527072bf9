// Package startup decides when a member that has started may act on its disk.
//
// A restored disk looks like an intact one, so a member is unproven until its
// Witness or enough peers show that it holds everything that it has acknowledged,
// or until an operator abandons the logs of all silent peers. Start with Check. Like the rest of the control
// plane it is passive, and is given the time.
package startup

import "github.com/dilmun-keyvault/dilmun/internal/model/seat"

// maxLostDisks is the number of disks of a group that may be wiped or restored at once.
const maxLostDisks = seat.Threshold - 1

// HasEnoughAnswers reports whether the answering members hold every acknowledged
// change between them. silentCount members have not answered. unprovenCount have
// answered and are unproven or wiped, the asking member included.
//
// A change is on 4 disks, and only an unproven member can have lost it. So one
// of the 4 has answered and still holds it.
func HasEnoughAnswers(silentCount, unprovenCount int) bool {
	return silentCount+min(maxLostDisks, unprovenCount) < seat.Threshold
}
