package apiserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/api/apiwire"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/network/connlimit"
	"github.com/dilmun-keyvault/dilmun/internal/network/http2filter"
	"github.com/dilmun-keyvault/dilmun/internal/signing/admission"
)

// A refusal that has been decoded costs a tenth of a signature (journal/cost-of-a-refusal.md). So a credential may cause
// refusalsPerAnswer of them for each other answer, beside refusalsPerSecond. Its further Sign calls are refused unread.
const refusalsPerAnswer, refusalsPerSecond, maxRefusalTokenCount = 2, 100, 256

// maxHostCount bounds Server.proxyFlags. An evicted proxy is recognized again as it was at first.
const maxHostCount = 4096

// refusalBudget is the token bucket of one credential. It applies for admission.RetryAfter after each decoded refusal.
type refusalBudget struct {
	mutex sync.Mutex
	// spentCount is the number of tokens that the bucket lacks at updateTime.
	spentCount              float64
	updateTime, refusalTime time.Time
	// scheme is that of the last decoded refusal.
	scheme keyid.Scheme
}

// takeToken reports whether a call may be decoded.
func (b *refusalBudget) takeToken(now time.Time) (isTaken bool, scheme keyid.Scheme) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Sub(b.refusalTime) >= admission.RetryAfter {
		b.spentCount = 0
		return true, 0
	}
	b.spentCount = max(b.spentCount-max(now.Sub(b.updateTime), 0).Seconds()*refusalsPerSecond, 0)
	if b.updateTime = now; b.spentCount+1 > maxRefusalTokenCount {
		return false, b.scheme
	}
	b.spentCount++
	return true, 0
}

func (b *refusalBudget) recordAnswer(scheme keyid.Scheme, isRefusal bool, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isRefusal {
		b.refusalTime, b.scheme = now, scheme
	} else {
		b.spentCount = max(b.spentCount-1-refusalsPerAnswer, 0)
	}
}

// apiConnection is the state of one connection of the API.
type apiConnection struct {
	// budget is that of the first credential that the connection has proven. So a claim charges no other credential.
	budget atomic.Pointer[refusalBudget]
	// isProxy belongs to all connections from host, and is set before budget. It is true once one of them has proven two
	// credentials. A proxy may send the next call of either over any of its connections, so no budget applies to them.
	isProxy atomic.Pointer[atomic.Bool]
	host    string
	// prepaidCount calls have taken their tokens in the HTTP/2 filter, and have yet to reach the handler.
	prepaidCount atomic.Int64
}

type apiConnectionKey struct{}

// filteredConn passes the state of an HTTP/2 connection to attachConnection.
type filteredConn struct {
	*http2filter.Conn
	state *apiConnection
}

// attachConnection is the ConnContext of the server.
func attachConnection(ctx context.Context, conn net.Conn) context.Context {
	state := new(apiConnection)
	if filtered, isFiltered := conn.(filteredConn); isFiltered {
		conn, state = filtered.NetConn(), filtered.state
	}
	state.host, _, _ = net.SplitHostPort(conn.RemoteAddr().String()) // Addresses without a port count as one host.
	return context.WithValue(connlimit.AttachConn(ctx, conn), apiConnectionKey{}, state)
}

// getConnection returns nil for a request that Serve has not received.
func getConnection(ctx context.Context) *apiConnection {
	c, _ := ctx.Value(apiConnectionKey{}).(*apiConnection)
	return c
}

// getBudget returns nil if c has proven no credential, or comes from a proxy.
func (c *apiConnection) getBudget() *refusalBudget {
	if c == nil || c.budget.Load() == nil || c.isProxy.Load().Load() {
		return nil
	}
	return c.budget.Load()
}

// recordCredential follows the verification of a request. SDKs and forwarding nodes limit themselves, so they get no budget.
func (s *Server) recordCredential(ctx context.Context, credentialID string) {
	if c := getConnection(ctx); c != nil && !isDirect(ctx) {
		budget, isKnown := s.refusalBudgets.Load(credentialID)
		if !isKnown {
			budget, _ = s.refusalBudgets.LoadOrStore(credentialID, new(refusalBudget))
		}
		if c.isProxy.Load() == nil {
			isProxy := new(atomic.Bool)
			known, _, _ := s.proxyFlags.PeekOrAdd(c.host, isProxy)
			c.isProxy.CompareAndSwap(nil, cmp.Or(known, isProxy))
		}
		if c.budget.CompareAndSwap(nil, budget.(*refusalBudget)); c.budget.Load() != budget {
			c.isProxy.Load().Store(true)
		}
	}
}

