package server

import (
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/storesum/storesum/internal/gateway/relay"
	"github.com/storesum/storesum/internal/httpapi"
)

type relayServer struct {
	node      *relay.Relay
	admission *admission
	// localSuffix is empty if the bundle has none.
	localSuffix string
}

// NewRelayHandler returns the handler of a relay, which serves the tills' endpoints under the gateway's limits.
func NewRelayHandler(node *relay.Relay, posToken, adminToken, localSuffix, peerToken string) http.Handler {
	s := relayServer{node, newAdmission(), localSuffix}
	admin, till := httpapi.Token{Name: "admin", Value: adminToken}, httpapi.Token{Name: "POS", Value: posToken}
	local := httpapi.Token{Name: "admin", Value: adminToken + localSuffix}
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "storesum_relay_copies", Help: "Number of machines that have every confirmed transaction.",
		}, func() float64 { return float64(node.GetStatus().CopyCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "storesum_relay_delivered_through_timestamp_seconds",
			Help: "Time until which a gateway has every transaction of the outbox, or 0.",
		}, func() float64 { return float64(max(node.GetRemoteStatus().DeliveredThrough.Unix(), 0)) }))
	mux := httpapi.NewMux(node.CheckReady, registry)
	addRoute := func(pattern string, handler route, tokens ...httpapi.Token) {
		// No route has a query parameter: history and lanes go to the gateway itself.
		mux.Handle(pattern, httpapi.RequireToken(tokens, nil, checkParameters("a relay", handler)))
	}
	addRoute(transactionsPattern, s.postTransactions, till, admin, local)
	addRoute(closePattern, s.admission.limitCommand(s.postClose), till, admin, local)
	addRoute("POST "+relay.PeerPath, s.postPush, httpapi.Token{Name: "relay key's", Value: peerToken})
	addRoute("GET /v1/status", s.getStatus, till, admin, local)
	addRoute("POST /v1/clock", s.admission.limitCommand(buildClockRoute(func(instant time.Time) (uint64, error) {
		return 0, node.SetManualClock(instant)
	})), admin, local)
	return mux
}

func (s relayServer) postTransactions(writer http.ResponseWriter, request *http.Request) (any, error) {
	return nil, s.admission.admitBatch(writer, request, func(writer http.ResponseWriter, body []byte) error {
		reply, err := s.node.SaveBatch(body)
		if err != nil {
			return err
		}
		return httpapi.WriteJSON(writer, reply)
	})
}

func (s relayServer) postClose(_ http.ResponseWriter, request *http.Request) (any, error) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	return s.node.CloseDay(request.Context(), request.URL.EscapedPath(), body)
}

// postPush needs no admission, since the only peer sends one bounded push at a time.
func (s relayServer) postPush(writer http.ResponseWriter, request *http.Request) (any, error) {
	body, err := io.ReadAll(httpapi.GuardBody(writer, request, MaxBatchBytes, stallTimeout))
	if err != nil {
		return nil, err
	}
	return s.node.ReceivePush(body)
}

func (s relayServer) getStatus(_ http.ResponseWriter, request *http.Request) (any, error) {
	if s.localSuffix != "" && isLocalCaller(request, s.localSuffix) {
		return s.node.GetStatus(), nil
	}
	return s.node.GetRemoteStatus(), nil
}
