// Command delayline is a wide-area network for target.sh, on kernels without netem.
//
// Usage: delayline ROUND_TRIPS_MS HOST...
//
// ROUND_TRIPS_MS is a matrix of regions in JSON, and a HOST is NAME,ADDRESS,REGION,MBIT_PER_S. Each host gets a TUN
// device of that name, which the caller moves to a network namespace once "ready" is printed. Each line of the standard
// input lists the hosts that are cut off from all others, and replaces the previous list. The command ends with that input.
package main

import (
	"bufio"
	"container/heap"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A packet follows a virtio_net_hdr, with which the kernel passes up to 64 KiB of one TCP stream unsegmented.
	virtioHeaderSize  = 10
	maxPacketSize     = virtioHeaderSize + 1<<16
	destinationOffset = virtioHeaderSize + 16
	// maxQueueTime is the buffer of a port. It drops the packets beyond it.
	maxQueueTime = 20 * time.Millisecond
	// maxReadCount bounds the reads of one device between two deliveries.
	maxReadCount = 16
)

// port is one direction of a host's link.
type port struct {
	mbitPerS int
	mutex    sync.Mutex
	idleTime time.Duration
}

// transmitPacket returns the time at which size bytes that arrive at now have passed the port, or false if it drops them.
func (p *port) transmitPacket(now time.Duration, size int) (time.Duration, bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idleTime-now > maxQueueTime {
		return 0, false
	}
	p.idleTime = max(p.idleTime, now) + time.Duration(size*8*1000/p.mbitPerS)
	return p.idleTime, true
}

type host struct {
	name            string
	region          int
	descriptor      int
	egress, ingress port
	isCutOff        atomic.Bool
}

type packet struct {
	dueTime     time.Duration
	destination *host
	// hasArrived is set once the packet has passed the destination's ingress port.
	hasArrived bool
	data       []byte
}

// packetHeap implements heap.Interface. The due times of one path ascend strictly, so it reorders no stream.
type packetHeap []*packet

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].dueTime < h[j].dueTime }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(value any)    { *h = append(*h, value.(*packet)) }
func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

type network struct {
	roundTripsMS [][]float64
	hosts        []*host
	destinations map[netip.Addr]*host
	startTime    time.Time
}

// forwarder carries the packets that one host sends. The receivers' TCP runs in its writes, so one thread per region would not suffice.
type forwarder struct {
	*network
	packets packetHeap
	buffer  [maxPacketSize]byte
}

func openDevice(name string) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	return descriptor, errors.Join(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request), unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
}

func (n *network) addHost(description string) error {
	h, addressText := &host{}, ""
	if _, err := fmt.Sscan(strings.ReplaceAll(description, ",", " "), &h.name, &addressText, &h.region, &h.egress.mbitPerS); err != nil {
		return fmt.Errorf("expected NAME,ADDRESS,REGION,MBIT_PER_S: %w", err)
	}
	address, err := netip.ParseAddr(addressText)
	if err != nil {
		return err
	}
	h.ingress.mbitPerS = h.egress.mbitPerS
	n.hosts, n.destinations[address] = append(n.hosts, h), h
	h.descriptor, err = openDevice(h.name)
	return err
}

func (f *forwarder) readPackets(source *host) {
	for range maxReadCount {
		size, err := unix.Read(source.descriptor, f.buffer[:])
		if err != nil {
			return
		}
		destination := f.destinations[netip.AddrFrom4([4]byte(f.buffer[destinationOffset:]))]
		if destination == nil || source.isCutOff.Load() != destination.isCutOff.Load() {
			continue
		}
		if departureTime, isSent := source.egress.transmitPacket(time.Since(f.startTime), size); isSent {
			delay := time.Duration(f.roundTripsMS[source.region][destination.region] / 2 * float64(time.Millisecond))
			heap.Push(&f.packets, &packet{dueTime: departureTime + delay, destination: destination, data: slices.Clone(f.buffer[:size])})
		}
	}
}

// deliverPackets returns the time until the next packet is due, or nil if there is none.
func (f *forwarder) deliverPackets() *unix.Timespec {
	for now := time.Since(f.startTime); len(f.packets) > 0; {
		if dueTime := f.packets[0].dueTime; dueTime > now {
			return new(unix.NsecToTimespec(max(dueTime-time.Since(f.startTime), 0).Nanoseconds()))
		}
		p := heap.Pop(&f.packets).(*packet)
		if p.hasArrived {
			_, _ = unix.Write(p.destination.descriptor, p.data) // A device that is down loses the packet.
		} else if p.dueTime, p.hasArrived = p.destination.ingress.transmitPacket(p.dueTime, len(p.data)); p.hasArrived {
			heap.Push(&f.packets, p)
		}
	}
	return nil
}

func (f *forwarder) forwardPackets(source *host) {
	runtime.LockOSThread()
	polls := []unix.PollFd{{Fd: int32(source.descriptor), Events: unix.POLLIN}}
	for {
		if _, err := unix.Ppoll(polls, f.deliverPackets(), nil); err != nil && !errors.Is(err, unix.EINTR) {
			log.Fatal(err)
		}
		if polls[0].Revents&unix.POLLIN != 0 {
			f.readPackets(source)
		}
	}
}

func main() {
	n := &network{destinations: map[netip.Addr]*host{}, startTime: time.Now()}
	if len(os.Args) < 3 || json.Unmarshal([]byte(os.Args[1]), &n.roundTripsMS) != nil {
		log.Fatal("usage: delayline ROUND_TRIPS_MS HOST...")
	}
	for _, description := range os.Args[2:] {
		if err := n.addHost(description); err != nil {
			log.Fatalf("host %q: %v", description, err)
		}
	}
	fmt.Println("ready")
	// ppoll reports an error without blocking while a device is down, so forwarding starts with the first line.
	lines := bufio.NewScanner(os.Stdin)
	for isForwarding := false; lines.Scan(); isForwarding = true {
		for _, h := range n.hosts {
			h.isCutOff.Store(slices.Contains(strings.Fields(lines.Text()), h.name))
			if !isForwarding {
				go (&forwarder{network: n}).forwardPackets(h)
			}
		}
	}
}
