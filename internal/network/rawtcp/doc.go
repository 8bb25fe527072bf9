// Package rawtcp uses non-blocking TCP sockets without notifying the Go scheduler of the system calls.
//
// In an otherwise idle process, an ordinary system call wakes the runtime's monitor thread, which then polls
// every 20 µs, up to 50 times. That is a tenth of the cost of a TLS connection (journal/connection-cost.md, journal/transport.md).
package rawtcp
