package test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dilmun-keyvault/dilmun/api/dilmun/v1/dilmunv1connect"
	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/operator/localcluster"
	"github.com/dilmun-keyvault/dilmun/internal/operator/provision"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct"
)

const (
	floodDialerCount = 64
	floodIOTimeout   = 3 * time.Second
)

// flood is one kind of unauthenticated connection. It sends payload, and then nothing.
type flood struct {
	name, address string
	// protocol is the ALPN protocol. If it is empty, the connection has no TLS.
	protocol string
	payload  []byte
}

// listFloods returns the floods of all listeners of a node.
func listFloods(addresses provision.Addresses) []flood {
	filler := strings.Repeat("a", 60<<10)
	// Three full TLS records of a ClientHello that announces 65,280 bytes.
	partialHello := slices.Repeat(append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0}, filler[:0x4000-4]...), 3)
	header := "POST " + dilmunv1connect.KeyServiceSignProcedure + " HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\n"
	return []flood{
		{"api-idle", addresses.API, "", nil},
		{"api-partial-hello", addresses.API, "", partialHello},
		{"api-idle-http2", addresses.API, "h2", encodeHTTP2Requests(0)},
		{"api-slow-header", addresses.API, "http/1.1", []byte(header + "Filler: " + filler[:15<<10])},
		{"api-slow-body", addresses.API, "http/1.1", []byte(header + "Content-Length: 131072\r\n\r\n" + filler + filler)},
		{"api-http2-streams", addresses.API, "h2", encodeHTTP2Requests(1000)},
		{"direct-idle", addresses.API, direct.ProtocolName, nil},
		{"peer-idle", addresses.Peer, "", nil},
		{"peer-partial-hello", addresses.Peer, "", partialHello},
		{"admin-idle", addresses.Metrics, "", nil},
		{"admin-slow-header", addresses.Metrics, "", []byte("GET /metrics HTTP/1.1\r\nFiller: " + filler)},
	}
}

// encodeHTTP2Requests returns a client's preface and the headers of streamCount requests (RFC 9113 and 7541).
func encodeHTTP2Requests(streamCount int) []byte {
	const path, contentType = dilmunv1connect.KeyServiceSignProcedure, "application/json"
	const settingsFrame, headersFrame, endHeadersFlag = 4, 1, 4
	// :method POST and :scheme https from the static table, and literal values of :path and content-type.
	block := slices.Concat([]byte{0x83, 0x87, 0x04, byte(len(path))}, []byte(path), []byte{0x0f, 0x10, byte(len(contentType))}, []byte(contentType))
	data := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), 0, 0, 0, settingsFrame, 0, 0, 0, 0, 0)
	for i := range streamCount {
		data = append(data, 0, 0, byte(len(block)), headersFrame, endHeadersFlag)
		data = append(binary.BigEndian.AppendUint32(data, uint32(2*i+1)), block...)
	}
	return data
}

// openConnections tries count connections to node 0, or fewer if dialCtx ends, and returns how many were
// established. Each stays open until the node closes it or the test ends.
func (f flood) openConnections(dialCtx context.Context, t testing.TB, local *localcluster.Cluster, count int) int {
	profile, err := client.LoadProfile(local.GetProfilePath())
	require.NoError(t, err)
	roots, err := pki.LoadRoots(profile.CACertificateFile)
	require.NoError(t, err)
	config, dialer := pki.NewClientConfig(roots, 0), &net.Dialer{Timeout: floodIOTimeout}
	config.NextProtos = []string{f.protocol}
	dial := dialer.DialContext
	if f.protocol != "" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext
	}
	var dialers errgroup.Group
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	var openedCount atomic.Int64
	dialers.SetLimit(floodDialerCount)
	for range count {
		dialers.Go(func() error {
			conn, err := dial(dialCtx, "tcp", f.address)
			if err != nil {
				return err
			}
			openedCount.Add(1)
			stop := context.AfterFunc(t.Context(), func() { conn.Close() })
			readers.Go(func() {
				// The node may close the connection at any time.
				_, _ = conn.Write(f.payload)
				_, _ = io.Copy(io.Discard, conn)
				conn.Close()
				stop()
			})
			return nil
		})
	}
	_ = dialers.Wait() // The count shows the failures.
	return int(openedCount.Load())
}
