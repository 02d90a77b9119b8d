//go:build linux

// Package packaging runs a chain from the artifacts of deploy/build.
package packaging

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/bundle"
)

const version = "1.2.3-rc.1"

// The pods cannot resolve these addresses, so they must reach each other through the chart's Services.
const chainText = `regions: [{id: north}]
departments: [{id: dairy}]
categories: [{id: milk, department: dairy}]
aggregators:
  - {id: agg-0, sync_address: "agg-0.example.com:7400", http_address: "agg-0.example.com:7500"}
  - {id: agg-1, sync_address: "agg-1.example.com:7400", http_address: "agg-1.example.com:7500"}
  - {id: agg-2, sync_address: "agg-2.example.com:7400", http_address: "agg-2.example.com:7500"}
stores:
  - {id: single, region: north, time_zone: UTC, gateway_hosts: [single.example.com]}
  - {id: pair, region: north, time_zone: UTC, gateway_hosts: [a.example.com, b.example.com],
     lanes: [{id: a, from: %[1]s}, {id: b, from: %[1]s}]}
`

type fixture struct {
	*testing.T
	network                    *network
	artifacts, outputDirectory string
	tlsConfig                  *tls.Config
}

func (f *fixture) getArtifactPath(format string) string {
	return filepath.Join(f.artifacts, strings.ReplaceAll(format, "ARCH", runtime.GOARCH))
}

func (f *fixture) readToken(path string) string {
	token, err := bundle.ReadToken(filepath.Join(f.outputDirectory, path))
	requireNoError(f.T, err)
	return token
}

