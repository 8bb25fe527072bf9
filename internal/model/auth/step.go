package auth

import (
	"strings"

	"github.com/dilmun-keyvault/dilmun/internal/model/topology"
)

const (
	// MaxFormat4RouteStep bounds the steps of one route, to which every failed creation can add some.
	MaxFormat4RouteStep = 255
	// KeysStep is the step to which a shortcut leads. No log of any format has passed a name on at it.
	KeysStep = MaxFormat4RouteStep + 1
)

// NameSelector selects the routes that a step concerns, if the creation has two names. The numbers are stored in the log.
type NameSelector uint8

// The selectors. Only a step of AllNames can assign a key.
const (
	AllNames NameSelector = iota
	LabelOnly
	RequestIDOnly
)

// StepOptions extends Route. Nodes choose it, and nobody signs it.
type StepOptions struct {
	Names NameSelector `cbor:"1,keyasint,omitempty"`
	// IDStep is the step of the request ID if Route.Step is that of the label.
	IDStep uint32 `cbor:"2,keyasint,omitempty"`
	// IsQuery asks for the decision on the step, and changes nothing.
	IsQuery bool `cbor:"3,keyasint,omitempty"`
	// IsTentative leaves the step undecided if the group lacks spare keys, so that it can pass to another group.
	IsTentative bool `cbor:"4,keyasint,omitempty"`
	// HasLegacyLabel says that the label got its key before log format 4.
	HasLegacyLabel bool `cbor:"5,keyasint,omitempty"`
	// IsNextGroupFull has a creation that names Route.NextGroup rejected before its name passes there.
	IsNextGroupFull bool `cbor:"6,keyasint,omitempty"`
	// IsFormat1Batch makes a query between nodes concern the result of format1.BuildQuery. No log decides it.
	IsFormat1Batch bool `cbor:"7,keyasint,omitempty"`
	// IsShortcut has the home group record that the name's keys are in Route.NextGroup.
	IsShortcut bool `cbor:"170,keyasint,omitempty"`
	// SkipsShortcut makes a query follow every step of the route.
	SkipsShortcut bool `cbor:"171,keyasint,omitempty"`
}

// WithStepOptions returns a copy of r with the given options.
func (r *Request) WithStepOptions(options StepOptions) *Request {
	step := *r
	step.StepOptions = options
	return &step
}

// HasTwoNames reports whether both the label and the request ID of a creation name its key.
func (r *Request) HasTwoNames() bool {
	return r.Label != "" && !r.FindOnly && !strings.HasPrefix(r.RequestID, GeneratedIDPrefix)
}

// IsLookup reports whether the step needs keys that exist: those of a label with FindOnly, or batch 0 before a later batch.
func (r *Request) IsLookup() bool { return r.FindOnly || r.GetRoute().BatchIndex < r.BatchIndex }

// SplitNames returns one step for each route that r's step concerns. That of the request ID is last, and has no label.
func (r *Request) SplitNames() []*Request {
	if !r.HasTwoNames() {
		return []*Request{r}
	}
	labelled, unlabelled := r.WithRoute(r.GetRoute()), r.WithRoute(r.GetRoute())
	labelled.Route.IsFormat1, unlabelled.Label = false, ""
	switch r.StepOptions.Names {
	case LabelOnly:
		return []*Request{labelled}
	case RequestIDOnly:
		return []*Request{unlabelled}
	}
	unlabelled.Route.Step = r.StepOptions.IDStep
	return []*Request{labelled, unlabelled}
}

// ValidateStep checks the routes of a step against the signed fields and the topology.
func (r *Request) ValidateStep(t *topology.Topology) error {
	route, options := r.GetRoute(), r.StepOptions
	if options.Names > RequestIDOnly || options.IsFormat1Batch || options.SkipsShortcut && !options.IsQuery || r.BatchIndex > 0 && route.BatchSize != r.BatchSize {
		return newInvalidArgument("the request has no step with the options %+v and batch size %d", options, route.BatchSize)
	}
	for _, name := range r.SplitNames() {
		batch := name.WithRoute(name.GetRoute())
		if route.BatchIndex == 0 {
			batch.BatchIndex = 0 // Every batch may look up batch 0.
		}
		if batch.Route.Step == KeysStep {
			batch.Route.Step = MaxFormat4RouteStep
		}
		if err := batch.ValidateRoute(t, MaxFormat4RouteStep); err != nil {
			return err
		}
	}
	return nil
}
