package operator

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// startEnrolledPair gives S0 two machines, with copies of a bundle that agg-0 has issued.
func startEnrolledPair(t *testing.T) (*processFixture, [2]*localcluster.Machine) {
	p := startProcesses(t)
	first, today := p.Gateways[0], time.Now().UTC().Format(time.DateOnly)
	p.Chain.Stores[0].Lanes = []chainfile.FileLane{{ID: "a", From: today}, {ID: "b", From: today}}
	requireNoError(t, p.ApplyChain(p.ctx))
	for _, aggregator := range p.Aggregators[1:] {
		path := filepath.Join(aggregator.BundleDirectory, bundle.IssuerFile)
		requireNoError(t, os.Rename(path, path+".hidden"))
	}
	p.enrolGateway(first, p.runClusterCommand("invite", "S0"))
	for _, aggregator := range p.Aggregators[1:] {
		path := filepath.Join(aggregator.BundleDirectory, bundle.IssuerFile)
		requireNoError(t, os.Rename(path+".hidden", path))
	}
	first.Kill()
	pair, err := p.AddPair(first, false)
	requireNoError(t, err)
	second := pair.Machines[1]
	second.Gateway.BundleDirectory = t.TempDir()
	second.Relay.BundleDirectory = second.Gateway.BundleDirectory
	requireNoError(t, os.CopyFS(second.Gateway.BundleDirectory, os.DirFS(first.BundleDirectory)))
	requireNoError(t, pair.Start(p.ctx))
	requireNoError(t, pair.WaitUntilMirrored(p.ctx))
	return p, pair.Machines
}

func TestBothMachinesOfAPairOutliveTheirIssuer(t *testing.T) {
	p, machines := startEnrolledPair(t)
	p.runClusterCommand("revoke", "--aggregator", "agg-0")
	p.Aggregators[0].Kill()
	for index, machine := range machines {
		requireNoError(t, localcluster.WaitUntil(p.ctx, func() error {
			loaded, err := bundle.Load(machine.Gateway.BundleDirectory)
			if err == nil && loaded.GetIdentity().IssuerID == "agg-0" {
				err = fmt.Errorf("machine %d has a certificate from the revoked issuer", index)
			}
			return err
		}))
	}
}

// The test runs the cluster command that the manual's procedure has, if any.
func TestProcedureForALostPairedMachineRevokesIt(t *testing.T) {
	page, err := os.ReadFile("../../docs/integrators/relay.md")
	requireNoError(t, err)
	_, procedure, _ := strings.Cut(string(page), "## Replace a machine")
	procedure, _, _ = strings.Cut(procedure, "\n## ")
	p, machines := startEnrolledPair(t)
	survivor, lost := machines[0], machines[1]
	lost.Kill(true)
	for _, command := range regexp.MustCompile(`storesum cluster ([a-z-]+) S0002`).FindAllStringSubmatch(procedure, -1) {
		token := regexp.MustCompile(`storesum-enrol\.\S+`).FindString(p.runClusterCommand(command[1], "S0"))
		_, err := p.runCommand("enrol", "--bundle", survivor.Gateway.BundleDirectory, token)
		requireNoError(t, err)
	}
	survivor.Kill(false)
	requireNoError(t, survivor.Start(p.ctx))
	p.waitForHealth("S0", func(health client.StoreHealth) bool { return health.IsConnected })

	survivor.Kill(false) // The lost machine then tries to take over, which needs the aggregators.
	requireNoError(t, lost.Start(p.ctx))
	requireNoError(t, localcluster.WaitUntil(p.ctx, func() error {
		var state struct{ Role, Reason string }
		if err := lost.Gateway.Client.Call(p.ctx, http.MethodGet, "/v1/role", nil, &state); err != nil {
			return err
		}
		if state.Role != "standby" {
			t.Fatalf("the lost machine has role=%q, expected standby", state.Role)
		}
		if !strings.Contains(state.Reason, "revoked") {
			return errors.New("the lost machine has no answer from an aggregator: " + state.Reason)
		}
		return nil
	}))
}
