// Package memberkey holds a member's private keys, and replaces them through the
// log: once per lifetime, and after a refresh request. Start with Keys. It is passive.
package memberkey

import (
	"crypto/ed25519"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/base/erase"
	"github.com/dilmun-keyvault/dilmun/internal/control/deadline"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/crypto/edsign"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// keyOverlap is the time for which both keys of a rotation are proven before
	// and after it, so that no peer's connection loses its authority in between.
	keyOverlap = 500 * time.Millisecond
	// lifetimesPerInterval gives keys of 12 minutes at a refresh interval of 4 hours.
	lifetimesPerInterval = 20
	// minWindowInterval is the shortest refresh interval in which a cycle and three rotations fit. Shorter ones are for tests.
	minWindowInterval = 90 * time.Second
	// minKeyLifetime keeps a very short refresh interval from filling the log with rotations.
	minKeyLifetime = 3 * time.Second
	// windowMargin covers, for each of three keys, the renewal of client connections and the delay at which a missing
	// rotation raises an alert. It also covers the minute in which a copy of the random generator predicts the first.
	windowMargin = 135 * time.Second
	// MinHealingInterval is the shortest refresh interval in which GetMaxShareAge leaves room for a refresh cycle.
	MinHealingInterval = time.Hour
)

// GetLifetime returns the age at which a member key is replaced.
func GetLifetime(settings topology.Settings) time.Duration {
	interval := settings.GetRefreshInterval()
	if interval < minWindowInterval {
		return max(interval/100*refresh.CyclePercent, minKeyLifetime)
	}
	return interval / lifetimesPerInterval
}

// GetMaxShareAge returns the age of an epoch up to which all copies that give its shares lie in one refresh interval.
// A copied member key obtains a share by repair: during the epoch if it was copied before it, and afterwards from
// a member that was cut off in the epoch. That member can be made to accept one more rotation of each seat.
// So the copies span the epoch, one key lifetime before it and two after it.
func GetMaxShareAge(settings topology.Settings) time.Duration {
	interval := settings.GetRefreshInterval()
	if interval < MinHealingInterval {
		return interval
	}
	return interval - 3*GetLifetime(settings) - windowMargin
}

// Keystore is the part of keystore.Keystore that holds the member keys.
type Keystore interface {
	GetMemberKeys() (current, pending ed25519.PrivateKey)
	SetMemberKeys(current, pending ed25519.PrivateKey) error
}

// Config holds the parameters of Load.
type Config struct {
	Keystore  Keystore
	GetUptime func() time.Duration
	// OnChange is called during Load, and after each change of the keystore.
	OnChange func()
}

// Keys is the keystore's member key and, during a rotation, its successor.
type Keys struct {
	config           Config
	current, pending ed25519.PrivateKey
	// stepAt is the earliest time for the rotation's next step.
	stepAt      time.Duration
	isCertified bool
	origin      keyOrigin
	// seenKeys holds the roster's keys, and seenAt the uptime at which this process first saw each.
	seenKeys [seat.Count]roster.Key
	seenAt   [seat.Count]time.Duration
	// replacedSeats holds the seats whose key this process has seen change.
	replacedSeats seat.Set
}

// keyOrigin describes the last member key that this process generated.
type keyOrigin struct {
	key roster.Key
	// requestIndex is the last refresh request that had been applied by then.
	requestIndex uint64
	sendAt       time.Duration
}

// Load reads the keys from the keystore.
func Load(config Config) *Keys {
	k := &Keys{config: config}
	k.reloadKeys()
	return k
}

func (k *Keys) reloadKeys() {
	k.Erase()
	k.current, k.pending = k.config.Keystore.GetMemberKeys()
	k.stepAt = k.config.GetUptime() + keyOverlap
	k.config.OnChange()
}

func (k *Keys) storeKeys(current, pending ed25519.PrivateKey) error {
	err := k.config.Keystore.SetMemberKeys(current, pending)
	if err == nil {
		k.reloadKeys()
	}
	return err
}

// Erase zeroes the keys in memory.
func (k *Keys) Erase() {
	clear(k.current)
	clear(k.pending)
	k.current, k.pending, k.isCertified = nil, nil, false
}

func (k *Keys) findKey(key roster.Key) ed25519.PrivateKey {
	for _, candidate := range []ed25519.PrivateKey{k.current, k.pending} {
		if candidate != nil && roster.GetPublicKey(candidate) == key {
			return candidate
		}
	}
	return nil
}

// HasKey reports whether the keystore has the private half of key.
func (k *Keys) HasKey(key roster.Key) bool { return k.findKey(key) != nil }

// GetCurrentKey returns the older key during a rotation.
func (k *Keys) GetCurrentKey() roster.Key { return roster.GetPublicKey(k.current) }

// ListKeys returns the keystore's member key and, during a rotation, its successor.
func (k *Keys) ListKeys() []roster.Key {
	keys := []roster.Key{k.GetCurrentKey()}
	if k.IsRotating() {
		keys = append(keys, roster.GetPublicKey(k.pending))
	}
	return keys
}

