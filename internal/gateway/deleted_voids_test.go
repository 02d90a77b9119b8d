package gateway

import (
	"bytes"
	"regexp"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/txlog"
)

// newStoreWithDeletedReplayedVoid returns a store that has deleted a replayed void with lines. The lost disk had
// cancelled its sale, whose day was not replayed. netCents is the true sum of all days.
func newStoreWithDeletedReplayedVoid(t *testing.T) (s *testStore, netCents int64) {
	s = newTestStore(t)
	sales := newSales("first", 20, 12*time.Hour)
	s.advanceTo(12 * time.Hour)
	s.send(sales...)
	_, dayEnd := s.engine.store.Calendar.GetDayBounds(getTestDay(0))
	saleTime, voidTime := dayEnd.Sub(testStart)-2*time.Minute, dayEnd.Sub(testStart)+time.Minute
	s.advanceTo(saleTime)
	s.send(newSale("cancelled", saleTime, 7777))
	s.advanceTo(voidTime)
	void := newVoidWithLines("void", "cancelled", voidTime, 7777)
	s.send(void)
	replayed := s.tradeDays(1, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(void)
	s.send(replayed...)
	sales = append(append(sales, replayed...), s.tradeDays(2, 36)...)
	s.syncCentral()
	sales = append(sales, s.tradeDays(37, 37)...)
	s.syncCentral()
	s.requireDeleted("void")
	netCents = sumTransactions(sales).SalesCents
	s.requireRecordedNet(netCents)
	return s, netCents
}

func TestRestoreDoesNotRefundADeletedVoidThatALostDiskCancelled(t *testing.T) {
	s, netCents := newStoreWithDeletedReplayedVoid(t)
	s.damageCheckpoint(s.disk.CopyFiles())
	s.syncCentral()
	s.settle()
	s.requireRecordedNet(netCents)
	s.rebuild()
	s.syncCentral()
	s.settle()
	s.requireRecordedNet(netCents)
}

// See journal/bugs/voids.md#deleted-void-counts-twice.
func TestRestoreDoesNotRefundAVoidThatAnEarlierReleaseDeleted(t *testing.T) {
	s, netCents := newStoreWithDeletedReplayedVoid(t)
	totals := s.engine.state.Deleted[getTestDay(1)]
	totals.UnlinkedVoids = basket.Amount{}
	s.engine.state.Deleted[getTestDay(1)], s.engine.needsCheckpoint = totals, true
	s.settle()
	s.rebuild()
	s.syncCentral()
	s.settle()
	s.requireRecordedNet(netCents)
}

// requireNetAfterLostVoidOfDeletedSale loses a released void of day 2 whose sale is deleted by day 32, and replays that
// day, which also has a cancellation. injectFault receives a backup of day 1.
func requireNetAfterLostVoidOfDeletedSale(t *testing.T, injectFault func(s *testStore, backup map[string][]byte)) {
	requireNetAfterLostVoid(t, false, injectFault)
	requireNetAfterLostVoid(t, true, injectFault)
}

// advanceUntilDeleted passes the correction window by which a restore postpones the deletion of the transaction id.
func (s *testStore) advanceUntilDeleted(id string) {
	s.t.Helper()
	s.advanceTo(s.clock.now.Sub(testStart) + 30*oneDay)
	s.syncCentral()
	s.settle()
	s.requireDeleted(id)
}

func requireNetAfterLostVoid(t *testing.T, isReplayLate bool, injectFault func(*testStore, map[string][]byte)) {
	s := newTestStore(t)
	sales := s.tradeDays(0, 1)
	s.syncCentral()
	backup, noon := s.disk.CopyFiles(), 2*oneDay+12*time.Hour
	s.advanceTo(noon)
	replayed := append([]simulate.Transaction{
		newSale("cancelled", noon, 500), newVoid("cancellation", "cancelled", noon), newVoid("lost-void", sales[0].ID, noon),
	}, newSales("replayed", 20, noon)...)
	s.send(replayed...)
	s.advanceTo(3*oneDay + 7*time.Hour)
	s.syncCentral()
	s.advanceTo(32*oneDay + 7*time.Hour)
	s.syncCentral()
	injectFault(s, backup)
	s.syncCentral()
	s.advanceTo(32*oneDay + 9*time.Hour)
	if isReplayLate {
		s.advanceUntilDeleted(sales[0].ID)
	}
	s.sendForCodes(true, replayed...)
	s.settle()
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.settle()
	s.requireRecordedNet(sumTransactions(append(sales[1:], replayed[3:]...)).SalesCents)
}

// See journal/bugs/gateway-recovery.md#lost-void-becomes-offset.
func TestRestoreAfterLogDamageKeepsTheVoidOfADeletedSale(t *testing.T) {
	requireNetAfterLostVoidOfDeletedSale(t, func(s *testStore, _ map[string][]byte) {
		files := s.disk.CopyFiles()
		damagedIDs := regexp.MustCompile(`lost-void|cancell|day-12h0m0s-0`) // An effect has the id of its original.
		for name, content := range files {
			if _, isSegment := txlog.ParseSegmentName(name); isSegment {
				files[name] = damagedIDs.ReplaceAllFunc(content, bytes.ToUpper)
			}
		}
		s.replaceDisk(files)
	})
}

func TestReplayOnAnOldBackupKeepsTheVoidOfADeletedSale(t *testing.T) {
	requireNetAfterLostVoidOfDeletedSale(t, (*testStore).replaceDisk)
}

// See journal/bugs/gateway-recovery.md#cancelled-sale-on-old-backup.
func TestReplayOnAnOldBackupDoesNotCountADeletedCancelledSale(t *testing.T) {
	replayCancellationOnOldBackup(t, false).requireRecordedNet(2000)
}

func TestLateReplayOnAnOldBackupDoesNotCountADeletedCancelledSale(t *testing.T) {
	replayCancellationOnOldBackup(t, true).requireRecordedNet(2000)
}

func TestLateReplayOnAnOldBackupFlagsADeletedCancelledSale(t *testing.T) {
	replayCancellationOnOldBackup(t, true).requireNetOrFlag(map[int]int64{0: 2000})
}

// replayCancellationOnOldBackup restores a backup that has a sale without its void, and replays the rest of that day.
// A late replay has a release before the void.
func replayCancellationOnOldBackup(t *testing.T, isReplayLate bool) *testStore {
	const noon = 12 * time.Hour
	s := newTestStore(t)
	s.advanceTo(noon)
	s.syncCentral()
	s.send(newSale("cancelled", noon, 500))
	s.unmarkFirstDay()
	backup, void := s.disk.CopyFiles(), newVoid("void", "cancelled", noon+time.Minute)
	s.send(void)
	s.advanceTo(noon + time.Hour)
	sales := newSales("replayed", 20, noon+time.Hour)
	s.send(sales...)
	s.advanceTo(32 * oneDay)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.advanceTo(33 * oneDay)
	if isReplayLate {
		s.advanceUntilDeleted("cancelled")
	}
	s.sendForCodes(true, sales...)
	if isReplayLate {
		s.settle()
	}
	s.sendForCodes(true, void)
	s.closeWithCounts(append(sales, void, newSale("cancelled", noon, 500)), 0, 0)
	s.settle()
	return s
}
