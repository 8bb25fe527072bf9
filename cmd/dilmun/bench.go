package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
	"github.com/dilmun-keyvault/dilmun/internal/operator/loadgen"
)

const (
	defaultBenchKeyCount = 1000
	maxBenchConcurrency  = 100_000
)

type benchCommand struct {
	Rate           float64                  `default:"100" group:"Load" help:"Signatures per second, over all generators."`
	Duration       time.Duration            `default:"10s" group:"Load" help:"Length of the run."`
	Schedule       string                   `group:"Load" placeholder:"TIME:RATE,..." help:"A rate that is linear between points, such as 0s:200,3s:2000,10s:2000. Replaces --rate and --duration."`
	Keys           int                      `group:"Load" placeholder:"N" help:"Number of keys (default: 1000, or all in --key-file)."`
	Owner          loadgen.OwnerType        `group:"Wallets" placeholder:"TYPE" help:"Give each new key its own owner, in one request per key: none, p256 or passkey."`
	Labels         bool                     `group:"Wallets" help:"Give each new key a label, in one request per key."`
	RequestIDs     bool                     `name:"request-ids" group:"Wallets" help:"Give each creation a request ID, in one request per key."`
	Concurrency    int                      `default:"256" group:"Wallets" placeholder:"N" help:"Requests in flight while such keys are created before the run, and during --check-keys."`
	CheckKeys      bool                     `group:"Wallets" help:"After the run, compare a full listing and a lookup of every label with the acknowledged keys."`
	Scheme         keyid.Scheme             `xor:"mix" group:"Load" placeholder:"S" help:"Use one scheme: ed25519, bip340 or ecdsa-secp256k1."`
	Mix            map[keyid.Scheme]float64 `xor:"mix" mapsep:"," group:"Load" placeholder:"S=WEIGHT,..." help:"Weights of the schemes (default: ed25519=35,bip340=35,ecdsa-secp256k1=30)."`
	Distribution   string                   `default:"zipf" enum:"zipf,uniform" group:"Load" help:"Popularity of keys: zipf or uniform."`
	ZipfExponent   float64                  `default:"0.99" group:"Load" help:"Skew of the zipf distribution."`
	SurgeOntoIdle  bool                     `group:"Load" help:"Send the load above the schedule's first rate to keys that were idle."`
	HotKeyRate     float64                  `group:"Load" placeholder:"R" help:"Additional signatures per second for one key."`
	HotKeyScheme   keyid.Scheme             `group:"Load" placeholder:"S" help:"The scheme of that key (default: the first of the mix)."`
	FloorRate      float64                  `group:"Load" placeholder:"R" help:"Plain round trips per second to the fourth nearest live member, which give the floor of the latency."`
	CreateRate     float64                  `group:"Load" placeholder:"R" help:"Keys to create per second during the run, one per request."`
	MessageBytes   int                      `default:"200" group:"Load" help:"Size of an Ed25519 message."`
	Interface      string                   `default:"direct" enum:"direct,member,grpc,json,http1" group:"Load" help:"direct: the SDK asks 4 signers. member, grpc, json: a member coordinates, and is asked with Connect, gRPC or JSON. http1: JSON over HTTP/1.1, without an SDK."`
	Agent          string                   `group:"Load" placeholder:"SOCKET" help:"Send the signatures to this agent, without an SDK, with the interface grpc, json or http1."`
	Clients        int                      `default:"1" group:"Load" help:"Number of SDK clients that share the signatures. With 0, each signature opens and closes its own."`
	NaiveAttempts  uint                     `group:"Load" placeholder:"N" help:"Act as a client without an SDK: send each signature to a random node, up to N times without a delay."`
	Seed           uint64                   `default:"1" group:"Load" help:"Seed of arrivals and key choices."`
	Warmup         time.Duration            `group:"Load" placeholder:"T" help:"Send the first rate for this long before the run. Verified, but not counted."`
	RefreshShards  int                      `group:"Load" placeholder:"N" help:"Refresh N shards before the run, to measure the CPU per refreshed key."`
	Kill           []int                    `group:"Faults" placeholder:"I,J" help:"Kill these local nodes after the keys are created."`
	KillAt         time.Duration            `group:"Faults" placeholder:"T" help:"Kill them at this time of the run instead."`
	Fault          history.Action           `default:"kill" enum:"kill,pause,isolate" group:"Faults" help:"What happens to those nodes at --kill-at: kill, pause or isolate."`
	FaultDuration  time.Duration            `group:"Faults" placeholder:"T" help:"Undo the fault of --kill-at after this time."`
	Trace          string                   `type:"existingfile" group:"Faults" placeholder:"FILE" help:"Replay a trace of requests and faults in place of the synthetic load."`
	History        string                   `type:"path" group:"Files" placeholder:"FILE" help:"Write one line per request, for check-history."`
	Series         string                   `type:"path" group:"Files" placeholder:"FILE" help:"Write rate, percentiles and refusals for each second."`
	Windows        string                   `type:"existingfile" group:"Files" placeholder:"FILE" help:"Print the latency above the floor for each period in this file."`
	KeyFile        string                   `type:"path" group:"Files" placeholder:"FILE" help:"Use the keys in this file. Create those that it lacks, and append them."`
	Result         string                   `type:"path" group:"Files" placeholder:"FILE" help:"Write the raw result, for --merge."`
	VerifyBacklog  int                      `default:"5000000" group:"Load" help:"Signatures, of 144 bytes each, whose verification may wait for the end of the run."`
	GeneratorCount int                      `default:"1" group:"Several generators" help:"Number of generators that share the load."`
	GeneratorIndex int                      `group:"Several generators" placeholder:"I" help:"This generator, from 0. Generator 0 measures the nodes' CPU time."`
	StartAt        int64                    `group:"Several generators" placeholder:"UNIX_S" help:"Start the run at this Unix time."`
	Merge          []string                 `type:"existingfile" group:"Several generators" placeholder:"FILE,..." help:"Send nothing; merge and print the --result files of one run."`
}