// IsRotating reports whether the keystore has two keys.
func (k *Keys) IsRotating() bool { return k.pending != nil }

// SignDigest returns nil if the keystore lacks the key.
func (k *Keys) SignDigest(key roster.Key, digest [32]byte) []byte {
	if privateKey := k.findKey(key); privateKey != nil {
		return edsign.SignDigest(privateKey, digest)
	}
	return nil
}

// ObserveRoster starts the age of each key that this process has not yet seen.
func (k *Keys) ObserveRoster(current roster.Roster) {
	for i, key := range current.Keys {
		if k.seenKeys[i] != key {
			if k.seenKeys[i] != (roster.Key{}) {
				k.replacedSeats = k.replacedSeats.With(seat.Index(i))
			}
			k.seenKeys[i], k.seenAt[i] = key, k.config.GetUptime()
		}
	}
}

// FilterOlderThan returns the seats whose key in the roster is older than age by the group's time, or by
// this process's uptime since ObserveRoster, because two corrupt members can hold back the group's time.
func (k *Keys) FilterOlderThan(age time.Duration, state *groupstate.State, groupTimeMS int64) seat.Set {
	return seat.Full.Filter(func(i seat.Index) bool {
		// The state dates a key by the tick before it. Until the next tick, each new key would seem as old as that one.
		// A member sees the change of its own key at once, so its rotation is never late for that.
		isDatedByUptime := state.Seats[i].KeySetAtMS == state.TimeMS && (k.replacedSeats.Has(i) || k.seenKeys[i] != state.Roster.Keys[i] && k.seenKeys[i] != roster.Key{})
		return !isDatedByUptime && time.Duration(groupTimeMS-state.Seats[i].KeySetAtMS)*time.Millisecond > age ||
			k.seenKeys[i] == state.Roster.Keys[i] && k.config.GetUptime()-k.seenAt[i] > age
	})
}

// Conditions is the input of Advance besides the state.
type Conditions struct {
	IsVoting, HasQuorum bool
	// IsOld is true if the seat's key in the roster reaches its lifetime within RenewalTime.
	IsOld bool
	// RenewalTime is the time that clients need to replace their connections, which end with the key.
	RenewalTime time.Duration
}

// Advance stores a new key, has the log certify it, reports its origin, and erases the old one.
// It returns the commands to send to the leader, and any error of the keystore.
func (k *Keys) Advance(state *groupstate.State, self seat.Index, conditions Conditions) (commands []*groupstate.Command, err error) {
	rosterKey, now := state.Roster.Keys[self], k.config.GetUptime()
	hasUnreportedOrigin := k.origin.key == rosterKey && k.origin.requestIndex > state.Seats[self].KeyOriginIndex
	if hasUnreportedOrigin && deadline.AdvanceIfDue(&k.origin.sendAt, now, deadline.ResendInterval) {
		origin := &groupstate.KeyOrigin{Seat: self, Index: k.origin.requestIndex}
		origin.Signature = k.SignDigest(rosterKey, origin.ComputeDigest(state.Scope))
		commands = append(commands, &groupstate.Command{KeyOrigin: origin})
	}
	switch {
	case k.pending != nil && roster.GetPublicKey(k.pending) == rosterKey:
		if !k.isCertified {
			k.isCertified, k.stepAt = true, now+keyOverlap
		} else if now >= k.stepAt {
			err = k.storeKeys(k.pending, nil)
		}
	case !conditions.IsVoting || state.TickIndex == 0 || !k.HasKey(rosterKey):
	case k.pending != nil:
		if deadline.AdvanceIfDue(&k.stepAt, now, deadline.ResendInterval) {
			rotation := &groupstate.Rotation{Seat: self, NewKey: roster.GetPublicKey(k.pending)}
			rotation.Signature = k.SignDigest(rosterKey, rotation.ComputeDigest(state.Scope, state.KeyAnchors[self]))
			commands = append(commands, &groupstate.Command{Rotation: rotation})
		}
	// Without a quorum the new key would stay pending, and a copy of the keystore would hold both keys.
	case (state.NeedsNewMemberKey(self) && !hasUnreportedOrigin || conditions.IsOld) && conditions.HasQuorum:
		err = k.generateKey(state.RefreshRequestIndex)
		k.stepAt += conditions.RenewalTime
	}
	return commands, err
}

func (k *Keys) generateKey(requestIndex uint64) error {
	pending, err := erase.CallWithResult(func() (ed25519.PrivateKey, error) {
		_, key, err := ed25519.GenerateKey(nil)
		return key, err
	})
	if err != nil {
		return err
	}
	defer clear(pending)
	k.origin = keyOrigin{key: roster.GetPublicKey(pending), requestIndex: requestIndex}
	return k.storeKeys(k.current, pending)
}
