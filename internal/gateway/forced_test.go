package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// newStoreWithLateBasket returns a store that has closed day 0 with 30 sales, and withholds one late sale of that day.
func newStoreWithLateBasket(t *testing.T, arrivalTime time.Duration) *testStore {
	s := newTestStore(t)
	s.advanceTo(10 * time.Hour)
	s.send(newSales("a", 30, 10*time.Hour)...)
	s.advanceTo(arrivalTime)
	s.send(newSales("late", 1, 10*time.Hour)...)
	s.syncCentral()
	s.requireCentralFootfall(30)
	return s
}

func (s *testStore) requireCentralFootfall(expected int64) {
	s.t.Helper()
	s.syncCentral()
	if footfall := s.sumCentral(cell.ViewPartition).Footfall; footfall != expected {
		s.t.Fatalf("the central footfall is %d, expected %d", footfall, expected)
	}
}

// rebuild restarts the gateway with Config.Rebuild at the current time.
func (s *testStore) rebuild() {
	s.t.Helper()
	s.config.Rebuild = true
	s.replaceDisk(s.disk.CopyFiles())
	s.config.Rebuild = false
}

func TestRebuildForcesNoRelease(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	s.rebuild()
	s.requireCentralFootfall(30)
	s.settle()
	s.requireCentralFootfall(31)
}

func TestRebuildAfterADowntimeForcesNoRelease(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	s.config.ManualTime, s.config.Rebuild = testStart.Add(4*oneDay), true
	s.restart(s.disk.CopyFiles())
	s.requireCentralFootfall(30)
}

func TestDowntimeIsNoIdleTime(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	s.advanceTo(oneDay + 17*time.Hour)
	s.config.ManualTime = testStart.Add(4 * oneDay)
	s.restart(s.disk.CopyFiles())
	s.advanceTo(4*oneDay + 13*time.Hour + 5*time.Minute)
	s.requireCentralFootfall(30)
	s.restart(s.disk.CopyFiles())
	s.advanceTo(4*oneDay + 14*time.Hour + 5*time.Minute) // 10 hours before the downtime, and 14 after it.
	s.requireCentralFootfall(31)
}

func TestIdleReleaseWaitsForAnHourlyRun(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+14*time.Hour+37*time.Minute)
	s.advanceTo(2*oneDay + 15*time.Hour + 4*time.Minute)
	_, err := s.SettleRemotely()
	s.requireNoError(err)
	s.requireCentralFootfall(30)
	s.advanceTo(2*oneDay + 15*time.Hour + 5*time.Minute)
	s.requireCentralFootfall(31)
}

func TestClosedDateLetsNoRemoteSettleForceARelease(t *testing.T) {
	s := newStoreWithLateBasket(t, oneDay+7*time.Hour)
	s.editStore(func(store *chain.Store) { store.Closed = new(getTestDay(0)) })
	_, err := s.SettleRemotely()
	s.requireNoError(err)
	s.requireCentralFootfall(30)
}

// An idle store's own runs keep a day without released sales, so only the caller would publish that basket.
func TestRemoteSettleOfAnIdleStoreForcesNothing(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(10 * time.Hour)
	s.send(newSales("a", 30, 10*time.Hour)...)
	s.advanceTo(oneDay + 10*time.Hour)
	s.send(newSales("lone", 1, oneDay+10*time.Hour)...)
	s.advanceTo(4 * oneDay)
	s.requireCentralFootfall(30)
	_, err := s.SettleRemotely()
	s.requireNoError(err)
	s.requireCentralFootfall(30)
	s.settle()
	s.requireCentralFootfall(31)
}
