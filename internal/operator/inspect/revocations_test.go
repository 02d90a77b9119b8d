package inspect

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/httpapi"
)

func TestLearnedRevocationKeepsTheTokenFromItsNode(t *testing.T) {
	directory := t.TempDir()
	var servers [2]*httptest.Server
	var lists [2]catalogapi.Revocations
	var tokenCounts [2]atomic.Int64
	chainFile := "regions: [{id: r}]\nstores: [{id: S1, region: r, time_zone: UTC}]\naggregators:\n"
	for index := range servers {
		servers[index] = httptest.NewUnstartedServer(httpapi.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
			if httpapi.GetBearerToken(r) != "" {
				tokenCounts[index].Add(1)
			}
			return httpapi.WriteJSON(w, lists[index])
		}))
		defer servers[index].Close()
		chainFile += fmt.Sprintf("- {id: a%d, sync_address: \"127.0.0.1:%d\", http_address: %q}\n",
			index, index+1, servers[index].Listener.Addr())
	}
	if _, err := bundle.Init(writeFile(t, chainFile), directory); err != nil {
		t.Fatal(err)
	}
	revoked, err := bundle.Load(filepath.Join(directory, "aggregators", "a0"))
	if err != nil {
		t.Fatal(err)
	}
	lists = [2]catalogapi.Revocations{{Revision: 2}, {Revision: 2, Serials: []string{revoked.GetIdentity().Serial}}}
	servers[0].Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	servers[0].Listener = tls.NewListener(servers[0].Listener,
		&tls.Config{GetCertificate: revoked.BuildSyncServerTLS().GetCertificate})
	servers[0].Start()
	servers[1].Start()

	access := Access{Directory: directory, TokenFileName: bundle.AnalystTokenFile}
	callRevokedNode := func() error {
		explicit := access
		explicit.AggregatorAddresses = []string{"https://" + servers[0].Listener.Addr().String()}
		endpoints, err := explicit.OpenAggregators()
		if err != nil {
			t.Fatal(err)
		}
		defer endpoints[0].Close()
		return endpoints[0].Call(t.Context(), http.MethodGet, "/v1/status", nil, nil)
	}
	if err := errors.Join(callRevokedNode(), access.LearnRevocations(t.Context(), 2)); err != nil {
		t.Fatal(err)
	}
	if err := access.LearnRevocations(t.Context(), 3); !errors.Is(err, ErrNoRevocationList) {
		t.Errorf("a revision that no aggregator has gives %v, expected %v", err, ErrNoRevocationList)
	}
	if err := callRevokedNode(); !strings.Contains(fmt.Sprint(err), "is revoked") {
		t.Errorf("the call of the revoked node returns %v, expected a refused certificate", err)
	}
	if first, second := tokenCounts[0].Load(), tokenCounts[1].Load(); first != 1 || second != 0 {
		t.Errorf("the nodes have received %d and %d tokens, expected 1 from before the revocation, and 0", first, second)
	}
}
