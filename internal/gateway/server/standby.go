package server

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// A request waits activationTimeout for the end of an exclusion or an installation, and its reply confirmationTimeout.
const activationTimeout, confirmationTimeout = 300 * time.Millisecond, 1500 * time.Millisecond

// Guard is the part of standby.Guard that holds back the replies of a paired gateway.
type Guard interface {
	WaitUntilActive(ctx context.Context) error
	WaitUntilConfirmed(ctx context.Context) error
}

// StandbyConfig holds the parameters of NewStandbyHandler.
type StandbyConfig struct {
	POSToken, AdminToken, LocalSuffix string
	Metrics                           prometheus.Gatherer
	GetState                          func() standby.State
	// SetManualClock sets the time at which the gateway would take over.
	SetManualClock func(time.Time) error
}

// NewStandbyHandler returns the handler of a gateway that is not open. It answers most requests with 503.
func NewStandbyHandler(config StandbyConfig) http.Handler {
	till := httpapi.Token{Name: "POS", Value: config.POSToken}
	admins := []httpapi.Token{
		{Name: "admin", Value: config.AdminToken}, {Name: "admin", Value: config.AdminToken + config.LocalSuffix},
	}
	setClock := buildClockRoute(func(now time.Time) (uint64, error) { return 0, config.SetManualClock(now) })
	s := &server{Config: Config{Metrics: config.Metrics, GetState: config.GetState}}
	refuse := func() error {
		if err := config.GetState().CheckActive(); err != nil {
			return err
		}
		return refusal.New(refusal.Unavailable, "this gateway has just become active; repeat the request")
	}
	mux := httpapi.NewMux(refuse, prometheus.GathererFunc(s.gatherMetrics))
	mux.Handle(clockPattern, httpapi.RequireToken(admins, []httpapi.Token{till}, setClock))
	mux.Handle(rolePattern, httpapi.RequireToken(append(admins, till), nil, route(s.getRole)))
	mux.Handle("/v1/", route(func(http.ResponseWriter, *http.Request) (any, error) { return nil, refuse() }))
	return mux
}

func (s *server) getRole(http.ResponseWriter, *http.Request) (any, error) { return s.GetState(), nil }

func (s *server) checkReady() error {
	if s.Guard != nil {
		if err := s.GetState().CheckActive(); err != nil {
			return err
		}
	}
	return s.Gateway.CheckReady()
}

// guardReplies returns a handler whose reply leaves only once the standby has the writes before it, or is excluded.
// Relays need the catalog and, from a handshake, the clock of a gateway that waits, and neither confirms anything.
func (s *server) guardReplies(pattern string, next http.Handler) http.Handler {
	if s.Guard == nil || pattern == rolePattern || pattern == clockPattern || pattern == catalogPattern {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); pattern == transactionsPattern && query.Has("lane") && query.Get("outbox") == "" {
			next.ServeHTTP(writer, request)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), activationTimeout)
		defer cancel()
		if err := s.Guard.WaitUntilActive(ctx); err != nil {
			httpapi.WriteError(writer, err)
			return
		}
		guarded := &guardedReply{ResponseWriter: writer, guard: s.Guard}
		next.ServeHTTP(guarded, request)
		guarded.confirmReply()
	})
}

// guardedReply replaces a reply that cannot be confirmed by a refusal.
type guardedReply struct {
	http.ResponseWriter
	guard     Guard
	isDecided bool
	err       error
}

func (r *guardedReply) confirmReply() {
	if r.isDecided {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), confirmationTimeout)
	defer cancel()
	r.isDecided, r.err = true, r.guard.WaitUntilConfirmed(ctx)
	if r.err != nil {
		r.Header().Del("Content-Length")
		httpapi.WriteError(r.ResponseWriter, r.err)
	}
}

func (r *guardedReply) WriteHeader(status int) {
	r.confirmReply()
	if r.err == nil {
		r.ResponseWriter.WriteHeader(status)
	}
}

func (r *guardedReply) Write(content []byte) (int, error) {
	r.confirmReply()
	if r.err != nil {
		return len(content), nil // The refusal is the whole reply.
	}
	return r.ResponseWriter.Write(content)
}

// Unwrap serves http.ResponseController.
func (r *guardedReply) Unwrap() http.ResponseWriter { return r.ResponseWriter }
