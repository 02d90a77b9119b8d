package cases

import (
	"net/http"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestNodeThatMissedARevocationRefusesTheToken(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stale := f.Aggregators[2]
	tokenFields := strings.Fields(f.runClusterCommand("add-token", "sam"))
	token := tokenFields[len(tokenFields)-1]
	paths := []string{"/v1/replica/totals", "/v1/catalog", "/v1/status"}
	for _, path := range paths {
		f.waitUntil(func() error { return f.callEndpoint(stale.Node, token, http.MethodGet, path, nil, nil) })
	}
	stale.Kill()
	bundle := f.copyDirectory(stale.BundleDirectory)
	f.runClusterCommand("revoke-token", "sam")
	f.Aggregators[0].Kill()
	f.Aggregators[1].Kill()
	stale.BundleDirectory = bundle
	f.requireNoError(stale.Start())
	f.requireUnready(stale.Node)
	for _, path := range paths {
		f.requireRefusal(f.callEndpoint(stale.Node, token, http.MethodGet, path, nil, nil),
			http.StatusServiceUnavailable, client.CodeUnavailable)
	}
	// The operator needs the status of exactly such a node.
	f.requireNoError(f.callEndpoint(stale.Node, f.AnalystToken, http.MethodGet, "/v1/status", nil, nil))
}
