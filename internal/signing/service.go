// Package signing is the signing plane of one member. Its subpackages hold the roles:
//
//   - wire defines the messages.
//   - policy decides which 4 signers to ask, and when.
//   - coordinator executes those decisions and combines the outputs. It has no secrets, and the Go SDK runs it too.
//   - signer checks each request and uses the shares, through signer/schnorr and signer/ecdsa.
//   - admission decides which work starts.
//   - scheduler supplies time and concurrency.
//
// No package does I/O or blocks: Config.Send and Service.Receive carry the messages.
package signing

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/base/bufferpool"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/signing/coordinator"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
	"github.com/dilmun-keyvault/dilmun/internal/signing/scheduler"
	"github.com/dilmun-keyvault/dilmun/internal/signing/signer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/wire"
)

// Service joins the coordinator and the signer of one member. It is safe for concurrent use.
type Service struct {
	Coordinator *coordinator.Coordinator
	Signer      *signer.Signer

	config  Config
	results *resultMetrics
	// drainTasks stops the default Scheduler.
	drainTasks func()
}

// New returns a running Service, whose signer has the given protocols. The caller must Close it.
func New(config Config, registerProtocols ...func(*signer.Signer)) *Service {
	s := &Service{config: config, results: newResultMetrics(config.Registerer), drainTasks: func() {}}
	if config.Scheduler == nil {
		workers := scheduler.StartWorkerPool()
		workers.Writes = config.Writes
		config.Scheduler, s.drainTasks = workers, workers.StopWorkers
	}
	s.Coordinator = coordinator.NewForMember(coordinator.Config{
		Send: s.sendMessage, Scheduler: config.Scheduler, Logger: config.Logger,
		OnResult: s.results.recordResult,
	}, config.Seat, localSigner{s})
	s.Signer = signer.New(signer.Config{
		Seat: config.Seat, Ring: config.Ring, GetTopology: config.GetTopology, Scheduler: config.Scheduler,
		Send: s.sendMessage, SendEncoded: s.sendEncoded, FlagSigners: s.Coordinator.FlagSigners, MeasureRoundTrip: s.Coordinator.MeasureRoundTrip,
		OnReport: s.results.addOutcomes, Audit: config.Audit, Registerer: config.Registerer,
	})
	for _, registerProtocol := range registerProtocols {
		registerProtocol(s.Signer)
	}
	s.registerCounters(config.Registerer)
	config.Ring.SetObserver(s.Signer)
	return s
}

// Sign coordinates a request and returns a verified signature, or an
// *apierror.Error within 2 seconds or by the deadline of ctx.
//
// The caller must have checked request.VerifyCredential, which this member does
// not repeat as a signer, and must not modify the request afterwards.
func (s *Service) Sign(ctx context.Context, request *auth.Request) (*Result, error) {
	return s.Coordinator.Sign(ctx, request, coordinator.RequestTimeout, nil)
}

// AuditDenial records a request that this member has denied without asking a signer.
func (s *Service) AuditDenial(request *auth.Request, code apierror.Code) {
	if s.config.Audit != nil {
		s.config.Audit(signer.NewAuditRecord(request, wire.GetMemberOrigin(s.config.Seat), string(code)))
	}
}

// CheckCapacity is Coordinator.CheckCapacity, and counts the refusal.
func (s *Service) CheckCapacity(ctx context.Context, request *auth.Request) error {
	err := s.Coordinator.CheckCapacity(request)
	if err != nil && !retry.IsRepeated(ctx) {
		s.CountRefusal(request.KeyID.Scheme, err)
	}
	return err
}

// CountRefusal counts a request that was refused before it reached the coordinator.
func (s *Service) CountRefusal(scheme keyid.Scheme, err error) {
	s.results.recordResult(scheme, 0, err)
}

// Receive handles a payload from an authenticated and authorized member, and
// may recycle its memory, so the caller must keep no reference to it. It does not block.
func (s *Service) Receive(from seat.Index, payload []byte) {
	var m wire.Message
	if !from.IsValid() || from == s.config.Seat || !m.Decode(payload) {
		s.Signer.InvalidMessages.Add(1)
		return
	}
	s.handleMessage(from, &m, len(payload))
	if m.Kind == wire.KindPairwise {
		bufferpool.Put(payload)
	}
}

// signerMessage stands for any message between signers. It is constant.
var signerMessage = wire.Message{Kind: wire.KindRound}

func (s *Service) handleMessage(from seat.Index, m *wire.Message, size int) {
	if s.Signer.IsClosed() {
		return
	}
	s.Signer.RecordMessage(from)
	// The coordinator moves its argument to the heap. Of these kinds it needs only the sender.
	if m.Kind == wire.KindRound || m.Kind == wire.KindPairwise {
		s.Coordinator.HandleMessage(from, &signerMessage)
	} else {
		s.Coordinator.HandleMessage(from, new(*m))
	}
	if !m.Kind.IsForCoordinator() {
		s.Signer.HandleMessage(from, m, size)
	}
}

func (s *Service) sendMessage(to seat.Index, m *wire.Message) bool {
	if to == s.config.Seat {
		s.handleMessage(to, m, len(m.Payload))
		return true
	}
	return s.sendEncoded(to, m.Encode())
}

func (s *Service) sendEncoded(to seat.Index, payload []byte) bool {
	isSent := s.config.Send(to, payload)
	bufferpool.Put(payload)
	if !isSent {
		s.Coordinator.RecordSendFailure(to)
	}
	return isSent
}

// Close fails the running requests, erases the secrets and stops the workers.
func (s *Service) Close() {
	s.Coordinator.Close()
	s.Signer.Close(s.drainTasks)
}

// localSigner gives the coordinator the public part of the ring.
type localSigner struct{ service *Service }

func (l localSigner) GetActiveGeneration() uint64 { return l.service.Signer.GetActiveGeneration() }

func (l localSigner) DescribeKey(request *auth.Request) coordinator.LocalKey {
	ring := l.service.config.Ring
	key, err := ring.FindKey(request.KeyID)
	if err != nil {
		return coordinator.LocalKey{}
	}
	share, _ := ring.DescribeShare(key.ID) // A member without a share coordinates too.
	local := coordinator.LocalKey{PublicKey: key.PublicKey, Epoch: max(key.Epoch, share.Epoch)}
	if len(request.Path) > 0 {
		local.ChainCode = key.GetChainCode()
	}
	if share.MinGeneration == share.ActiveGeneration {
		local.SwitchGeneration = share.MinGeneration
	}
	return local
}
