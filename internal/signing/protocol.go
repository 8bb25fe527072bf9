package signing

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/crypto/bip32"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// protocol is the part of signing that is specific to one scheme. An attempt is:
//
//  1. The coordinator calls prepareAttempt, which calls attempt.sendStarts.
//  2. Each signer checks authorization, key state and epoch, then calls startSession.
//  3. The signers exchange any number of rounds with session.sendRound.
//  4. Each signer calls session.sendOutput, or declines or aborts.
//  5. The coordinator calls combineOutputs with all 4 outputs.
//
// Calls for one attempt or one session are serialized; all others are concurrent.
// No method may block, or hold a mutex while it sends.
type protocol interface {
	// hasRounds reports whether signers send messages to each other.
	hasRounds() bool
	// prepareAttempt calls a.sendStarts, now or from a later a.runTask. Until
	// then a.awaited names the signers that delay it.
	prepareAttempt(a *attempt)
	// combineOutputs returns the verified signature with its RecoveryID and
	// PublicKey, or nil and the signers, if any, that are provably at fault.
	combineOutputs(a *attempt, key *derivedKey) (result *Result, faultySigners seat.Set)
	// identifyFaultySigners compares an attempt that combineOutputs refused with a
	// later one, of the same request and epoch, that it accepted.
	identifyFaultySigners(invalid, valid *attempt) seat.Set

	// startSession runs on a worker. The payload is from the coordinator and untrusted.
	startSession(s *session, payload []byte)

	// receivePayload handles an untrusted message from Service.sendPayload, or a
	// session's trailer. It runs on the network reader, so it passes expensive
	// work to Service.submitPeerTask.
	receivePayload(from seat.Index, payload []byte)
	// changeGeneration follows keyring.GenerationObserver, on the goroutine of
	// the control plane. The values are equal if no generation is prepared.
	changeGeneration(prepared, active uint64)
	// eraseSecrets is called by Service.Close.
	eraseSecrets()
}

// roundHandler is the state of a session that has rounds.
type roundHandler interface {
	// receiveRound handles an untrusted message from another signer of the
	// attempt. Messages may be repeated and reordered.
	receiveRound(from seat.Index, payload []byte)
	// eraseSecrets is called once, when the session ends for any reason.
	eraseSecrets()
}

func newProtocols(s *Service) [keyid.ECDSA + 1]protocol {
	return [keyid.ECDSA + 1]protocol{
		keyid.Ed25519: newFrostProtocol(s, keyid.Ed25519),
		keyid.BIP340:  newFrostProtocol(s, keyid.BIP340),
		keyid.ECDSA:   ecdsaProtocol{newVOLEPool(s)},
	}
}

// getProtocol returns nil for an unsupported scheme.
func (s *Service) getProtocol(scheme keyid.Scheme) protocol {
	if !scheme.IsValid() {
		return nil
	}
	return s.protocols[scheme]
}

// sendPayload sends a message outside any session to the same protocol on
// another member, and reports whether it was queued.
func (s *Service) sendPayload(to seat.Index, scheme keyid.Scheme, payload []byte) bool {
	return s.sendMessage(to, &message{kind: kindProtocol, scheme: scheme, payload: payload})
}

// submitPeerTask runs task on a worker, unless the message of size bytes that
// caused it exceeds the sender's memory budget.
func (s *Service) submitPeerTask(from seat.Index, size int, task func()) (isSubmitted bool) {
	if !s.chargeMemory(from, size) {
		return false
	}
	s.scheduler.Submit(func() {
		defer s.releaseMemory(from, size)
		if !s.isClosed.Load() {
			task()
		}
	})
	return true
}

// generationObserver passes the ring's generations to the protocols.
type generationObserver struct {
	service *Service
	active  uint64
}

func (o *generationObserver) PrepareGeneration(generation uint64) {
	for _, handler := range o.service.protocols {
		if handler != nil && !o.service.isClosed.Load() {
			handler.changeGeneration(generation, o.active)
		}
	}
}

func (o *generationObserver) ActivateGeneration(generation uint64) {
	o.active = generation
	o.PrepareGeneration(generation)
}

// derivedKey is the key of a request after BIP-32 derivation.
type derivedKey struct {
	// root and child are compressed points, with child = root + tweak * G.
	root, child []byte
	// tweak is a big-endian scalar, or nil if the request has no path.
	tweak []byte
}

// deriveKey reads chainCode only if path is not empty.
func deriveKey(publicKey []byte, chainCode [32]byte, path []uint32) (derivedKey, error) {
	if len(path) == 0 {
		return derivedKey{root: publicKey, child: publicKey}, nil
	}
	root, err := bip32.NewRoot(publicKey, chainCode)
	if err != nil {
		return derivedKey{}, fmt.Errorf("the key is not a BIP-32 root: %w", err)
	}
	child, tweak, err := root.Derive(path)
	if err != nil {
		return derivedKey{}, fmt.Errorf("path %s: %w", bip32.FormatPath(path), err)
	}
	return derivedKey{root: publicKey, child: child.PublicKey[:], tweak: tweak[:]}, nil
}
