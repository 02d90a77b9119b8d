package inspect

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/httpapi"
)

func writeFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestGatewayListAcceptsCommonSpellings(t *testing.T) {
	expected := []gatewayEntry{{"S1", "a.example:1"}, {"S 2", "https://b.example"}}
	for _, content := range []string{
		"S1=a.example:1\nS 2=https://b.example",
		"\ufeff# gateways\r\n\r\n S1 = a.example:1 \r\nS 2\thttps://b.example\r\n",
		"Gateways\nstore;address\n\"S1\";\"a.example:1\"\n;\nS 2,https://b.example,\n",
	} {
		if entries, err := readGatewayList(writeFile(t, content)); err != nil || !slices.Equal(entries, expected) {
			t.Errorf("%q: entries %v, error %v", content, entries, err)
		}
	}
	for content, message := range map[string]string{
		"S1=a.example:1\nS2\n": `:2: "S2"`, "S1=a.example\n": ":1:", "": "no gateway",
	} {
		if _, err := readGatewayList(writeFile(t, content)); !strings.Contains(fmt.Sprint(err), message) {
			t.Errorf("%q: error %v, expected %q", content, err, message)
		}
	}
}

func FuzzParseGatewayEntry(f *testing.F) {
	f.Add(`"S 1"; 127.0.0.1:7600`)
	f.Fuzz(func(t *testing.T, text string) {
		entry, isValid := parseGatewayEntry(text)
		if again, _ := parseGatewayEntry(entry.storeID + "=" + entry.address); isValid && again != entry {
			t.Errorf("%q parses as %q, and that as %q", text, entry, again)
		}
	})
}

func TestGatewayOverTLSIsVerifiedByStoreID(t *testing.T) {
	directory := t.TempDir()
	_, err := bundle.Init(writeFile(t, `
regions: [{id: r}]
stores: [{id: S1, region: r, time_zone: UTC}, {id: S2, region: r, time_zone: UTC}]
aggregators: [{id: a, sync_address: "127.0.0.1:1", http_address: "127.0.0.1:2"}]`), directory)
	if err != nil {
		t.Fatal(err)
	}
	store, err := bundle.Load(filepath.Join(directory, "stores", "S1"))
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(httpapi.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) error {
		return httpapi.WriteJSON(writer, client.GatewayStatus{Store: "S1"})
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	config := &tls.Config{GetCertificate: store.BuildSyncServerTLS().GetCertificate}
	server.Listener = tls.NewListener(server.Listener, config)
	server.Start()
	defer server.Close()

	url := "https://" + server.Listener.Addr().String()
	access := Access{Directory: directory, Gateways: []string{"S1=" + url, "S2=" + url}}
	nodes, err := access.OpenNodes(false, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	statuses := nodes.GetStatus(t.Context()).Gateways
	if statuses[0].Error != "" || !strings.Contains(statuses[1].Error, "the server is") {
		t.Errorf("statuses = %+v", statuses)
	}
}
