package server

import (
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

// A TCP proxy adds no header, and connects from the store's machine. See
// journal/bugs/access.md#tcp-proxy-makes-callers-local.
func TestCallerBehindATCPProxyGetsNoWithheldTotals(t *testing.T) {
	s := newTestServer(t)
	s.call("pos", transactionsPattern, strings.NewReader(formatSales(1)))
	s.config.LocalSuffix = ".local-secret"
	origin := httptest.NewServer(NewHandler(s.config))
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

func TestOnlyTheSuffixedTokenFromTheStoresMachineIsLocal(t *testing.T) {
	s := newTestServer(t)
	s.config.LocalSuffix = ".local-secret"
	s.handler = NewHandler(s.config)
	for _, test := range []struct {
		token, address, expected string
	}{
		{"admin.local-secret", "127.0.0.1:9", `"differences"`},
		{"admin.local-secret", remoteAddress, `["sales_cents"]}`},
		{"admin", "127.0.0.1:9", `["sales_cents"]}`},
		{"pos", "127.0.0.1:9", `["sales_cents"]}`},
		{"admin.local-guess", "127.0.0.1:9", "unauthorized"},
		{".local-secret", "127.0.0.1:9", "unauthorized"},
	} {
		s.callerAddress = test.address
		_, reply := s.call(test.token, closePattern, strings.NewReader(`{"sales_cents":698}`))
		if !strings.Contains(reply, test.expected) {
			t.Errorf("the reply to %s from %s is %s; expected %s", test.token, test.address, reply, test.expected)
		}
	}
}
