package server

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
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

// Limit: GetTotals of 0.3.0 and earlier is this call, which has the bytes of a valid request for the released totals.
// The next test has the remedy, a current client. The name is that in the README of 0.4.0; see docs/limits.md.
func TestEarlierGoClientWithAnEarlierTokenGetsNoZeroTotals(t *testing.T) {
	var totals client.GatewayTotals
	err := client.NewGateway(startSuffixedServer(t).URL, "admin").Call(t.Context(), "GET", "/v1/totals", nil, &totals)
	if err != nil || totals.Recorded.SalesCents != 0 {
		t.Errorf("recorded sales_cents is %d with error %v, expected an absent field", totals.Recorded.SalesCents, err)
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
