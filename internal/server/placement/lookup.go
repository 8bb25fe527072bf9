package placement

import (
	"context"

	"github.com/dilmun-keyvault/dilmun/internal/control/groupstate"
	"github.com/dilmun-keyvault/dilmun/internal/model/apierror"
	"github.com/dilmun-keyvault/dilmun/internal/model/auth"
)

// findLabel is followRoute for a request with FindOnly. It records no step. A member reports
// such a step as open only after requests.Barrier has shown that it lacks no acknowledged one.
func (s *Service) findLabel(ctx context.Context, request *auth.Request, route auth.Route, isDirect bool) (*decision, error) {
	for first := route; ; {
		if err := s.checkHomeReferral(ctx, request, first, route); err != nil {
			return nil, err
		}
		next, err := s.runStep(ctx, request, route, isDirect)
		switch {
		case err != nil:
			return nil, err
		case next.hasKeys:
			s.shortenRoute(ctx, request, next.route)
			return next, nil
		case next.flags.IsOpen:
			return nil, groupstate.NewLabelNotFound(request).WithOutcome(apierror.OutcomeRejected)
		}
		route = next.route
	}
}
