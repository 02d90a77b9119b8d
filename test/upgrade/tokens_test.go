package upgrade

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The previous release ignores unknown fields of a token, so it must never run under a catalog that has one.
func TestPreviousReleaseNeverAcceptsALimitedToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, buildRelease(t, clustertest.FourthCommit), 3)
	addToken := func(limit ...string) (string, error) {
		arguments := append([]string{"cluster", "add-token", "manager", "--chain-dir", f.BundleDirectory}, limit...)
		output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), arguments...).Output()
		return strings.TrimSpace(string(output)), err
	}
	for _, aggregator := range f.Aggregators {
		if token, err := addToken("--store", f.Chain.Stores[0].ID); err == nil || token != "" {
			t.Fatalf("add-token gives %q and error %v before the upgrade of %s", token, err, aggregator.ID)
		}
		requireNoError(t, aggregator.Stop())
		aggregator.Binary = clustertest.GetBinary(t)
		requireNoError(t, aggregator.Start()) // It is not ready while it has only such peers.
	}
	for _, aggregator := range f.Aggregators {
		requireNoError(t, aggregator.WaitUntilReady(f.ctx))
	}
	token, err := addToken("--expires", "1h")
	requireNoError(t, err)
	downgraded := f.Aggregators[0]
	endpoint := client.NewEndpoint(downgraded.HTTPAddress, token)
	defer endpoint.Close()
	readCatalog := func() error { return endpoint.Call(t.Context(), http.MethodGet, "/v1/catalog", nil, nil) }
	requireNoError(t, localcluster.WaitUntil(t.Context(), readCatalog))

	downgraded.Binary = f.previous.binary
	if downgraded.Restart(t.Context()) == nil || readCatalog() == nil {
		t.Error("the previous release runs under a catalog with an expiring token")
	}
}
