package auth

import (
	"slices"

	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/keyid"
	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

// GeneratedIDPrefix starts a request ID that nobody repeats. Beside a label it names no key, which saves a step.
const GeneratedIDPrefix = "generated:"

// RemoveLabel returns a labelled step of log format 3 as a step of its request ID, or nil if the
// creation has only one name. A label with another home group passes to that of the
// request ID first; isAtOtherHome reports this extra step.
func (r *Request) RemoveLabel(t *topology.Topology) (unlabelled *Request, isAtOtherHome bool) {
	if !r.HasTwoNames() {
		return nil, false
	}
	unlabelled = r.WithRoute(r.GetRoute())
	unlabelled.Label = ""
	if unlabelled.GetHomeGroup(t) != r.GetHomeGroup(t) {
		if isAtOtherHome = unlabelled.Route.Step == 0; !isAtOtherHome {
			unlabelled.Route.Step--
		}
	}
	return unlabelled, isAtOtherHome
}

// CheckEarlierCreation compares a result of RemoveLabel with the first use of its request ID, which matches
// describes. Another scheme alone is no conflict, because one label names a key of each scheme.
func (r *Request) CheckEarlierCreation(matches func(*Request) bool) (isSameKey bool, err error) {
	if matches(r) {
		return true, nil
	}
	other := *r
	if slices.ContainsFunc(keyid.Schemes[:], func(scheme keyid.Scheme) bool { other.Scheme = scheme; return matches(&other) }) {
		return false, nil
	}
	return false, apierror.New(apierror.Conflict, "request ID %q was used with another count or owner; pass the owner of its first use", r.RequestID)
}
