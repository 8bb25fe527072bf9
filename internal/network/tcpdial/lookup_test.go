package tcpdial

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/dns/dnsmessage"
)

// The trailing dot excludes the machine's search domains.
const hostName = "node.example.test."

// newMockResolver returns a resolver whose nameservers are in memory. Each query waits for getDelay, and then gets ip, or no such host for 0.0.0.0.
func newMockResolver(ip *atomic.Uint32, getDelay func() time.Duration) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			defer server.Close()
			var message dnsmessage.Message
			buffer := make([]byte, 512)
			if size, _ := server.Read(buffer); size < 2 || message.Unpack(buffer[2:size]) != nil {
				return
			}
			_ = server.SetReadDeadline(time.Now().Add(getDelay()))
			_, _ = io.Copy(io.Discard, server)
			message.Response, message.Authoritative, message.Additionals = true, true, nil
			if question := message.Questions[0]; ip.Load() == 0 {
				message.RCode = dnsmessage.RCodeNameError
			} else if question.Type == dnsmessage.TypeA {
				message.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class},
					Body:   &dnsmessage.AResource{A: [4]byte(binary.BigEndian.AppendUint32(nil, ip.Load()))},
				}}
			}
			answer, _ := message.Pack()
			_, _ = server.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
		}()
		return client, nil
	}}
}

func TestLookupOutlastsSilentNameservers(t *testing.T) {
	var ip atomic.Uint32
	// The resolver's configuration has a channel, which must not belong to the bubble.
	_, err := newMockResolver(&ip, func() time.Duration { return 0 }).LookupHost(t.Context(), hostName)
	require.Error(t, err)
	synctest.Test(t, func(t *testing.T) {
		var delay, silenceEndMS atomic.Int64
		resolver := newMockResolver(&ip, func() time.Duration {
			if time.Now().UnixMilli() < silenceEndMS.Load() {
				return time.Hour
			}
			return time.Duration(delay.Load())
		})
		requireLookup := func(expectedAddresses []string, expectedErr string, expectedTime time.Duration) {
			t.Helper()
			startTime := time.Now()
			addresses, err := lookUpHost(t.Context(), resolver, hostName)
			require.Equal(t, expectedAddresses, addresses)
			if expectedAddresses == nil {
				require.ErrorContains(t, err, expectedErr)
			}
			require.Equal(t, expectedTime, time.Since(startTime))
			time.Sleep(maxLookupTime)
		}
		ip.Store(0x7f000001)
		delay.Store(int64(time.Hour))
		requireLookup(nil, "lookup "+hostName+": no nameserver answered within 1s", lookupTimeout)

		// The first query of each resolver gets no answer.
		delay.Store(0)
		silenceEndMS.Store(time.Now().Add(hedgeDelay * 3 / 2).UnixMilli())
		requireLookup([]string{"127.0.0.1"}, "", 2*hedgeDelay)

		ip.Store(0x7f000002)
		delay.Store(int64(time.Hour))
		requireLookup([]string{"127.0.0.1"}, "", hedgeDelay)

		// A late answer serves the next lookup.
		delay.Store(int64(900 * time.Millisecond))
		requireLookup([]string{"127.0.0.1"}, "", hedgeDelay)
		requireLookup([]string{"127.0.0.2"}, "", hedgeDelay)

		ip.Store(0)
		delay.Store(0)
		requireLookup(nil, "no such host", 0)
	})
}

func TestHedgeReturnsTheFirstResultAndDiscardsLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		durations, discarded := []time.Duration{time.Second, 0, time.Millisecond}, make(chan int)
		startTime := time.Now()
		index, err := runHedged(t.Context(), len(durations), func(_ context.Context, index int) (int, error) {
			if time.Sleep(durations[index]); durations[index] == 0 {
				return 0, io.EOF
			}
			return index, nil
		}, func(index int) { discarded <- index })
		require.NoError(t, err)
		require.Equal(t, 2, index)
		require.Equal(t, hedgeDelay+time.Millisecond, time.Since(startTime))
		require.Equal(t, 0, <-discarded)
	})
}
