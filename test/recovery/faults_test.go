package recovery

import (
	"bytes"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// snapshot is a backup of both tiers. A fault restores one of them.
type snapshot struct {
	files   map[string][]byte
	summary *wire.Summary
	central central
	// journalLength is that of runner.journal.
	journalLength int
}

func (r *runner) pickSnapshot(random *rand.Rand) *snapshot {
	if len(r.snapshots) == 0 {
		return nil
	}
	return &r.snapshots[pickOne(random, len(r.snapshots)-1, random.IntN(len(r.snapshots)))]
}

func (r *runner) injectFault(s step, random *rand.Rand) {
	var isInjected bool
	switch s.action {
	case faultPowerLoss:
		files := r.disk.CopyAfterPowerLoss(random)
		r.damageFile(files, pickOne(random, "checkpoint", "released", "no file"), random) // That loses nothing.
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
	r.central = central{hasRestarted: true}
	if fault == faultOldCentral {
		r.central.state, r.central.promisedEpoch = backup.central.state, backup.central.promisedEpoch+crdt.RestoreMargin
	}
	r.protocol.Reset()
	return true
}

func (r *runner) failBothTiers(s step, random *rand.Rand) (isInjected bool) {
	centralFault := pickOne(random, faultEmptyCentral, faultOldCentral)
	s.action = pickOne(random, faultEmptyDisk, faultOldDisk, faultLogDamage, faultCheckpointDamage, faultRebuild)
	r.writeTrace("    %s and %s", centralFault, s.action)
	if !r.failCentral(centralFault, random) || !r.failDisk(s, random) {
		return false
	}
	// The difference from a lost version is a documented disclosure. The snapshots may be of the lost branch.
	r.affectedDays, r.isPrivacyExempt, r.snapshots = r.affectedDays|newDaySet(0, getDay(r.now)), true, nil
	return true
}

// failDisk restarts the gateway on a faulty disk. It skips a loss that the central state cannot reveal, since the
// gateway's input is then that of a first start or of a restart.
func (r *runner) failDisk(s step, random *rand.Rand) (isInjected bool) {
	files, newest := r.disk.CopyFiles(), r.central.state.Summary
	switch s.action {
	case faultEmptyDisk:
		files, isInjected = nil, newest.GetRecordingSince() != 0
	case faultOldDisk:
		if backup := r.pickSnapshot(random); backup != nil {
			files, isInjected = backup.files, newest.GetVersion() > backup.summary.GetVersion()
			r.affectedDays |= newDaySet(getUnixDay(backup.summary.GetReleasedThrough()), getDay(r.now)) // Its downtime.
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
			r.adoptedDays |= newDaySet(0, getDay(r.now))
		}
		r.startGateway(files, s.action == faultRebuild)
		r.awaitsAdoption, r.replayTime, r.replaySeed = true, r.now+s.duration, s.seed
	}
	return isInjected
}

// listSplitDays returns the groups with transactions on both sides of journalLength. The cells then exceed the log of a
// backup from that time, and so can hide a sale that only this disk has, as an offline clone would.
func (r *runner) listSplitDays(journalLength int) daySet {
	listDays := func(transactions []*transaction) (days daySet) {
		for _, t := range transactions {
			days |= newDaySet(getDay(t.Time), getDay(t.Time))
		}
		return r.latest.extendToGroups(days)
	}
	return listDays(r.journal[:journalLength]) & listDays(r.journal[journalLength:])
}

// listPartlyDeletedDays returns the days of which the log has some transactions and lacks others. Only the checkpoint
// has the sums of the deleted ones, without which they can hide an unsent transaction from a comparison with the cells.
func (r *runner) listPartlyDeletedDays() (days daySet) {
	for _, day := range newDaySet(0, getDay(r.now-window)).listDays() {
		page := requireValue(r.gateway.ListTransactions([]cell.Day{toDate(day)}, 0))
		retainedCount := int64(len(page.Transactions))
		if retainedCount > 0 && retainedCount < r.getOracle(len(r.journal))[day].transactionCount {
			days |= newDaySet(day, day)
		}
	}
	return days
}

// damageFile removes, truncates or corrupts one of the files whose names have prefix, if there is one.
func (r *runner) damageFile(files map[string][]byte, prefix string, random *rand.Rand) (isDamaged bool) {
	countUsedBytes := func(name string) int { return len(bytes.TrimRight(files[name], "\x00")) }
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool {
		return !strings.HasPrefix(name, prefix) || countUsedBytes(name) == 0
	})
	if len(names) == 0 {
		return false
	}
	name := pickOne(random, names[len(names)-1], pickOne(random, names...))
	offset, damage := random.IntN(countUsedBytes(name)), pickOne(random, "remove", "truncate", "corrupt", "corrupt")
	r.writeTrace("    %s %s, file %d of %d, offset %d of %d", damage, name, slices.Index(names, name)+1, len(names),
		offset, countUsedBytes(name))
	switch damage {
	case "remove":
		delete(files, name)
	case "truncate":
		files[name] = files[name][:offset]
	default:
		files[name][offset] ^= 1
	}
	return true
}

// recordAdoption notes what the first sync after a disk fault may flag: the days that the lost disk could still change,
// those whose refunds a lost void could reverse, and those that can have a refund of a lost sale.
func (r *runner) recordAdoption() {
	const clockTolerance = 10 * time.Minute
	today := getDay(r.now + clockTolerance)
	firstPendingDay := bits.TrailingZeros64(^uint64(r.latest.finalDays))
	r.affectedDays |= newDaySet(firstPendingDay-windowDays-1, today+windowDays+1)
	for day := max(firstPendingDay-2*windowDays-1, 0); day < firstPendingDay; day++ {
		if r.latest.days[day].refunds != (amount{}) {
			r.reversibleDays |= newDaySet(day, day)
		}
	}
	r.adoptedDays, r.awaitsAdoption = newDaySet(0, today), false
	if through := r.latest.summary.GetReleasedThrough(); through != 0 && through < startTime.Unix() {
		r.hasGapBeforeStart = true
	}
}
