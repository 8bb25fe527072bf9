package member

import "github.com/dilmun-keyvault/dilmun/internal/model/seat"

// IndexQuery asks a peer for its applied index, for the sender's requests.Barrier.
type IndexQuery struct {
	_                struct{} `cbor:",toarray"`
	BootID, Sequence uint64
}

// IndexAnswer comes only from a proven member in service, which has every entry that its seat has acknowledged.
type IndexAnswer struct {
	_     struct{} `cbor:",toarray"`
	Query IndexQuery
	Index uint64
}

func (m *Member) sendIndexQuery() {
	if sequence := m.barrier.StartQuery(m.getUptime()); sequence != 0 {
		m.multicastMessage(m.authority.getIntactPeers(), &Message{IndexQuery: &IndexQuery{BootID: m.bootID, Sequence: sequence}})
	}
}

func (m *Member) answerIndexQuery(from seat.Index, query IndexQuery) {
	if m.config.Ring.HasAllKeys() {
		m.sendMessage(from, &Message{IndexAnswer: &IndexAnswer{Query: query, Index: m.state.Index}})
	}
}

func (m *Member) receiveIndexAnswer(from seat.Index, answer *IndexAnswer) {
	if answer.Query.BootID == m.bootID {
		m.barrier.ReceiveAnswer(from, answer.Query.Sequence, answer.Index, m.state)
	}
}
