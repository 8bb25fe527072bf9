package agent

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"runtime"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

// maxPrivateCreateCount is higher than maxCreateCount, because the parent's own call uses the memory.
const maxPrivateCreateCount = 1_000_000

// privateConfig is the first line of a private agent's input. Bytes are in base64.
type privateConfig struct {
	Protocol          string        `json:"protocol"`
	TimeoutMS         int64         `json:"timeout_ms"`
	CACertificate     string        `json:"ca_certificate"`
	OperatorPublicKey string        `json:"operator_public_key"`
	Topology          []byte        `json:"topology"`
	LastTopology      []byte        `json:"last_topology"`
	Seeds             []client.Seed `json:"seeds"`
	CredentialID      string        `json:"credential_id"`
	CredentialSeed    []byte        `json:"credential_seed"`
	Namespace         string        `json:"namespace"`
}

// ServeParent serves frames until input ends, which it does when the parent process dies. It touches no file.
//
// The frames with the call ID 0 have the status 200 and a topology, which the parent passes to the next agent, or the status 400
// and the error of the start, as "CODE MESSAGE". The first of them says that the start has ended.
func ServeParent(ctx context.Context, input io.Reader, output io.Writer) {
	reader, stream := bufio.NewReaderSize(input, frameBufferSize), newFrameStream(output)
	line, err := reader.ReadBytes('\n')
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasInput := make(chan struct{})
	go func() {
		// The start may wait for a seed, and must not outlast the parent either.
		if _, err := reader.Peek(1); err != nil {
			cancel()
		}
		close(hasInput)
	}()
	sdk, err := openPrivateClient(ctx, line, func(document []byte) { stream.writeFrame(0, http.StatusOK, document) })
	if err != nil {
		failure, hasCode := errors.AsType[*apierror.Error](err)
		if !hasCode {
			failure = &apierror.Error{Code: apierror.InvalidArgument}
		}
		stream.writeFrame(0, http.StatusBadRequest, []byte(string(failure.Code)+" "+err.Error()))
		return
	}
	defer sdk.Close()
	defer runtime.KeepAlive(make([]byte, ballastSize))
	handler := newHandler(sdk.NewAgent(maxPrivateCreateCount), nil)
	<-hasInput
	stream.serveCalls(ctx, reader, handler)
}

func openPrivateClient(ctx context.Context, line []byte, onTopology func([]byte)) (*client.Client, error) {
	var config privateConfig
	// The decoder's error is omitted, because it may quote the key.
	if json.Unmarshal(line, &config) != nil || config.Protocol != framesProtocol || len(config.CredentialSeed) != ed25519.SeedSize {
		return nil, errors.New("the configuration is not that of " + framesProtocol + "; use the binary of the SDK's own package")
	}
	return client.New(ctx, &client.Profile{
		CACertificate: config.CACertificate, OperatorPublicKey: config.OperatorPublicKey, TopologyDocument: config.Topology, LastTopology: config.LastTopology,
		Seeds: config.Seeds, CredentialID: config.CredentialID, CredentialKey: ed25519.NewKeyFromSeed(config.CredentialSeed), Namespace: config.Namespace,
	}, client.Options{Timeout: time.Duration(config.TimeoutMS) * time.Millisecond, OnTopology: onTopology})
}
