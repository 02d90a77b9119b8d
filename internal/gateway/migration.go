package gateway

// Each migration adds what a checkpoint of earlier state versions lacks. They run once, before the log is applied, and
// are saved in one checkpoint. No migration ends a flag.

import (
	"errors"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
)

// migration applies to the state versions from first to last. Version 1 wrote 0.
type migration struct {
	first, last int
	apply       func(*engine) error
}

// listMigrations returns the migrations in the order in which they run.
func listMigrations() []migration {
	infallible := func(apply func(*engine)) func(*engine) error {
		return func(e *engine) error {
			apply(e)
			return nil
		}
	}
	return []migration{
		{0, 3, infallible(func(e *engine) { e.addUnreportedCaveats(cell.MaxDay) })},
		{4, 6, infallible(func(e *engine) { e.addUnreportedCaveats(e.findLastUnreportedDay()) })},
		{0, 0, (*engine).upgradeVersion1},
		{1, 3, (*engine).upgradeLaterVoids},
		{0, 2, (*engine).upgradeVersion2},
		{0, 6, (*engine).upgradeTransactionCounts},
		{0, 7, infallible((*engine).upgradeRecovery)},
		{8, 8, infallible((*engine).markDroppedQuarantine)},
		{0, 8, infallible((*engine).upgradeUnmatchedRefunds)},
		{0, 9, (*engine).upgradeOrigins},
		{8, 9, infallible((*engine).flagReplayedOldDays)},
		{0, 9, (*engine).upgradeVoidUnits},
		{0, 9, infallible((*engine).upgradeWatchedDays)},
		{8, 9, infallible((*engine).upgradeBatchTimes)},
		{8, 10, infallible((*engine).upgradeInheritedDoubts)},
	}
}

// upgradeState brings the state to stateVersion. The caller then applies the log and saves a checkpoint.
func (e *engine) upgradeState() error {
	for _, step := range listMigrations() {
		if e.state.Version < step.first || e.state.Version > step.last {
			continue
		}
		if err := step.apply(e); err != nil {
			return err
		}
	}
	e.state.Version, e.needsCheckpoint = stateVersion, true
	return nil
}

// flagReplayedOldDays flags the retained days without agreeing totals that 0.5.0 has judged with lanes, and that a
// gateway has since adopted. 0.5.0 marked no rejection, so the replay can have saved a line that was entered again.
func (e *engine) flagReplayedOldDays() {
	lanes, adopted := &e.state.Lanes, &e.state.Recovery
	var days daySet
	for day, noted := range e.state.Origins {
		isOld := e.state.Version == 8 || day <= lanes.UnmarkedThrough
		isAdopted := adopted.Horizon != 0 && day <= e.getDay(adopted.Horizon)
		if isOld && isAdopted && e.hasLanes(day) && noted.Last >= e.state.Log.Start && !e.state.VerifiedDays.contains(day) {
			days.add(day, day)
		}
	}
	e.state.UnverifiedDays.addAll(days)
	e.markOutsideLanes(days)
	lanes.UnmarkedThrough = 0
}

// upgradeInheritedDoubts makes the days unverified that the outboxes had brought from another gateway since the claim.
func (e *engine) upgradeInheritedDoubts() {
	for _, inherited := range e.state.Lanes.Inherited {
		e.state.Lanes.addDoubts(inherited)
	}
	e.state.Lanes.Inherited = nil
}

// upgradeWatchedDays requires control totals for the watched days that are not exact for good.
func (e *engine) upgradeWatchedDays() {
	inexactDays := e.builder.listUnreleasedDays()
	inexactDays.addAll(slices.Concat(append(e.builder.gaps[:], listFlaggedDays(e.summary))...))
	for day, noted := range e.state.Origins {
		if noted.Origins&originWatcher != 0 && (day >= e.getDay(e.builder.releasedThrough) || inexactDays.contains(day)) {
			e.state.Watched.Days.add(day, day)
		}
	}
	e.state.Watched.Days.addAll(e.state.DoubledDays)
	e.state.Watched.UnverifiedDays, e.state.DoubledDays = e.state.DoubledDays.subtract(e.state.VerifiedDays), nil
}

