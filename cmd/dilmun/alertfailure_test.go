package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// listRuleInputs returns the labels that each selector of the rules requires, by metric, and every label that a rule or Prometheus names.
func listRuleInputs(t *testing.T) (selectors map[string][]map[string]string, labelNames []string) {
	selectors, labelNames = map[string][]map[string]string{}, []string{"alertname", "alertstate", "severity", "other"}
	for _, rule := range loadAlertRules(t) {
		matches := regexp.MustCompile(`\b(up|[\w:]*dilmun_[\w:]+)\b(?:\{(.*?)\})?`).FindAllStringSubmatch(rule.Expr, -1)
		require.NotEmpty(t, matches, rule.Expr)
		for _, match := range matches {
			labels := map[string]string{}
			for _, matcher := range regexp.MustCompile(`(\w+)=~?"(.*?)"`).FindAllStringSubmatch(match[2], -1) {
				labels[matcher[1]] = matcher[2][strings.LastIndex(matcher[2], "|")+1:]
				labelNames = append(labelNames, matcher[1])
			}
			selectors[match[1]] = append(selectors[match[1]], labels)
		}
		for _, list := range findCaptures(`\b(?:by|on|without|ignoring|group_left|group_right) \((.*?)\)`, rule.Expr) {
			labelNames = append(labelNames, strings.Split(list, ", ")...)
		}
	}
	// A rule that selects a recorded series by a label needs that label in the record's inputs.
	for _, rule := range loadAlertRules(t) {
		for _, metric := range findCaptures(`[^:\w](dilmun_\w+)`, rule.Expr) {
			selectors[metric] = append(selectors[metric], selectors[rule.Record]...)
		}
	}
	// Prometheus gives each scraped series these two labels of its target.
	labelNames = slices.DeleteFunc(labelNames, func(name string) bool { return name == "job" || name == "instance" })
	return selectors, slices.Compact(slices.Sorted(slices.Values(labelNames)))
}

func formatScrapedSeries(metric string, node int, labelSets ...map[string]string) string {
	labels := map[string]string{"group": "0"}
	for _, labelSet := range labelSets {
		maps.Copy(labels, labelSet)
	}
	labels["job"], labels["instance"] = "dilmun", fmt.Sprint("n", node)
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if labels[name] != "" {
			pairs = append(pairs, fmt.Sprintf("%s=%q", name, labels[name]))
		}
	}
	return metric + "{" + strings.Join(pairs, ",") + "}"
}

// promtool fails if the evaluation of any rule does. The first member exports each input of the rules, the recorded ones too, in series that differ in only one label.
func TestNoScrapedSeriesMakesARuleFail(t *testing.T) {
	const sampleCount = 60
	random := rand.New(rand.NewPCG(1, 1))
	sampleValues := strings.Fields("-1 0 0 0.9 1 1 2 1000 1e9 NaN Inf")
	selectors, labelNames := listRuleInputs(t)
	valuesBySeries := map[string]string{}
	for _, metric := range slices.Sorted(maps.Keys(selectors)) {
		for _, required := range selectors[metric] {
			samples := make([]string, sampleCount)
			for i := range samples {
				samples[i] = sampleValues[random.IntN(len(sampleValues))]
			}
			values := strings.Join(samples, " ")
			for node := range seat.Threshold {
				valuesBySeries[formatScrapedSeries(metric, node, required)] = values
			}
			for _, name := range labelNames {
				for _, value := range []string{"", "a", "b"} {
					valuesBySeries[formatScrapedSeries(metric, 0, required, map[string]string{name: value})] = values
				}
			}
		}
	}
	var input []map[string]string
	for series, values := range valuesBySeries {
		input = append(input, map[string]string{"series": series, "values": values})
	}
	// A rule without a result cannot fail, so each must have had one.
	var checks []map[string]any
	for _, rule := range loadAlertRules(t) {
		if rule.Alert != "" {
			checks = append(checks, map[string]any{
				"expr":      fmt.Sprintf(`group(count_over_time(ALERTS{alertname="%s"}[%dm]))`, rule.Alert, sampleCount),
				"eval_time": fmt.Sprint(sampleCount-1, "m"), "exp_samples": []map[string]any{{"labels": "{}", "value": 1}},
			})
		}
	}
	runRuleTests(t, []map[string]any{{"interval": "1m", "input_series": input, "promql_expr_test": checks}})
}

func TestScrapedSeriesWithTheNameOfARecordedOneChangesNoAlert(t *testing.T) {
	selectors, _ := listRuleInputs(t)
	var tests []map[string]any
	for _, value := range []string{"-1x20", "1e9x20"} {
		addTest := func(alertName string, isFiring bool, exported memberSeries) {
			test := newRuleTest(alertName, isFiring, slices.Repeat([]memberSeries{exported}, seat.Threshold))
			input := test["input_series"].([]map[string]string)
			for metric := range selectors {
				if strings.Contains(metric, ":") {
					input = append(input, map[string]string{"series": formatScrapedSeries(metric, seat.Count-1, map[string]string{"curve": "ed25519"}), "values": value})
				}
			}
			test["input_series"] = input
			tests = append(tests, test)
		}
		for alertName, fault := range groupFaults {
			addTest(alertName, true, healthySeries.overrideValues(fault))
			addTest(alertName, false, healthySeries)
		}
	}
	runRuleTests(t, tests)
}

// A query fails beyond Prometheus's limit of samples, and the rules rely on the labels of the target.
func TestExampleConfigurationLimitsEachTarget(t *testing.T) {
	var example struct {
		ScrapeConfigs []struct {
			HonorLabels   bool                                 `yaml:"honor_labels"`
			SampleLimit   int                                  `yaml:"sample_limit"`
			StaticConfigs []struct{ Labels map[string]string } `yaml:"static_configs"`
		} `yaml:"scrape_configs"`
	}
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, "deploy/prometheus.example.yml")), &example))
	require.Len(t, example.ScrapeConfigs, 1)
	job := example.ScrapeConfigs[0]
	require.False(t, job.HonorLabels)
	for _, targets := range job.StaticConfigs {
		require.Contains(t, targets.Labels, "group")
	}
	// A node above the limit would have no series at all. Its calls add some.
	_, cluster := startLocalCluster(t, "")
	samples := regexp.MustCompile(`(?m)^\w`).FindAllString(fetchText(t, "http://"+cluster.GetAddresses(0).Metrics+"/metrics"), -1)
	require.Greater(t, job.SampleLimit, 4*len(samples))
}
