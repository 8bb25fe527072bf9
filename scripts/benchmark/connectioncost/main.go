// Command connectioncost prints the members' CPU time per direct connection, as JSON. It counts from the first dial until the
// members are idle after the last close, without their idle load, so it includes deferred work. It also builds in release 82e9f125.
//
// Usage: DILMUN_PROFILE=FILE connectioncost [FLAGS] MEMBER_PID...
//
// The clients connect only to the members with a PID, from seat 0 on.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/base/inputfile"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/roster"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
	"github.com/dilmun-keyvault/dilmun/internal/network/pki"
	"github.com/dilmun-keyvault/dilmun/internal/signing/direct/dialer"
	"github.com/dilmun-keyvault/dilmun/internal/signing/retry"
)

const (
	sampleInterval = 500 * time.Millisecond
	// maxIdleLoad is in cores per member.
	maxIdleLoad = 0.02
	runTimeout  = 25 * time.Second
)

var (
	clientCount = flag.Int("clients", 1000, "the number of clients, each with one connection per member")
	clientRate  = flag.Float64("rate", 250, "new clients per second")
	dialCount   = flag.Int("concurrency", 1<<20, "the most clients that connect at once")
	holdTime    = flag.Duration("hold", time.Second, "the time for which a client stays connected")
	roundTrip   = flag.Duration("round-trip", 0, "the round trip that a relay adds")
	keyIDs      = flag.String("sign", "", "key IDs, separated by commas; each client signs once with each")
)

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// getMemberCPUTime reads the CPU-time clocks of the processes, as clock_getcpuclockid(3) names them on Linux.
func getMemberCPUTime() (total time.Duration) {
	for _, argument := range flag.Args() {
		var value unix.Timespec
		if err := unix.ClockGettime(int32(^requireValue(strconv.Atoi(argument))<<3|2), &value); err != nil {
			log.Fatalf("cannot read the CPU time of process %s: %v", argument, err)
		}
		total += time.Duration(value.Nano())
	}
	return total
}

// measureLoad returns the number of cores that the members use during duration.
func measureLoad(duration time.Duration) float64 {
	start := getMemberCPUTime()
	time.Sleep(duration)
	return (getMemberCPUTime() - start).Seconds() / duration.Seconds()
}

// waitUntilIdle returns the members' idle load.
func waitUntilIdle() float64 {
	for {
		if load := measureLoad(sampleInterval); load < maxIdleLoad*float64(flag.NArg()) {
			return load
		}
	}
}

func copyWithDelay(target, source net.Conn) {
	defer target.Close()
	for buffer := make([]byte, 4096); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		time.Sleep(*roundTrip / 2)
		_, _ = target.Write(buffer[:size]) // After an error, the read in the other direction fails too.
	}
}

// startRelay returns a loopback address that reaches address with a delay.
func startRelay(address string) string {
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			accepted := requireValue(listener.Accept())
			if dialed, err := net.Dial("tcp", address); err != nil {
				accepted.Close()
			} else {
				go copyWithDelay(dialed, accepted)
				go copyWithDelay(accepted, dialed)
			}
		}
	}()
	return listener.Addr().String()
}

func loadConfig() dialer.Config {
	profile := requireValue(client.LoadProfile(os.Getenv("DILMUN_PROFILE")))
	var operatorKey roster.Key
	err := operatorKey.UnmarshalText([]byte(profile.OperatorPublicKey))
	signed := requireValue(topology.Parse(requireValue(os.ReadFile(profile.TopologyFile)), requireValue(operatorKey, err)))
	for index, member := range signed.Groups[0].Members {
		if index >= flag.NArg() {
			// Its dials fail without a system call.
			signed.Groups[0].Members[index].APIAddress = ""
		} else if *roundTrip > 0 {
			signed.Groups[0].Members[index].APIAddress = startRelay(member.APIAddress)
		}
	}
	return dialer.Config{
		Roots: requireValue(pki.LoadRoots(profile.CACertificateFile)), CredentialID: profile.CredentialID,
		CredentialKey: requireValue(inputfile.LoadEd25519Key(profile.CredentialKeyFile)),
		GetBudget:     func(uint16) *retry.Budget { return new(retry.Budget) },
		GetTopology:   func() *topology.Signed { return signed }, OnTopologyVersion: func(int, uint64) {},
	}
}

// runClient calls reportConnected once it has a connection to every member. The pool verifies each signature.
func runClient(config dialer.Config, reportConnected func()) {
	pool := dialer.NewPool(config)
	defer pool.Close()
	for pool.Connect(context.Background()); pool.GetConnectedSeats(0).GetSize() < flag.NArg(); {
		time.Sleep(20 * time.Millisecond)
	}
	reportConnected()
	for keyID := range strings.FieldsFuncSeq(*keyIDs, func(character rune) bool { return character == ',' }) {
		requireValue(pool.Sign(context.Background(), &auth.Request{
			Operation: auth.Sign, KeyID: requireValue(keyid.Parse(keyID)), RequestID: rand.Text(), Message: make([]byte, 32),
			CredentialID: config.CredentialID, ExpiresAtMS: time.Now().Add(time.Minute).UnixMilli(),
		}, 10*time.Second, nil))
	}
	time.Sleep(*holdTime)
}

func main() {
	flag.Parse()
	waitUntilIdle()
	config, idleLoad := loadConfig(), measureLoad(2*sampleInterval)
	time.AfterFunc(runTimeout, func() {
		fmt.Printf(`{"timeout_s":%.0f}`+"\n", runTimeout.Seconds())
		os.Exit(0)
	})
	startTime, startCPUTime := time.Now(), getMemberCPUTime()
	var connecting, running sync.WaitGroup
	connecting.Add(*clientCount)
	slots := make(chan struct{}, *dialCount)
	for index := range *clientCount {
		time.Sleep(time.Until(startTime.Add(time.Duration(float64(index) / *clientRate * float64(time.Second)))))
		slots <- struct{}{}
		running.Go(func() { runClient(config, func() { <-slots; connecting.Done() }) })
	}
	connecting.Wait()
	connectTime := time.Since(startTime)
	running.Wait()
	waitUntilIdle()
	cpuSeconds := (getMemberCPUTime() - startCPUTime).Seconds() - idleLoad*time.Since(startTime).Seconds()
	fmt.Printf(`{"cpu_ms_per_connection":%.3f,"all_connected_s":%.2f,"idle_cores":%.3f}`+"\n",
		cpuSeconds*1000/float64(*clientCount*flag.NArg()), connectTime.Seconds(), idleLoad)
}
