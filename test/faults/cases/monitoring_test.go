package cases

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestStatusNamesTheNodeThatWritesWaitFor(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	paused, killed, survivor := f.Aggregators[0], f.Aggregators[1], f.Aggregators[2]
	f.sellAndSync(1)
	paused.Pause()
	f.waitForExclusion(f.Aggregators[1:], paused.ID)
	killed.Kill()
	paused.Resume()
	f.waitForStatusOutput(survivor.ID+": writes wait for "+killed.ID+".", paused.ID+": writes wait for "+killed.ID+".")
	f.waitForMetric(`storesum_writes_wait_for_peer{peer="` + killed.ID + `"} 1`)

	f.requireNoError(killed.Restart(f.ctx))
	f.sellAndSync(1)
	paused.Kill()
	f.waitForExclusion(f.Aggregators[1:], paused.ID)
	f.waitForMetric(`storesum_writes_wait_for_peer{peer="` + paused.ID + `"} 0`)
}

func TestStatusWarnsOfAnAggregatorsCertificate(t *testing.T) {
	f := startFixture(t, fixtureOptions{aggregatorCount: 1})
	aggregator := f.Aggregators[0]
	reissueCertificate := func(remainingDays int) {
		directory, err := bundle.OpenDirectory(f.BundleDirectory)
		f.requireNoError(err)
		defer directory.Close()
		nodes := []pki.Node{{IsAggregator: true, ID: aggregator.ID}}
		f.requireNoError(directory.ReissueBundles(nodes, time.Now().AddDate(-2, 0, remainingDays)))
	}
	reissueCertificate(20)
	if !f.waitForStatusOutput(aggregator.ID+": its certificate expires on", "storesum cluster renew") {
		t.Error("storesum status failed with a valid certificate")
	}
	reissueCertificate(-5)
	if f.waitForStatusOutput(aggregator.ID + ": its certificate expired on") {
		t.Error("storesum status succeeded with an expired certificate")
	}

	// The cluster commands find the output directory as the other commands do.
	renew := exec.CommandContext(f.ctx, clustertest.GetBinary(t), "cluster", "renew")
	renew.Env = append(renew.Environ(), "STORESUM_CHAIN_DIR="+f.BundleDirectory)
	f.requireNoError(renew.Run())
	f.waitUntil(func() error {
		_, err := f.tryCommand("status", "--chain-dir", f.BundleDirectory)
		return err
	})

	// A renewal that was never copied to the node does not hide its expiry.
	reissueCertificate(20)
	aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	f.requireNoError(aggregator.Restart(f.ctx))
	for range 2 {
		if output := f.runClusterCommand("renew"); !strings.Contains(output, "renewed 1 certificates") {
			t.Errorf("renew printed %q, expected a renewal of %s", output, aggregator.ID)
		}
	}
}

func TestBackupTimeIsAMetricThatSurvivesARestart(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.waitForMetric("storesum_last_backup_timestamp_seconds 0")
	start := time.Now().Unix()
	f.runCommand("backup", "--chain-dir", f.BundleDirectory, "--to", t.TempDir())
	f.requireNoError(f.Aggregators[0].Restart(f.ctx))
	pattern := regexp.MustCompile(`\nstoresum_last_backup_timestamp_seconds (\S+)`)
	for _, aggregator := range f.Aggregators {
		var metrics []byte
		f.requireNoError(f.callEndpoint(aggregator.Node, "", http.MethodGet, "/metrics", nil, &metrics))
		value, err := strconv.ParseFloat(string(pattern.FindSubmatch(metrics)[1]), 64)
		if err != nil || int64(value) < start || int64(value) > time.Now().Unix() {
			t.Errorf("%s reports a backup at %f, expected one since %d: %v", aggregator.ID, value, start, err)
		}
	}
}

func TestMondayReportAndRollingRanges(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, hasManualAggregatorClock: true})
	s := f.stores[0]
	s.sellDays(15)
	s.advanceClock(7 * time.Hour)
	s.waitUntilAcked()
	f.requireNoError(f.SetAggregatorClock(f.ctx, s.now))
	output := filepath.Join(t.TempDir(), "monday.xlsx")
	f.runCommand(append(strings.Fields("export --range last_week --group-by store --order-by -sales_cents "+
		"--compare-days 7 --also-compare-days 364 --refund-basis return_date --require-complete"),
		"--chain-dir", f.BundleDirectory, "--output", output)...)
	if info, err := os.Stat(output); err != nil || info.Size() == 0 {
		t.Errorf("the report is missing or empty: %v", err)
	}

	var rolling, dated []byte
	for parameters, body := range map[string]*[]byte{
		"range=last_7_days": &rolling, "from=" + formatDate(8) + "&to=" + formatDate(14): &dated,
	} {
		path := "/v1/export?format=csv&group_by=day&" + parameters
		f.requireNoError(f.callEndpoint(f.Aggregators[0].Node, f.AnalystToken, http.MethodGet, path, nil, body))
	}
	if string(rolling) != string(dated) || !strings.Contains(string(rolling), formatDate(14)) {
		t.Errorf("last_7_days is\n%s\nexpected\n%s", rolling, dated)
	}
}
