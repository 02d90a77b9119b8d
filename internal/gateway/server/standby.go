package server

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

var errStandby = refusal.New(refusal.Unavailable, "this gateway is a standby; send the request to the other one")

// StandbyConfig holds the parameters of NewStandbyHandler.
type StandbyConfig struct {
	POSToken, AdminToken, LocalSuffix string
	Metrics                           prometheus.Gatherer
	GetState                          func() standby.State
	// SetManualClock sets the time at which the gateway would take over.
	SetManualClock func(time.Time) error
}

// NewStandbyHandler returns the handler of a gateway that is not active. It answers most requests with 503.
func NewStandbyHandler(config StandbyConfig) http.Handler {
	till := httpapi.Token{Name: "POS", Value: config.POSToken}
	admins := []httpapi.Token{
		{Name: "admin", Value: config.AdminToken}, {Name: "admin", Value: config.AdminToken + config.LocalSuffix},
	}
	setClock := buildClockRoute(func(now time.Time) (uint64, error) { return 0, config.SetManualClock(now) })
	s := &server{Config: Config{Metrics: config.Metrics, GetState: config.GetState}}
	mux := httpapi.NewMux(func() error { return errStandby }, prometheus.GathererFunc(s.gatherMetrics))
	mux.Handle("POST /v1/clock", httpapi.RequireToken(admins, []httpapi.Token{till}, setClock))
	mux.Handle(rolePattern, httpapi.RequireToken(append(admins, till), nil, route(s.getRole)))
	mux.Handle("/v1/", route(func(http.ResponseWriter, *http.Request) (any, error) { return nil, errStandby }))
	return mux
}

func (s *server) getRole(http.ResponseWriter, *http.Request) (any, error) { return s.GetState(), nil }
