package groupstate

import (
	"strconv"
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
)

// observedLog holds what the retained entries of a log say beyond its state. Only exports read it.
type observedLog struct {
	// baseIndex is the last entry that was not observed.
	baseIndex uint64
	// cancelledIDs holds the key of each CancelDeletion, whether or not the log applied it.
	cancelledIDs map[keyid.ID]bool
	// firstBatches maps a request ID "ID#n" of format 1 to "ID".
	firstBatches map[RequestKey]RequestKey
}

// ObserveEntries gives exports the entries from s.Index down to the first for which readEntry returns false.
func (s *State) ObserveEntries(readEntry func(index uint64) (entry Entry, isFound bool)) {
	observed := &observedLog{baseIndex: s.Index, cancelledIDs: map[keyid.ID]bool{}, firstBatches: map[RequestKey]RequestKey{}}
	for ; observed.baseIndex > 0; observed.baseIndex-- {
		entry, isFound := readEntry(observed.baseIndex)
		if !isFound {
			break
		}
		s.ObserveLegacySteps(entry)
		for _, command := range entry.Commands {
			switch request := command.Request; {
			case request == nil:
			case request.Operation == auth.CancelDeletion:
				observed.cancelledIDs[request.KeyID] = true
			case request.Operation == auth.CreateKey && entry.Format == 1:
				observed.addFormat1Batch(request)
			}
		}
	}
	s.observed = observed
}

func (o *observedLog) addFormat1Batch(batch *auth.Request) {
	if position := strings.LastIndexByte(batch.RequestID, '#'); position >= 0 {
		if batchIndex, err := strconv.Atoi(batch.RequestID[position+1:]); err == nil && batchIndex > 0 {
			o.firstBatches[GetRequestKey(batch)] = GetRequestKey(&auth.Request{CredentialID: batch.CredentialID, RequestID: batch.RequestID[:position]})
		}
	}
}
