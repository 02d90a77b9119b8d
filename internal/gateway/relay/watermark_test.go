package relay

import (
	"testing"
	"time"
)

// lossCase is a history in which machine a returns on an empty or old disk, after a minute without contact.
type lossCase struct {
	// hasFirewall makes the partition refuse connections. hasSnapshot returns to a disk from within the partition.
	hasFirewall, hasSnapshot bool
	hasReboot, hasLostSale   bool
}

// runLoss reports whether lane a covers the time at which it may have confirmed a sale alone.
func (c lossCase) runLoss(t *testing.T) (isCovered bool) {
	runPair(t, false, func(t *testing.T, a, b *machine) {
		setPartitioned := func(isPartitioned bool) {
			for _, m := range []*machine{a, b} {
				m.isRefusing.Store(isPartitioned && c.hasFirewall)
				m.isUnreachable.Store(isPartitioned && !c.hasFirewall)
			}
		}
		a.saveSale()
		setPartitioned(true)
		time.Sleep(30 * time.Second)
		var files map[string][]byte
		if c.hasSnapshot {
			files = a.disk.CopyFiles()
		}
		time.Sleep(30 * time.Second)
		saleTime := time.Now()
		if c.hasLostSale {
			a.saveSale()
		}
		a.killRelay()
		if c.hasReboot {
			a.cutPower()
		}
		a.startRelay(files)
		setPartitioned(false)
		requireTwoCopies(t, a, b)
		isCovered = a.isCovered(saleTime, true)
	})
	return isCovered
}

// After a reboot, no disk and no message differs between the history with a lost sale and the one without. So both are
// flagged. Within a boot, only the first is.
func TestLostDiskIsFlaggedUnlessTheWatermarkShowsNoLoss(t *testing.T) {
	for bits := range 16 {
		c := lossCase{bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0}
		if isCovered := c.runLoss(t); isCovered == (c.hasLostSale || c.hasReboot) {
			t.Errorf("%+v: the time of the sale is covered: %t", c, isCovered)
		}
	}
}

func TestRollbackToASnapshotOfAnIdleRelayIsFlagged(t *testing.T) {
	runPair(t, false, func(t *testing.T, a, b *machine) {
		time.Sleep(time.Second)
		files := a.disk.CopyFiles()
		time.Sleep(uptimeInterval + time.Second)
		b.cutPower()
		a.saveSale()
		a.cutPower()
		a.startRelay(files)
		b.startRelay(b.cutPower())
		requireTwoCopies(t, a, b)
		if a.isCovered(a.sales[0].time, true) {
			t.Error("the lost sale's time is covered")
		}
	})
}

func TestShutdownAndPowerLossOfBothMachinesAreNoLoss(t *testing.T) {
	runPair(t, false, func(t *testing.T, a, b *machine) {
		for _, isShutdown := range []bool{true, false} {
			for _, m := range []*machine{a, b} {
				if isShutdown {
					time.Sleep(time.Minute)
					relay := m.relay.Swap(nil)
					m.stop()
					if err := relay.Close(); err != nil {
						t.Fatal(err)
					}
				}
				m.cutPower()
			}
			for _, m := range []*machine{a, b} {
				time.Sleep(time.Minute)
				m.startRelay(m.cutPower())
			}
			requireTwoCopies(t, a, b)
			for _, m := range []*machine{a, b} {
				if losses := m.relay.Load().outbox.GetStatus().Losses; losses != nil {
					t.Fatalf("shutdown: %t; lane %s has the losses %v", isShutdown, m.config.Lane, losses)
				}
			}
		}
	})
}

// Limit: the reboot on a snapshot of a stopped relay equals a start after the night. See docs/limits.md.
func TestRebootOnASnapshotOfAStoppedRelayHidesOnlySalesWithOneCopy(t *testing.T) {
	for _, hasPeer := range []bool{false, true} {
		runPair(t, false, func(t *testing.T, a, b *machine) {
			a.saveSale()
			snapshot := a.cutPower()
			if !hasPeer {
				b.cutPower()
			}
			a.startRelay(snapshot)
			time.Sleep(time.Second)
			a.saveSale()
			a.cutPower()
			if !hasPeer {
				b.startRelay(b.cutPower())
			}
			a.startRelay(snapshot)
			requireTwoCopies(t, a, b)
			last := a.sales[1]
			if (last.copyCount == 2) != hasPeer || a.hasSale(last) != hasPeer || !hasPeer && !a.isCovered(last.time, true) {
				t.Errorf("hasPeer=%t: %+v is kept: %t, and covered: %t", hasPeer, last, a.hasSale(last),
					a.isCovered(last.time, true))
			}
		})
	}
}
