package cases

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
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
	// These two learn of it without the operator token, which they must not send to the revoked node.
	f.requireCommandFailure("verification failed", "verify", "--wait", "0", "--chain-dir", directories["verify"])
	query := exec.CommandContext(f.ctx, clustertest.GetBinary(t), "query", "--range", "today", "--chain-dir",
		directories["query"])
	if output, err := query.CombinedOutput(); err != nil || strings.Contains(string(output), "storesum: warning") {
		t.Errorf("query: error %v, expected no error and no warning\n%s", err, output)
	}
	for _, directory := range directories {
		f.requireCommandFailure("is revoked", "status", "--chain-dir", directory, "--aggregator", url)
	}
	if count := tokenCount.Load(); count > 0 {
		t.Errorf("the revoked aggregator has received %d tokens", count)
	}
}
