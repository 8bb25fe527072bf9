package apihandler

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	dilmunv1 "github.com/dilmun-keyvault/dilmun/api/dilmun/v1"
	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
)

type overloadedSigner struct {
	dilmunv1connect.UnimplementedKeyServiceHandler
}

func (overloadedSigner) Sign(context.Context, *dilmunv1.SignRequest) (*dilmunv1.SignResponse, error) {
	return nil, apierror.NewOverloaded(500*time.Millisecond, "busy")
}

func (overloadedSigner) GetKey(context.Context, *dilmunv1.GetKeyRequest) (*dilmunv1.GetKeyResponse, error) {
	return &dilmunv1.GetKeyResponse{}, nil
}

func TestGRPCErrorIsSentAsTrailersOnly(t *testing.T) {
	const maxBodySize, emptyMessageSize = 64, 5
	_, handler := dilmunv1connect.NewKeyServiceHandler(overloadedSigner{}, BuildHandlerOptions(maxBodySize))
	server := NewServer((&Limiter{MaxBodySize: maxBodySize, MaxSize: 1 << 20}).LimitHandler(handler), slog.New(slog.DiscardHandler))
	server.Protocols = new(http.Protocols)
	server.Protocols.SetUnencryptedHTTP2(true)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = server.Serve(listener) }()
	callMethod := func(procedure string, bodySize int) (header, trailer http.Header) {
		client := http.Client{Transport: &http.Transport{Protocols: server.Protocols}}
		response, err := client.Post("http://"+listener.Addr().String()+procedure, "application/grpc+proto", bytes.NewReader(make([]byte, bodySize)))
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.Copy(io.Discard, response.Body)
		require.NoError(t, err)
		return response.Header, response.Trailer
	}

	header, trailer := callMethod(dilmunv1connect.KeyServiceSignProcedure, emptyMessageSize)
	require.Equal(t, []string{"8", "500"}, []string{header.Get("Grpc-Status"), header.Get("Grpc-Retry-Pushback-Ms")})
	require.Empty(t, trailer)

	header, trailer = callMethod(dilmunv1connect.KeyServiceSignProcedure, maxBodySize+1)
	require.Equal(t, "3", header.Get("Grpc-Status"))
	require.Empty(t, trailer)

	header, trailer = callMethod(dilmunv1connect.KeyServiceGetKeyProcedure, emptyMessageSize)
	require.Equal(t, []string{"", "0"}, []string{header.Get("Grpc-Status"), trailer.Get("Grpc-Status")})
}