// recordSignAnswer takes the result of a call of Sign. One whose caller has left was no useful work.
// Another group's refusal counts as an answer, so that its overload refuses no call for this group.
func (s *Server) recordSignAnswer(ctx context.Context, keyID string, err error) {
	if budget := getConnection(ctx).getBudget(); budget != nil && ctx.Err() == nil {
		var id keyid.ID
		isRefusal := apierror.GetCode(err) == apierror.Overloaded
		if isRefusal {
			id, _ = keyid.Parse(keyID) // Only a valid request is refused.
		}
		budget.recordAnswer(id.Scheme, isRefusal && id.Group == s.group, time.Now())
	}
}

// checkBudget reports whether a call of Sign may be decoded, and otherwise counts its refusal.
func (s *Server) checkBudget(budget *refusalBudget, isRepeated bool) bool {
	isTaken, scheme := budget.takeToken(time.Now())
	if !isTaken {
		s.metrics.RecordRequest(context.Background(), auth.Sign.String(), time.Time{}, errUnreadRefusal)
		if s.config.OnUnreadRefusal != nil && !isRepeated {
			s.config.OnUnreadRefusal(scheme, errUnreadRefusal)
		}
	}
	return isTaken
}

// filterConnection refuses the excess of an HTTP/2 connection before it reaches net/http.
func (s *Server) filterConnection(conn *tls.Conn) net.Conn {
	c, repeatedHeader := new(apiConnection), strings.ToLower(apiwire.RepeatedHeader)
	return filteredConn{state: c, Conn: http2filter.NewConn(conn, conn.ConnectionState(), func(request http2filter.Request, canSendBody bool) *http2filter.Response {
		budget := c.getBudget()
		if budget == nil || request.GetField(":path") != dilmunv1connect.KeyServiceSignProcedure {
			return nil
		}
		refusal := s.getUnreadRefusal(request.GetField("content-type"))
		if refusal == nil || len(refusal.Body) > 0 && !canSendBody {
			return nil
		} else if s.checkBudget(budget, request.GetField(repeatedHeader) != "") {
			c.prepaidCount.Add(1)
			return nil
		}
		return refusal
	})}
}

// refuseUnread answers a call of Sign that exceeds its credential's budget, and reports whether it has.
func (s *Server) refuseUnread(writer http.ResponseWriter, request *http.Request) bool {
	c := getConnection(request.Context())
	budget := c.getBudget()
	if budget == nil || request.URL.Path != dilmunv1connect.KeyServiceSignProcedure || request.Method != http.MethodPost {
		return false
	}
	if c.prepaidCount.Add(-1) >= 0 {
		return false
	}
	c.prepaidCount.Add(1)
	refusal := s.getUnreadRefusal(request.Header.Get("Content-Type"))
	if refusal == nil || s.checkBudget(budget, request.Header.Get(apiwire.RepeatedHeader) != "") {
		return false
	}
	maps.Copy(writer.Header(), refusal.Header)
	if writer.WriteHeader(refusal.Status); len(refusal.Body) > 0 {
		_, _ = writer.Write(refusal.Body) // An error means that the client has left.
	}
	return true
}

var errUnreadRefusal = apierror.NewOverloaded(admission.RetryAfter, "the node cannot sign most requests of this credential in time")

// unreadRefusals holds the encodings of errUnreadRefusal by content type.
type unreadRefusals struct {
	topologyVersion uint64
	responses       map[string]*http2filter.Response
}

// getUnreadRefusal returns nil for an unusual content type.
func (s *Server) getUnreadRefusal(contentType string) *http2filter.Response {
	refusals, version := s.unreadRefusals.Load(), s.config.Backend.GetTopology().Version
	if refusals == nil || refusals.topologyVersion != version {
		refusals = &unreadRefusals{version, map[string]*http2filter.Response{}}
		for _, name := range []string{"proto", "json", "json; charset=utf-8", "grpc", "grpc+proto", "grpc-web", "grpc-web+proto"} {
			refusals.responses["application/"+name] = encodeUnreadRefusal("application/"+name, version)
		}
		s.unreadRefusals.Store(refusals)
	}
	return refusals.responses[contentType]
}

func encodeUnreadRefusal(contentType string, topologyVersion uint64) *http2filter.Response {
	recorder := &responseRecorder{status: http.StatusOK, header: http.Header{apiwire.TopologyVersionHeader: {strconv.FormatUint(topologyVersion, 10)}}}
	request := &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {contentType}}}
	_ = connect.NewErrorWriter().Write(recorder, request, apiwire.EncodeError(errUnreadRefusal)) // A write to a buffer cannot fail.
	// gRPC's trailers become part of the only header.
	recorder.header.Del("Trailer")
	return http2filter.NewResponse(recorder.status, recorder.header, recorder.Bytes())
}

// responseRecorder implements http.ResponseWriter.
type responseRecorder struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *responseRecorder) Header() http.Header    { return r.header }
func (r *responseRecorder) WriteHeader(status int) { r.status = status }
