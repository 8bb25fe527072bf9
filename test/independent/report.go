package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

const maxPrintedFindings = 5

// printReport prints the counts and the first findings of each rule, and returns the exit code.
func (c *checker) printReport(output io.Writer) (exitCode int) {
	c.printTraffic(output)
	for node := range c.nodes {
		for _, outage := range c.nodes[node].outages {
			fmt.Fprintf(output, "inferred outage of node %d: %s to %s\n", node, formatTime(outage.start), formatTime(outage.end))
		}
	}
	fmt.Fprintln(output, "\nnotes:")
	printCounts(output, c.noteCounts)
	fmt.Fprintf(output, "\n%-18s %8s %10s %12s\n", "rule", "checks", "violations", "inconclusive")
	var violationTotal, inconclusiveTotal int
	for _, rule := range slices.Sorted(maps.Keys(c.checkCounts)) {
		var violations, inconclusive []finding
		for _, f := range c.findings {
			if f.rule == rule && f.isInconclusive {
				inconclusive = append(inconclusive, f)
			} else if f.rule == rule {
				violations = append(violations, f)
			}
		}
		fmt.Fprintf(output, "%-18s %8d %10d %12d\n", rule, c.checkCounts[rule], len(violations), len(inconclusive))
		for _, findings := range [][]finding{violations, inconclusive} {
			// The printed findings are spread over the run.
			for batch := range slices.Chunk(findings, 1+len(findings)/maxPrintedFindings) {
				c.printFinding(output, batch[0])
			}
		}
		violationTotal, inconclusiveTotal = violationTotal+len(violations), inconclusiveTotal+len(inconclusive)
	}
	fmt.Fprintf(output, "\n%d violations, %d inconclusive\n", violationTotal, inconclusiveTotal)
	if violationTotal > 0 {
		return 1
	}
	if inconclusiveTotal > 0 {
		return 3
	}
	return 0
}

func formatTime(at time.Duration) string { return time.Unix(0, int64(at)).UTC().Format("15:04:05.000") }

func (c *checker) printFinding(output io.Writer, f finding) {
	e := f.event
	var active []string
	for _, s := range c.selectEvents("scenario") {
		if s.Start <= e.End && e.Start <= s.End {
			active = append(active, fmt.Sprintf("group %d: %s", s.Group, s.Label))
		}
	}
	fmt.Fprintf(output, "    %s\n      %s +%v %s %s route=%s node=%d group=%d key=%s request_id=%s label=%q code=%s %q; during %q\n", f.description,
		formatTime(e.Start), (e.End - e.Start).Round(time.Millisecond), e.Op, e.Scheme, e.Route, e.Node,
		getShardID(e.KeyID).group, e.KeyID, e.RequestID, e.Label, e.Code, e.Detail, active)
}

func (c *checker) printTraffic(output io.Writer) {
	counts := map[string]int{}
	latencies := map[string][]time.Duration{}
	for _, e := range c.events {
		switch {
		case e.Op == "fault" || e.Op == "scenario":
			counts[e.Op+" "+e.Label]++
		case e.Op == "order":
			counts["order "+strings.Join(strings.Fields(e.Label)[:2], " ")+": "+e.Observed]++
		case e.Op == "stall":
			latencies["own stalls of 20 ms or more"] = append(latencies["own stalls of 20 ms or more"], e.End-e.Start)
		case e.Route == "" || e.Op == "get_status":
		case e.Code != "":
			counts[strings.TrimSpace("error "+e.Code+" "+e.Outcome)]++
		case e.Op == "sign":
			latencies[e.Scheme+" "+e.Route] = append(latencies[e.Scheme+" "+e.Route], e.End-e.Start)
			fallthrough
		default:
			counts["success "+e.Op]++
		}
	}
	counts["acknowledged keys"] = len(c.keys)
	printCounts(output, counts)
	fmt.Fprintln(output, "\nlatency of signatures, with those that waited for a paused node:")
	for _, name := range slices.Sorted(maps.Keys(latencies)) {
		sorted := slices.Sorted(slices.Values(latencies[name]))
		fmt.Fprintf(output, "%8d %-28s p50 %.1f ms, p99 %.1f ms, max %.1f ms\n", len(sorted), name,
			sorted[len(sorted)/2].Seconds()*1e3, sorted[len(sorted)*99/100].Seconds()*1e3, sorted[len(sorted)-1].Seconds()*1e3)
	}
}

func printCounts(output io.Writer, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%8d %s\n", counts[name], name)
	}
}
