package main

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
)

// credential holds one profile's private key and SDK clients.
type credential struct {
	id, profilePath string
	privateKey      ed25519.PrivateKey
	sdkClients      map[string]*client.Client
	agent           *agent // nil unless startAgent has run
}

func loadCredential(profilePath string) (*credential, error) {
	profile, err := client.LoadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	content, err := os.ReadFile(profile.CredentialKeyFile)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, fmt.Errorf("%s is not PEM", profile.CredentialKeyFile)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	privateKey, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, errors.Join(fmt.Errorf("%s has no Ed25519 key", profile.CredentialKeyFile), err)
	}
	identity := &credential{profile.CredentialID, profilePath, privateKey, map[string]*client.Client{}, nil}
	for _, route := range []string{routeSDK, routeSDKMember} {
		identity.sdkClients[route], err = client.New(context.Background(), profile, client.Options{DisableDirectSigning: route == routeSDKMember})
		if err != nil {
			return nil, err
		}
	}
	return identity, nil
}

func (c *credential) closeClients() {
	for _, sdk := range c.sdkClients {
		sdk.Close()
	}
}

// sender sends requests over every route, and records each with its result.
type sender struct {
	*cluster
	api   *jsonClient
	admin *credential
	// No key is in both lists.
	owners, recoveryOwners []*ownerKey
}

func (s *sender) findOwner(publicKey []byte) *ownerKey {
	for _, owner := range slices.Concat(s.owners, s.recoveryOwners) {
		if string(owner.publicKey) == string(publicKey) {
			return owner
		}
	}
	return nil
}

func (s *sender) sendRequest(e event) event { return s.sendRequestAs(s.admin, e) }

func (s *sender) sendRequestAs(identity *credential, e event) event {
	e.Credential, e.Node = identity.id, e.Node%s.api.getNodeCount()
	owner := s.findOwner(e.SigningOwner)
	if e.Session != nil {
		owner = e.Session.signer
	}
	e.newOwners = nil
	hasPasskey := getOwnerType(e.SigningOwner) == ownerPasskey
	for _, element := range decodeOwner(e.NewOwner).listElements() {
		e.newOwners, hasPasskey = append(e.newOwners, s.findOwner(element)), hasPasskey || getOwnerType(element) == ownerPasskey
	}
	// The CLI reads assertions interactively.
	if e.Route == routeCLI && hasPasskey || e.Route == routeAgent && identity.agent == nil {
		e.Route = routeSDK
	}
	// The SDK and the CLI choose the request IDs of the other operations themselves.
	if e.RequestID == "" && (e.isRawJSON() || e.Op == "create_keys" || (e.Op == "sign" && e.Route != routeCLI)) {
		e.RequestID = rand.Text()
	}
	e.Start = getTime()
	switch timeout := cmp.Or(e.timeout, getJSONTimeout(e.Op)); e.Route {
	case routeJSON:
		s.api.postRequest(e.Node, methodNames[e.Op], s.api.buildBody(&e, identity, owner), timeout).copyResult(&e)
	case routeAgent:
		identity.agent.postRequest(methodNames[e.Op], s.api.buildBody(&e, identity, owner), timeout).copyResult(&e)
		e.IsConfirmed = e.Code == "" && e.Op == "get_key"
	case routeCLI:
		s.callCLI(&e, identity, owner)
	default:
		callSDK(&e, identity.sdkClients[e.Route], owner)
	}
	e.End = getTime()
	s.addEvent(e)
	return e
}

