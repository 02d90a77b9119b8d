package cases

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/signed"
)

func (f *fixture) readBundleUpdate(path string) *signed.Update {
	return f.loadBundle(filepath.Join(f.BundleDirectory, path)).Snapshot.BuildUpdate(nil)
}

func (f *fixture) offerUpdate(update *signed.Update) {
	f.t.Helper()
	first := f.Aggregators[0]
	token := f.loadBundle(first.BundleDirectory).OperatorToken
	f.requireNoError(f.callEndpoint(first.Node, token, http.MethodPost, catalogapi.OfferPath, update.Encode(), nil))
}

func TestStoreWithoutAnEntryIsUnavailableInEveryRegion(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.requireNoError(f.StartAggregators(f.ctx))
	fields := strings.Fields(f.runClusterCommand("add-token", "ann", "--region", "south"))
	f.startOnEmptyDisksWithOldBundles(func() { f.applyStoreAddition(formatDate(0)) })
	requireUnavailable := func(expected ...string) {
		t.Helper()
		query := client.Query{From: formatDate(0), To: formatDate(0), AllowPartial: true}
		query.Filter.Region = []string{"south"}
		for _, token := range []string{f.AnalystToken, fields[len(fields)-1]} {
			var result struct {
				Coverage struct{ Unavailable []string }
			}
			f.waitUntil(func() error {
				return f.callEndpoint(f.Aggregators[1].Node, token, http.MethodPost, "/v1/query", query, &result)
			})
			if !slices.Equal(result.Coverage.Unavailable, expected) {
				t.Fatalf("got the unavailable stores %v, expected %v", result.Coverage.Unavailable, expected)
			}
		}
	}

	// The lost edit has issued a certificate, which is in the central sections.
	update := f.readBundleUpdate("aggregators/" + f.Aggregators[0].ID)
	central := update.Central
	update.Central, update.Entries = nil, nil
	f.offerUpdate(update)
	for _, aggregator := range f.Aggregators {
		f.requireRefusal(f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodPost, "/v1/query", buildQuery(), nil),
			http.StatusServiceUnavailable, client.CodeUnavailable)
	}
	update.Central = central
	f.offerUpdate(update)
	requireUnavailable(chain.FormatPlaceholderID(2))
	f.offerUpdate(f.readBundleUpdate("stores/S9"))
	requireUnavailable()
}
