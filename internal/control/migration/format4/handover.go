package format4

import "github.com/dilmun-keyvault/dilmun/internal/model/topology"

// GetTopology returns the logged topology without the revoked credentials, or nil.
func (s *State) GetTopology() *topology.Topology { return s.topology }

// CompleteFormats makes the changes that a first entry of format 4 would make, if the log has none.
func (s *State) CompleteFormats() {
	if s.Format < formatVersion {
		s.Format, s.Format4Index = formatVersion, s.Index+1
		s.startDelayClock()
	}
}

// IsUnscaled reports whether the record's format scales no update key.
func (r *Record) IsUnscaled() bool { return r.isLegacy }
