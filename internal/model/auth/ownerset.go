package auth

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

// Limits of an OwnerSet.
const (
	MaxOwnerCount = 4
	// MaxOwnerSize bounds every valid Owner.
	MaxOwnerSize = 1024
)

// OwnerSet is several owners, or an owner with a recovery owner. As an Owner it is
//
//	| 0x02 | recovery delay in ms 8 | size 1 | recovery owner | size 1 | owner | size 1 | owner | ...
type OwnerSet struct {
	// Owners holds 1 to 4 public keys or passkeys. Any one of them signs.
	Owners [][]byte
	// RecoveryOwner is empty, or the public key or passkey that can replace Owners.
	RecoveryOwner []byte
	// RecoveryDelay is the time in which any owner can cancel that: 5 minutes to 365 days, or 0 without a recovery owner.
	RecoveryDelay time.Duration
	// RemoveRecoveryOwner lets a set without a recovery owner replace one that has it. It is no part of the encoding.
	RemoveRecoveryOwner bool
}

// ListSigners returns the owners and any recovery owner.
func (s OwnerSet) ListSigners() [][]byte {
	if len(s.RecoveryOwner) == 0 {
		return s.Owners
	}
	return append(slices.Clip(s.Owners), s.RecoveryOwner)
}

func (s OwnerSet) validateFields() error {
	switch {
	case len(s.Owners) == 0 || len(s.Owners) > MaxOwnerCount:
		return newInvalidArgument("the owner set has %d owners, expected 1 to %d", len(s.Owners), MaxOwnerCount)
	case len(s.RecoveryOwner) == 0 && s.RecoveryDelay != 0:
		return newInvalidArgument("the owner set has a recovery delay but no recovery owner")
	case len(s.RecoveryOwner) > 0 && (s.RecoveryDelay < MinDeletionDelay || s.RecoveryDelay > MaxDeletionDelay):
		return newInvalidArgument("the recovery delay is %v, expected 5 minutes to 365 days", s.RecoveryDelay)
	}
	for index, signer := range s.ListSigners() {
		if len(signer) == 0 || Owner(signer).GetType() == OwnerTypeSet {
			return newInvalidArgument("element %d of the owner set is empty or a set, expected a public key or a passkey", index)
		}
		if index < len(s.Owners) && ContainsOwner(s.Owners[:index], signer) {
			return newInvalidArgument("the owner set holds the owner %.64x twice", signer)
		}
		if err := Owner(signer).Validate(); err != nil {
			return err
		}
	}
	return nil
}

// ContainsOwner reports whether owners holds owner.
func ContainsOwner(owners [][]byte, owner []byte) bool {
	return slices.ContainsFunc(owners, func(element []byte) bool { return bytes.Equal(element, owner) })
}

// Encode validates the set and returns it as a key's owner. One owner without a recovery owner is returned as it is.
func (s OwnerSet) Encode() ([]byte, error) {
	if err := s.validateFields(); err != nil {
		return nil, err
	}
	if len(s.ListSigners()) == 1 {
		return slices.Clone(s.Owners[0]), nil
	}
	encoded := binary.BigEndian.AppendUint64([]byte{setTag}, uint64(s.RecoveryDelay.Milliseconds()))
	for _, element := range slices.Concat([][]byte{s.RecoveryOwner}, s.Owners) {
		encoded = append(append(encoded, byte(len(element))), element...)
	}
	return encoded, nil
}

// DecodeSet returns any owner as a set, which shares its bytes. Validate checks the set's fields.
func (o Owner) DecodeSet() (set OwnerSet, err error) {
	if len(o) == 0 {
		return set, nil
	}
	if o.GetType() != OwnerTypeSet {
		return OwnerSet{Owners: [][]byte{o}}, nil
	}
	input := cryptobyte.String(o[1:])
	var delayMS uint64
	var element cryptobyte.String
	isComplete := input.ReadUint64(&delayMS) && input.ReadUint8LengthPrefixed(&element)
	if delayMS > uint64(MaxDeletionDelay.Milliseconds()) {
		return set, newInvalidArgument("the recovery delay is %d ms, expected 5 minutes to 365 days", delayMS)
	}
	set.RecoveryOwner, set.RecoveryDelay = slices.Clip(element), time.Duration(delayMS)*time.Millisecond
	for isComplete && !input.Empty() {
		isComplete = input.ReadUint8LengthPrefixed(&element)
		set.Owners = append(set.Owners, slices.Clip(element))
	}
	if !isComplete {
		return OwnerSet{}, newInvalidArgument("the owner set of %d bytes ends inside an element", len(o))
	}
	return set, nil
}