// sendBatch signs all requests in one call over the route and node of the first, and records each by itself.
func (s *sender) sendBatch(requests []event) {
	route, node := requests[0].Route, requests[0].Node%s.api.getNodeCount()
	var bodies []any
	var inputs []client.SignInput
	for index := range requests {
		e := &requests[index]
		e.Route, e.Node, e.IsBatched, e.Credential, e.RequestID = route, node, true, s.admin.id, rand.Text()
		owner := s.findOwner(e.SigningOwner)
		bodies = append(bodies, s.api.buildBody(e, s.admin, owner))
		inputs = append(inputs, client.SignInput{KeyID: e.KeyID, Message: e.Message, SignOptions: buildSignOptions(e, owner)})
	}
	start := getTime()
	var resultCount int
	if requests[0].isRawJSON() {
		var response jsonResponse
		if body := map[string]any{"requests": bodies}; route == routeAgent {
			response = s.admin.agent.postRequest("KeyService/SignBatch", body, getJSONTimeout("sign"))
		} else {
			response = s.api.postRequest(node, "KeyService/SignBatch", body, getJSONTimeout("sign"))
		}
		resultCount = len(response.Results)
		for index := range requests {
			if e := &requests[index]; len(response.Details) > 0 {
				response.copyResult(e)
				resultCount = len(requests)
			} else if index < resultCount {
				result := response.Results[index]
				result.Response.copyResult(e)
				e.Code, e.IsRetryable, e.Detail = result.Error.Code, result.Error.Retryable, result.ErrorMessage
			}
		}
	} else {
		results, err := s.admin.sdkClients[route].SignBatch(context.Background(), inputs)
		s.requireSuccess(err)
		resultCount = len(results)
		for index := range min(resultCount, len(requests)) {
			copySDKSignature(&requests[index], results[index].Signature, results[index].Err)
		}
	}
	end := getTime()
	s.addEvent(event{Op: "expectation", Rule: ruleBatch, Label: "result count", Expected: strconv.Itoa(len(requests)), Observed: strconv.Itoa(resultCount)})
	for _, e := range requests {
		e.Start, e.End = start, end
		s.addEvent(e)
	}
}

func buildSignOptions(e *event, owner *ownerKey) client.SignOptions {
	return client.SignOptions{Owner: owner.getSigner(), RequestID: e.RequestID,
		Derivation: client.Derivation{Path: e.Path, Taproot: e.Taproot, MerkleRoot: e.MerkleRoot}}
}

func copySDKError(e *event, err error) {
	if err != nil {
		code := client.GetErrorCode(err)
		e.Code, e.IsRetryable, e.Detail = string(code), code.IsRetryable(), err.Error()
		if client.IsRejected(err) {
			e.Outcome = outcomeRejected
		} else if isChange(e.Op) {
			e.Outcome, e.IsRetryable = outcomeUnknown, true
		}
	}
}

func copySDKSignature(e *event, signature *client.Signature, err error) {
	copySDKError(e, err)
	if signature != nil {
		e.Signature, e.RecoveryID, e.PublicKey = signature.Bytes, int(signature.RecoveryID), signature.PublicKey
		e.Epoch, e.Signers = signature.Epoch, signature.Signers
	}
}

func convertSDKKey(key client.Key) keyRecord {
	record := keyRecord{KeyID: key.ID, Scheme: key.Scheme.String(), PublicKey: key.PublicKey, Epoch: key.Epoch, State: string(key.State), Owner: key.Owner, Namespace: key.Namespace}
	if !key.DeleteAt.IsZero() {
		record.DeleteAtMs = key.DeleteAt.UnixMilli()
	}
	if key.Recovery != nil {
		record.PendingOwner, record.RecoverAtMs = key.Recovery.Owner, key.Recovery.RecoverAt.UnixMilli()
	}
	return record
}

