package dashboard

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"slices"
	"strconv"
	"time"

	"github.com/dilmun-keyvault/dilmun/client"
	"github.com/dilmun-keyvault/dilmun/internal/model/seat"
	"github.com/dilmun-keyvault/dilmun/internal/operator/fleetstatus"
)

//go:embed page.html
var pageSource string

// pageTemplate escapes every string, because nodes and the host list supply most of them.
var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"formatSeconds": fleetstatus.FormatSeconds, "formatCount": formatCount, "classifyState": classifyState,
}).Parse(pageSource))

// severity is also the name of a CSS class.
type severity string

const (
	severityOK       severity = "ok"
	severityWarning  severity = "warning"
	severitySerious  severity = "serious"
	severityCritical severity = "critical"
)

// page is immutable once published. Before the first poll, Fleet, Signing and Error are nil.
type page struct {
	PollInterval time.Duration
	Time         time.Time
	Fleet        *fleetView
	Signing      *signingView
	Error        error
}

type fleetView struct {
	Groups []groupView
	// FlaggedNodes are not current, or wait for something. The groups with the lowest margin come first.
	FlaggedNodes []fleetstatus.Node
	Alerts       []alertView
	Versions     string

	NodeCount, CurrentCount int
	// KeyCount takes the last known count of a group that does not answer. It
	// is a lower bound if HasUncountedGroup is set.
	KeyCount                             int
	SpareEd25519Keys, SpareSecp256k1Keys int
	OldestShareAgeSeconds                float64

	HasReachableNode, HasKnownGroup, HasUncountedGroup bool
	// LowestMarginGroup has the lowest quorum margin.
	LowestMarginGroup groupView
}

type groupView struct {
	fleetstatus.Group
	Members []fleetstatus.Node
}

// alertView is one alert of a group, with all members that report it.
type alertView struct {
	client.Alert
	Group int
	Nodes []int
}

func newFleetView(report *fleetstatus.Report, keyCounts map[int]int) *fleetView {
	view := &fleetView{NodeCount: len(report.Nodes), Versions: report.FormatVersions(), OldestShareAgeSeconds: report.OldestShareAgeSeconds}
	for _, group := range report.Groups {
		view.Groups = append(view.Groups, groupView{Group: group, Members: report.ListMembers(group.Group)})
		keyCount, isCounted := keyCounts[group.Group]
		view.KeyCount, view.HasUncountedGroup = view.KeyCount+keyCount, view.HasUncountedGroup || !isCounted
	}
	groupsByMargin := slices.SortedStableFunc(slices.Values(view.Groups), func(a, b groupView) int { return cmp.Compare(a.CurrentCount, b.CurrentCount) })
	view.LowestMarginGroup = groupsByMargin[0]
	for _, group := range groupsByMargin {
		view.addGroup(group)
	}
	return view
}

func (v *fleetView) addGroup(group groupView) {
	v.CurrentCount += group.CurrentCount
	v.SpareEd25519Keys += group.SpareEd25519Keys
	v.SpareSecp256k1Keys += group.SpareSecp256k1Keys
	v.HasReachableNode = v.HasReachableNode || group.ReachableCount > 0
	v.HasKnownGroup = v.HasKnownGroup || group.IsKnown()
	var alerts []alertView
	for _, node := range group.Members {
		if node.State != client.NodeCurrent || node.WaitingFor != "" {
			v.FlaggedNodes = append(v.FlaggedNodes, node)
		}
		for _, alert := range node.Alerts {
			index := slices.IndexFunc(alerts, func(known alertView) bool { return known.Alert == alert })
			if index < 0 {
				index, alerts = len(alerts), append(alerts, alertView{Alert: alert, Group: node.Group})
			}
			alerts[index].Nodes = append(alerts[index].Nodes, node.Node)
		}
	}
	v.Alerts = append(v.Alerts, alerts...)
}

// ClassifyMargin is critical if the group cannot sign, and serious if it could not after one more failure.
func (g groupView) ClassifyMargin() severity {
	switch {
	case g.CurrentCount == seat.Count:
		return severityOK
	case g.GetQuorumMargin() > 0:
		return severityWarning
	case g.GetQuorumMargin() == 0:
		return severitySerious
	}
	return severityCritical
}

// HasSpareKeys reports whether the group can create a key on each curve.
func (g groupView) HasSpareKeys() bool { return min(g.SpareEd25519Keys, g.SpareSecp256k1Keys) > 0 }

// classifyState is a warning for the states that end without an operator.
func classifyState(state client.NodeState) severity {
	switch state {
	case client.NodeCurrent:
		return severityOK
	case client.NodeCatchingUp, client.NodeRejoining, client.NodeRepairing:
		return severityWarning
	}
	return severityCritical
}

// formatCount separates the thousands of a non-negative count.
func formatCount(count int) string {
	if count < 1000 {
		return strconv.Itoa(count)
	}
	return fmt.Sprintf("%s,%03d", formatCount(count/1000), count%1000)
}
