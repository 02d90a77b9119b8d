package cases

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
)

// addToken returns a new analyst token with name.
func (f *fixture) addToken(name string) string {
	fields := strings.Fields(f.runClusterCommand("add-token", name))
	return fields[len(fields)-1]
}

func TestInstalledBundlesKeepRevocationsThroughTheLossOfAllDataDirectories(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.requireNoError(f.StartAggregators(f.ctx))
	revokedToken, validToken := f.addToken("ann"), f.addToken("sam")
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	revoked := f.loadBundle(f.stores[0].BundleDirectory)
	f.runClusterCommand("revoke-token", "ann")
	f.runClusterCommand("revoke-token", chain.SharedTokenName)
	f.runClusterCommand("revoke", "--store", revoked.ID)

	for range 2 { // A start with the old catalog must not erase them.
		for _, aggregator := range f.Aggregators {
			f.requireNoError(aggregator.Wipe())
		}
		f.requireNoError(f.StartAggregators(f.ctx))
		for _, aggregator := range f.Aggregators {
			callCatalog := func(token string) error {
				return f.callEndpoint(aggregator.Node, token, http.MethodGet, "/v1/catalog", nil, nil)
			}
			f.waitUntil(func() error { return callCatalog(validToken) })
			f.requireRefusal(callCatalog(revokedToken), http.StatusUnauthorized, client.CodeUnauthorized)
			f.requireRefusal(callCatalog(f.AnalystToken), http.StatusUnauthorized, client.CodeUnauthorized)
			f.requireRevoked(revoked, aggregator)
		}
	}
}

func TestStatusListsTheStoresWithoutAMajority(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	f.requireNoError(f.Aggregators[0].Start())
	f.requireUnready(f.Aggregators[0].Node)
	output, _ := f.tryCommand("status", "--chain-dir", f.BundleDirectory, "--stores")
	if !strings.Contains(output, f.stores[1].ID) || strings.Contains(output, "cannot list") {
		t.Errorf("status lists no stores:\n%s", output)
	}
}

// A sole replica that has heard of a revision before it gets the catalog cannot judge a token until then.
func TestSoleReplicaAnswersANamedTokenDuringRevisions(t *testing.T) {
	f := newFixture(t, fixtureOptions{replicationFactor: 1})
	f.requireNoError(f.StartAggregators(f.ctx))
	token := f.addToken("ann")
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var callers errgroup.Group
	for _, aggregator := range f.Aggregators {
		callStatus := func() error { return f.callEndpoint(aggregator.Node, token, http.MethodGet, "/v1/status", nil, nil) }
		f.waitUntil(callStatus)
		callers.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = callStatus()
			}
			return err
		})
	}
	first := f.Aggregators[0]
	bundle := f.loadBundle(first.BundleDirectory)
	catalog := bundle.Catalog
	catalog.Revision++
	f.addToken("sam") // Only one node gets it from the operator.
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error {
			var status struct {
				Revision uint64 `json:"chain_revision"`
			}
			err := f.callEndpoint(aggregator.Node, bundle.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
			if err == nil && status.Revision != catalog.Revision {
				return fmt.Errorf("%s has revision %d, expected %d", aggregator.ID, status.Revision, catalog.Revision)
			}
			return err
		})
	}
	cancel()
	f.requireNoError(callers.Wait())
}

func TestNodeThatWasDownLearnsRevocationsAfterTheLossOfAllDataDirectories(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	for _, aggregator := range f.Aggregators {
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	revoked := f.loadBundle(f.stores[0].BundleDirectory)
	f.Aggregators[2].Kill()
	f.runClusterCommand("revoke-token", chain.SharedTokenName)
	f.runClusterCommand("revoke", "--store", revoked.ID)
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	for _, aggregator := range f.Aggregators {
		f.requireRefusal(f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodPost, "/v1/query", buildQuery(), nil),
			http.StatusUnauthorized, client.CodeUnauthorized)
		f.requireRevoked(revoked, aggregator)
	}
}
