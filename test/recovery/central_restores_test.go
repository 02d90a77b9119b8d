package recovery

import (
	"io"
	"maps"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	. "github.com/storesum/storesum/test/store/storetest"
)

// restoreRunner is a failoverRunner that loses the central state together with the gateway's disk. Its tills void
// nothing, so an exact day has at least the refunds that it had when it was exact before.
type restoreRunner struct {
	*failoverRunner
	centralBackups []Central
	// highestRefunds has the most units that an exact day has had, by the day of the sale. Cents can be negative.
	highestRefunds [MaxDay + 1]int64
}

func TestRandomCentralRestoresHideNoAckedRefund(t *testing.T) {
	RunSeeds(t, ListSeeds(*failoverSeedCount), func(seed uint64) (map[string]int, error) {
		r := newRestoreRunner(seed, nil)
		return r.counters, r.runHistory()
	}, func(t *testing.T, seed uint64, err error) {
		if *traces {
			err = newRestoreRunner(seed, t.Output()).runHistory()
		}
		t.Errorf("seed %d: %v", seed, err)
	})
}

func newRestoreRunner(seed uint64, trace io.Writer) *restoreRunner {
	r := &restoreRunner{failoverRunner: newFailoverRunner(seed, trace)}
	r.VoidRate, r.ReturnRate, r.faultRate, r.pushLossRate, r.maxReceiptCount = 0, 0.15, 0, 0, 24
	r.checkChange, r.isPrivacyExempt = r.checkRefunds, true
	return r
}

func (r *restoreRunner) runHistory() error {
	return CatchFailure(func() {
		m := r.machines[0]
		r.startMachine(m)
		for r.now < 3*Window {
			interval := r.PickDuration(PickOne(r.Random, time.Hour, maxStepInterval))
			r.now += interval
			r.addReceipts(min(interval, 40*time.Minute))
			r.runMachine(m)
			switch {
			case r.DrawEvent(0.05):
				r.centralBackups = append(r.centralBackups, r.central)
			case r.DrawEvent(0.1):
				m.snapshots = append(m.snapshots, machineImage{m.disk.CopyFiles(), maps.Clone(m.received)})
			case len(r.centralBackups) > 0 && len(m.snapshots) > 0 && r.DrawEvent(0.1):
				r.restoreCentral(m, PickOne(r.Random, faultOldDisk, faultOldDisk, faultEmptyDisk))
			}
		}
	})
}

// restoreCentral discards the backups, which may be of the lost branch, and the cells of the lost versions.
func (r *restoreRunner) restoreCentral(m *machine, diskFault action) {
	r.writeTrace("%s: %s and %s", FormatTime(r.now), faultOldCentral, diskFault)
	r.counters[string(faultBothTiers)]++
	backup := PickOne(r.Random, r.centralBackups...)
	r.central = Central{State: backup.State, PromisedEpoch: backup.PromisedEpoch + crdt.RestoreMargin, HasRestarted: true}
	r.stopMachine(m)
	r.failMachineDisk(m, diskFault)
	r.centralBackups, m.snapshots, r.latest = nil, nil, ReadVersion(backup.State)
	clear(r.observedCells)
	clear(r.written)
	r.startMachine(m)
}

func (r *restoreRunner) checkRefunds(previous, current *Version) {
	if current.Summary.Digest == previous.Summary.GetDigest() && current.FlaggedDays == previous.FlaggedDays {
		return // An announcement repeats the backup.
	}
	for _, group := range current.Groups {
		days := group.ListDays()
		unitCount, _, _ := current.Days[days[0]].Refunds.SplitUnits()
		if len(days) > 1 || !current.IsExact(group) { // A recovery books refunds on the day paid until it has the sales.
			continue
		}
		if highest := r.highestRefunds[days[0]]; unitCount < highest {
			RequireNoError(NewViolation("exact_day_lacks_acked_refunds", "day %d has %d units, after %d: %s",
				days[0], unitCount, highest, current.FormatCoverage()))
		}
		r.highestRefunds[days[0]] = max(r.highestRefunds[days[0]], unitCount)
	}
}