func callSDK(e *event, sdk *client.Client, owner *ownerKey) {
	ctx := context.Background()
	var key *client.Key
	var err error
	scheme, _ := client.ParseScheme(e.Scheme) // the calls that use it refuse an unknown scheme
	var newSigners []crypto.Signer
	for _, newOwner := range e.newOwners {
		newSigners = append(newSigners, newOwner.getSigner())
	}
	if e.Namespace != "" {
		sdk = sdk.WithNamespace(e.Namespace)
	}
	switch e.Op {
	case "sign":
		signature, err := sdk.Sign(ctx, e.KeyID, e.Message, buildSignOptions(e, owner))
		copySDKSignature(e, signature, err)
	case "create_keys":
		if e.Import != nil {
			key, err = callImport(e, sdk, scheme)
			break
		}
		var keys []client.Key
		options := client.CreateOptions{RequestID: e.RequestID, Label: e.KeyLabel, Owner: e.NewOwner, OwnerType: client.OwnerType(getOwnerType(e.NewOwner))}
		if !e.IsPlaced {
			options.Group = &e.Group
		}
		keys, err = sdk.CreateKeys(ctx, scheme, e.Count, options)
		for _, created := range keys {
			e.Keys = append(e.Keys, convertSDKKey(created))
		}
	case "find_key":
		key, err = sdk.FindKey(ctx, scheme, e.KeyLabel)
	case "get_key":
		key, err = sdk.GetKey(ctx, e.KeyID)
	case "refresh_key":
		key, err = sdk.RefreshKey(ctx, e.KeyID)
	case "disable_key":
		key, err = sdk.DisableKey(ctx, e.KeyID)
	case "enable_key":
		key, err = sdk.EnableKey(ctx, e.KeyID)
	case "schedule_deletion":
		key, err = sdk.ScheduleDeletion(ctx, e.KeyID, e.Delay, owner.getSigner())
	case "cancel_deletion":
		key, err = sdk.CancelDeletion(ctx, e.KeyID)
	case "set_owner":
		if getOwnerType(e.NewOwner) != ownerTypeSet && e.omitsRemoval {
			key, err = sdk.SetOwner(ctx, e.KeyID, newSigners[0], owner.getSigner())
			break
		}
		set := decodeOwner(e.NewOwner)
		key, err = sdk.SetOwners(ctx, e.KeyID, client.OwnerSet{
			Owners: set.owners, RecoveryOwner: set.recoveryOwner, RecoveryDelay: set.recoveryDelay, RemoveRecoveryOwner: e.removesRecoveryOwner(),
		}, owner.getSigner(), newSigners...)
	case "start_recovery":
		key, err = sdk.StartRecovery(ctx, e.KeyID, owner.getSigner(), newSigners...)
	case "cancel_recovery":
		key, err = sdk.CancelRecovery(ctx, e.KeyID, owner.getSigner())
	case "revoke_sessions":
		key, err = sdk.RevokeSessions(ctx, e.KeyID, owner.getSigner())
	}
	copySDKError(e, err)
	if key != nil {
		e.Keys, e.IsConfirmed = []keyRecord{convertSDKKey(*key)}, key.IsConfirmed
		if e.Import != nil { // derived signatures and the records in JSON must then agree with it
			e.Keys[0].ChainCode = e.Import.ChainCode
		}
	}
}

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

// unknownOutcomeText is the part of an error message that says that the error is not final.
const unknownOutcomeText = "the outcome is unknown"

var cliCodePattern = regexp.MustCompile(`dilmun: error: (?:.*?: )??([a-z_]+): `)

