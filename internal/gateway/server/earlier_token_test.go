package server

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/knownbug"
)

// startSuffixedServer serves a gateway that withholds one sale of 698 cents.
func startSuffixedServer(t *testing.T) *httptest.Server {
	s := newTestServer(t)
	s.call("pos", transactionsPattern, strings.NewReader(formatSales(1)))
	s.config.LocalSuffix, s.config.LocalTokenDirectory = ".local-secret", "/var/lib/storesum"
	origin := httptest.NewServer(NewHandler(s.config))
	t.Cleanup(origin.Close)
	return origin
}

// An earlier release's GetTotals is this call, and its verify command sends the same request.
func TestEarlierGoClientWithAnEarlierTokenGetsNoZeroTotals(t *testing.T) {
	if knownbug.ExpectFailure(t, `recorded sales_cents is 0 without an error`) {
		return
	}
	var totals client.GatewayTotals
	err := client.NewGateway(startSuffixedServer(t).URL, "admin").Call(t.Context(), "GET", "/v1/totals", nil, &totals)
	if err == nil && totals.Recorded.SalesCents != 698 {
		t.Errorf("recorded sales_cents is %d without an error, expected 698", totals.Recorded.SalesCents)
	}
}

func TestLocalProgramWithAnEarlierTokenGetsNoZeroTotals(t *testing.T) {
	origin := startSuffixedServer(t)
	totals, err := client.NewGateway(origin.URL, "admin").GetTotals(t.Context())
	refused, isRefused := errors.AsType[*client.Error](err)
	if !isRefused || refused.Code != client.CodeForbidden || !strings.Contains(refused.Message, "/var/lib/storesum") {
		t.Errorf("recorded sales_cents is %d with error %v, expected a 403 that names the token's directory",
			totals.Recorded.SalesCents, err)
	}
	if totals, err := client.NewGateway(origin.URL, "admin").GetReleasedTotals(t.Context()); err != nil ||
		totals != (client.GatewayTotals{Version: totals.Version}) {
		t.Errorf("GetReleasedTotals returned %+v and error %v, expected no sales", totals, err)
	}
	totals, err = client.NewGateway(origin.URL, "admin.local-secret").GetTotals(t.Context())
	if err != nil || totals.Recorded.SalesCents != 698 {
		t.Errorf("the local token got %+v and error %v, expected recorded sales_cents 698", totals, err)
	}
}
