// Package tcpdial opens the TCP connections of nodes and clients. No single silent nameserver or address delays
// a connection for long, and one that a NAT or firewall has forgotten is closed within a second.
//
// Start at Dial. journal/dead-connections.md has the reasons.
package tcpdial

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// hedgeDelay is the time after which the next nameserver or address is tried too (RFC 8305, section 5).
const hedgeDelay = 250 * time.Millisecond

// Dial connects to a host:port. dialer may be nil.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (*Conn, error) {
	if dialer == nil {
		dialer = &net.Dialer{}
	}
	endpoints, err := resolveAddress(ctx, dialer.Resolver, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	conn, err := runHedged(ctx, len(endpoints), func(ctx context.Context, index int) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", endpoints[index])
	}, func(conn net.Conn) { conn.Close() })
	if err != nil {
		return nil, err
	}
	return &Conn{TCPConn: conn.(*net.TCPConn), dialer: dialer}, nil
}

// resolveAddress returns at least one ip:port.
func resolveAddress(ctx context.Context, resolver *net.Resolver, address string) (endpoints []string, err error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil {
		return []string{address}, err
	}
	addresses, err := lookUpHost(ctx, resolver, host)
	for _, ip := range addresses {
		endpoints = append(endpoints, net.JoinHostPort(ip, port))
	}
	return endpoints, err
}

// runHedged starts the next of attemptCount attempts after each failure or hedgeDelay. It returns
// the first result, and passes later ones to discard. Its error is that of the first attempt.
func runHedged[Result any](ctx context.Context, attemptCount int, attempt func(ctx context.Context, index int) (Result, error), discard func(Result)) (result Result, err error) {
	if attemptCount == 1 {
		return attempt(ctx, 0)
	}
	type outcome struct {
		index  int
		result Result
		err    error
	}
	hedgeCtx, cancel := context.WithCancel(context.Background())
	defer cancel()
	attemptCtx, cancelAttempts := context.WithCancel(ctx)
	defer cancelAttempts()
	outcomes := make(chan outcome)
	for startedCount, failedCount := 0, 0; failedCount < attemptCount; {
		var hedgeTime <-chan time.Time
		if index := startedCount; index < attemptCount {
			startedCount, hedgeTime = index+1, time.After(hedgeDelay)
			go func() {
				result, err := attempt(attemptCtx, index)
				select {
				case outcomes <- outcome{index, result, err}:
				case <-hedgeCtx.Done():
					if err == nil {
						discard(result)
					}
				}
			}()
		}
		select {
		case <-hedgeTime:
		case next := <-outcomes:
			if next.err == nil {
				return next.result, nil
			}
			if failedCount++; next.index == 0 {
				err = next.err
			}
		}
	}
	return result, err
}
