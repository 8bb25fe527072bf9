package member

import (
	"bytes"
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// admitAppend returns an error if a Raft message of a peer must be dropped. appended may be nil.
func (m *Member) admitAppend(p *peer, appended *grouplog.RaftMessage) error {
	if appended != nil && appended.Index < m.state.Index {
		// Raft answers such a message with its commit index, and stores no entry of it.
		appended.Entries = nil
	}
	if appended == nil || len(appended.Entries) == 0 {
		return nil
	}
	if err := m.chargeDecoding(p, appended.Entries); err != nil {
		return err
	}
	if err := m.checkAppendedEntries(appended); err != nil {
		return err
	}
	return m.chargeReserve(p, appended)
}

// checkAppendedEntries refuses an entry that no honest leader makes, and that each member would decode again at every replay.
// Earlier releases stored such entries, so it checks only those after the first one of the current format.
func (m *Member) checkAppendedEntries(appended *grouplog.RaftMessage) error {
	if !m.state.HasCurrentFormat() {
		return nil
	}
	for _, stored := range appended.Entries {
		entry, _ := groupstate.DecodeEntry(stored.Data) // A malformed entry is empty.
		for position, command := range entry.Commands {
			if len(command.Tick) > seat.Count || position > 0 && len(command.Tick)+len(command.Topology)+len(command.Candidate) > 0 {
				return fmt.Errorf("command %d of an entry has %d reports and a topology of %d bytes, expected at most %d reports, and either only in command 0",
					position, len(command.Tick), len(command.Topology)+len(command.Candidate), seat.Count)
			}
			if err := topology.CheckValueCount(command.Candidate); err != nil {
				return err
			}
			// An earlier release may have stored a padded document that the log still lacks.
			if len(command.Topology) > 0 && !bytes.Equal(command.Topology, m.topology.Document) {
				if err := topology.CheckValueCount(command.Topology); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
