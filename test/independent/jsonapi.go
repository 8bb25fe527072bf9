package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// jsonClient sends Connect requests in JSON to one chosen node, without retries or checks.
type jsonClient struct {
	clusterID string
	addresses atomic.Pointer[[]string] // of the nodes that have been added so far
	roots     atomic.Pointer[x509.CertPool]
	clients   [nodeCount]*http.Client
}

var methodNames = map[string]string{
	"create_keys": "KeyService/CreateKeys", "get_key": "KeyService/GetKey", "sign": "KeyService/Sign",
	"refresh_key": "KeyService/RefreshKey", "disable_key": "KeyService/DisableKey", "enable_key": "KeyService/EnableKey",
	"schedule_deletion": "KeyService/ScheduleDeletion", "cancel_deletion": "KeyService/CancelDeletion",
	"set_owner": "KeyService/SetOwner", "find_key": "KeyService/CreateKeys", "get_status": "ClusterService/GetStatus",
	"start_recovery": "KeyService/StartRecovery", "cancel_recovery": "KeyService/CancelRecovery", "revoke_sessions": "KeyService/RevokeSessions",
}

func newJSONClient(directory string, isExternal bool) (j *jsonClient, err error) {
	j = &jsonClient{}
	dialTimeout, pings := getJSONTimeout("sign"), http.HTTP2Config{}
	if isExternal {
		// After a partition, the retransmission backoff of an old connection would extend the inferred outage by seconds.
		dialTimeout = getJSONTimeout("get_status")
		pings = http.HTTP2Config{SendPingTimeout: dialTimeout / 2, PingTimeout: dialTimeout}
	}
	for node := range nodeCount {
		j.clients[node] = &http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, HTTP2: &pings,
			DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout},
					Config: &tls.Config{RootCAs: j.roots.Load(), ServerName: fmt.Sprintf("node-%d.dilmun", node), NextProtos: []string{"h2"}}}
				return dialer.DialContext(ctx, network, address)
			}}}
	}
	j.clusterID, err = j.loadAddresses(directory)
	return j, errors.Join(err, j.loadCertificates(directory))
}

// loadCertificates makes new connections trust only the present CAs of the operator directory.
func (j *jsonClient) loadCertificates(directory string) error {
	certificates, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificates)
	j.roots.Store(roots)
	return err
}

func (j *jsonClient) getNodeCount() int { return len(*j.addresses.Load()) }

// loadAddresses reads the API addresses from the topology file.
func (j *jsonClient) loadAddresses(directory string) (clusterID string, err error) {
	var document struct {
		Topology struct {
			ClusterID string `json:"cluster_id"`
			Groups    []struct {
				Members []struct {
					APIAddress string `json:"api_address"`
				}
			}
		}
	}
	if err := readJSONFile(filepath.Join(directory, "topology.json"), &document); err != nil {
		return "", err
	}
	var addresses []string
	for _, group := range document.Topology.Groups {
		for _, member := range group.Members {
			addresses = append(addresses, member.APIAddress)
		}
	}
	j.addresses.Store(&addresses)
	return document.Topology.ClusterID, nil
}

func formatPath(path []uint32) string {
	indexes := make([]string, len(path))
	for position, index := range path {
		indexes[position] = strconv.Itoa(int(index))
	}
	return strings.Join(indexes, "/")
}

