package topology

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
