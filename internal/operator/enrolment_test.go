package operator

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

// enrolGateway restarts gateway on a bundle that it has enrolled for with token.
func (p *processFixture) enrolGateway(gateway *localcluster.Gateway, token string) {
	p.t.Helper()
	gateway.BundleDirectory = filepath.Join(p.t.TempDir(), "bundle")
	_, err := p.runCommand("enrol", "--bundle", gateway.BundleDirectory, token)
	requireNoError(p.t, err)
	requireNoError(p.t, gateway.Restart(p.ctx))
}

func (p *processFixture) enrolElsewhere(token string) error {
	_, err := p.runCommand("enrol", "--bundle", p.t.TempDir(), token)
	return err
}

func hasRenewed(health client.StoreHealth) bool {
	return health.IsConnected && health.Certificate.Issuer != "" && len(health.Problems) == 0
}

func TestTokenEnrolsOneGateway(t *testing.T) {
	p := startProcesses(t)
	token, directory := p.runClusterCommand("invite", "S0"), t.TempDir()

	enrolment, err := bundle.ParseEnrolment(token)
	requireNoError(t, err)
	first := p.Aggregators[0]
	connection, err := transport.NewGatewayClient(first.SyncAddress, enrolment.BuildSyncClientTLS(first.ID), nil)
	requireNoError(t, err)
	defer connection.Close()
	stream, err := wire.NewSyncClient(connection).Connect(p.ctx)
	requireNoError(t, err)
	_, err = stream.Recv()
	expectError(t, err, "an enrolment token cannot sync")

	p.Aggregators[1].Kill()
	p.Aggregators[2].Kill()
	_, err = p.runCommand("enrol", "--bundle", directory, token)
	expectError(t, err, "1 of 3 recorded the token")
	requireNoError(t, p.Aggregators[1].Start())
	requireNoError(t, localcluster.WaitUntil(p.ctx, func() error {
		_, err := p.runCommand("enrol", "--bundle", directory, token)
		return err
	}))

	// Now agg-0 has lost the binding and agg-2 never had it, so only a minority has it.
	requireNoError(t, first.Wipe())
	requireNoError(t, p.StartAggregators(p.ctx))
	p.waitForHealth("S0", func(client.StoreHealth) bool { return true })
	expectError(t, p.enrolElsewhere(token), "already used")

	if bundle, err := bundle.Load(directory); err != nil || bundle.Snapshot == nil {
		t.Fatalf("the enrolled bundle has no signed catalog: %v", err)
	}
	p.Gateways[0].BundleDirectory = directory
	requireNoError(t, p.Gateways[0].Restart(p.ctx))
	requireNoError(t, p.sellBatch())
	p.expectSales(client.Filter{}, 4*1200)
}

