package server

import (
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/knownbug"
)

// A TCP proxy adds no header, and connects from the store's machine. See journal/bug-tcp-proxy-makes-callers-local.md.
func TestCallerBehindATCPProxyGetsNoWithheldTotals(t *testing.T) {
	if knownbug.ExpectFailure(t, `the caller read withheld sales of 698 cents`) {
		return
	}
	s := newTestServer(t)
	s.call("pos", transactionsPattern, strings.NewReader(formatSales(1)))
	origin := httptest.NewServer(s.handler)
	defer origin.Close()
	proxy, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	upstream, err := net.Dial("tcp", origin.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer upstream.Close()
	go func() {
		if caller, err := proxy.Accept(); err == nil {
			defer caller.Close()
			go func() { _, _ = io.Copy(upstream, caller) }()
			_, _ = io.Copy(caller, upstream)
		}
	}()
	var totals struct {
		Withheld struct {
			SalesCents int64 `json:"sales_cents"`
		} `json:"withheld"`
	}
	err = client.NewEndpoint(proxy.Addr().String(), "admin").Call(t.Context(), "GET", "/v1/totals", nil, &totals)
	if err != nil || totals.Withheld.SalesCents != 0 {
		t.Errorf("the caller read withheld sales of %d cents; error %v", totals.Withheld.SalesCents, err)
	}
}
