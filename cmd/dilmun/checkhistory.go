package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/dilmun-keyvault/dilmun/internal/operator/history"
)

type checkHistoryCommand struct {
	History     string        `arg:"" type:"existingfile" help:"The file that bench --history wrote."`
	Trace       string        `type:"existingfile" placeholder:"FILE" help:"The trace that produced it. Without one, every refusal is a violation."`
	MaxLatency  time.Duration `default:"${default_max_latency}" help:"Limit on the time to any answer to a sign request."`
	ReturnGrace time.Duration `default:"${default_return_grace}" help:"Time from a start, resume or heal until the node counts as a member."`
	RepairGrace time.Duration `default:"${default_repair_grace}" help:"The same for a node whose disk was wiped or restored."`
}

// getHistoryDefaults returns the default values of the flags above.
func getHistoryDefaults() kong.Vars {
	options := history.NewOptions()
	return kong.Vars{
		"default_max_latency":  options.MaxLatency.String(),
		"default_return_grace": options.ReturnGrace.String(),
		"default_repair_grace": options.RepairGrace.String(),
	}
}

func (c *checkHistoryCommand) Run(app *application) (err error) {
	var trace *history.Trace
	if c.Trace != "" {
		if trace, err = readFileWith(c.Trace, history.ReadTrace); err != nil {
			return err
		}
	}
	report, err := readFileWith(c.History, func(reader io.Reader) (*history.Report, error) {
		return history.CheckRecords(reader, trace, history.Options{MaxLatency: c.MaxLatency, ReturnGrace: c.ReturnGrace, RepairGrace: c.RepairGrace})
	})
	if err != nil {
		return err
	}
	var violations strings.Builder
	for _, violation := range report.Violations {
		fmt.Fprintf(&violations, "line %d: %s: %s\n", violation.Line, violation.Rule, violation.Message)
	}
	err = app.printResult(report, "%s%d requests, %d signatures, %d refused, %d violations",
		&violations, report.RequestCount, report.SignCount, report.RefusedCount, report.ViolationCount)
	if report.ViolationCount > 0 {
		return fmt.Errorf("%s breaks these rules: %v; compare the reported lines with the nodes' logs", c.History, report.ViolationCounts)
	}
	return err
}