func TestConcurrentEnrolmentsAdmitAtMostOne(t *testing.T) {
	p := startProcesses(t)
	tokens := strings.Split(strings.TrimSpace(p.runClusterCommand("invite", "--all")), "\n")
	if len(tokens) != len(p.Gateways) {
		t.Fatalf("%d tokens for %d stores", len(tokens), len(p.Gateways))
	}
	for _, token := range tokens {
		var successCount atomic.Int32
		var group sync.WaitGroup
		for range 6 {
			group.Go(func() {
				if err := p.enrolElsewhere(token); err == nil {
					successCount.Add(1)
				} else if !strings.Contains(err.Error(), "already used") {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if successCount.Load() > 1 {
			t.Errorf("one token enrolled %d gateways", successCount.Load())
		}
	}
}

func TestReplacementRevokesEnrolledAndRenewedCertificates(t *testing.T) {
	p := startProcesses(t)
	gateway, unusedToken := p.Gateways[0], p.runClusterCommand("invite", "S0")
	issuedPath := filepath.Join(p.BundleDirectory, "authority", "issued.json")
	backup, err := os.ReadFile(issuedPath)
	requireNoError(t, err)
	p.enrolGateway(gateway, p.runClusterCommand("invite", "S0"))
	requireNoError(t, os.WriteFile(issuedPath, backup, 0o600)) // Only the aggregators now know that token.
	requireNoError(t, p.sellBatch())

	p.Chain.Stores[0].GatewayHosts = []string{"gateway.s0.example"}
	expectOutput(t, p.runClusterCommand("apply", "--chain", p.writeChainFile()), issuerChanged, hostsChanged)
	p.waitForLog(gateway, "certificate renewed")
	requireNoError(t, gateway.Restart(p.ctx))
	p.waitForHealth("S0", hasRenewed)

	_, token, _ := strings.Cut(p.runClusterCommand("replace-gateway", "S0"), "enrol --bundle BUNDLE ")
	p.waitForHealth("S0", func(health client.StoreHealth) bool {
		return slices.Equal(health.Problems, []string{client.ProblemDisconnected, client.ProblemRevoked})
	})
	p.waitForLog(gateway, "certificate or enrolment token is revoked")
	expectError(t, p.enrolElsewhere(unusedToken), "revoked")

	requireNoError(t, gateway.Wipe())
	p.enrolGateway(gateway, strings.Fields(token)[0])
	p.waitForHealth("S0", func(health client.StoreHealth) bool { return health.IsConnected })
	p.expectSales(client.Filter{}, 4*1200)
}

func (p *processFixture) waitForLog(gateway *localcluster.Gateway, text string) {
	p.t.Helper()
	requireNoError(p.t, localcluster.WaitUntil(p.ctx, func() error {
		if !strings.Contains(gateway.ReadLogTail(), text) {
			return fmt.Errorf("the log of %s lacks %q", gateway.ID, text)
		}
		return nil
	}))
}

func TestStoreThatWasOfflineRenewsAndReportsFailures(t *testing.T) {
	p := startProcesses(t)
	gateway := p.Gateways[0]
	gateway.Kill()
	p.runProcedure(func(o *Operator) error {
		return o.directory.ReissueBundles([]pki.Node{{ID: "S0"}}, time.Now().AddDate(0, 0, 7-2*365))
	})
	original := os.DirFS(gateway.BundleDirectory)
	gateway.BundleDirectory = t.TempDir()
	requireNoError(t, os.CopyFS(gateway.BundleDirectory, original))
	for _, aggregator := range p.Aggregators {
		requireNoError(t, os.Remove(filepath.Join(aggregator.BundleDirectory, bundle.IssuerFile)))
	}
	requireNoError(t, gateway.Restart(p.ctx))
	health := p.waitForHealth("S0", func(health client.StoreHealth) bool {
		return strings.Contains(health.Certificate.RenewalError, "has no issuer")
	})
	response, err := http.Get("http://" + p.Aggregators[0].HTTPAddress + "/metrics")
	requireNoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	expectOutput(t, string(metrics),
		fmt.Sprintf("earliest_expiry_timestamp_seconds %g\n", float64(health.Certificate.Expiry.Unix())))
	output, err := p.runCommand("status", "--chain-dir", p.BundleDirectory)
	requireNoError(t, err)
	expectOutput(t, output, "certificate (1)", "S0 cannot renew its certificate")

	requireNoError(t, p.RunInit(p.ctx))
	p.waitForHealth("S0", hasRenewed)
	expectOutput(t, p.runClusterCommand("renew"), "no certificate expires")
	requireNoError(t, p.sellBatch())
}

func TestStoreOutlivesItsIssuer(t *testing.T) {
	p := startProcesses(t)
	gateway := p.Gateways[0]
	for _, aggregator := range p.Aggregators[1:] {
		requireNoError(t, os.Remove(filepath.Join(aggregator.BundleDirectory, bundle.IssuerFile)))
	}
	p.enrolGateway(gateway, p.runClusterCommand("invite", "S0"))
	p.waitForHealth("S0", func(health client.StoreHealth) bool { return health.Certificate.Issuer == "agg-0" })
	gateway.Kill()

	lost := p.unlistAggregator()
	requireNoError(t, lost.Wipe())
	p.startAggregators("new-0")
	p.runProcedure(func(o *Operator) error { return o.ReplaceAggregator(p.ctx, p.ChainPath, lost.ID, "new-0", true) })
	requireNoError(t, gateway.Restart(p.ctx))
	requireNoError(t, p.sellBatch())
	if issuer := p.waitForHealth("S0", hasRenewed).Certificate.Issuer; issuer == lost.ID {
		t.Errorf("the store syncs with a certificate from the revoked issuer %s", issuer)
	}
}
