package main

import (
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

// maxListedNodeCount is the size of the largest cluster whose healthy nodes the status lists by default.
const maxListedNodeCount = 4 * seat.Count

type statusCommand struct {
	All bool `help:"List healthy nodes too in a cluster of more than 28 nodes. JSON always has all nodes."`
}

func (c *statusCommand) Run(ctx context.Context, app *application) error {
	sdk, err := app.openClient(ctx)
	if err != nil {
		return err
	}
	defer sdk.Close()
	report, err := fleetstatus.FetchReport(ctx, sdk)
	if err != nil {
		return err
	}
	return app.printResult(report, "%s", formatReport(report, c.All || len(report.Nodes) <= maxListedNodeCount))
}

func formatReport(report *fleetstatus.Report, listsHealthyNodes bool) string {
	var text, notes strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "GROUP\tCURRENT\tLEADER\tKEYS\tSPARE ED25519\tSPARE SECP256K1")
	var currentCount, reachableCount int
	for _, group := range report.Groups {
		currentCount, reachableCount = currentCount+group.CurrentCount, reachableCount+group.ReachableCount
		current, leader := fmt.Sprintf("%d/%d", group.CurrentCount, seat.Count), "-"
		if group.GetQuorumMargin() < 0 {
			current += " (no quorum)"
		}
		if group.Leader >= 0 {
			leader = fmt.Sprint(group.Leader)
		}
		if group.ReachableCount == 0 {
			fmt.Fprintf(table, "%d\t%s\t-\t-\t-\t-\n", group.Group, current)
		} else {
			fmt.Fprintf(table, "%d\t%s\t%s\t%d\t%d\t%d\n", group.Group, current, leader, group.KeyCount, group.SpareEd25519Keys, group.SpareSecp256k1Keys)
		}
	}
	header := "\nNODE\tGROUP\tZONE\tADDRESS\tSTATE\tPENDING UPDATES\tABSENCE\n"
	for _, node := range report.Nodes {
		note := formatNote(node)
		notes.WriteString(note)
		if listsHealthyNodes || note != "" || node.State != client.NodeCurrent {
			fmt.Fprintf(table, "%s%d\t%d\t%s\t%s\t%s\t%d\t%s\n", header,
				node.Node, node.Group, node.Zone, node.Address, node.State, node.PendingUpdates, fleetstatus.FormatSeconds(node.AbsenceSeconds))
			header = ""
		}
	}
	_ = table.Flush() // A strings.Builder does not fail.
	fmt.Fprintf(&text, "%s\n%d of %d nodes are current.", notes.String(), currentCount, len(report.Nodes))
	if reachableCount > 0 {
		fmt.Fprintf(&text, " The oldest share is %s old.", fleetstatus.FormatSeconds(report.OldestShareAgeSeconds))
	}
	return text.String()
}

// formatNote returns what blocks a node and what the operator can do, or "".
func formatNote(node fleetstatus.Node) string {
	fields := []field{{"  error", node.Error}, {"  waits for", node.WaitingFor}}
	for _, alert := range node.Alerts {
		fields = append(fields, field{"  alert", alert.Name + ": " + alert.Message})
	}
	if lines := formatFields(append(fields, field{"  remedy", node.Remedy})); lines != "" {
		return fmt.Sprintf("\nNode %d (%s)\n%s", node.Node, node.State, lines)
	}
	return ""
}
