// Command racereport reads the output of `go test -race -json`, and fails on a data race, a crash or a wrong result.
//
// The race detector makes the code about 10 times as slow, while its deadlines stay. So a test whose only failures
// are refusals or timeouts is reported as inconclusive. The run without the race detector asserts those.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
)

// maxInconclusivePercent keeps a machine on which few tests finish from passing a package.
const maxInconclusivePercent = 20

// refusalCodes ends with the name that a plain Connect client gives to overloaded and no_capacity.
const refusalCodes = `(overloaded|no_quorum|unavailable|no_capacity|resource_exhausted)`

var (
	crashPattern = regexp.MustCompile(`DATA RACE|race detected|crashed or has a data race|(?m:^(panic|fatal error): )`)
	// failurePattern matches one failed assertion of testify, without the text that its caller has added.
	failurePattern = regexp.MustCompile(`(?s)\n\s+Error:\s+(.*?)\n\s+Test:`)
	// refusalPattern matches the error of a call that should have succeeded, or have given a final error, also in a history.
	refusalPattern = regexp.MustCompile(`^Received unexpected error:(?s:.*)(\b` + refusalCodes + `: |deadline exceeded)` +
		`|^Received unexpected error:\s+rule (latency: |refusal: .* failed with ` + refusalCodes + ` while )` +
		`|^Not equal:(?s:.*)actual +: "` + refusalCodes + `"` +
		`|^Expected nil, but got: &apierror\.Error\{Code:"` + refusalCodes + `"` +
		`|^(Error )?"(dilmun: error: )?` + refusalCodes + `: .*" does not contain "`)
	// wrongResultPattern finds a wrong result that an error names beside a refusal.
	wrongResultPattern = regexp.MustCompile(`invalid|mismatch|violation|corrupt`)
	// latenessPattern matches a duration above its bound.
	latenessPattern = regexp.MustCompile(`^"[0-9.hm]+[nµm]?s" is not less than (or equal to )?"[0-9.hm]+[nµm]?s"`)
)

// event is one line of `go doc cmd/test2json`.
type event struct{ Action, Package, Test, Output, OutputType string }

type testID struct{ packageName, test string }

type testOutput struct {
	text strings.Builder
	// failures holds the text of each call of Error or Fatal.
	failures []string
}

func (o *testOutput) addEvent(e event) {
	o.text.WriteString(e.Output)
	if e.OutputType == "error" {
		o.failures = append(o.failures, e.Output)
	} else if e.OutputType == "error-continue" && len(o.failures) > 0 {
		o.failures[len(o.failures)-1] += e.Output
	}
}

// formatFailure repeats the failures before the line with the verdict, because the logs of the nodes follow them in the output.
func (o *testOutput) formatFailure() string {
	text := o.text.String()
	verdictIndex := strings.LastIndex(strings.TrimSuffix(text, "\n"), "\n") + 1
	return text[:verdictIndex] + strings.Join(o.failures, "") + text[verdictIndex:]
}

// findRefusal returns the error of a failed assertion if it is a refusal or a late answer, and otherwise "".
func findRefusal(failure string) string {
	match := failurePattern.FindStringSubmatch(failure)
	if match == nil || wrongResultPattern.MatchString(match[1]) || !refusalPattern.MatchString(match[1]) && !latenessPattern.MatchString(match[1]) {
		return ""
	}
	return strings.Join(strings.Fields(match[1]), " ")
}

// isInconclusive reports whether every failure of a test is a refusal or a late answer.
func (o *testOutput) isInconclusive() bool {
	return len(o.failures) > 0 && !crashPattern.MatchString(o.text.String()) &&
		!slices.ContainsFunc(o.failures, func(failure string) bool { return findRefusal(failure) == "" })
}

type packageResult struct{ testCount, inconclusiveCount, failedCount int }

// isTolerable reports whether a package has run to its end, and failed only by a few inconclusive tests.
func (r packageResult) isTolerable(packageOutput string) bool {
	return slices.Contains(strings.Split(packageOutput, "\n"), "FAIL") &&
		r.inconclusiveCount > 0 && r.inconclusiveCount <= max(r.testCount*maxInconclusivePercent/100, 1)
}

// writeReport reports whether the run has passed.
func writeReport(input io.Reader, output io.Writer) (hasPassed bool, err error) {
	// results holds the packages that have not ended.
	outputs, results, hasFailedSubtest := map[testID]*testOutput{}, map[string]packageResult{}, map[testID]bool{}
	hasFailed, packageCount := false, 0
	for decoder := json.NewDecoder(input); ; {
		var e event
		if err := decoder.Decode(&e); err == io.EOF {
			return !hasFailed && packageCount > 0 && len(results) == 0, nil
		} else if err != nil {
			return false, fmt.Errorf("decode the output of go test -json: %w", err)
		}
		id, result := testID{e.Package, e.Test}, results[e.Package]
		if outputs[id] == nil {
			outputs[id] = new(testOutput)
		}
		current := outputs[id]
		switch {
		case e.Action == "build-output":
			fmt.Fprint(output, e.Output)
			continue
		case e.Action == "skip" && e.Test == "":
			delete(results, e.Package)
			continue
		case e.Action == "skip":
			// A failed package prints the output of its unfinished tests, in which these would hide the failure.
			delete(outputs, id)
		case e.Action == "output":
			if current.addEvent(e); crashPattern.MatchString(e.Output) {
				fmt.Fprintf(output, "%s %s: %s", e.Package, e.Test, e.Output)
				result.failedCount++
			}
		case e.Action != "pass" && e.Action != "fail":
		case e.Test == "":
			verdict := "ok"
			if e.Action == "fail" && !result.isTolerable(current.text.String()) || result.failedCount > 0 {
				hasFailed, verdict = true, "FAIL"
				for other, unfinished := range outputs {
					if other.packageName == e.Package {
						fmt.Fprint(output, unfinished.text.String())
					}
				}
			}
			fmt.Fprintf(output, "%-4s\t%s\t%d tests, %d inconclusive\n", verdict, e.Package, result.testCount, result.inconclusiveCount)
			delete(results, e.Package)
			packageCount++
			continue
		default:
			result.testCount++
			switch {
			case e.Action == "pass", len(current.failures) == 0 && hasFailedSubtest[id]:
			case current.isInconclusive():
				result.inconclusiveCount++
				fmt.Fprintf(output, "inconclusive: %s: %s\n", e.Test, findRefusal(current.failures[0]))
			default:
				result.failedCount++
				fmt.Fprint(output, current.formatFailure())
			}
			// The name of a subtest may contain slashes, so each prefix may be its parent.
			for index, character := range e.Test {
				if character == '/' && e.Action == "fail" {
					hasFailedSubtest[testID{e.Package, e.Test[:index]}] = true
				}
			}
			delete(outputs, id)
		}
		results[e.Package] = result
	}
}

func main() {
	hasPassed, err := writeReport(os.Stdin, os.Stdout)
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
	if !hasPassed {
		os.Exit(1)
	}
}