func (c *benchCommand) Run(ctx context.Context, app *application) (err error) {
	// Fail before the run, not after it, if an output file cannot be written.
	for _, path := range []string{c.Series, c.Result, c.History} {
		if err := checkWritable(path); err != nil {
			return err
		}
	}
	var windows []loadgen.Window
	if c.Windows != "" {
		if windows, err = readFileWith(c.Windows, loadgen.ReadWindows); err != nil {
			return err
		}
	}
	results, err := c.obtainResults(ctx, app)
	if err != nil {
		return err
	}
	windowSummaries, result := loadgen.SummarizeWindows(results, windows), results[0]
	for index, other := range results[1:] {
		if err := result.Merge(other); err != nil {
			return fmt.Errorf("%s: %w", c.Merge[1+index], err)
		}
	}
	summary := result.Summarize()
	summary.Windows = windowSummaries
	err = errors.Join(
		app.printResult(summary, "%s", summary),
		writeOptionalFile(c.Series, result.WriteSeries),
		writeOptionalFile(c.Result, func(writer io.Writer) error { return json.NewEncoder(writer).Encode(result) }))
	return cmp.Or(checkValid(result), err)
}

func checkValid(result *loadgen.Result) error {
	if result.InvalidCount > 0 {
		return fmt.Errorf("%d signatures are invalid, which is a defect in the service; the first is for %s", result.InvalidCount, result.FirstInvalid)
	}
	return nil
}

// obtainResults returns one result per generator.
func (c *benchCommand) obtainResults(ctx context.Context, app *application) ([]*loadgen.Result, error) {
	if len(c.Merge) == 0 {
		result, err := c.runBenchmark(ctx, app)
		return []*loadgen.Result{result}, err
	}
	var results []*loadgen.Result
	for _, path := range c.Merge {
		result, err := readFileWith(path, loadgen.ReadResult)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}