// buildBody signs the statement of docs/api.md. The labels of some probes make the request invalid on purpose.
func (j *jsonClient) buildBody(e *event, identity *credential, owner *ownerKey) map[string]any {
	if e.Label == probeExpired {
		e.ExpiresAtMs = time.Now().Add(-time.Minute).UnixMilli()
	} else if e.ExpiresAtMs == 0 {
		e.ExpiresAtMs = time.Now().Add(cmp.Or(e.lifetime, time.Minute)).UnixMilli()
	}
	operation := e.Op
	if e.Op == "find_key" {
		operation = "create_keys"
	}
	statement := fmt.Appendf(nil, "dilmun-request-v1\ncluster_id=%s\nexpires_at_ms=%d\ncredential_id=%s\nrequest_id=%s\noperation=%s\n",
		j.clusterID, e.ExpiresAtMs, e.Credential, e.RequestID, operation)
	body := map[string]any{}
	addField := func(isPresent bool, name string, text any, field string, value any) {
		if isPresent {
			statement = fmt.Appendf(statement, "%s=%v\n", name, text)
			body[field] = value
		}
	}
	addField(e.KeyID != "", "key_id", e.KeyID, "keyId", e.KeyID)
	if e.Op == "create_keys" && !e.IsPlaced {
		body["group"] = e.Group
		addField(e.Group != 0, "group", e.Group, "group", e.Group)
	}
	addField(operation == "create_keys", "scheme", e.Scheme, "scheme", e.Scheme)
	addField(e.Count != 0, "count", e.Count, "count", e.Count)
	if e.HomeGroup != nil {
		addField(true, "home_group", *e.HomeGroup, "homeGroup", *e.HomeGroup)
	}
	addField(e.KeyLabel != "", "label", e.KeyLabel, "label", e.KeyLabel)
	if e.Label == probeEmptyLabel {
		body["label"] = ""
	}
	addField(e.Namespace != "", "namespace", e.Namespace, "namespace", e.Namespace)
	addField(e.Op == "find_key", "find_only", true, "findOnly", true)
	addField(e.NewOwner != nil, "owner", hex.EncodeToString(e.NewOwner), "owner", e.NewOwner)
	addField(e.NewOwner != nil, "owner_type", getOwnerType(e.NewOwner), "ownerType", getOwnerType(e.NewOwner))
	addField(e.removesRecoveryOwner(), "remove_recovery_owner", "true", "removeRecoveryOwner", true)
	addField(e.Delay != 0, "deletion_delay_ms", e.Delay.Milliseconds(), "deletionDelayMs", e.Delay.Milliseconds())
	addField(e.Op == "sign", "message_sha256", hashMessage(e.Message), "message", e.Message)
	addField(e.Taproot, "taproot", true, "taproot", true)
	addField(e.MerkleRoot != nil, "merkle_root", hex.EncodeToString(e.MerkleRoot), "merkleRoot", e.MerkleRoot)
	addField(e.Path != nil, "path", formatPath(e.Path), "path", e.Path)
	if e.Label == probeMismatchedSignature || e.Label == probeWaitLimit {
		statement = append(statement, '\n')
	}
	authorization := map[string]any{"credentialId": e.Credential, "requestId": e.RequestID,
		"expiresAtMs": e.ExpiresAtMs, "signature": ed25519.Sign(identity.privateKey, statement)}
	if owner != nil {
		authorization["ownerSignature"] = owner.signStatement(statement, e.Label)
	}
	var newOwnerSignatures [][]byte
	for _, newOwner := range e.newOwners {
		newOwnerSignatures = append(newOwnerSignatures, newOwner.signStatement(statement, ""))
	}
	if len(newOwnerSignatures) > 0 && e.Op != "create_keys" && e.Label != probeUnprovenOwner {
		authorization["newOwnerSignatures"] = newOwnerSignatures
	}
	if e.Route == routeAgent {
		delete(authorization, "signature")
		if owner == nil && (e.NewOwner == nil || e.Op == "create_keys") { // only an owner's signature needs a known statement
			authorization, e.ExpiresAtMs = map[string]any{"requestId": e.RequestID}, 0
		}
	}
	body["authorization"] = authorization
	return body
}

func hashMessage(message []byte) string {
	digest := sha256.Sum256(message)
	return hex.EncodeToString(digest[:])
}

type errorDetail struct {
	Code, Outcome string
	Retryable     bool
}

// jsonResponse has the fields of every response type that is used, and of an error.
type jsonResponse struct {
	Code, Message string
	Details       []struct{ Debug errorDetail }

	Key                  *keyRecord
	Keys                 []keyRecord
	Signature, PublicKey []byte
	RecoveryID           int
	Epoch                uint64 `json:"epoch,string"`
	Signers              []int
	Seats                []struct{ State string }
	WaitingFor, Remedy   string
	RosterVersion        string
	Alerts               []struct{ Name string }
	Results              []struct {
		Response     jsonResponse
		Error        errorDetail
		ErrorMessage string
	}
}

func (j *jsonClient) postRequest(node int, method string, body any, timeout time.Duration) jsonResponse {
	return postJSON(j.clients[node], "https://"+(*j.addresses.Load())[node]+"/dilmun.v1."+method, body, timeout)
}

// postJSON returns a failure without an error detail as codeTransport.
func postJSON(httpClient *http.Client, url string, body any, timeout time.Duration) (response jsonResponse) {
	err := func() error {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		content, err := json.Marshal(body)
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(content))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		reply, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if content, err = io.ReadAll(reply.Body); err != nil {
			return err
		}
		if json.Unmarshal(content, &response) != nil || (reply.StatusCode != http.StatusOK && len(response.Details) == 0) {
			return fmt.Errorf("HTTP status %d: %s", reply.StatusCode, content)
		}
		return nil
	}()
	if err != nil {
		return jsonResponse{Message: err.Error(), Details: []struct{ Debug errorDetail }{{errorDetail{Code: codeTransport, Retryable: true}}}}
	}
	return response
}

func (r jsonResponse) copyResult(e *event) {
	if len(r.Details) > 0 {
		e.Code, e.IsRetryable, e.Status, e.Detail = r.Details[0].Debug.Code, r.Details[0].Debug.Retryable, r.Code, r.Message
		e.Outcome, e.RetryableField = r.Details[0].Debug.Outcome, new(e.IsRetryable)
		e.IsRetryable = e.IsRetryable || e.Outcome == outcomeUnknown
		return
	}
	e.Keys, e.Signature, e.PublicKey, e.RecoveryID, e.Epoch, e.Signers = r.Keys, r.Signature, r.PublicKey, r.RecoveryID, r.Epoch, r.Signers
	if r.Key != nil {
		e.Keys = []keyRecord{*r.Key}
	}
	for _, seat := range r.Seats {
		e.SeatStates = append(e.SeatStates, seat.State)
	}
	e.IsWaiting, e.Detail, e.remedy, e.rosterVersion = r.WaitingFor != "", r.WaitingFor, r.Remedy, r.RosterVersion
	for _, alert := range r.Alerts {
		e.Observed += alert.Name + " "
	}
}

// getJSONTimeout exceeds the promised bounds, so that a late answer is recorded as late.
func getJSONTimeout(op string) time.Duration {
	switch op {
	case "get_status":
		return time.Second
	case "sign", "get_key":
		return 6 * time.Second
	}
	return 40 * time.Second
}
