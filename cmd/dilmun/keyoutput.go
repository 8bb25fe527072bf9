package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
)

type keyResult struct {
	KeyID     string           `json:"key_id"`
	Scheme    string           `json:"scheme"`
	PublicKey hexBytes         `json:"public_key"`
	Epoch     uint64           `json:"epoch"`
	State     client.KeyState  `json:"state"`
	DeleteAt  string           `json:"delete_at,omitempty"`
	Owner     hexBytes         `json:"owner,omitempty"`
	OwnerType client.OwnerType `json:"owner_type,omitempty"`
	ownerSetResult
	Namespace     string           `json:"namespace,omitempty"`
	IsImported    bool             `json:"imported,omitempty"`
	UnhealedNodes []int            `json:"unhealed_nodes,omitempty"`
	Addresses     client.Addresses `json:"addresses"`
}

// ownerSetResult is empty unless the owner is a set.
type ownerSetResult struct {
	Owners        []hexBytes `json:"owners,omitempty"`
	RecoveryOwner hexBytes   `json:"recovery_owner,omitempty"`
	RecoveryDelay string     `json:"recovery_delay,omitempty"`
	PendingOwners []hexBytes `json:"pending_owners,omitempty"`
	RecoverAt     string     `json:"recover_at,omitempty"`
}

func convertOwners(set client.OwnerSet) (owners []hexBytes) {
	for _, owner := range set.Owners {
		owners = append(owners, owner)
	}
	return owners
}

func newOwnerSetResult(key *client.Key) (result ownerSetResult, err error) {
	set, err := client.DecodeOwnerSet(key.Owner)
	if err != nil || key.OwnerType != client.OwnerTypeSet {
		return result, err
	}
	result.Owners, result.RecoveryOwner = convertOwners(set), set.RecoveryOwner
	if set.RecoveryDelay != 0 {
		result.RecoveryDelay = set.RecoveryDelay.String()
	}
	if key.Recovery != nil {
		set, err = client.DecodeOwnerSet(key.Recovery.Owner)
		result.PendingOwners, result.RecoverAt = convertOwners(set), key.Recovery.RecoverAt.UTC().Format(time.RFC3339)
	}
	return result, err
}

func (r keyResult) listOwnerFields() (fields []field) {
	if len(r.Owners) == 0 {
		return []field{{"owner", r.Owner.String()}, {"owner type", string(r.OwnerType)}}
	}
	for _, owner := range r.Owners {
		fields = append(fields, field{"owner", owner.String()})
	}
	if len(r.RecoveryOwner) > 0 {
		fields = append(fields, field{"recovery", fmt.Sprintf("by %s after %s", r.RecoveryOwner, r.RecoveryDelay)})
	}
	for _, owner := range r.PendingOwners {
		fields = append(fields, field{"next owner", owner.String()})
	}
	return append(fields, field{"recover at", r.RecoverAt})
}

func newKeyResult(key *client.Key) (result keyResult, err error) {
	result = keyResult{KeyID: key.ID, Scheme: key.Scheme.String(), PublicKey: key.PublicKey, Epoch: key.Epoch, State: key.State, Owner: key.Owner, OwnerType: key.OwnerType}
	result.UnhealedNodes, result.IsImported, result.Namespace = key.UnhealedNodes, key.IsImported, key.Namespace
	if !key.DeleteAt.IsZero() {
		result.DeleteAt = key.DeleteAt.UTC().Format(time.RFC3339)
	}
	if result.ownerSetResult, err = newOwnerSetResult(key); err != nil {
		return result, err
	}
	if key.State != client.KeyDeleted {
		result.Addresses, err = key.DeriveAddresses(client.AddressOptions{})
	}
	return result, err
}

// field is one line of a result for people.
type field struct{ name, value string }

// formatFields aligns the fields and omits the empty ones.
func formatFields(fields []field) string {
	var text strings.Builder
	for _, field := range fields {
		if field.value != "" {
			fmt.Fprintf(&text, "%-12s %s\n", field.name, field.value)
		}
	}
	return text.String()
}

func listAddressFields(addresses client.Addresses) []field {
	return []field{{"solana", addresses.Solana}, {"ethereum", addresses.Ethereum}, {"bitcoin", addresses.Bitcoin}}
}

// printKey takes the results of a call, and prints all fields of its key.
func (a *application) printKey(key *client.Key, err error) error {
	if err != nil {
		return err
	}
	result, err := newKeyResult(key)
	if err != nil {
		return err
	}
	if !key.IsConfirmed {
		fmt.Fprintln(os.Stderr, "dilmun: warning: fewer than 4 members confirmed this key; its public key is verified, but its epoch, state and owner may be outdated")
	}
	fields := []field{
		{"key ID", result.KeyID}, {"scheme", result.Scheme}, {"public key", result.PublicKey.String()}, {"epoch", strconv.FormatUint(result.Epoch, 10)},
		{"state", string(result.State)}, {"delete at", result.DeleteAt}, {"namespace", result.Namespace},
	}
	if key.IsImported {
		fields = append(fields, field{"origin", "imported"})
	}
	if len(key.UnhealedNodes) > 0 {
		fields = append(fields, field{"not healed", fmt.Sprint("nodes ", key.UnhealedNodes)})
	}
	return a.printResult(result, "%s", formatFields(slices.Concat(fields, result.listOwnerFields(), listAddressFields(result.Addresses))))
}

// printKeys prints one line per key. A Taproot address costs a scalar
// multiplication, which on one core would limit the speed of bulk creation.
func (a *application) printKeys(keys []client.Key) error {
	lines := make([][]byte, len(keys))
	err := provision.RunInParallel(len(keys), func(index int) error {
		result, err := newKeyResult(&keys[index])
		if err == nil && a.JSON {
			lines[index], err = json.Marshal(result)
		} else {
			address := cmp.Or(result.Addresses.Solana, result.Addresses.Ethereum, result.Addresses.Bitcoin)
			lines[index] = fmt.Appendf(nil, "%s  %s  %s  %s  %s", result.KeyID, result.Scheme, result.State, result.PublicKey, address)
		}
		lines[index] = append(lines[index], '\n')
		return err
	})
	if err == nil {
		_, err = os.Stdout.Write(slices.Concat(lines...))
	}
	return err
}
