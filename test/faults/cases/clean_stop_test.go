package cases

import (
	"net/http"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// restartBesideDeadMembers ends and starts one member, after two others have died. It returns the result of a
// request that needs a confirmed catalog, at a member that has run throughout.
func restartBesideDeadMembers(
	t *testing.T, options fixtureOptions, endProcess func(*fixture, *localcluster.Aggregator),
) (*fixture, func() error) {
	f := startFixture(t, options)
	f.sellAndSync(2)
	f.Aggregators[0].Kill()
	f.Aggregators[1].Kill()
	time.Sleep(4 * time.Second) // Longer than the exclusion timeouts.
	endProcess(f, f.Aggregators[2])
	f.requireNoError(f.Aggregators[2].Start())
	return f, func() error {
		return f.callEndpoint(f.Aggregators[3].Node, f.AnalystToken, http.MethodGet, "/v1/catalog", nil, nil)
	}
}

func TestCatalogIsConfirmedAfterACleanStopBesideDeadMembers(t *testing.T) {
	options := fixtureOptions{aggregatorCount: 5, replicationFactor: 5}
	f, requestCatalog := restartBesideDeadMembers(t, options, func(f *fixture, a *localcluster.Aggregator) {
		f.requireNoError(a.Stop())
	})
	f.waitUntil(requestCatalog)
	f.addToken("ann")
}

func TestCatalogIsConfirmedAfterACrashBesideDeadMembers(t *testing.T) {
	f, requestCatalog := restartBesideDeadMembers(t, fixtureOptions{aggregatorCount: 5, replicationFactor: 3}, killProcess)
	f.waitUntil(requestCatalog)
	f.addToken("ann")
}

// See journal/bugs/restart-beside-a-lost-site-stops-queries.md.
func TestCatalogIsConfirmedAfterACrashBesideHalfOfTheMembers(t *testing.T) {
	if knownbug.ExpectFailure(t, "reaches no majority") {
		return
	}
	f, requestCatalog := restartBesideDeadMembers(t, fixtureOptions{aggregatorCount: 4}, killProcess)
	time.Sleep(5 * time.Second)
	f.requireNoError(requestCatalog())
}

func killProcess(_ *fixture, a *localcluster.Aggregator) { a.Kill() }
