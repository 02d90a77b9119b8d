// Package server is the gateway's HTTP API. docs/reference/openapi/gateway.yaml describes it.
package server

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/standby"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// SyncStatus is the state of the connection to the aggregators.
type SyncStatus struct {
	IsConnected bool   `json:"connected"`
	IsFenced    bool   `json:"fenced"`
	LastError   string `json:"sync_error,omitempty"`
}

// Config holds the parameters of NewHandler.
type Config struct {
	Gateway              *gateway.Gateway
	POSToken, AdminToken string
	// LocalSuffix follows AdminToken in the token of a local caller. The admin.token in LocalTokenDirectory has both.
	LocalSuffix, LocalTokenDirectory string
	Metrics                          prometheus.Gatherer
	GetSyncStatus                    func() SyncStatus
	GetState                         func() standby.State
	// Guard is nil for a gateway without a standby.
	Guard Guard
	// Reconnect ends the sync client's backoff, so that a settle is delivered at once.
	Reconnect func()
}

type server struct {
	Config
	admission *admission
}

// route is an endpoint. Its result is the JSON reply, or nil if it has written one.
type route func(http.ResponseWriter, *http.Request) (any, error)

func (r route) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	reply, err := r(writer, request)
	if err == nil && reply != nil {
		err = httpapi.WriteJSON(writer, reply)
	}
	if err != nil {
		httpapi.WriteError(writer, err)
	}
}

// The routes that accept the POS token as well as the admin token.
const (
	transactionsPattern = "POST /v1/transactions"
	rolePattern         = "GET /v1/role"
	closePattern        = "POST /v1/days/{date}/close"
)

const clockPattern, catalogPattern = "POST /v1/clock", "GET /v1/catalog"

func (s *server) listRoutes() map[string]route {
	return map[string]route{
		transactionsPattern:            s.postTransactions,
		closePattern:                   s.postClose,
		"POST /v1/transactions/list":   s.admission.limitListing(s.listTransactions),
		"POST /v1/transactions/remove": s.removeTransactions,
		"POST /v1/settle":              s.postSettle,
		clockPattern:                   buildClockRoute(s.Gateway.SetManualClock),
		"POST /v1/clock/confirm":       buildClockRoute(s.Gateway.ConfirmClock),
		rolePattern:                    s.getRole,
		"GET /v1/status":               s.getStatus,
		catalogPattern:                 s.getCatalog,
		"GET /v1/totals":               s.guardCells(s.getTotals),
		"GET /v1/cells":                s.admission.limitListing(s.guardCells(s.getCells)),
		"POST /v1/days/close":          s.postCloses,
		"POST /v1/days/unverified":     s.postUnverified,
		"GET /v1/rejected":             s.admission.limitListing(s.getRejected),
		"POST /v1/rejected":            s.postRejected,
		"POST /v1/rejected/resolve":    s.postResolve,
		"POST /v1/rejected/resubmit":   s.admission.limitListing(s.postResubmit),
		"DELETE /v1/gaps":              s.deleteGaps,
	}
}

// NewHandler returns the handler of every gateway endpoint.
func NewHandler(config Config) http.Handler {
	s := &server{Config: config, admission: newAdmission()}
	admin := httpapi.Token{Name: "admin", Value: config.AdminToken}
	local := httpapi.Token{Name: "admin", Value: config.AdminToken + config.LocalSuffix}
	till := httpapi.Token{Name: "POS", Value: config.POSToken}
	mux := httpapi.NewMux(s.checkReady, prometheus.GathererFunc(s.gatherMetrics))
	for pattern, handler := range s.listRoutes() {
		handler = checkParameters(pattern, handler)
		if pattern != transactionsPattern {
			handler = s.admission.limitCommand(handler)
		}
		guarded := s.guardReplies(pattern, handler)
		forAdmin := httpapi.RequireToken([]httpapi.Token{admin, local}, []httpapi.Token{till}, guarded)
		if pattern != transactionsPattern && pattern != closePattern && pattern != rolePattern {
			mux.Handle(pattern, forAdmin)
			continue
		}
		forTill := httpapi.RequireToken([]httpapi.Token{till, admin, local}, nil, guarded)
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("history") {
				forAdmin.ServeHTTP(writer, request)
			} else {
				forTill.ServeHTTP(writer, request)
			}
		})
	}
	return mux
}

// gatherMetrics omits the process's network bytes. They need no token, and give the time and size of each basket.
func (s *server) gatherMetrics() ([]*dto.MetricFamily, error) {
	families, err := s.Metrics.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		return strings.HasPrefix(family.GetName(), "process_network_")
	}), err
}

// guardCells returns a route that gives a remote caller next's reply only if the central tier can see the same cells.
// It checks on both sides of the read, since a claim or a rebuild can fall between.
func (s *server) guardCells(next route) route {
	return func(writer http.ResponseWriter, request *http.Request) (any, error) {
		mayDiffer := s.Gateway.MayDifferFromCentral()
		reply, err := next(writer, request)
		if err == nil && !s.isLocal(request) && (mayDiffer || s.Gateway.MayDifferFromCentral()) {
			return nil, refusal.New(refusal.Unavailable, "this data directory has cells that may differ from the central "+
				"ones; until an aggregator acks them, %s is served only to a caller on the store's machine", request.URL.Path)
		}
		return reply, err
	}
}

// isLocal reports whether an authorized caller is on the store's machine. The central operator has the admin and POS
// tokens too, so they must not reveal a basket, even through a TCP proxy, which connects like a local program.
func (s *server) isLocal(request *http.Request) bool { return isLocalCaller(request, s.LocalSuffix) }

func isLocalCaller(request *http.Request, localSuffix string) bool {
	return strings.HasSuffix(httpapi.GetBearerToken(request), localSuffix) && hasLocalOrigin(request)
}

// lacksLocalSuffix reports whether only its token makes the caller remote. It is then a local program with the
// operator's token, or the operator behind a TCP proxy.
func (s *server) lacksLocalSuffix(request *http.Request) bool {
	return hasLocalOrigin(request) && !s.isLocal(request)
}

// hasLocalOrigin reports whether the connection is from the store's machine, and no HTTP proxy has forwarded the
// request. The header's presence decides, since the caller chooses the value of its first line.
func hasLocalOrigin(request *http.Request) bool {
	caller, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil || request.Header["Forwarded"] != nil || request.Header["X-Forwarded-For"] != nil {
		return false
	}
	listener, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return caller.Addr().IsLoopback() || caller.Addr().Unmap() == listener.AddrPort().Addr().Unmap()
}
