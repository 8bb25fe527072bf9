package dashboard

import (
	"fmt"
	"strconv"
	"strings"
)

// banner is one line at the top of the page.
type banner struct {
	// Name identifies the line across updates.
	Name     string
	Severity severity
	Text     string
}

// groupConditions are the banners that name groups, most severe first.
var groupConditions = []struct {
	banner
	isAffected func(groupView) bool
}{
	{banner{"no-quorum", severityCritical, "No quorum in %s. The keys there cannot sign."},
		func(g groupView) bool { return g.GetQuorumMargin() < 0 }},
	{banner{"signing-held", severityCritical, "Signing is held in %s. The keys there cannot sign until `dilmun fleet resume-signing`."},
		func(g groupView) bool { return g.IsSigningHeld }},
	{banner{"refusals", severitySerious, "Signing requests were refused in %s in the last minute."},
		func(g groupView) bool { return g.IsRefusing() }},
	{banner{"no-margin", severitySerious, "Margin 0 in %s. One more failure stops signing there."},
		func(g groupView) bool { return g.GetQuorumMargin() == 0 }},
	{banner{"no-spares", severitySerious, "No spare keys on a curve in %s. Creating keys there needs all 7 members."},
		func(g groupView) bool { return g.IsKnown() && !g.HasSpareKeys() }},
	{banner{"rate-limit", severityWarning, "A credential exceeded its rate limit in %s in the last minute."},
		func(g groupView) bool { return g.IsRateLimited() }},
	{banner{"mixed-versions", severityWarning, "Members of different wire versions in %s. They cannot work together; finish the upgrade."},
		func(g groupView) bool { return g.HasMixedVersions }},
}

// ListBanners returns at least one banner, the most severe first.
func (v *fleetView) ListBanners() []banner {
	if !v.HasReachableNode {
		return []banner{{"no-answer", severityCritical, "No node answers. Check the nodes, and the network between them and the dashboard."}}
	}
	var banners []banner
	for _, condition := range groupConditions {
		if groups := v.formatGroups(condition.isAffected); groups != "" {
			banners = append(banners, banner{condition.Name, condition.Severity, fmt.Sprintf(condition.Text, groups)})
		}
	}
	switch {
	case len(banners) > 0:
		return banners
	case len(v.FlaggedNodes) > 0 || len(v.Alerts) > 0:
		return []banner{{"flagged", severityWarning, fmt.Sprintf("Every group has a quorum, with a margin of at least %+d.", v.LowestMarginGroup.GetQuorumMargin())}}
	}
	return []banner{{"ok", severityOK, fmt.Sprintf("All %d nodes are current, and none has an alert.", v.NodeCount)}}
}

// FormatUnknownGroups names the groups that the share age and the spare keys omit, or returns "".
func (v *fleetView) FormatUnknownGroups() string {
	return v.formatGroups(func(g groupView) bool { return !g.IsKnown() })
}

// formatGroups names the groups that satisfy isAffected, or returns "".
func (v *fleetView) formatGroups(isAffected func(groupView) bool) string {
	var numbers []string
	for _, group := range v.Groups {
		if isAffected(group) {
			numbers = append(numbers, strconv.Itoa(group.Group.Group))
		}
	}
	switch len(numbers) {
	case 0:
		return ""
	case 1:
		return "group " + numbers[0]
	case len(v.Groups):
		return fmt.Sprintf("all %d groups", len(numbers))
	}
	return "groups " + strings.Join(numbers, ", ")
}
