package cases

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// checkNoLossUntilReady returns an error if a node reports a restored store up to its first ready status. It
// polls without an interval, because a false report can last only milliseconds.
func (f *fixture) checkNoLossUntilReady(nodes ...*localcluster.Aggregator) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			for {
				var status aggregator.Status
				err := f.callEndpoint(node.Node, f.AnalystToken, http.MethodGet, "/v1/status", nil, &status)
				switch {
				case f.ctx.Err() != nil:
					return errors.Join(f.ctx.Err(), err)
				case status.RestoredStoreCount > 0:
					return fmt.Errorf("%s has restored_store_count %d, expected 0", node.ID, status.RestoredStoreCount)
				case status.IsReady:
					return nil
				}
			}
		})
	}
	return group.Wait()
}

func TestRestartAfterAFinishedRestoreReportsNoRestoredStore(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	f.sellAndSync(1)
	f.waitUntil(func() error { return f.checkNoLossUntilReady(f.Aggregators...) })
	for range 5 {
		for _, node := range f.Aggregators {
			node.Kill()
		}
		for _, node := range f.Aggregators {
			f.requireNoError(node.Start())
		}
		f.requireNoError(f.checkNoLossUntilReady(f.Aggregators...))
	}
}

func TestRecoveredEmptyDiskReportsNoRestoredStore(t *testing.T) {
	f, _ := startTradingStore(t, getTime(0, 12))
	f.installAggregatorBundles()
	node := f.Aggregators[0]
	f.requireNoError(node.Wipe())
	f.requireNoError(node.Start())
	f.requireNoError(f.checkNoLossUntilReady(node))
}