func (s *sender) callCLI(e *event, identity *credential, owner *ownerKey) {
	arguments := map[string][]string{
		"sign":              {"sign", e.KeyID, "--message-hex", hex.EncodeToString(e.Message)},
		"create_keys":       {"key", "create", "--scheme", e.Scheme, "--count", strconv.Itoa(e.Count), "--request-id", e.RequestID},
		"find_key":          {"key", "find", "--scheme", e.Scheme},
		"get_key":           {"key", "get", e.KeyID},
		"refresh_key":       {"key", "refresh", e.KeyID},
		"disable_key":       {"key", "disable", e.KeyID},
		"enable_key":        {"key", "enable", e.KeyID},
		"schedule_deletion": {"key", "delete", e.KeyID, "--delay", e.Delay.String()},
		"cancel_deletion":   {"key", "cancel-deletion", e.KeyID},
		"set_owner":         {"key", "set-owner", e.KeyID},
		"start_recovery":    {"key", "recover", e.KeyID},
		"cancel_recovery":   {"key", "cancel-recovery", e.KeyID},
	}[e.Op]
	addFlag := func(isPresent bool, flag string) {
		if isPresent {
			arguments = append(arguments, flag)
		}
	}
	addFlag(e.Op == "create_keys" && !e.IsPlaced, "--group="+strconv.Itoa(e.Group))
	addFlag(e.KeyLabel != "", "--label="+e.KeyLabel)
	addFlag(e.Namespace != "", "--namespace="+e.Namespace)
	isSingleOwner, set := len(e.newOwners) == 1 && e.Op != "start_recovery", decodeOwner(e.NewOwner)
	addFlag(isSingleOwner, "--owner="+hex.EncodeToString(e.NewOwner))
	addFlag(isSingleOwner && e.Op == "create_keys", "--owner-type="+getOwnerType(e.NewOwner))
	for index, newOwner := range e.newOwners {
		addFlag(!isSingleOwner && e.Op != "start_recovery" && index < len(set.owners), "--owner="+newOwner.path+".pub")
		addFlag(index == len(set.owners), "--recovery-owner="+newOwner.path+".pub")
		addFlag(e.Op != "create_keys", "--new-owner-key="+newOwner.path)
	}
	addFlag(set.hasRecoveryOwner(), "--recovery-delay="+set.recoveryDelay.String())
	addFlag(e.removesRecoveryOwner(), "--remove-recovery-owner")
	addFlag(e.Path != nil, "--path="+formatPath(e.Path))
	addFlag(e.Taproot, "--taproot")
	addFlag(e.MerkleRoot != nil, "--merkle-root="+hex.EncodeToString(e.MerkleRoot))
	if owner != nil && e.Op == "start_recovery" {
		arguments = append(arguments, "--recovery-key", owner.path)
	} else if owner != nil {
		arguments = append(arguments, "--owner-key", owner.path)
	}
	output, err := s.runCommand(append(arguments, "--json", "--profile", identity.profilePath)...)
	if err != nil {
		e.Code, e.Detail = "unparsed", err.Error()
		if match := cliCodePattern.FindStringSubmatch(e.Detail); match != nil {
			e.Code, e.IsRetryable = match[1], documentedErrors[match[1]].isRetryable
		}
		if strings.Contains(e.Detail, unknownOutcomeText) {
			e.Outcome, e.IsRetryable = outcomeUnknown, true
		} else if isChange(e.Op) {
			e.Outcome = outcomeRejected
		}
		return
	}
	for line := range strings.Lines(string(output)) {
		var result struct {
			KeyID                    string     `json:"key_id"`
			PublicKey                hexBytes   `json:"public_key"`
			RecoveryID               int        `json:"recovery_id"`
			DeleteAt                 time.Time  `json:"delete_at"`
			RecoverAt                time.Time  `json:"recover_at"`
			PendingOwners            []hexBytes `json:"pending_owners"`
			Scheme, State, Namespace string
			Owner, Signature         hexBytes
			Epoch                    uint64
			Signers                  []int
		}
		s.requireSuccess(json.Unmarshal([]byte(line), &result))
		if e.Op == "sign" {
			e.Signature, e.RecoveryID, e.PublicKey, e.Epoch, e.Signers = result.Signature, result.RecoveryID, result.PublicKey, result.Epoch, result.Signers
			continue
		}
		key := keyRecord{KeyID: result.KeyID, Scheme: result.Scheme, PublicKey: result.PublicKey, Epoch: result.Epoch,
			State: result.State, Namespace: result.Namespace, Owner: result.Owner, DeleteAtMs: max(0, result.DeleteAt.UnixMilli()), RecoverAtMs: max(0, result.RecoverAt.UnixMilli())}
		pending := decodeOwner(key.Owner)
		pending.owners = nil
		for _, pendingOwner := range result.PendingOwners {
			pending.owners = append(pending.owners, pendingOwner)
			key.PendingOwner = pending.encodeValue()
		}
		e.Keys = append(e.Keys, key)
	}
}
