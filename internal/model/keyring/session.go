package keyring

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"math"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// An application chooses every field of a session certificate, so only a value that nobody knew earlier can date the
// owner's signature. The log makes such a beacon in each auth.SessionBeaconPeriod, and a key's generation includes the newest.

// maxBeaconCount keeps a beacon until its LastExpiryMS. A count is the limit, so that no wrong clock removes a beacon early.
const maxBeaconCount = int(auth.MaxSessionLifetime/auth.SessionBeaconPeriod) + 2

// SessionBeacon is the start of the log's hash after a tick.
type SessionBeacon struct {
	_     struct{} `cbor:",toarray"`
	Value SessionAnchor
	// StartMS is a Unix time at or before which nobody knew Value.
	StartMS int64
}

// SessionBeacons is immutable. It is nil until the first tick of log format 6.
type SessionBeacons struct {
	// FirstStartMS is StartMS of the group's first beacon.
	FirstStartMS int64 `cbor:"1,keyasint"`
	// Recent ends with the newest beacon.
	Recent []SessionBeacon `cbor:"2,keyasint"`
}

// AddBeacon returns b with a beacon of value, or b itself unless the period of the newest one has passed, or the clocks have gone back by as much.
func (b *SessionBeacons) AddBeacon(value SessionAnchor, timeMS int64) *SessionBeacons {
	added := []SessionBeacon{{Value: value, StartMS: timeMS}}
	if b == nil || len(b.Recent) == 0 {
		return &SessionBeacons{FirstStartMS: timeMS, Recent: added}
	}
	if ageMS := timeMS - b.Recent[len(b.Recent)-1].StartMS; max(ageMS, -ageMS) < auth.SessionBeaconPeriod.Milliseconds() {
		return b
	}
	return &SessionBeacons{FirstStartMS: b.FirstStartMS, Recent: slices.Concat(b.Recent[max(0, len(b.Recent)+1-maxBeaconCount):], added)}
}

// computePlainGeneration returns the generation without a beacon, as up to release 82e9f125. Its size is 0 until the key's sessions first end.
func (k *Key) computePlainGeneration() (generation SessionAnchor, size int) {
	if k.sessionAnchors == [2]SessionAnchor{} {
		return generation, 0
	}
	var anchors [2 * len(generation)]byte
	copy(anchors[:], k.sessionAnchors[0][:])
	copy(anchors[len(generation):], k.sessionAnchors[1][:])
	digest := sha256.Sum256(anchors[:])
	return SessionAnchor(digest[:]), len(generation)
}

// GetSessionGeneration returns the value for a new session certificate.
func (k *Key) GetSessionGeneration() []byte {
	generation, size := k.computePlainGeneration()
	if b := k.SessionBeacons; b != nil && len(b.Recent) > 0 && len(k.Owner) > 0 {
		size = subtle.XORBytes(generation[:], generation[:], b.Recent[len(b.Recent)-1].Value[:])
	}
	return append([]byte(nil), generation[:size]...)
}

// FindSessionLimits returns the limits of a certificate with generation. isFound is false if the key's sessions have ended since.
func (k *Key) FindSessionLimits(generation []byte) (limits auth.SessionLimits, isFound bool) {
	plain, size := k.computePlainGeneration()
	b, lifetimeMS := k.SessionBeacons, auth.MaxSessionLifetime.Milliseconds()
	limits = auth.SessionLimits{LastExpiryMS: math.MaxInt64}
	if isPlain := bytes.Equal(generation, plain[:size]); b == nil || len(generation) != len(plain) && !isPlain {
		return limits, isPlain
	} else if isPlain {
		// No record has had this generation since the first beacon.
		limits.LastExpiryMS = b.FirstStartMS + lifetimeMS
		return limits, true
	}
	var value SessionAnchor
	subtle.XORBytes(value[:], plain[:], generation)
	for i := len(b.Recent) - 1; i >= 0; i-- {
		if beacon := &b.Recent[i]; beacon.Value == value {
			if i+1 < len(b.Recent) {
				// The owner may have signed a while after the record was read.
				limits.LastExpiryMS = max(beacon.StartMS, b.Recent[i+1].StartMS) + auth.SessionBeaconPeriod.Milliseconds() + lifetimeMS
			}
			if limits.PreviousGeneration, limits.PreviousSize, limits.HasPrevious = plain, size, true; i > 0 {
				limits.PreviousSize = subtle.XORBytes(limits.PreviousGeneration[:], plain[:], b.Recent[i-1].Value[:])
			}
			return limits, true
		}
	}
	return limits, false
}
