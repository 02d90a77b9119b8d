package cases

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/bundle"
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
	f.requireNoError(f.callEndpoint(stale.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, nil))
}

func TestNodeThatMissedTheSharedTokensRevocationListsNoStores(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	stale := f.restartWithoutRevocation(chain.SharedTokenName)
	f.requireRefusal(f.callEndpoint(stale.Node, f.AnalystToken, http.MethodGet, "/v1/stores", nil, nil),
		http.StatusServiceUnavailable, client.CodeUnavailable)
}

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

func TestRevokedAggregatorRejoinsAfterRenewalWithoutRestart(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	renewed, peer := f.Aggregators[0], f.Aggregators[1]
	f.sellAndSync(1)
	f.runClusterCommand("revoke", "--aggregator", renewed.ID)
	f.waitForExclusion(f.Aggregators[1:], renewed.ID)
	f.runClusterCommand("renew", "--aggregator", renewed.ID)
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	f.requireNoError(localcluster.WaitUntil(ctx, func() error {
		var status aggregator.Status
		err := f.callEndpoint(peer.Node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
		if err == nil && !status.Peers[0].IsResponsive {
			err = fmt.Errorf("%s has no answer from %s", peer.ID, status.Peers[0].ID)
		}
		return err
	}))
	f.waitForExclusion(f.Aggregators[1:])
	peer.Kill()
	f.sellAndSync(1)
	f.requireOracleTotals()
}

// requireOperatorIsRemote calls the gateway of s through a TCP proxy, with the output directory's admin token.
func (f *fixture) requireOperatorIsRemote(s *store) {
	link := localcluster.NewLink()
	defer link.Close()
	address, err := link.AddProxy(s.HTTPAddress)
	f.requireNoError(err)
	token, err := bundle.ReadToken(filepath.Join(f.BundleDirectory, "stores", s.ID, bundle.AdminTokenFile))
	f.requireNoError(err)
	operator := client.NewGateway(address, token)
	defer operator.Close()
	_, err = operator.ListTransactions(f.ctx, []string{formatDate(0)})
	f.requireRefusal(err, http.StatusForbidden, client.CodeForbidden)
	_, err = operator.Settle(f.ctx)
	f.requireRefusal(err, http.StatusForbidden, client.CodeForbidden)
	_, err = operator.GetStatus(f.ctx)
	f.requireNoError(err)
}

func TestOperatorBehindATCPProxyListsNoReceipts(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	s := f.stores[0]
	s.Kill()
	// The gateway process, and not the fixture, must be the first to load the copy.
	bundlePath := f.copyDirectory(s.BundleDirectory)
	s.ExtraArguments = append(s.ExtraArguments, "--bundle", bundlePath)
	f.requireNoError(s.Restart(f.ctx))
	f.requireOperatorIsRemote(s)

	token, err := bundle.ReadToken(filepath.Join(bundlePath, bundle.AdminTokenFile))
	f.requireNoError(err)
	f.requireNoError(s.Wipe())
	f.requireNoError(s.Restart(f.ctx))
	_, err = client.NewGateway(s.HTTPAddress, token).ListTransactions(f.ctx, []string{formatDate(0)})
	f.requireNoError(err)
}

// Only the data directory then has the local token. See journal/bugs/access.md#tcp-proxy-makes-callers-local.
func TestOperatorBehindATCPProxyListsNoReceiptsOfAGatewayInTheOutputDirectory(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	f.requireOperatorIsRemote(f.stores[0])
}

// A bundle that was copied again has no suffix in its file, like one that the gateway cannot write.
func TestCommandsAtTheStoreStayLocalWithoutTheSuffixInTheBundle(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 1})
	s := f.stores[0]
	issuedToken, _, _ := strings.Cut(s.AdminToken, ".local-")
	s.BundleDirectory = f.copyDirectory(s.BundleDirectory)
	f.requireNoError(s.Restart(f.ctx))
	tokenPath := filepath.Join(s.BundleDirectory, bundle.AdminTokenFile)
	f.requireNoError(os.WriteFile(tokenPath, []byte(issuedToken+"\n"), 0o600))
	s.recordHours(1)

	_, err := client.NewGateway(s.HTTPAddress, issuedToken).Settle(f.ctx)
	f.requireRefusal(err, http.StatusForbidden, client.CodeForbidden)
	output := f.runCommand("settle", "--bundle", s.BundleDirectory, "--gateway", s.HTTPAddress)
	if !strings.Contains(output, "withheld 0") {
		t.Errorf("settle forced no release: %s", output)
	}

	f.requireNoError(s.Restart(f.ctx))
	token, err := bundle.ReadToken(tokenPath)
	f.requireNoError(err)
	_, err = client.NewGateway(s.HTTPAddress, token).ListTransactions(f.ctx, []string{formatDate(0)})
	f.requireNoError(err)
}
