package cases

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
)

func TestReplacementGatewayRefusesTheLostAdminToken(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	s := f.stores[0]
	lostToken, err := bundle.ReadToken(filepath.Join(s.BundleDirectory, bundle.AdminTokenFile))
	f.requireNoError(err)
	s.Kill()
	f.runClusterCommand("replace-gateway", s.ID)
	f.requireNoError(s.Restart(f.ctx))
	thief, till := client.NewGateway(s.HTTPAddress, lostToken), client.NewGateway(s.HTTPAddress, s.POSToken)
	defer thief.Close()
	defer till.Close()
	_, err = thief.GetStatus(f.ctx)
	f.requireRefusal(err, http.StatusUnauthorized, client.CodeUnauthorized)
	f.requireNoError(till.Call(f.ctx, http.MethodGet, "/v1/role", nil, nil))
}

func TestSecondOutputDirectoryLearnsOfARevocation(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	f.sellAndSync(1)
	revoked, directories := f.Aggregators[2], map[string]string{}
	for _, command := range []string{"status", "verify", "query"} {
		directories[command] = f.copyDirectory(f.BundleDirectory)
	}
	url, tokenCount := f.startTokenCounter(revoked.BundleDirectory)
	f.runClusterCommand("revoke", "--aggregator", revoked.ID)
	revoked.Kill()
	f.requireCommandFailure("unhealthy", "status", "--chain-dir", directories["status"])
	f.requireCommandFailure("verification failed", "verify", "--wait", "0", "--chain-dir", directories["verify"])
	f.runCommand("query", "--range", "today", "--chain-dir", directories["query"])
	for _, directory := range directories {
		f.requireCommandFailure("is revoked", "status", "--chain-dir", directory, "--aggregator", url)
	}
	if count := tokenCount.Load(); count > 0 {
		t.Errorf("the revoked aggregator has received %d tokens", count)
	}
}