func buildArtifacts(t *testing.T) *fixture {
	if testing.Short() {
		t.Skip("the artifacts are built without the race detector")
	}
	for _, program := range []string{"dpkg", "helm", "ip", "systemd-analyze", "umoci"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	f := &fixture{T: t, network: createNetwork(t), artifacts: t.TempDir(), outputDirectory: t.TempDir()}
	runProgram(t, "../../deploy/build", version, f.artifacts)
	chainPath := filepath.Join(t.TempDir(), "chain.yaml")
	requireNoError(t, os.WriteFile(chainPath, fmt.Appendf(nil, chainText, time.Now().UTC().Format(time.DateOnly)), 0o600))
	_, err := bundle.Init(chainPath, f.outputDirectory)
	requireNoError(t, err)
	roots, err := bundle.ReadRoots(filepath.Join(f.outputDirectory, bundle.AuthorityFile))
	requireNoError(t, err)
	f.tlsConfig = &tls.Config{RootCAs: roots}
	return f
}

func (f *fixture) startPods() (pods []*pod) {
	chart := f.getArtifactPath("storesum-" + version + ".tgz")
	values := "--set=image.repository=registry.example.com/storesum,signInSecret=provider"
	runProgram(f.T, "helm", "lint", "--strict", chart, values)
	resources, layout := renderChart(f.T, "chain", chart, values), f.TempDir()
	runProgram(f.T, "tar", "-xf", f.getArtifactPath("storesum-"+version+"-ARCH.oci.tar"), "-C", layout)
	secrets := map[string]map[string]string{"provider": {"client-secret": "secret"}}
	for _, id := range []string{"agg-0", "agg-1", "agg-2"} {
		archive := runProgram(f.T, "tar", "-cz", "-C", filepath.Join(f.outputDirectory, "aggregators"), id)
		secrets["chain-"+id] = map[string]string{"bundle.tgz": archive}
	}
	for _, statefulSet := range resources["StatefulSet"] {
		pods = append(pods, createPod(f.network.addHost(), statefulSet, layout+":"+version, secrets))
	}
	for _, p := range pods {
		p.writeFile("/etc/hosts", formatServiceHosts(f.T, resources["Service"], pods))
		p.startContainers()
	}
	for _, p := range pods {
		p.waitForProbes(f.tlsConfig)
	}
	_, err := bundle.ReadRoots(pods[0].getPath("/etc/ssl/certs/ca-certificates.crt"))
	requireNoError(f.T, err)
	return pods
}

// startStores returns the machines of both stores by their names.
func (f *fixture) startStores(pods []*pod) map[string]*host {
	machines, hosts := map[string]*host{}, ""
	for _, p := range pods {
		hosts += p.address + " " + p.id + ".example.com\n"
	}
	for name, storeID := range map[string]string{"single": "single", "a": "pair", "b": "pair"} {
		machines[name] = f.network.addHost()
		hosts += machines[name].address + " " + name + ".example.com\n"
		machines[name].installPackage(f.getArtifactPath("storesum_1.2.3~rc.1_ARCH.deb"),
			filepath.Join(f.outputDirectory, "stores", storeID))
	}
	machines["single"].verifyUnits()
	machines["single"].writeFile("/etc/hosts", hosts)
	machines["single"].startUnit("storesum-gateway")
	for lane, peer := range map[string]string{"a": "b", "b": "a"} {
		h := machines[lane]
		h.writeFile("/etc/hosts", hosts)
		h.writeFile("/etc/storesum/relay.key", strings.Repeat("0123456789abcdef", 4))
		h.writeFile("/etc/storesum/pair.env",
			fmt.Sprintf("LANE=%s\nHOST=%[1]s.example.com\nPEER=%s.example.com\n", lane, peer))
		h.startUnit("storesum-relay")
		h.startUnit("storesum-paired-gateway")
	}
	return machines
}

// formatSales returns 20 sales of 100 cents, which are enough shoppers for a release.
func formatSales() (lines string) {
	const format = `{"id":"%d","type":"sale","time":%q,"shopper":"%[1]d",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":100}]}` + "\n"
	for index := range 20 {
		lines += fmt.Sprintf(format, index, time.Now().Format(time.RFC3339))
	}
	return lines
}

func (h *host) settleStore() error {
	return h.runCommand("/usr/bin/storesum", "settle", "--bundle", "/etc/storesum/bundle",
		"--gateway", "https://127.0.0.1:7600")
}

func TestChainRunsFromTheImageChartAndPackage(t *testing.T) {
	f := buildArtifacts(t)
	pods := f.startPods()
	machines := f.startStores(pods)

	pairToken, sales := f.readToken("stores/pair/pos.token"), formatSales()
	machines["a"].waitForReply(request{f.tlsConfig, "https://a.example.com:7601/v1/status", pairToken, "", `"copies":2`})
	machines["a"].waitForReply(request{f.tlsConfig, "https://a.example.com:7601/v1/transactions", pairToken, sales, ""})
	machines["single"].waitForReply(request{
		f.tlsConfig, "https://single.example.com:7600/v1/transactions", f.readToken("stores/single/pos.token"), sales, "",
	})
	requireNoError(t, machines["single"].settleStore())
	buildQuery := func(p *pod) request {
		const format = `{"from":%q,"to":%q,"measures":["sales_cents"]}`
		now := time.Now().UTC()
		query := fmt.Sprintf(format, now.AddDate(0, 0, -1).Format(time.DateOnly), now.Format(time.DateOnly))
		url := "https://" + p.id + ".example.com:7500/v1/query"
		return request{f.tlsConfig, url, f.readToken("analyst.token"), query, `"total":{"sales_cents":4000`}
	}
	waitUntil(t, func() error {
		errorA, errorB := machines["a"].settleStore(), machines["b"].settleStore()
		if errorA != nil && errorB != nil { // The standby refuses.
			return errors.Join(errorA, errorB)
		}
		return pods[0].checkReply(buildQuery(pods[0]))
	})
	// Only a large workbook needs the temporary directory, so another command writes there.
	requireNoError(t, pods[0].runCommand(
		strings.Fields("/usr/bin/storesum simulate --stores 1 --days 1 --baskets-per-day 10 --output-dir /tmp/sample")...))

	// The pods restart one at a time, as in an upgrade, and the last one has lost its data volume.
	for index, p := range pods {
		p.stop()
		if index == len(pods)-1 {
			requireNoError(t, os.Rename(p.getPath("/var/lib/storesum/data"), p.getPath("/lost")))
		}
		p.startContainers()
		p.waitForProbes(f.tlsConfig)
		p.waitForReply(buildQuery(p))
	}

	store := machines["single"]
	store.runDpkg("--install", f.getArtifactPath("storesum_1.2.3~rc.1_ARCH.deb"))
	store.runDpkg("--purge", "storesum")
	for path, isExpected := range map[string]bool{
		"/usr/bin/storesum": false, "/etc/storesum/bundle/node.pem": true, "/var/lib/storesum/catalog.json": true,
	} {
		if _, err := os.Stat(store.getPath(path)); (err == nil) != isExpected {
			t.Errorf("after a purge, %s has the error %v; expected it to exist: %t", path, err, isExpected)
		}
	}
}
