package topology

import (
	"encoding/json"
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
)

// Transfer is what releases up to 9fe3d9d wrote in place of a consent. Only log format 4 verifies it.
type Transfer struct {
	LastHandover
	Version      uint64     `json:"version"`
	TargetDigest roster.Key `json:"target_digest"`
}

// GetTransferApprovals returns the unverified field of the envelope.
func (s *Signed) GetTransferApprovals() json.RawMessage { return s.envelope.TransferApprovals }

// descendsFrom reports whether a document of those releases was signed with knowledge of id. A version before all of Ancestors counts as known.
func (s *Signed) descendsFrom(id ID) bool {
	oldestVersion := s.ApprovedID.Version
	if len(s.Ancestors) > 0 {
		oldestVersion = s.Ancestors[0].Version
	}
	return id.Version < oldestVersion || slices.Contains(s.Ancestors, id)
}

// Adoption is the recovery order of releases up to 9fe3d9d, which stored documents and logs still hold.
type Adoption struct {
	BootID         BootID  `json:"boot_id"`
	State          StateID `json:"state"`
	AllowsNoShares bool    `json:"allow_no_shares,omitempty"`
	AllowsUnsigned bool    `json:"allow_unsigned,omitempty"`
	// AbandonedSerial names a replacement that gave up the former machine's log.
	AbandonedSerial uint64 `json:"abandoned_serial,omitempty"`
}

// KeyImport is the predecessor of KeyRestore in those releases. Only log formats 3 and 4 apply it.
type KeyImport struct {
	Index    uint64 `json:"index"`
	TimeMS   int64  `json:"time_ms"`
	KeyCount int    `json:"key_count"`
	Data     []byte `json:"data"`
}
