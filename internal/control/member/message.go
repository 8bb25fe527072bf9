package member

import (
	"fmt"

	"github.com/dilmun-keyvault/dilmun/internal/base/codec"
	"github.com/dilmun-keyvault/dilmun/internal/control/exchange"
	"github.com/dilmun-keyvault/dilmun/internal/control/grouplog"
	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/control/refresh"
	"github.com/dilmun-keyvault/dilmun/internal/control/rejoin"
	"github.com/dilmun-keyvault/dilmun/internal/control/repair"
	"github.com/dilmun-keyvault/dilmun/internal/control/sharesurvey"
	"github.com/dilmun-keyvault/dilmun/internal/control/snapshot"
	"github.com/dilmun-keyvault/dilmun/internal/control/startup"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/rosterproof"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// WireFormat is the version of Message.
const WireFormat = 6

// Message is the payload of an Envelope. One field is set besides the format and the topology.
type Message struct {
	Format int `cbor:"1,keyasint"`
	// TopologyVersion, OrderDigest and RecoverySerial are from the sender's topology, without its revocations. A member acts on no
	// message until it has merged that topology, so whoever holds a replace order in its log also refuses the old machine.
	TopologyVersion uint64 `cbor:"2,keyasint"`
	OrderDigest     string `cbor:"220,keyasint,omitempty"`
	RecoverySerial  uint64 `cbor:"221,keyasint,omitempty"`

	// The fields below carry their own signatures or are only hints. A member that lags
	// cannot check its peers' current keys, so it accepts them from any seat.
	Heartbeat        *Heartbeat               `cbor:"3,keyasint,omitempty"`
	Topology         []byte                   `cbor:"4,keyasint,omitempty"`
	Page             *grouplog.Page           `cbor:"5,keyasint,omitempty"`
	Fence            *groupstate.Fence        `cbor:"6,keyasint,omitempty"`
	SnapshotOffer    *rejoin.Offer            `cbor:"7,keyasint,omitempty"`
	TransferResponse *rejoin.TransferResponse `cbor:"8,keyasint,omitempty"`
	HoldingQuery     *HoldingQuery            `cbor:"190,keyasint,omitempty"`
	HoldingProof     *HoldingID               `cbor:"191,keyasint,omitempty"`
	ShareQuery       *sharesurvey.Query       `cbor:"300,keyasint,omitempty"`
	ShareReply       *sharesurvey.Reply       `cbor:"301,keyasint,omitempty"`
	RosterQuery      *roster.Key              `cbor:"100,keyasint,omitempty"`
	RosterAnswer     *rosterproof.Part        `cbor:"101,keyasint,omitempty"`

	// The fields below need the sender's current member key.
	Log                *grouplog.Message           `cbor:"9,keyasint,omitempty"`
	FetchAfter         *Fetch                      `cbor:"10,keyasint,omitempty"`
	RestartQuery       *startup.Query              `cbor:"11,keyasint,omitempty"`
	RestartAnswer      *startup.Answer             `cbor:"12,keyasint,omitempty"`
	Command            *groupstate.Command         `cbor:"13,keyasint,omitempty"`
	ReportRequest      *uint64                     `cbor:"15,keyasint,omitempty"`
	Report             *groupstate.Report          `cbor:"16,keyasint,omitempty"`
	ExchangeRequest    *exchange.Request           `cbor:"17,keyasint,omitempty"`
	ExchangeResponse   *exchange.Response          `cbor:"18,keyasint,omitempty"`
	RepairRequest      *repair.Request             `cbor:"19,keyasint,omitempty"`
	RepairResponse     *repair.Response            `cbor:"20,keyasint,omitempty"`
	TransferRequest    *rejoin.TransferRequest     `cbor:"21,keyasint,omitempty"`
	RefreshDemand      *refresh.Demand             `cbor:"30,keyasint,omitempty"`
	SnapshotVote       *snapshot.Vote              `cbor:"32,keyasint,omitempty"`
	ScrubRequest       *ScrubRequest               `cbor:"40,keyasint,omitempty"`
	ScrubReport        *ScrubReport                `cbor:"41,keyasint,omitempty"`
	IndexQuery         *IndexQuery                 `cbor:"50,keyasint,omitempty"`
	IndexAnswer        *IndexAnswer                `cbor:"51,keyasint,omitempty"`
	CandidateSignature *rosterproof.ShareSignature `cbor:"222,keyasint,omitempty"`
	// IsClosed announces that the following silence is no stall. The connection outlasts a storage failure.
	IsClosed bool `cbor:"42,keyasint,omitempty"`
}

type outgoing struct {
	to      seat.Set
	message *Message
}

// sendMessage queues a message until the store has been synced. It may address this member.
func (m *Member) sendMessage(to seat.Index, message *Message) {
	m.multicastMessage(seat.NewSet(to), message)
}

func (m *Member) multicastMessage(to seat.Set, message *Message) {
	m.outbox = append(m.outbox, outgoing{to: to, message: message})
}

// releaseOutbox syncs the store and sends the queued messages. Those to this
// member are handled last, so that the peers work in parallel.
func (m *Member) releaseOutbox() error {
	if err := m.store.Sync(); err != nil {
		return err
	}
	outbox := m.outbox
	m.outbox = nil
	for _, item := range outbox {
		m.transmitMessage(item.to&m.peers.seats, item.message)
	}
	for _, item := range outbox {
		if item.to.Has(m.config.Seat) && m.replica != nil {
			m.dispatchAuthorized(m.config.Seat, item.message)
		}
	}
	return nil
}

// transmitMessage sends a message without waiting for the store.
func (m *Member) transmitMessage(peers seat.Set, message *Message) {
	message.Format, message.TopologyVersion = WireFormat, m.topology.ApprovedID.Version
	message.OrderDigest, message.RecoverySerial = m.topology.OrderDigest, m.topology.getRecovery().Serial
	if peers != 0 {
		payload := codec.Marshal(message)
		for to := range peers.All() {
			m.config.Network.Send(to, payload)
		}
	}
}

// Receive handles a control message. A bad one is counted and dropped.
func (m *Member) Receive(envelope Envelope) {
	var message Message
	err := codec.Unmarshal(envelope.Payload, &message)
	if err == nil && (message.Format != WireFormat || !m.peers.seats.Has(envelope.From)) {
		err = fmt.Errorf("wire format %d from seat %d, expected format %d from a peer", message.Format, envelope.From, WireFormat)
	}
	if err != nil {
		m.rejectMessage(envelope.From, err)
		return
	}
	switch from := envelope.From; {
	case message.Heartbeat != nil:
		m.receiveHeartbeat(envelope, &message)
	case len(message.Topology) > 0:
		m.rejectMessage(from, m.receiveTopology(from, message.Topology))
	case message.RosterQuery != nil:
		m.answerRosterQuery(from, *message.RosterQuery)
	case message.RosterAnswer != nil:
		m.rejectMessage(from, m.receiveRosterAnswer(from, message.RosterAnswer))
	case message.ShareQuery != nil || message.ShareReply != nil:
		m.receiveShareMessage(from, &message)
	case m.rejoin != nil:
		m.dispatchWhileRejoining(from, &message)
	case message.Page != nil:
		m.receivePage(from, message.Page)
	case message.TransferResponse != nil:
		m.rejectMessage(from, m.backfill.ReceiveResponse(from, message.TransferResponse, m.getUptime()))
	case message.HoldingQuery != nil:
		m.scrubber.queueQuery(from, message.HoldingQuery)
	case message.Fence != nil:
		m.queueCommand(from, &groupstate.Command{Fence: message.Fence})
	case !m.hasMergedTopologyOf(from, &message):
	case m.authority.isAuthorized(from, envelope.ProvenKeys):
		m.dispatchAuthorized(from, &message)
	case message.RestartQuery != nil && m.isAwaitedSnapshotSource(from):
		m.answerRestartQuery(from, message.RestartQuery)
	}
}

// rejectMessage counts a message that caused err, if any.
func (m *Member) rejectMessage(from seat.Index, err error) {
	if err != nil {
		m.counters.RejectedMessages++
		m.config.Logger.Debug("rejected a control message", "peer_seat", from, "error", err)
	}
}

func (m *Member) dispatchWhileRejoining(from seat.Index, message *Message) {
	switch {
	case message.RestartQuery != nil:
		m.answerRestartQuery(from, message.RestartQuery)
	case message.SnapshotOffer != nil:
		m.rejoin.ReceiveOffer(from, message.SnapshotOffer, m.getUptime())
	// Only a former holder of the log knows a chunk's hash.
	case message.TransferRequest != nil && message.TransferRequest.Kind == rejoin.TransferChunk:
		m.sendMessage(from, &Message{TransferResponse: rejoin.ServeChunk(m.store, m.config.Chunks, *message.TransferRequest)})
	case message.TransferResponse != nil:
		m.rejectMessage(from, m.rejoin.ReceiveResponse(from, message.TransferResponse, m.getUptime()))
	}
}

func (m *Member) dispatchAuthorized(from seat.Index, message *Message) {
	switch {
	case message.Log != nil:
		if err := m.admitAppend(&m.peers.rows[from], message.Log.Raft); err != nil {
			m.rejectMessage(from, err)
			return
		}
		if m.acceptsLogMessage(from, message) {
			m.log.Receive(from, message.Log)
		}
	case message.FetchAfter != nil:
		m.servePage(from, *message.FetchAfter)
	case message.RestartQuery != nil:
		m.answerRestartQuery(from, message.RestartQuery)
	case message.RestartAnswer != nil:
		if err := m.chargeDecoding(&m.peers.rows[from], message.RestartAnswer.Tail.Entries); err != nil {
			m.rejectMessage(from, err)
			return
		}
		m.discardFormerAnswers()
		m.restartCheck.ReceiveAnswer(from, message.RestartAnswer, m.getUptime())
	case message.Command != nil:
		m.receiveCommand(from, message.Command)
	case message.ReportRequest != nil:
		m.sendReport(from, *message.ReportRequest)
	case message.Report != nil:
		m.receiveReport(from, message.Report)
	case message.ExchangeRequest != nil:
		m.receiveExchangeRequest(from, message.ExchangeRequest)
	case message.ExchangeResponse != nil:
		for _, driver := range m.listDrivers() {
			driver.Receive(from, message.ExchangeResponse)
			m.leadership.hasInput = true
		}
	case message.RefreshDemand != nil:
		if l := m.leadership; l != nil && l.scheduler.ReceiveDemand(from, *message.RefreshDemand, m.getUptime()) {
			l.hasInput = true
		}
	case message.RepairRequest != nil:
		response, err := m.repairs.helper.HandleRequest(from, message.RepairRequest)
		m.rejectMessage(from, err)
		m.sendMessage(from, &Message{RepairResponse: response})
	case message.RepairResponse != nil:
		m.repairs.pipeline.Receive(from, message.RepairResponse)
	case message.ScrubRequest != nil:
		m.receiveScrubRequest(from, message.ScrubRequest)
	case message.ScrubReport != nil:
		m.receiveScrubReport(from, message.ScrubReport)
	case message.ShareQuery != nil || message.ShareReply != nil:
		m.receiveShareMessage(from, message)
	case message.CandidateSignature != nil:
		m.rejectMessage(from, m.receiveCandidateSignature(from, message.CandidateSignature))
	case message.IsClosed:
		m.peers.rows[from].closedAt = m.getUptime()
	case message.IndexQuery != nil:
		m.answerIndexQuery(from, *message.IndexQuery)
	case message.IndexAnswer != nil:
		m.receiveIndexAnswer(from, message.IndexAnswer)
	case message.SnapshotVote != nil:
		m.snapshots.keeper.ReceiveVote(from, message.SnapshotVote)
	case message.TransferRequest != nil:
		m.sendMessage(from, &Message{TransferResponse: m.snapshots.server.HandleRequest(from, *message.TransferRequest, m.hasQuorum(), m.getUptime())})
	}
}
