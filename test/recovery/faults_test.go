package recovery

import (
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

// snapshot is a backup of both tiers. A fault restores one of them.
type snapshot struct {
	files   map[string][]byte
	summary *wire.Summary
	central Central
	// journalLength is that of runner.journal.
	journalLength int
}

func (r *runner) pickSnapshot(random *rand.Rand) *snapshot {
	if len(r.snapshots) == 0 {
		return nil
	}
	return &r.snapshots[PickOne(random, len(r.snapshots)-1, random.IntN(len(r.snapshots)))]
}

func (r *runner) injectFault(s step, random *rand.Rand) {
	var isInjected bool
	switch s.action {
	case faultPowerLoss:
		files := r.disk.CopyAfterPowerLoss(random)
		r.damageFile(files, PickOne(random, "checkpoint", "released", "no file"), random) // That loses nothing.
		r.startGateway(files, false)
		isInjected = true
	case faultEmptyCentral, faultOldCentral:
		isInjected = r.failCentral(s.action, random)
	case faultBothTiers:
		isInjected = r.failBothTiers(s, random)
	default:
		isInjected = r.failDisk(s, random)
	}
	if isInjected {
		r.counters[string(s.action)]++
	} else {
		r.writeTrace("    skipped")
	}
}

// failCentral loses the central state, while the gateway is connected and can send it again.
func (r *runner) failCentral(fault action, random *rand.Rand) (isInjected bool) {
	backup := r.pickSnapshot(random)
	if r.now < r.reconnectTime || fault == faultOldCentral && backup == nil {
		return false
	}
	r.central = Central{HasRestarted: true}
	if fault == faultOldCentral {
		r.central.State, r.central.PromisedEpoch = backup.central.State, backup.central.PromisedEpoch+crdt.RestoreMargin
	}
	r.protocol.Reset()
	return true
}

func (r *runner) failBothTiers(s step, random *rand.Rand) (isInjected bool) {
	centralFault := PickOne(random, faultEmptyCentral, faultOldCentral)
	s.action = PickOne(random, faultEmptyDisk, faultOldDisk, faultLogDamage, faultCheckpointDamage, faultRebuild)
	r.writeTrace("    %s and %s", centralFault, s.action)
	if !r.failCentral(centralFault, random) || !r.failDisk(s, random) {
		return false
	}
	// The difference from a lost version is a documented disclosure. The snapshots may be of the lost branch.
	r.affectedDays, r.isPrivacyExempt, r.snapshots = r.affectedDays|NewDaySet(0, GetDay(r.now)), true, nil
	return true
}

// failDisk restarts the gateway on a faulty disk. It skips a loss that the central state cannot reveal, since the
// gateway's input is then that of a first start or of a restart.
func (r *runner) failDisk(s step, random *rand.Rand) (isInjected bool) {
	files, newest := r.disk.CopyFiles(), r.central.State.Summary
	switch s.action {
	case faultEmptyDisk:
		files, isInjected = nil, newest.GetRecordingSince() != 0
	case faultOldDisk:
		if backup := r.pickSnapshot(random); backup != nil {
			files, isInjected = backup.files, newest.GetVersion() > backup.summary.GetVersion()
			r.affectedDays |= NewDaySet(GetUnixDay(backup.summary.GetReleasedThrough()), GetDay(r.now)) // Its downtime.
			r.affectedDays |= r.listSplitDays(backup.journalLength)
		}
	case faultLogDamage:
		isInjected = r.damageFile(files, "log1-", random)
	case faultCheckpointDamage:
		isInjected = r.damageFile(files, "checkpoint", random)
		r.damageFile(files, "released", random)
		r.affectedDays |= r.listPartlyDeletedDays()
	default:
		isInjected = true
	}
	if isInjected {
		if s.action != faultEmptyDisk && s.action != faultOldDisk { // The gateway adopts its own cells at the start.
			r.adoptedDays |= NewDaySet(0, GetDay(r.now))
		}
		r.startGateway(files, s.action == faultRebuild)
		r.awaitsAdoption, r.replayTime, r.replaySeed = true, r.now+s.duration, s.seed
	}
	return isInjected
}

// listSplitDays returns the groups with transactions on both sides of journalLength. The cells then exceed the log of a
// backup from that time, and so can hide a sale that only this disk has, as an offline clone would.
func (r *runner) listSplitDays(journalLength int) DaySet {
	listDays := func(transactions []*Transaction) (days DaySet) {
		for _, t := range transactions {
			days |= NewDaySet(GetDay(t.Time), GetDay(t.Time))
		}
		return r.latest.ExtendToGroups(days)
	}
	return listDays(r.journal[:journalLength]) & listDays(r.journal[journalLength:])
}

// listPartlyDeletedDays returns the days of which the log has some transactions and lacks others. Only the checkpoint
// has the sums of the deleted ones, without which they can hide an unsent transaction from a comparison with the cells.
func (r *runner) listPartlyDeletedDays() (days DaySet) {
	for _, day := range NewDaySet(0, GetDay(r.now-Window)).ListDays() {
		page := RequireValue(r.gateway.ListTransactions([]cell.Day{ToDate(day)}, 0))
		retainedCount := int64(len(page.Transactions))
		if retainedCount > 0 && retainedCount < r.getOracle(len(r.journal))[day].TransactionCount {
			days |= NewDaySet(day, day)
		}
	}
	return days
}

// recordAdoption notes what the first sync after a disk fault may flag: the days that the lost disk could still change,
// those whose refunds a lost void could reverse, and those that can have a refund of a lost sale.
func (r *runner) recordAdoption() {
	const clockTolerance = 10 * time.Minute
	today := GetDay(r.now + clockTolerance)
	firstPendingDay := bits.TrailingZeros64(^uint64(r.latest.FinalDays))
	r.affectedDays |= NewDaySet(firstPendingDay-WindowDays-1, today+WindowDays+1)
	for day := max(firstPendingDay-2*WindowDays-1, 0); day < firstPendingDay; day++ {
		if r.latest.Days[day].Refunds != (Amount{}) {
			r.reversibleDays |= NewDaySet(day, day)
		}
	}
	r.adoptedDays, r.awaitsAdoption = NewDaySet(0, today), false
	if through := r.latest.Summary.GetReleasedThrough(); through != 0 && through < StartTime.Unix() {
		r.hasGapBeforeStart = true
	}
}

func (r *runner) damageFile(files map[string][]byte, prefix string, random *rand.Rand) (isDamaged bool) {
	description := damageRandomFile(files, prefix, random)
	r.writeTrace("    %s", description)
	return description != ""
}