// upgradeBatchTimes gives a BatchTime to each cursor that 0.5.0 has last advanced. Without one, the first batch of a
// lane with files would require control totals for every day that it has claimed.
func (e *engine) upgradeBatchTimes() {
	for id, cursor := range e.state.Lanes.Cursors {
		if cursor.BatchTime == 0 && len(cursor.Spans) > 0 {
			cursor.BatchTime = minTime(cursor.GetThrough(), e.clock.readTime().getLatest()).UnixMilli()
			e.state.Lanes.Cursors[id] = cursor
		}
	}
}

// upgradeVoidUnits adds the units of the voids to the daily totals, as far as the log has them.
func (e *engine) upgradeVoidUnits() error {
	retained := dailyTotals{}
	err := e.scanRecords(e.state.Log, func(r *link.Record) error {
		e.addToTotals(retained, r)
		return nil
	})
	for day, totals := range e.state.Received {
		logged := retained[day]
		totals.Cancellations.Units, totals.RefundedVoids.Units = logged.Cancellations.Units, logged.RefundedVoids.Units
		totals.LaterCancellations.Units = logged.LaterCancellations.Units
		if _, isDeleted := e.state.Deleted[day]; !isDeleted && len(logged.LaterVoids) == len(totals.LaterVoids) {
			totals.LaterVoids = logged.LaterVoids
		}
		e.state.Received[day] = totals
	}
	return err
}

// upgradeTransactionCounts adds the counts that the daily totals before version 7 lack.
func (e *engine) upgradeTransactionCounts() error {
	retained := dailyTotals{}
	err := e.scanRecords(e.state.Log, func(r *link.Record) error {
		e.addToTotals(retained, r)
		return nil
	})
	for day, totals := range e.state.Deleted {
		totals.LacksCount = totals.IDSum != 0
		e.state.Deleted[day] = totals
	}
	for day, totals := range e.state.Received {
		totals.TransactionCount, totals.LacksCount = retained[day].TransactionCount, e.state.Deleted[day].LacksCount
		e.state.Received[day] = totals
	}
	return err
}

// upgradeLaterVoids adds the sums that the daily totals of versions 2 and 3 lack.
func (e *engine) upgradeLaterVoids() error {
	return e.scanRecords(e.state.Log, func(r *link.Record) error {
		e.addLaterVoid(e.state.Received, r)
		return nil
	})
}

func (e *engine) upgradeVersion2() error {
	err := e.scanRecords(e.state.Log, func(r *link.Record) error {
		e.countActivity(r)
		return nil
	})
	return errors.Join(err, e.adoptCoverage(e.summary))
}

func (e *engine) upgradeVersion1() error {
	if e.previousShopperKey == nil && e.log.GetEnd() > 0 && !e.state.IsRebuilding {
		return errors.New("the data directory has shopper hashes under the bundle's shopper.key, and the bundle lacks " +
			"that file; put it back for one start, or start once with --rebuild to count those shoppers as anonymous")
	}
	e.state.PreviousShopperKey = e.previousShopperKey
	e.shoppers = newShopperHasher(e.state.ShopperKey, e.previousShopperKey)
	e.shoppers.countsAnyHash = e.previousShopperKey != nil
	for index := range e.rejected.Entries {
		if entry := &e.rejected.Entries[index]; entry.Code == CodeFutureTime {
			entry.OtherDay, e.rejected.needsSnapshot = e.getDay(entry.Transaction.Time.Unix()), true
		}
	}
	e.flushRejections()
	maps.Copy(e.state.Received, e.state.Deleted)
	return e.scanRecords(e.state.Log, func(r *link.Record) error {
		e.state.EarliestTime = minNonzero(e.state.EarliestTime, r.Time)
		e.addToTotals(e.state.Received, r)
		return nil
	})
}
