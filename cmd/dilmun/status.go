package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
	"github.com/dilmun-keyvault/dilmun/internal/operator/ordering"
)

// maxListedNodeCount is the size of the largest cluster whose healthy nodes the status lists by default.
const maxListedNodeCount = 4 * seat.Count

type statusCommand struct {
	All bool `help:"List healthy nodes too in a cluster of more than 28 nodes. JSON always has all nodes."`
}

func (c *statusCommand) Run(ctx context.Context, app *application, sdk *client.Client) error {
	surveys := make(chan *ordering.Survey, 1)
	go func() { surveys <- app.surveyConflict(ctx, sdk) }()
	report, err := fleetstatus.FetchReport(ctx, sdk)
	if err != nil {
		return err
	}
	// No node knows of a conflict with another group.
	if survey := <-surveys; survey.CheckConflict() != nil {
		alert, groups := client.Alert{Name: "topology_conflict", Message: survey.CheckConflict().Error()}, survey.ListConflictingGroups()
		for i, node := range report.Nodes {
			if slices.Contains(groups, node.Group) {
				report.Nodes[i].Alerts = append(node.Alerts, alert)
			}
		}
	}
	return app.printResult(report, "%s", formatReport(report, c.All || len(report.Nodes) <= maxListedNodeCount))
}

func formatReport(report *fleetstatus.Report, listsHealthyNodes bool) string {
	var text, notes strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tCURRENT\tLEADER\tKEYS\tSPARE ED25519\tSPARE SECP256K1\tREFUSED")
	var currentCount int
	var hasKnownGroup bool
	for _, group := range report.Groups {
		currentCount, hasKnownGroup = currentCount+group.CurrentCount, hasKnownGroup || group.IsKnown()
		notes.WriteString(formatGroupNote(group))
		current, leader := fmt.Sprintf("%d/%d", group.CurrentCount, seat.Count), "-"
		if group.GetQuorumMargin() < 0 {
			current += " (no quorum)"
		}
		if group.Leader >= 0 {
			leader = fmt.Sprint(group.Leader)
		}
		counts, refused := "unknown\tunknown\tunknown", "unknown"
		if group.IsKnown() {
			counts = fmt.Sprintf("%d\t%d\t%d", group.KeyCount, group.SpareEd25519Keys, group.SpareSecp256k1Keys)
		}
		if group.HasRefusedPercent() {
			refused = fmt.Sprintf("%.1f%%", group.GetRefusedPercent())
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", group.Group, current, leader, counts, refused)
	}
	header := "\nNODE\tGROUP\tZONE\tADDRESS\tSTATE\tPENDING UPDATES\tABSENCE\tVERSION\n"
	for _, node := range report.Nodes {
		note := formatNote(node)
		notes.WriteString(note)
		group, lag := report.Groups[node.Group], "unknown\tunknown"
		if group.IsKnown() {
			lag = fmt.Sprintf("%d\t%s", node.PendingUpdates, node.FormatAbsence())
		}
		if listsHealthyNodes || note != "" || node.State != client.NodeCurrent || group.HasMixedVersions {
			fmt.Fprintf(table, "%s%d\t%d\t%s\t%s\t%s\t%s\t%s\n", header, node.Node, node.Group, node.Zone, node.Address, node.State, lag, node.FormatVersion())
			header = ""
		}
	}
	_ = table.Flush() // A strings.Builder does not fail.
	fmt.Fprintf(&text, "%s\n%d of %d nodes are current.", notes.String(), currentCount, len(report.Nodes))
	if hasKnownGroup {
		fmt.Fprintf(&text, " The oldest share is %s old.", fleetstatus.FormatSeconds(report.OldestShareAgeSeconds))
	}
	if !listsHealthyNodes {
		fmt.Fprintf(&text, "\nVersions: %s.", report.FormatVersions())
	}
	if report.HasSingleOperator {
		text.WriteString("\n" + singleOperatorNotice)
	}
	return text.String()
}

// formatGroupNote describes the refusals and mixed versions of a group, or returns "".
func formatGroupNote(group fleetstatus.Group) (note string) {
	if results := group.RecentSignResults; group.IsRefusing() {
		note = fmt.Sprintf("\nIn the last minute group %d signed %d requests, and refused %d as overloaded and %d as no_quorum.\n",
			group.Group, results.Signed, results.Overloaded, results.NoQuorum)
	}
	if group.IsRateLimited() {
		note += fmt.Sprintf("\nIn the last minute a credential exceeded its rate limit in group %d.\n", group.Group)
	}
	if group.LostShardCount > 0 {
		note += fmt.Sprintf("\n%d of the %d shards of group %d are declared lost. Their keys do not sign.\n", group.LostShardCount, group.ShardCount, group.Group)
	}
	if group.HasMixedVersions {
		note += fmt.Sprintf("\nGroup %d has members of different wire versions, which cannot work together. Finish its upgrade.\n", group.Group)
	}
	return note
}

// formatNote returns what blocks a node and what the operator can do, or "".
func formatNote(node fleetstatus.Node) string {
	fields := []field{{"  error", node.Error}, {"  waits for", node.WaitingFor}}
	if node.IsDraining {
		fields = append(fields, field{"  lease", "`node drain` lets it stop, so other drains do not count it"})
	}
	for _, alert := range node.Alerts {
		fields = append(fields, field{"  alert", alert.Name + ": " + alert.Message})
	}
	if lines := formatFields(append(fields, field{"  remedy", node.Remedy})); lines != "" {
		return fmt.Sprintf("\nNode %d (%s)\n%s", node.Node, node.State, lines)
	}
	return ""
}
