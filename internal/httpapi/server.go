package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/storesum/storesum/internal/refusal"
)

// ResponseTimeout bounds the time to send one response.
const ResponseTimeout = 5 * time.Minute

const (
	headerTimeout   = 10 * time.Second
	bodyTimeout     = 2 * time.Minute
	idleTimeout     = 5 * time.Minute
	shutdownTimeout = 5 * time.Second
	maxHeaderBytes  = 64 << 10
)

// NewMux returns a ServeMux that serves /healthz, /readyz and /metrics without a token, and answers an
// unknown path or method with a JSON error. Register every other pattern with a method, as in "POST /v1/query".
// checkReady returns the reason why the node is not ready, or nil.
func NewMux(checkReady func() error, metrics prometheus.Gatherer) *http.ServeMux {
	mux := http.NewServeMux()
	writeOK := func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok\n") }
	mux.HandleFunc("GET /healthz", writeOK)
	mux.Handle("GET /readyz", HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		if err := checkReady(); err != nil {
			return refusal.New(refusal.Unavailable, "%v", err)
		}
		writeOK(writer, request)
		return nil
	}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true}))
	mux.Handle("/", HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		allowed := strings.Join(listAllowedMethods(mux, request), ", ")
		if allowed == "" {
			return refusal.New(refusal.NotFound, "no endpoint at %.200q", request.URL.Path)
		}
		writer.Header().Set("Allow", allowed)
		return refusal.New(refusal.MethodNotAllowed, "%.200q accepts only %s", request.URL.Path, allowed)
	}))
	return mux
}

func listAllowedMethods(mux *http.ServeMux, request *http.Request) (methods []string) {
	candidate := *request
	for _, candidate.Method = range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
		if _, pattern := mux.Handler(&candidate); pattern != "/" {
			methods = append(methods, candidate.Method)
		}
	}
	return methods
}

// exitOnPanic ends the process if next panics. net/http would recover, and go on with a broken invariant.
func exitOnPanic(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer func() {
			switch cause := recover(); cause {
			case nil:
			case http.ErrAbortHandler:
				panic(cause)
			default:
				fmt.Fprintf(os.Stderr, "panic: %v\n\n%s", cause, debug.Stack())
				os.Exit(2)
			}
		}()
		next.ServeHTTP(writer, request)
	})
}

// forbidCaching keeps a proxy from giving one caller's reply to another. A handler can replace the header.
func forbidCaching(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		next.ServeHTTP(writer, request)
	})
}

// Serve serves handler on listener until ctx is cancelled, then gives active requests 5 seconds to finish.
// It returns nil after such a shutdown. A panic in handler ends the process.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	limited := &limitedListener{Listener: listener, logger: logger}
	server := &http.Server{
		ConnState:         limited.trackState,
		Handler:           exitOnPanic(forbidCaching(handler)),
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       bodyTimeout,
		WriteTimeout:      ResponseTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(limited) }()
	select {
	case err := <-serveResult:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	err := server.Shutdown(shutdownContext)
	if errors.Is(err, context.DeadlineExceeded) {
		return server.Close()
	}
	return err
}
