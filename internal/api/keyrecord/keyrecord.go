// Package keyrecord encodes a member's keys for the API. It is not part of
// package apiwire, because the SDK imports that and must not link package keyring.
package keyrecord

import (
	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyring"
)

var stateNames = map[keyring.KeyState]string{
	keyring.KeyEnabled: "enabled", keyring.KeyDisabled: "disabled",
	keyring.KeyPendingDeletion: "pending_deletion", keyring.KeyDeleted: apiwire.StateDeleted,
}

// EncodeKeys converts key records.
func EncodeKeys(keys ...keyring.Key) []*dilmunv1.Key {
	messages := make([]*dilmunv1.Key, len(keys))
	for i := range keys {
		key, scheme := &keys[i], keys[i].ID.Scheme
		messages[i] = &dilmunv1.Key{
			KeyId: key.ID.String(), Scheme: scheme.String(), PublicKey: scheme.FormatPublicKey(key.PublicKey),
			Epoch: key.Epoch, State: stateNames[key.State], DeleteAtMs: key.DeleteAtMS, Owner: key.Owner,
			OwnerType: string(auth.Owner(key.Owner).GetType()), HasOddY: apiwire.HasOddY(scheme, key.PublicKey), IsImported: key.IsImported(),
			SessionGeneration: key.GetSessionGeneration(), Namespace: key.Namespace,
		}
		if key.Recovery != nil {
			messages[i].PendingOwner, messages[i].RecoverAtMs = key.Recovery.Owner, key.Recovery.RecoverAtMS
		}
		if scheme != keyid.Ed25519 {
			chainCode := key.GetChainCode()
			messages[i].ChainCode, messages[i].Origin = chainCode[:], apiwire.EncodeOrigin(key.Origin)
		}
	}
	return messages
}
