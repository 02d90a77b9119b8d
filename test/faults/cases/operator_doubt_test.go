package cases

import (
	"fmt"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// startOnEmptyDisksWithOldBundles runs edit, and then starts every aggregator empty, with its bundle from before edit.
func (f *fixture) startOnEmptyDisksWithOldBundles(edit func()) {
	for _, aggregator := range f.Aggregators {
		aggregator.BundleDirectory = f.copyDirectory(aggregator.BundleDirectory)
	}
	edit()
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.requireNoError(f.StartAggregators(f.ctx))
}

// waitForHandBack returns once empty aggregators have the gateway's catalog, which precedes its cells. A query cannot
// show that, since tokens are refused while an adopted catalog lacks its central sections.
func (s *store) waitForHandBack() {
	s.recordHours(1)
	s.waitUntilAcked()
}

// runRemovalAroundALoss removes a store that has sales, before or after the loss of all central disks.
func runRemovalAroundALoss(f *fixture, isRemovedFirst bool, applyArguments ...string) {
	trading, removed := f.stores[0], f.stores[1]
	for _, s := range f.stores {
		s.tradeUntil(getTime(1, 7))
		s.closeDay(0)
		s.waitUntilAcked()
	}
	removed.Kill()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.startOnEmptyDisksWithOldBundles(func() {
		if isRemovedFirst {
			f.runOnEditedChain("apply", "--confirm-removal")
		}
	})
	trading.waitForHandBack()
	f.runOnEditedChain(applyArguments...)
	trading.recordHours(1)
	trading.waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

func TestRemovedStoreStaysExpectedAfterALossAndApply(t *testing.T) {
	runRemovalAroundALoss(startFixture(t, fixtureOptions{}), true, "apply", "--confirm-removal")
}

func TestStoreRemovedAfterALossIsExpected(t *testing.T) {
	runRemovalAroundALoss(startFixture(t, fixtureOptions{}), false, "apply", "--confirm-removal")
}

func TestRemovedStoreThatTheOldBundlesLackIsExpected(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	added := f.Chain.Stores[0]
	added.ID = "S9"
	f.Chain.Stores = append(f.Chain.Stores, added)
	f.startOnEmptyDisksWithOldBundles(func() { f.applyChain() })
	s.waitForHandBack()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	s.recordHours(1)
	s.waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

// The bundles are installed again from the output directory. See journal/bugs/catalog.md#apply-erases-history-mark.
func TestStoreRemovedAfterALossWithoutConfirmationIsExpected(t *testing.T) {
	runRemovalAroundALoss(startFixture(t, fixtureOptions{}), false, "apply")
}

func TestBackupSucceedsWhileWritesWait(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	backups, s := newBackupDirectory(f), f.stores[0]
	f.sellAndSync(2)
	// Each replica saves the next version, and none hears that the others have.
	var writerIDs sync.Map
	f.proxy.SetFilter(func(sourceID, _ string, message proto.Message) bool {
		sent, _ := message.(*wire.PeerMessage)
		for _, entry := range sent.GetStatus().GetEntries() {
			if entry.Version > s.acked.Version {
				entry.Version = s.acked.Version
				writerIDs.Store(sourceID, nil)
			}
		}
		return true
	})
	s.recordHours(1)
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error {
			if _, hasWritten := writerIDs.Load(aggregator.ID); !hasWritten {
				return fmt.Errorf("%s has not saved the next version", aggregator.ID)
			}
			return nil
		})
	}
	backups.createBackup("--wait", "0")
}
