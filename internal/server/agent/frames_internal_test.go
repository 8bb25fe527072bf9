package agent

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeFrame(id uint32, path, body string) []byte {
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(body))), id)
	return slices.Concat(binary.BigEndian.AppendUint16(header, uint16(len(path))), []byte(path), []byte(body))
}

// serveInput returns the bodies of the responses by call ID. The path selects what the handler does.
func serveInput(t *testing.T, input []byte) map[uint32]string {
	var output bytes.Buffer
	stream := newFrameStream(&output)
	ctx, cancel := context.WithCancelCause(t.Context())
	stream.serveCalls(ctx, bytes.NewReader(input), sendFrames(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/ignore" {
			return
		}
		body, err := io.ReadAll(request.Body)
		if request.URL.Path == "/wait" {
			<-request.Context().Done()
			err = context.Cause(request.Context())
		}
		if err != nil {
			body = []byte(err.Error())
		}
		_, _ = writer.Write(body)
	})))
	cancel(io.EOF)
	stream.calls.Wait()
	responses := map[uint32]string{}
	for output.Len() > 0 {
		header := output.Next(frameHeaderSize)
		responses[binary.BigEndian.Uint32(header[4:])] = string(output.Next(int(binary.BigEndian.Uint32(header))))
	}
	return responses
}

func TestFramesCarryIndependentCalls(t *testing.T) {
	large := strings.Repeat("x", 3*frameBufferSize)
	require.Equal(t, map[uint32]string{1: "context canceled", 2: "EOF", 3: "", 4: large, 5: ""}, serveInput(t, slices.Concat(
		encodeFrame(1, "/wait", "a"), encodeFrame(2, "/wait", "b"), encodeFrame(3, "/ignore", large), encodeFrame(4, "/echo", large), encodeFrame(5, "/echo", ""),
		encodeFrame(1, "", ""), encodeFrame(9, "", ""))))
}

// The start of a body may be another valid request, such as a creation without its owner.
func TestTruncatedFrameIsNoRequest(t *testing.T) {
	frame := encodeFrame(1, "/echo", "body")
	for size := range len(frame) {
		for _, body := range serveInput(t, frame[:size]) {
			require.Equal(t, io.ErrUnexpectedEOF.Error(), body)
		}
	}
}

func TestInvalidConfigurationOfAPrivateAgentIsReportedWithoutItsContent(t *testing.T) {
	for _, line := range []string{"secret", `{"credential_seed": "secret"}`, `{"protocol": "dilmun-frames/0"}`} {
		var output bytes.Buffer
		ServeParent(t.Context(), strings.NewReader(line+"\n"), &output)
		require.Contains(t, output.String(), "invalid_argument the configuration is not")
		require.NotContains(t, output.String(), "secret")
	}
}
