package apihandler

import (
	"net/http"
	"strings"
)

// sendTrailersOnly makes each gRPC response without a message a single HEADERS frame. Connect sends headers
// and trailers separately, and a gRPC client retries no call whose headers it has received (gRFC A6).
func sendTrailersOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if protocol, _, _ := strings.Cut(request.Header.Get("Content-Type"), "+"); protocol != "application/grpc" {
			next.ServeHTTP(writer, request)
			return
		}
		deferred := &deferredHeaderWriter{ResponseWriter: writer}
		if next.ServeHTTP(deferred, request); deferred.hasStarted {
			return
		}
		header := writer.Header()
		header.Del("Trailer")
		for name, values := range header {
			if plainName, isTrailer := strings.CutPrefix(name, http.TrailerPrefix); isTrailer {
				delete(header, name)
				header[plainName] = values
			}
		}
	})
}

// deferredHeaderWriter sends the status 200 only with the first byte of the body.
type deferredHeaderWriter struct {
	http.ResponseWriter
	hasStarted bool
}

func (w *deferredHeaderWriter) WriteHeader(status int) {
	if status != http.StatusOK {
		w.hasStarted = true
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *deferredHeaderWriter) Write(data []byte) (int, error) {
	w.hasStarted = true
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *deferredHeaderWriter) Flush() {
	if w.hasStarted {
		_ = http.NewResponseController(w.ResponseWriter).Flush() // An error means that the client has left.
	}
}

// Unwrap serves http.ResponseController.
func (w *deferredHeaderWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
