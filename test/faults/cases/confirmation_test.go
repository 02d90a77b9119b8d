package cases

import (
	"net/http"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
)

// The spare and one replica are no half of the members, although they answer each other.
func TestCutOffSpareAcceptsNoToken(t *testing.T) {
	f := newFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1})
	f.requireNoError(f.StartAggregators(f.ctx))
	token := f.addToken("sam")
	f.Aggregators[0].Kill()
	f.Aggregators[1].Kill()
	f.requireRefusal(f.callEndpoint(f.Aggregators[3].Node, token, http.MethodPost, "/v1/query", buildPartialQuery(), nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}

// A client fails over after 503, and not after 401.
func TestNodeWithoutAMajorityRejectsNoUnknownToken(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stale := f.restartWithoutRevocation(chain.SharedTokenName)
	f.requireRefusal(f.callEndpoint(stale.Node, "added-meanwhile", http.MethodPost, "/v1/query", buildQuery(), nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}

func TestNodeThatMissedTheSharedTokensRevocationShowsItNoStatus(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stale := f.restartWithoutRevocation(chain.SharedTokenName)
	f.requireRefusal(f.callEndpoint(stale.Node, f.AnalystToken, http.MethodGet, "/v1/status", nil, nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}

func TestSpareWithoutHalfOfTheMembersIsNotReady(t *testing.T) {
	f := newFixture(t, fixtureOptions{aggregatorCount: 3, spareCount: 1})
	f.requireNoError(f.StartAggregators(f.ctx))
	spare := f.Aggregators[3]
	f.Aggregators[0].Kill()
	f.Aggregators[1].Kill()
	f.requireUnready(spare.Node)
	f.requireRefusal(f.callEndpoint(spare.Node, f.AnalystToken, http.MethodGet, "/v1/catalog", nil, nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}
