package agent

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dilmun-keyvault/dilmun/client"
)

// newReadinessHandler repeats its last answer for a second, so that a flood of checks reaches no node.
func newReadinessHandler(service *client.Agent) http.HandlerFunc {
	checks := rate.Sometimes{Interval: time.Second}
	var result atomic.Pointer[error]
	return func(writer http.ResponseWriter, request *http.Request) {
		checks.Do(func() { result.Store(new(service.CheckReady(context.WithoutCancel(request.Context())))) })
		if err := *result.Load(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(writer, "ok")
		}
	}
}
