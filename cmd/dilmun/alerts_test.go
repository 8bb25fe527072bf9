package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const repositoryRoot = "../.."

type alertRule struct {
	Alert, Record, Expr string
	Annotations         map[string]string
}

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	require.NoError(t, err)
	return string(content)
}

func loadAlertRules(t *testing.T) (rules []alertRule) {
	var file struct{ Groups []struct{ Rules []alertRule } }
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, "deploy/alerts.yml")), &file))
	for _, group := range file.Groups {
		rules = append(rules, group.Rules...)
	}
	require.NotEmpty(t, rules)
	return rules
}

// findCaptures returns the first capture group of each match.
func findCaptures(pattern, text string) (captures []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}

func findPromtool(t *testing.T) string {
	executable, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not on PATH; Debian's package prometheus has it")
	}
	return executable
}

func TestAlertRulesPassPromtool(t *testing.T) {
	executable := findPromtool(t)
	for _, arguments := range []string{"check config prometheus.example.yml", "test rules alerts_test.yml"} {
		command := exec.Command(executable, strings.Fields(arguments)...)
		command.Dir = filepath.Join(repositoryRoot, "deploy")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "promtool %s:\n%s", arguments, output)
	}
}

func TestEachAlertHasARunbookEntryAndARuleTest(t *testing.T) {
	ruleTests := readRepositoryFile(t, "deploy/alerts_test.yml")
	var alertNames []string
	for _, rule := range loadAlertRules(t) {
		if rule.Alert != "" {
			alertNames = append(alertNames, rule.Alert)
			require.Contains(t, ruleTests, `alertname="`+rule.Alert+`"`)
		}
	}
	require.ElementsMatch(t, alertNames, findCaptures(`(?m)^### (Dilmun\w+)$`, readRepositoryFile(t, "docs/runbook.md")))
}

// A counter must exist before its first event, or increase() misses that event.
func TestHealthyNodeExportsEverySeriesOfTheAlertRules(t *testing.T) {
	_, cluster := startLocalCluster(t, "")
	samples := strings.Split(fetchText(t, "http://"+cluster.GetAddresses(0).Metrics+"/metrics"), "\n")
	selectorPattern := regexp.MustCompile(`(?:^|[^:\w])(dilmun_\w+)(?:\{(.*?)\})?`)
	for _, rule := range loadAlertRules(t) {
		selectors := selectorPattern.FindAllStringSubmatch(rule.Expr, -1)
		require.True(t, len(selectors) > 0 || strings.Contains(rule.Expr, "(up{") || strings.Contains(rule.Expr, ":dilmun_"), "no selector in %s", rule.Expr)

		// Each series needs the labels that the rule groups by or prints, except those that Prometheus adds.
		labelNames := findCaptures(`\$labels\.(\w+)`, rule.Annotations["summary"])
		for _, list := range findCaptures(`\b(?:by|on) \((.*?)\)`, rule.Expr) {
			labelNames = append(labelNames, strings.Split(list, ", ")...)
		}
		labelNames = slices.DeleteFunc(labelNames, func(name string) bool { return name == "job" || name == "instance" || name == "target" })

		for _, selector := range selectors {
			expectedLabels := findCaptures(`(\w+=".*?")`, selector[2])
			// The left side of a join supplies each label but those of group_left.
			_, rightSide, _ := strings.Cut(rule.Expr, " on (job, instance) ")
			for _, name := range labelNames {
				if strings.Contains(rightSide, selector[1]) == strings.Contains(rightSide, "group_left ("+name+")") {
					expectedLabels = append(expectedLabels, name+`="`)
				}
			}
			isExported := slices.ContainsFunc(samples, func(sample string) bool {
				name, labels, _ := strings.Cut(strings.Replace(sample, " ", "{", 1), "{")
				return name == selector[1] && !slices.ContainsFunc(expectedLabels, func(label string) bool { return !strings.Contains(","+labels, ","+label) })
			})
			require.True(t, isExported, "rule %s: the node exports no %s with the labels %v", rule.Alert, selector[1], expectedLabels)
		}
	}
}
