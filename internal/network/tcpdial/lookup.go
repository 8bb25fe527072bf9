package tcpdial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout lets a call with the default timeout name the lookup as its cause. The lookup continues, and serves the next dial.
	lookupTimeout = time.Second
	// maxLookupTime covers the default of resolv.conf(5): 2 attempts of 5 s on each of 3 nameservers.
	maxLookupTime = 30 * time.Second
)

// hosts maps a hostKey to its *host. It grows only with the addresses that an operator has signed or configured.
var hosts sync.Map

type hostKey struct {
	resolver *net.Resolver
	name     string
}

type host struct {
	lookups singleflight.Group
	mutex   sync.Mutex
	// addresses is the last answer.
	addresses []string
}

// lookUpHost returns the last answer for name if the nameservers fail or are late. That is safe, because TLS names the node.
func lookUpHost(ctx context.Context, resolver *net.Resolver, name string) ([]string, error) {
	entry, _ := hosts.LoadOrStore(hostKey{resolver, name}, new(host))
	h, timeout := entry.(*host), lookupTimeout
	if h.getAddresses() != nil {
		timeout = hedgeDelay
	}
	var err error
	select {
	case result := <-h.lookups.DoChan("", func() (any, error) { return nil, h.updateAddresses(cmp.Or(resolver, net.DefaultResolver), name) }):
		err = result.Err
	case <-time.After(timeout):
		err = &net.DNSError{Name: name, Err: fmt.Sprintf("no nameserver answered within %v", timeout), IsTimeout: true, IsTemporary: true}
	case <-ctx.Done():
		return nil, &net.DNSError{Name: name, Err: ctx.Err().Error(), UnwrapErr: ctx.Err()}
	}
	if addresses := h.getAddresses(); addresses != nil {
		return addresses, nil
	}
	return nil, cmp.Or[error](err, &net.DNSError{Name: name, Err: "no such host", IsNotFound: true})
}

func (h *host) getAddresses() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.addresses
}

func (h *host) updateAddresses(resolver *net.Resolver, name string) error {
	ctx, cancel := context.WithTimeout(context.Background(), maxLookupTime)
	defer cancel()
	resolvers := []*net.Resolver{resolver, newFailoverResolver(resolver)}
	addresses, err := runHedged(ctx, len(resolvers), func(ctx context.Context, index int) ([]string, error) {
		return resolvers[index].LookupHost(ctx, name)
	}, func([]string) {})
	if failure, isLookup := errors.AsType[*net.DNSError](err); err == nil || isLookup && failure.IsNotFound {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.addresses = addresses
	}
	return err
}

// newFailoverResolver returns a resolver that gives each nameserver hedgeDelay, in place of the 5 s of resolv.conf(5).
func newFailoverResolver(resolver *net.Resolver) *net.Resolver {
	dial := resolver.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err == nil {
			time.AfterFunc(hedgeDelay, func() { conn.Close() })
		}
		return conn, err
	}}
}
