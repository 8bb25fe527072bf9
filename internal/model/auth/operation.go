package auth

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// Operation is what a request asks for. The numbers are stored in the log.
type Operation uint8

// The operations.
const (
	CreateKey Operation = iota + 1
	GetKey
	ListKeys
	Sign
	RefreshKey
	DisableKey
	EnableKey
	ScheduleDeletion
	CancelDeletion
	SetOwner
	GetStatus
	StartRecovery
	CancelRecovery
	LeaseDrain
	CancelDrain
	ReserveImport
	RevokeSessions
)

// fieldSet is a bit mask of the fields of Request that depend on the operation.
type fieldSet uint32

const (
	fieldKeyID fieldSet = 1 << iota
	fieldGroup
	fieldScheme
	fieldCount
	fieldAllowRedirect
	fieldOwner
	fieldDeletionDelay
	fieldMessage
	fieldTaproot
	fieldMerkleRoot
	fieldPath
	fieldOwnerType
	fieldBatchSize
	fieldBatchIndex
	fieldHomeGroup
	fieldLabel
	fieldFindOnly
	fieldRemoveRecoveryOwner
	fieldNode
	fieldImport
	fieldRecipient
	fieldMinShard
	fieldNamespace
)

type operationRule struct {
	name               string
	role               topology.Role
	required, optional fieldSet
}

// SetOwner also needs the current owner, or the operate role if there is none; see package ownership.
var operationRules = [...]operationRule{
	CreateKey:        {"create_keys", topology.RoleCreate, fieldScheme | fieldCount, fieldGroup | fieldAllowRedirect | fieldOwner | fieldOwnerType | fieldBatchSize | fieldBatchIndex | fieldHomeGroup | fieldLabel | fieldFindOnly | fieldImport | fieldNamespace},
	GetKey:           {"get_key", topology.RoleRead, fieldKeyID, 0},
	ListKeys:         {"list_keys", topology.RoleRead, 0, fieldKeyID | fieldGroup | fieldCount | fieldNamespace},
	Sign:             {"sign", topology.RoleSign, fieldKeyID, fieldMessage | fieldTaproot | fieldMerkleRoot | fieldPath},
	RefreshKey:       {"refresh_key", topology.RoleOperate, fieldKeyID, 0},
	DisableKey:       {"disable_key", topology.RoleOperate, fieldKeyID, 0},
	EnableKey:        {"enable_key", topology.RoleOperate, fieldKeyID, 0},
	ScheduleDeletion: {"schedule_deletion", topology.RoleOperate, fieldKeyID | fieldDeletionDelay, 0},
	CancelDeletion:   {"cancel_deletion", topology.RoleOperate, fieldKeyID, 0},
	SetOwner:         {"set_owner", topology.RoleSign, fieldKeyID | fieldOwner, fieldOwnerType | fieldRemoveRecoveryOwner},
	GetStatus:        {"get_status", topology.RoleRead, 0, 0},
	StartRecovery:    {"start_recovery", topology.RoleSign, fieldKeyID | fieldOwner, fieldOwnerType},
	CancelRecovery:   {"cancel_recovery", topology.RoleSign, fieldKeyID, 0},
	LeaseDrain:       {"lease_drain", topology.RoleRead, fieldNode, 0},
	CancelDrain:      {"cancel_drain", topology.RoleRead, fieldNode, 0},
	ReserveImport:    {"reserve_import", topology.RoleImport, fieldScheme | fieldCount | fieldRecipient, fieldGroup | fieldMinShard},
	RevokeSessions:   {"revoke_sessions", topology.RoleSign, fieldKeyID, 0},
}

// IsValid reports whether o is a defined operation.
func (o Operation) IsValid() bool { return o >= CreateKey && int(o) < len(operationRules) }

// String returns the name of the operation in the signed statement.
func (o Operation) String() string {
	if !o.IsValid() {
		return fmt.Sprintf("operation(%d)", uint8(o))
	}
	return operationRules[o].name
}

// IsChange reports whether the operation goes through the group's log.
func (o Operation) IsChange() bool {
	return o.IsValid() && o != Sign && operationRules[o].role != topology.RoleRead
}

// IsForNode reports whether the operation concerns the node that is asked, and no key.
func (o Operation) IsForNode() bool { return o == GetStatus || o == LeaseDrain || o == CancelDrain }

// RequiresOwner reports whether the operation needs the signature of the key's
// owner, if the key has one. An operator can disable a key alone, but cannot
// use it, transfer it or destroy it. For StartRecovery the signer is the recovery owner.
func (o Operation) RequiresOwner() bool {
	return o == Sign || o == ScheduleDeletion || o.ProtectsOwner() || o.HasNewOwner()
}

// ProtectsOwner reports whether the operation ends somebody else's access. The log records no denial of it.
func (o Operation) ProtectsOwner() bool { return o == CancelRecovery || o == RevokeSessions }

// HasNewOwner reports whether the operation replaces the owners of an existing key.
func (o Operation) HasNewOwner() bool { return o == SetOwner || o == StartRecovery }
