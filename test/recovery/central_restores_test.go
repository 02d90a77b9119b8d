package recovery

import (
	"io"
	"maps"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
)

// restoreRunner is a failoverRunner that loses the central state together with the gateway's disk. Its tills void
// nothing, so an exact day has at least the refunds that it had when it was exact before.
type restoreRunner struct {
	*failoverRunner
	centralBackups []central
	// highestRefunds has the most units that an exact day has had, by the day of the sale. Cents can be negative.
	highestRefunds [maxDay + 1]int64
}

func TestRandomCentralRestoresHideNoAckedRefund(t *testing.T) {
	runSeeds(t, listSeeds(*failoverSeedCount), func(seed uint64) (map[string]int, error) {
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
	r.voidRate, r.returnRate, r.faultRate, r.pushLossRate, r.maxReceiptCount = 0, 0.15, 0, 0, 24
	r.checkChange, r.isPrivacyExempt = r.checkRefunds, true
	return r
}

func (r *restoreRunner) runHistory() error {
	return catchFailure(func() {
		m := r.machines[0]
		r.startMachine(m)
		for r.now < 3*window {
			interval := r.pickDuration(pickOne(r.random, time.Hour, maxStepInterval))
			r.now += interval
			r.addReceipts(min(interval, 40*time.Minute))
			r.runMachine(m)
			switch {
			case r.drawEvent(0.05):
				r.centralBackups = append(r.centralBackups, r.central)
			case r.drawEvent(0.1):
				m.snapshots = append(m.snapshots, machineImage{m.disk.CopyFiles(), maps.Clone(m.received)})
			case len(r.centralBackups) > 0 && len(m.snapshots) > 0 && r.drawEvent(0.1):
				r.restoreCentral(m, pickOne(r.random, faultOldDisk, faultOldDisk, faultEmptyDisk))
			}
		}
	})
}

// restoreCentral discards the backups, which may be of the lost branch, and the cells of the lost versions.
func (r *restoreRunner) restoreCentral(m *machine, diskFault action) {
	r.writeTrace("%s: %s and %s", formatTime(r.now), faultOldCentral, diskFault)
	r.counters[string(faultBothTiers)]++
	backup := pickOne(r.random, r.centralBackups...)
	r.central = central{state: backup.state, promisedEpoch: backup.promisedEpoch + crdt.RestoreMargin, hasRestarted: true}
	r.stopMachine(m)
	r.failMachineDisk(m, diskFault)
	r.centralBackups, m.snapshots, r.latest = nil, nil, readVersion(backup.state)
	clear(r.observedCells)
	clear(r.written)
	r.startMachine(m)
}

func (r *restoreRunner) checkRefunds(previous, current *version) {
	if current.summary.Digest == previous.summary.GetDigest() && current.flaggedDays == previous.flaggedDays {
		return // An announcement repeats the backup.
	}
	for _, group := range current.groups {
		days := group.listDays()
		unitCount, _, _ := current.days[days[0]].refunds.splitUnits()
		if len(days) > 1 || !current.isExact(group) { // A recovery books refunds on the day paid until it has the sales.
			continue
		}
		if highest := r.highestRefunds[days[0]]; unitCount < highest {
			requireNoError(newViolation("exact_day_lacks_acked_refunds", "day %d has %d units, after %d: %s",
				days[0], unitCount, highest, current.formatCoverage()))
		}
		r.highestRefunds[days[0]] = max(r.highestRefunds[days[0]], unitCount)
	}
}
