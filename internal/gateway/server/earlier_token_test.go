package server

import (
	"errors"
	"io"
	"net/http"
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

// GetTotals of 0.3.0 and earlier sends Go's default User-Agent, and decodes the reply without a check.
func TestEarlierGoClientWithAnEarlierTokenGetsNoZeroTotals(t *testing.T) {
	origin := startSuffixedServer(t)
	for _, example := range []struct {
		token, userAgent, expectedText string
		expectedStatus                 int
	}{
		{"admin", "", "/var/lib/storesum", http.StatusForbidden},
		{"admin", "curl/8.5.0", `"released"`, http.StatusOK},
		{"admin.local-secret", "", `"recorded"`, http.StatusOK},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, origin.URL+"/v1/totals", nil)
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+example.token)
		if example.userAgent != "" {
			request.Header.Set("User-Agent", example.userAgent)
		}
		response, err := origin.Client().Do(request)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			t.Fatal(err)
		}
		if response.StatusCode != example.expectedStatus || !strings.Contains(string(body), example.expectedText) {
			t.Errorf("got status %d and %s, expected %+v", response.StatusCode, body, example)
		}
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
