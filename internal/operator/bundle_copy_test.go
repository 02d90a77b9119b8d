package operator

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/pki"
)

// A copy of the output directory's bundle replaces the store's own certificate.
func TestRenewKeepsTheBundleOfASelfRenewingStoreValid(t *testing.T) {
	p := startProcesses(t)
	original := p.Gateways[0].BundleDirectory
	p.enrolGateway(p.Gateways[0], p.runClusterCommand("invite", "S0"))
	p.waitForHealth("S0", hasRenewed)
	p.runProcedure(func(o *Operator) error {
		return o.directory.ReissueBundles([]pki.Node{{ID: "S0"}}, time.Now().AddDate(-3, 0, 0))
	})
	expectOutput(t, p.runClusterCommand("renew"), "no certificate expires")
	bundle, err := bundle.Load(original)
	requireNoError(t, err)
	if expiry := bundle.GetCertificateExpiry(); expiry.Before(time.Now()) {
		t.Errorf("the output directory's certificate expired on %s", expiry)
	}
	requireNoError(t, p.sellBatch())
}
