package cases

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
)

// startTokenCounter serves HTTPS with the certificate of a bundle, and counts the requests that carry a token.
func (f *fixture) startTokenCounter(bundleDirectory string) (url string, tokenCount *atomic.Int64) {
	tokenCount = &atomic.Int64{}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "" {
			tokenCount.Add(1)
		}
		writer.WriteHeader(http.StatusForbidden)
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	bundle := f.loadBundle(f.copyDirectory(bundleDirectory))
	config := &tls.Config{GetCertificate: bundle.BuildSyncServerTLS().GetCertificate}
	server.Listener = tls.NewListener(server.Listener, config)
	server.Start()
	f.t.Cleanup(server.Close)
	return "https://" + server.Listener.Addr().String(), tokenCount
}

func TestNoClientSendsATokenToAnotherRoleOrARevokedNode(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	s, revoked := f.stores[0], f.Aggregators[2]
	storeURL, storeCount := f.startTokenCounter(s.BundleDirectory)
	aggregatorURL, aggregatorCount := f.startTokenCounter(revoked.BundleDirectory)
	requireAggregatorCommandsFail := func(url, message string) {
		for _, command := range []string{
			"backup --wait 0 --to " + t.TempDir(), "query --from 2027-01-01", "export --from 2027-01-01",
			"status", "verify --wait 0",
		} {
			f.requireCommandFailure(message,
				append(strings.Fields(command), "--chain-dir", f.BundleDirectory, "--aggregator", url)...)
		}
	}
	requireAggregatorCommandsFail(storeURL, "the server is store")
	f.requireCommandFailure("the server is aggregator",
		"settle", "--bundle", s.BundleDirectory, "--gateway", aggregatorURL)

	// A program passes only the roots.
	roots, err := bundle.ReadRoots(filepath.Join(f.BundleDirectory, bundle.AuthorityFile))
	f.requireNoError(err)
	trustChain := client.WithTLS(&tls.Config{RootCAs: roots})
	analyst := client.NewAnalyst([]string{storeURL}, f.AnalystToken, trustChain)
	defer analyst.Close()
	_, queryError := analyst.Query(f.ctx, &client.Query{Range: "today"})
	_, statusError := client.NewGateway(aggregatorURL, s.POSToken, trustChain).GetStatus(f.ctx)
	for _, err := range []error{queryError, statusError} {
		if err == nil || !strings.Contains(err.Error(), "expected the role") {
			t.Errorf("the Go client got %v, expected a refusal of the server's role", err)
		}
	}

	f.runClusterCommand("revoke", "--aggregator", revoked.ID, "--store", s.ID)
	requireAggregatorCommandsFail(aggregatorURL, "is revoked")
	f.requireCommandFailure("is revoked", "settle", "--chain-dir", f.BundleDirectory, "--gateway", s.ID+"="+storeURL)
	if count := storeCount.Load() + aggregatorCount.Load(); count > 0 {
		t.Errorf("the servers received %d tokens", count)
	}

	validURL, validCount := f.startTokenCounter(f.Aggregators[0].BundleDirectory)
	requireAggregatorCommandsFail(validURL, "unexpected response")
	if validCount.Load() == 0 {
		t.Error("a server with a valid aggregator certificate received no token")
	}
}

func TestRestoreKeepsRevocationsThatFollowTheBackup(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	backups, revoked, first := newBackupDirectory(f), f.stores[0], f.Aggregators[0]
	f.sellAndSync(2)
	tokenFields := strings.Fields(f.runClusterCommand("add-token", "ann"))
	token := tokenFields[len(tokenFields)-1]
	f.requireNoError(f.callEndpoint(first.Node, token, http.MethodGet, "/v1/catalog", nil, nil))
	backups.createBackup()
	for _, aggregator := range f.Aggregators { // An installed bundle gets no later revision.
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	f.runClusterCommand("revoke-token", "ann")
	f.runClusterCommand("revoke", "--store", revoked.ID)

	f.requireCommandFailure("set --catalog",
		"restore", "--from", backups.path, "--bundle", first.BundleDirectory, "--data-dir", t.TempDir())
	f.requireCommandFailure("set --catalog to the newest catalog.json",
		"restore", "--from", backups.path, "--bundle", first.BundleDirectory, "--data-dir", t.TempDir(), "--skip-recover")
	backups.restoreAggregators(f.Aggregators...)
	for _, aggregator := range f.Aggregators {
		f.requireRefusal(f.callEndpoint(aggregator.Node, token, http.MethodGet, "/v1/catalog", nil, nil),
			http.StatusUnauthorized, client.CodeUnauthorized)
		f.requireRevoked(f.loadBundle(revoked.BundleDirectory), aggregator)
	}
	f.stores[1].sellDays(1)
	f.stores[1].waitUntilAcked()
	backups.acceptLoss(-1, revoked)
	f.runCommand("verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path)

	// Without the output directory, the catalog that each aggregator has kept in its bundle has the revocations.
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
		f.runCommand(append(backups.buildRestoreArguments(aggregator, aggregator.DataDirectory),
			"--skip-recover", "--catalog", filepath.Join(aggregator.BundleDirectory, catalogfile.FileName))...)
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireRevoked(f.loadBundle(revoked.BundleDirectory), first)
	backups.createBackup()
	f.requireCommandFailure("does not descend from", append(backups.buildRestoreArguments(first, t.TempDir()),
		"--catalog", backups.listFiles("*/" + catalogfile.FileName)[0])...)
}

func TestEmptyAggregatorsWithOldBundlesShowNoCellsToARevokedToken(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	tokenFields := strings.Fields(f.runClusterCommand("add-token", "ann"))
	token := tokenFields[len(tokenFields)-1]
	for _, aggregator := range f.Aggregators { // An installed bundle gets no later revision.
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	f.runClusterCommand("revoke-token", "ann")
	revision := f.loadBundle(f.Aggregators[0].BundleDirectory).Catalog.Revision + 1
	f.sellAndSync(2)
	for _, s := range f.stores {
		s.waitForStatus("the revocation", func(status gatewayStatus) bool { return status.ChainRevision == revision })
	}

	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.requireNoError(f.StartAggregators(f.ctx))
	for _, s := range f.stores {
		s.recordHours(1)
		s.waitUntilAcked()
	}
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error {
			err := f.callEndpoint(aggregator.Node, token, http.MethodPost, "/v1/query", buildQuery(), nil)
			if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == client.CodeUnavailable {
				return err // This node has not adopted the gateways' header yet.
			}
			f.requireRefusal(err, http.StatusUnauthorized, client.CodeUnauthorized)
			return nil
		})
	}
	output, _ := f.tryCommand("status", "--chain-dir", f.BundleDirectory)
	if !strings.Contains(output, "cluster recover") {
		t.Errorf("status does not advise cluster recover:\n%s", output)
	}

	f.applyChain()
	f.requireOracleTotals()
	for _, aggregator := range f.Aggregators {
		f.requireRefusal(f.callEndpoint(aggregator.Node, token, http.MethodGet, "/v1/catalog", nil, nil),
			http.StatusUnauthorized, client.CodeUnauthorized)
	}
}
