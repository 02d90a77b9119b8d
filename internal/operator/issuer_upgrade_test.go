package operator

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The previous release's issuers last as long as the root.
func TestIssuersOfThePreviousReleaseWorkUntilRenewed(t *testing.T) {
	p := startProcessesOf(t, filepath.Join(clustertest.BuildRelease(t, clustertest.PreviousCommit), "storesum"))
	previous, upgraded := p.Aggregators[0], p.Aggregators[1]
	upgraded.Binary = clustertest.GetBinary(t)
	requireNoError(t, upgraded.Restart(p.ctx))
	readIssuerYears := func() int {
		path := filepath.Join(previous.BundleDirectory, pki.IssuerFile)
		issuer, err := tls.LoadX509KeyPair(path, path)
		requireNoError(t, err)
		return int(time.Until(issuer.Leaf.NotAfter).Hours()/24+1) / 365
	}
	enrolStore := func(index int) {
		gateway := p.Gateways[index]
		p.enrolGateway(gateway, p.runClusterCommand("invite", gateway.ID))
	}
	if years := readIssuerYears(); years != 30 {
		t.Fatalf("the previous release's issuer lasts %d years, expected 30", years)
	}
	enrolStore(0)

	for _, aggregator := range p.Aggregators {
		expectOutput(t, p.runClusterCommand("renew", "--aggregator", aggregator.ID), pki.CertificateFile, pki.IssuerFile)
	}
	if years := readIssuerYears(); years != 3 {
		t.Errorf("the renewed issuer lasts %d years, expected 3", years)
	}
	upgraded.Kill() // The previous release must issue with a new issuer.
	enrolStore(1)
	requireNoError(t, upgraded.Restart(p.ctx))
	requireNoError(t, p.Gateways[0].Restart(p.ctx))
	requireNoError(t, p.sellBatch())
	p.expectSales(client.Filter{}, 4*1200)
	p.waitForHealth("S0", hasRenewed)
	p.waitForHealth("S1", hasRenewed)
}
