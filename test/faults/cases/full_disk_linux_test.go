package cases

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/demo"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// fillDisk makes each of the process's file writes fail, through RLIMIT_FSIZE, until it calls freeDisk.
func (f *fixture) fillDisk(node *localcluster.Node) (freeDisk func()) {
	f.t.Helper()
	var original unix.Rlimit
	f.requireNoError(unix.Prlimit(node.GetPID(), unix.RLIMIT_FSIZE, nil, &original))
	f.requireNoError(unix.Prlimit(node.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: original.Max}, nil))
	return func() { f.requireNoError(unix.Prlimit(node.GetPID(), unix.RLIMIT_FSIZE, &original, nil)) }
}

func TestFullDiskOnAggregators(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	for _, aggregator := range f.Aggregators {
		freeDisk := f.fillDisk(aggregator.Node)
		f.sellAndSync(1)
		for _, coordinator := range f.Aggregators {
			f.requireStores(f.waitForAnswer(coordinator, buildQuery()), s)
		}
		freeDisk()
		f.requireAckedState()
	}

	// With a majority full, nothing is acked.
	freeDisks := []func(){f.fillDisk(f.Aggregators[0].Node), f.fillDisk(f.Aggregators[1].Node)}
	s.recordHours(2)
	status := s.waitForStatus("refused", func(status gatewayStatus) bool { return !status.Connected })
	if status.AckedVersion != s.acked.Version {
		t.Fatalf("version %d was acked while two of three disks were full", status.AckedVersion)
	}
	for _, freeDisk := range freeDisks {
		freeDisk()
	}
	f.requireOracleTotals()

	// The failed writes have left no damage that a restart would find.
	s.Kill()
	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireAckedState()
}

func TestFullDiskOnGateway(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	for _, shouldRestart := range []bool{false, true} {
		f.sellAndSync(2)
		freeDisk := f.fillDisk(s.Node)
		batch := s.generateHour()
		var body bytes.Buffer
		f.requireNoError(simulate.WriteJSONLines(&body, batch))
		_, err := s.Client.SendJSONLines(f.ctx, body.Bytes())
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if !isRefusal ||
			refusal.Status != http.StatusInsufficientStorage && refusal.Status != http.StatusServiceUnavailable {
			t.Fatalf("a batch on a full disk got %v, expected status 507 or 503", err)
		}
		if version, err := s.Client.Settle(f.ctx); err == nil && version != s.acked.Version {
			t.Fatalf("the gateway created version %d on a full disk", version)
		}
		f.requireAckedState()

		if shouldRestart {
			f.requireNoError(s.Restart(f.ctx))
		} else {
			freeDisk()
		}
		f.waitUntil(func() error {
			_, err := s.Client.SendJSONLines(f.ctx, body.Bytes())
			return err
		})
		f.requireOracleTotals()
	}
}

// mountSmallDisk moves the node's data directory, which must not exist yet, to a small tmpfs. It returns the path
// for a filler file.
func (f *fixture) mountSmallDisk(node *localcluster.Node) (fillerPath string) {
	directory := f.t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=16m"); err != nil {
		f.t.Skipf("cannot mount a tmpfs: %v", err)
	}
	f.t.Cleanup(func() { f.requireNoError(unix.Unmount(directory, unix.MNT_DETACH)) })
	node.DataDirectory = filepath.Join(directory, "data")
	return filepath.Join(directory, "filler")
}

// Preallocated space still takes writes, so the disk fills in the middle of one. Each node also restarts while it is
// full.
func TestRestartOnFullFileSystem(t *testing.T) {
	skipIfShort(t)
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s, aggregator := f.stores[0], f.Aggregators[0]
	fillerPaths := []string{f.mountSmallDisk(s.Node), f.mountSmallDisk(aggregator.Node)}
	f.requireNoError(f.Start(f.ctx))
	f.startMonitor()
	f.sellAndSync(2)
	for _, path := range fillerPaths {
		if err := os.WriteFile(path, make([]byte, 16<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
			t.Fatalf("writing %s gave %v, expected ENOSPC", path, err)
		}
	}
	var err error
	var savedTotals client.Totals
	for err == nil {
		savedTotals = client.Totals(s.oracle.SumTotals())
		err = demo.SendTransactions(f.ctx, s.Client, s.generateHour())
	}
	f.requireRefusal(err, http.StatusInsufficientStorage, "disk_full")

	for _, node := range []*localcluster.Node{s.Node, aggregator.Node} {
		node.Kill()
		f.requireNoError(node.Start())
	}
	f.waitUntil(func() error { return f.callEndpoint(s.Node, "", http.MethodGet, "/healthz", nil, nil) })
	if recorded := s.getTotals().Recorded; recorded != savedTotals {
		t.Fatalf("the gateway has recorded %+v, expected the saved %+v", recorded, savedTotals)
	}
	f.requireStores(f.waitForAnswer(aggregator, buildQuery()), s)

	for _, path := range fillerPaths {
		f.requireNoError(os.Remove(path))
	}
	f.requireNoError(s.WaitUntilReady(f.ctx))
	s.sendTransactions(s.journal)
	f.requireOracleTotals()
}

func TestStatusNamesAFullDisk(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	full := f.Aggregators[1]
	freeDisk := f.fillDisk(full.Node)
	f.sellAndSync(1)
	f.waitUntil(func() error {
		output, err := f.tryCommand("status", "--chain-dir", f.BundleDirectory)
		if err == nil || !strings.Contains(output, full.ID+": its disk is full") {
			return fmt.Errorf("status passes, or does not name %s:\n%s", full.ID, output)
		}
		return nil
	})
	freeDisk()
	f.waitUntil(func() error {
		if output, _ := f.tryCommand("status", "--chain-dir", f.BundleDirectory); strings.Contains(output, "its disk") {
			return fmt.Errorf("status still names a disk:\n%s", output)
		}
		return nil
	})
}
