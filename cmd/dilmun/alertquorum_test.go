package main

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
)

// memberSeries maps a metric, with any labels of its own after a space, to its values in promtool's notation.
type memberSeries map[string]string

var healthySeries = memberSeries{
	"certified_index": "100x20", "quorum_margin": "3x20", "has_leader": "1x20", "serving": "1x20",
	"oldest_share_age_seconds": "60x20", "refresh_interval_seconds": "14400x20", `spare_keys curve="ed25519"`: "8192x20",
	`member_absence_seconds member="6"`: "0x20", `member_time_to_expiry_seconds member="6"`: "604800x20",
	`signing_requests_total outcome="signed"`: "0+1000x20", "name_limit_ratio": "0.1x20",
}

// groupFaults holds, by alert, what a member exports while the whole group has that condition.
var groupFaults = map[string]memberSeries{
	"DilmunQuorumLost":          {"quorum_margin": "-1x20"},
	"DilmunQuorumMarginZero":    {"quorum_margin": "0x20"},
	"DilmunQuorumMarginReduced": {"quorum_margin": "2x20"},
	"DilmunNoLeader":            {"has_leader": "0x20"},
	"DilmunShareAgeHigh":        {"oldest_share_age_seconds": "13000x20"},
	"DilmunRefreshOverdue":      {"oldest_share_age_seconds": "86400x20"},
	"DilmunMemberAbsent":        {`member_absence_seconds member="6"`: "345600x20", `member_time_to_expiry_seconds member="6"`: "259200x20"},
	"DilmunMemberExpiresSoon":   {`member_absence_seconds member="6"`: "561600x20", `member_time_to_expiry_seconds member="6"`: "43200x20"},
	"DilmunSpareKeysLow":        {`spare_keys curve="ed25519"`: "5x20"},
	"DilmunNameLimitNear":       {"name_limit_ratio": "0.9x20"},
	"DilmunSpareKeysExhausted":  {`spare_keys curve="ed25519"`: "0x20"},
}

// memberFaults holds, by alert, a report that raises it even if only one member makes it.
var memberFaults = map[string]memberSeries{
	"DilmunRequestsRefused":   {`signing_requests_total outcome="overloaded"`: "0+1000x20"},
	"DilmunMemberExpired":     {`member_state member="6",state="expired"`: "1x20"},
	"DilmunMemberSuperseded":  {`alert name="member_superseded"`: "1x20"},
	"DilmunLogConflict":       {`alert name="log_conflict"`: "1x20"},
	"DilmunSharesUnavailable": {`alert name="shares_unavailable"`: "1x20"},
	"DilmunRepairStalled":     {`alert name="repair_stalled"`: "1x20"},
	"DilmunStorageFailed":     {`alert name="storage_failed"`: "1x20"},
}

// overrideValues returns a copy of s with the series of other.
func (s memberSeries) overrideValues(other memberSeries) memberSeries {
	result := maps.Clone(s)
	maps.Copy(result, other)
	return result
}

// listFalseReports returns what a faulty member may export in place of fault.
func listFalseReports(fault memberSeries) []memberSeries {
	favorable := healthySeries.overrideValues(memberSeries{"certified_index": "101x20", `signing_requests_total outcome="signed"`: "0+1e9x20"})
	reports := []memberSeries{favorable}
	for _, value := range []string{"2", "NaN", "Inf", "-Inf"} {
		report := maps.Clone(favorable)
		for name := range fault {
			report[name] = strings.Repeat(value+" ", 21)
		}
		reports = append(reports, report)
	}
	// Further labels give one member several series, and can make the evaluation of a rule fail.
	repeated := maps.Clone(favorable)
	for name, values := range fault.overrideValues(favorable) {
		for index := range seat.Count {
			metric, labels, _ := strings.Cut(name, " ")
			repeated[fmt.Sprintf(`%s severity="%d",%s`, metric, index, labels)] = values
		}
	}
	return append(reports, repeated)
}

// newRuleTest returns a promtool test in which alertName fires, or does not, for a group with these members.
func newRuleTest(alertName string, isFiring bool, members []memberSeries) map[string]any {
	var input []map[string]string
	for node, member := range members {
		for name, values := range member {
			metric, labels, _ := strings.Cut(name, " ")
			input = append(input, map[string]string{
				"series": fmt.Sprintf(`dilmun_%s{job="dilmun",instance="n%d",group="0",node="%[2]d",%s}`, metric, node, labels), "values": strings.TrimSpace(values),
			})
		}
	}
	var samples []map[string]any
	if isFiring {
		samples = append(samples, map[string]any{"labels": "{}", "value": 1})
	}
	return map[string]any{"interval": "1m", "input_series": input, "promql_expr_test": []map[string]any{{
		"expr": fmt.Sprintf(`group(ALERTS{alertname="%s",alertstate="firing"})`, alertName), "eval_time": "18m", "exp_samples": samples,
	}}}
}

func TestThreeMembersNeitherSilenceAnAlertNorRaiseOneForTheirGroup(t *testing.T) {
	const faultyCount = seat.Count - seat.Threshold
	var tests []map[string]any
	addTest := func(alertName string, isFiring bool, honest []memberSeries, faulty memberSeries) {
		tests = append(tests, newRuleTest(alertName, isFiring, append(honest, slices.Repeat([]memberSeries{faulty}, faultyCount)...)))
	}
	healthyMembers := slices.Repeat([]memberSeries{healthySeries}, seat.Threshold)
	for alertName, fault := range groupFaults {
		addTest(alertName, false, slices.Clone(healthyMembers), healthySeries.overrideValues(fault).overrideValues(memberSeries{"certified_index": "101x20"}))
		for _, report := range listFalseReports(fault) {
			addTest(alertName, true, slices.Repeat([]memberSeries{healthySeries.overrideValues(fault)}, seat.Threshold), report)
		}
	}
	for alertName, fault := range memberFaults {
		for _, report := range listFalseReports(fault) {
			addTest(alertName, true, append(slices.Clone(healthyMembers[1:]), healthySeries.overrideValues(fault)), report)
		}
	}
	addTest("DilmunGroupMetricsMissing", true, nil, healthySeries)
	runRuleTests(t, tests)
}

// runRuleTests runs promtool tests on the rule file.
func runRuleTests(t *testing.T, tests []map[string]any) {
	rulePath, err := filepath.Abs(filepath.Join(repositoryRoot, "deploy", "alerts.yml"))
	require.NoError(t, err)
	content, err := yaml.Marshal(map[string]any{"rule_files": []string{rulePath}, "tests": tests})
	require.NoError(t, err)
	testPath := filepath.Join(t.TempDir(), "test.yml")
	require.NoError(t, os.WriteFile(testPath, content, 0o600))
	output, err := exec.Command(findPromtool(t), "test", "rules", testPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
