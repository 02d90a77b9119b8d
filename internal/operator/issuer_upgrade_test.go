package operator

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The second release's issuers last as long as the root.
func TestIssuersOfTheSecondReleaseWorkUntilRenewed(t *testing.T) {
	p := startProcessesOf(t, filepath.Join(clustertest.BuildRelease(t, clustertest.SecondCommit), "storesum"))
	for _, node := range p.ListNodes() {
		node.Kill()
		node.Binary = clustertest.GetBinary(t)
	}
	requireNoError(t, p.Start(p.ctx))
	readIssuerYears := func() int {
		path := filepath.Join(p.Aggregators[0].BundleDirectory, bundle.IssuerFile)
		issuer, err := tls.LoadX509KeyPair(path, path)
		requireNoError(t, err)
		return int(time.Until(issuer.Leaf.NotAfter).Hours()/24+1) / 365
	}
	enrolStore := func(index int) {
		gateway := p.Gateways[index]
		p.enrolGateway(gateway, p.runClusterCommand("invite", gateway.ID))
	}
	if years := readIssuerYears(); years != 30 {
		t.Fatalf("the second release's issuer lasts %d years, expected 30", years)
	}
	enrolStore(0)

	for _, aggregator := range p.Aggregators {
		expectOutput(
			t,
			p.runClusterCommand("renew", "--aggregator", aggregator.ID),
			bundle.CertificateFile,
			bundle.IssuerFile,
		)
	}
	if years := readIssuerYears(); years != 3 {
		t.Errorf("the renewed issuer lasts %d years, expected 3", years)
	}
	enrolStore(1)
	requireNoError(t, p.Gateways[0].Restart(p.ctx))
	requireNoError(t, p.sellBatch())
	p.expectSales(client.Filter{}, 4*1200)
	p.waitForHealth("S0", hasRenewed)
	p.waitForHealth("S1", hasRenewed)
}
