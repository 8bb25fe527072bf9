// Package kms serves the operations Sign, GetPublicKey and DescribeKey of the AWS KMS protocol, so
// that existing tools need no adapter. Start with NewHandler. docs/agent.md lists the differences.
package kms

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json/v2"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// MaxRequestSize allows for the longest message in base64, and for grant tokens, which are ignored.
const MaxRequestSize = 128 << 10

// Vault is the part of client.Client that the handler uses.
type Vault interface {
	ResolveNamespace(ctx context.Context) (string, error)
	FindKey(ctx context.Context, scheme client.Scheme, label string) (*client.Key, error)
	GetKey(ctx context.Context, keyID string) (*client.Key, error)
	Sign(ctx context.Context, keyID string, message []byte, options client.SignOptions) (*client.Signature, error)
}

// exception is an error of the KMS protocol.
type exception struct {
	Type    string `json:"__type"`
	Message string `json:"message"`
}

func (e *exception) Error() string { return e.Type + ": " + e.Message }

func newException(name, format string, args ...any) *exception {
	return &exception{Type: name, Message: fmt.Sprintf(format, args...)}
}

// These have the status 500, after which the SDKs retry. They also retry after ThrottlingException.
const (
	internalException    = "KMSInternalException"
	unavailableException = "KeyUnavailableException"
)

var exceptionTypes = map[client.Code]string{
	client.CodeInvalidArgument: "ValidationException", client.CodeKeyNotFound: "NotFoundException", client.CodeKeyDeleted: "NotFoundException",
	client.CodeKeyDisabled: "DisabledException", client.CodePermissionDenied: "AccessDeniedException", client.CodeUnauthenticated: "AccessDeniedException",
	client.CodeOverloaded: "ThrottlingException", client.CodeRateLimited: "ThrottlingException", client.CodeNoQuorum: unavailableException, client.CodeUnavailable: unavailableException,
}

// WriteError answers with the exception for an error of the SDK.
func WriteError(writer http.ResponseWriter, err error) {
	failure, isException := errors.AsType[*exception](err)
	if !isException {
		failure = newException(cmp.Or(exceptionTypes[apierror.GetCode(err)], internalException), "%v", err)
	}
	status := http.StatusBadRequest
	if failure.Type == internalException || failure.Type == unavailableException {
		status = http.StatusInternalServerError
	}
	writeResponse(writer, status, failure)
}

func writeResponse(writer http.ResponseWriter, status int, response any) {
	writer.Header().Set("Content-Type", "application/x-amz-json-1.1")
	writer.Header().Set("X-Amzn-RequestId", rand.Text())
	writer.WriteHeader(status)
	_ = json.MarshalWrite(writer, response) // An error means that the caller has left.
}

// Config holds the parameters of NewHandler.
type Config struct {
	Vault       Vault
	Credentials Credentials
	// Admit is called once a request is authenticated, and may refuse it.
	Admit func(context.Context) error
	// RecordResult is called with the outcome of each authenticated operation.
	RecordResult func(ctx context.Context, operation string, start time.Time, err error)
}

type handler struct {
	Config
	mutex sync.Mutex
	// keyIDs caches the keys of labels, which never change.
	keyIDs map[alias]string
}

// NewHandler returns the handler of all operations.
func NewHandler(config Config) http.Handler { return &handler{Config: config} }

// request is the union of the operations' inputs.
type request struct {
	KeyID            string `json:"KeyId"`
	Message          []byte
	MessageType      string
	SigningAlgorithm string
	DryRun           bool
	GrantTokens      []string

	// region is that of the request's signature.
	region string
}

var operations = map[string]func(*handler, context.Context, *request) (any, error){
	"Sign": (*handler).signMessage, "GetPublicKey": (*handler).getPublicKey, "DescribeKey": (*handler).describeKey,
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, received *http.Request) {
	if response, err := h.answerRequest(received); err != nil {
		WriteError(writer, err)
	} else {
		writeResponse(writer, http.StatusOK, response)
	}
}

func (h *handler) answerRequest(received *http.Request) (response any, err error) {
	body, err := io.ReadAll(io.LimitReader(received.Body, MaxRequestSize+1))
	if err != nil || len(body) > MaxRequestSize {
		return nil, newException("ValidationException", "the request is incomplete, or has more than %d bytes", MaxRequestSize)
	}
	ctx, start := received.Context(), time.Now()
	region, failure := h.Credentials.verifyRequest(received, body, start)
	if failure != nil {
		return nil, failure
	}
	name, isKMS := strings.CutPrefix(received.Header.Get("X-Amz-Target"), "TrentService.")
	if !isKMS || operations[name] == nil || received.Method != http.MethodPost {
		return nil, newException("UnknownOperationException", "the operation is %.64q, but the agent serves only Sign, GetPublicKey and DescribeKey", name)
	}
	defer func() { h.RecordResult(ctx, name, start, err) }()
	input := &request{region: region}
	if err := json.Unmarshal(body, input, json.RejectUnknownMembers(true)); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	if err := h.Admit(ctx); err != nil {
		return nil, err
	}
	return operations[name](h, ctx, input)
}

// Unwrap makes an exception count as the caller's mistake in the metrics.
func (e *exception) Unwrap() error { return apierror.New(apierror.InvalidArgument, "%s", e.Message) }
