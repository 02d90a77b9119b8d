package cases

import (
	"net/http"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

var unconfirmedPaths = []string{"/v1/replica/totals", "/v1/catalog", "/v1/status", "/v1/stores"}

// startNodeThatMissedARevocation returns the only running aggregator, and the token whose revocation it lacks.
func startNodeThatMissedARevocation(t *testing.T) (f *fixture, stale *localcluster.Aggregator, token string) {
	f = startFixture(t, fixtureOptions{})
	stale = f.Aggregators[2]
	tokenFields := strings.Fields(f.runClusterCommand("add-token", "sam"))
	token = tokenFields[len(tokenFields)-1]
	for _, path := range unconfirmedPaths {
		f.waitUntil(func() error { return f.callEndpoint(stale.Node, token, http.MethodGet, path, nil, nil) })
	}
	return f, f.restartWithoutRevocation("sam"), token
}

// restartWithoutRevocation revokes tokenName, and returns the only running aggregator, which lacks that revision.
func (f *fixture) restartWithoutRevocation(tokenName string) *localcluster.Aggregator {
	stale := f.Aggregators[2]
	stale.Kill()
	bundle := f.copyDirectory(stale.BundleDirectory)
	f.runClusterCommand("revoke-token", tokenName)
	f.Aggregators[0].Kill()
	f.Aggregators[1].Kill()
	stale.BundleDirectory = bundle
	f.requireNoError(stale.Start())
	f.requireUnready(stale.Node)
	return stale
}

func TestNodeThatMissedARevocationListsNoStoresInAPartialAnswer(t *testing.T) {
	f, stale, token := startNodeThatMissedARevocation(t)
	f.requireRefusal(f.callEndpoint(stale.Node, token, http.MethodPost, "/v1/query", buildPartialQuery(), nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}

func TestNodeThatMissedARevocationRefusesTheToken(t *testing.T) {
	f, stale, token := startNodeThatMissedARevocation(t)
	for _, path := range unconfirmedPaths {
		f.requireRefusal(f.callEndpoint(stale.Node, token, http.MethodGet, path, nil, nil),
			http.StatusServiceUnavailable, client.CodeUnavailable)
	}
	// The operator needs the status of exactly such a node.
	f.requireNoError(f.callEndpoint(stale.Node, f.AnalystToken, http.MethodGet, "/v1/status", nil, nil))
}

func TestNodeThatMissedTheSharedTokensRevocationListsNoStores(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stale := f.restartWithoutRevocation(chain.SharedTokenName)
	f.requireRefusal(f.callEndpoint(stale.Node, f.AnalystToken, http.MethodGet, "/v1/stores", nil, nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}
