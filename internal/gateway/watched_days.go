package gateway

// A file never shows that it is whole, or that it repeats no other. So a day that watched files feed is exact only
// while the tills' control totals agree, and it then accepts no further watched receipt.
// See journal/decisions/watched-days.md.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/wire"
)

// watchedState is the part of a checkpoint that follows from watched files.
type watchedState struct {
	// Days have a watched record, or a lane with files has claimed them or was expected to.
	Days daySet `json:"days,omitempty"`
	// UnverifiedDays are those of them that lacked agreeing totals at the last release.
	UnverifiedDays daySet `json:"unverified_days,omitempty"`
	// LinkedDays has, by the day of a refund, the other days whose cells it has revised. Their own totals do not count
	// it. PendingLinks has those that no release has revised yet, whose flag would show a withheld refund.
	LinkedDays   map[cell.Day]daySet `json:"linked_days,omitempty"`
	PendingLinks map[cell.Day]daySet `json:"pending_links,omitempty"`
	// HasLinks is set once a refund of one of Days has revised another day.
	HasLinks bool `json:"has_links,omitempty"`
}

func addLink(links *map[cell.Day]daySet, refundDay, revisedDay cell.Day) {
	if *links == nil {
		*links = map[cell.Day]daySet{}
	}
	days := (*links)[refundDay]
	days.add(revisedDay, revisedDay)
	(*links)[refundDay] = days
}

// noteWatchedRecord is the part of applyRecord that keeps state.Watched. A relay of 0.6.0 marks only its records.
func (e *engine) noteWatchedRecord(r *link.Record) {
	watched := &e.state.Watched
	if !r.IsWatched && (r.Kind == link.KindSale || len(watched.Days) == 0) {
		return
	}
	ownDay := e.getDay(r.Time)
	if r.IsWatched {
		watched.Days.add(ownDay, ownDay)
	}
	for _, day := range [...]cell.Day{r.Day, r.SaleDay} {
		switch {
		case r.Kind == link.KindSale || day == 0 || day == ownDay || !watched.Days.contains(ownDay):
		case e.state.Recovery.mayHold(r): // The adopted cells can have its effect.
			addLink(&watched.LinkedDays, ownDay, day)
		default:
			addLink(&watched.PendingLinks, ownDay, day)
		}
	}
}

// noteReleasedLinks follows a fold that has changed cells.
func (e *engine) noteReleasedLinks(cells []cell.Cell) {
	watched := &e.state.Watched
	if len(watched.PendingLinks) == 0 {
		return
	}
	var changedDays daySet
	for index := range cells {
		changedDays.add(cells[index].Day, cells[index].Day)
	}
	for refundDay, pending := range watched.PendingLinks {
		for day := range pending.intersect(changedDays).iterateDays {
			addLink(&watched.LinkedDays, refundDay, day)
			watched.HasLinks = true
		}
	}
}

// findWatchedDays returns the days that the batch of header adds to watchedState.Days. The time that cursor has
// claimed without files keeps its evidence, as does a day on which the lane is not expected.
func (e *engine) findWatchedDays(cursor lane.Cursor, header lane.Header, reading clockReading) (watched daySet) {
	since := cursor.BatchTime
	switch {
	case header.HasFileSource && len(cursor.Spans) > 0:
		since = min(since, cursor.GetThrough().UnixMilli())
	case header.HasFileSource && !header.Since.IsZero():
		since = header.Since.UnixMilli()
	case !cursor.HasFileSource:
		return nil
	}
	days := e.listSpanDays(lane.Span{Since: since, Through: reading.getLatest().UnixMilli() + 1})
	days.remove(0, e.getReplayStart()-1)
	for day := range days.iterateDays {
		if slices.Contains(listExpectedLanes(e.store.Lanes, day), header.Lane) {
			watched.add(day, day)
		}
	}
	return watched
}

// findUnexpectedFileDays returns the days on which member, if its lane has files and is not expected, has a new line
// with a till's own id. Unlike a derived id, that does not show that the line is from a file.
func (e *engine) findUnexpectedFileDays(member *batch, reading clockReading) (days daySet) {
	header, replayedDays := &member.lane.header, e.getReplayedDays(reading)
	for index := 0; header.HasFileSource && index < len(member.lines); index++ {
		line := &member.lines[index]
		day := e.getDay(line.Time.Unix())
		if line.Err != nil || line.HasDerivedID || !replayedDays.Contains(day) || days.contains(day) ||
			e.state.Watched.Days.contains(day) || slices.Contains(listExpectedLanes(e.store.Lanes, day), header.Lane) {
			continue
		}
		// The ingest of the line reports an error again.
		if existing, _ := e.findRepeated(new(e.shoppers.hashTransaction(line.Transaction)), ""); existing == nil {
			days.add(day, day)
		}
	}
	return days
}

// refreshWatchedDays is part of each release. It adds the days on which a lane with files is silent.
func (e *engine) refreshWatchedDays() {
	watched, reading := &e.state.Watched, e.clock.readTime()
	days := slices.Clone(watched.Days)
	for _, listed := range e.store.Lanes {
		days.addAll(e.findWatchedDays(e.state.Lanes.Cursors[listed.ID], lane.Header{Lane: listed.ID}, reading))
	}
	var unverifiedDays daySet
	for day := range days.iterateDays {
		if e.needsTotals(day) {
			unverifiedDays.add(day, day)
		}
	}
	if !slices.Equal(days, watched.Days) || !slices.Equal(unverifiedDays, watched.UnverifiedDays) {
		watched.Days, watched.UnverifiedDays, e.needsCheckpoint = days, unverifiedDays, true
	}
	isVerified := func(day cell.Day, _ daySet) bool { return e.isVerifiedByTills(day) }
	maps.DeleteFunc(watched.LinkedDays, isVerified)
	maps.DeleteFunc(watched.PendingLinks, isVerified)
}

// isVerifiedByTills is false for a day that only an import's own sums verify.
func (e *engine) isVerifiedByTills(day cell.Day) bool {
	return e.state.VerifiedDays.contains(day) && e.getStatedTotals(day).canVerify()
}

// needsTotals reports whether day, one of watchedState.Days, is unverified in this release. The chain file's closure
// stands for the totals of a day without transactions, on which no till prints any.
func (e *engine) needsTotals(day cell.Day) bool {
	isPublic := e.mayShowTrade(day) ||
		e.hasLanes(day) && e.store.IsTradingDay(day) && day == e.getDay(e.builder.releasedThrough)
	mayHaveTraded := e.state.Activity[day] != nil || e.store.IsTradingDay(day) && e.builder.recordingSince != 0 &&
		day >= e.getDay(e.builder.recordingSince)
	return isPublic && mayHaveTraded && !e.isVerifiedByTills(day)
}

// listWatchedFlags returns the days that are unverified because a watched day is. Once such a day has closed, a refund
// that it lacks can have revised any watched day of two correction windows.
func (e *engine) listWatchedFlags() daySet {
	watched := &e.state.Watched
	days := slices.Clone(watched.UnverifiedDays)
	closedBefore := e.getDay(e.builder.releasedThrough - int64(e.catalog.GetLateWindow().Seconds()))
	for day := range watched.UnverifiedDays.iterateDays {
		days.addAll(watched.LinkedDays[day])
		isMismatch := e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day) // See markDifferingRefunds.
		if watched.HasLinks && day < closedBefore && !isMismatch {
			days.addAll(e.listRevisableDays(day).intersect(watched.Days))
		}
	}
	return days
}

// listAwaitedTotals returns lane.Reply.AwaitedTotals. The totals of a cleared day would make it a mismatch again.
func (e *engine) listAwaitedTotals(reading clockReading) (awaited daySet) {
	endedDays := daySet{{First: e.getReplayStart(), Last: e.getDay(reading.now.Unix()) - 1}}
	endedDays.removeAll(slices.Concat(e.builder.gaps[wire.Gap_CLEARED], e.builder.gaps[wire.Gap_CLEARED_SILENCE]))
	for day := range e.state.Watched.UnverifiedDays.intersect(endedDays).iterateDays {
		if !e.getStatedTotals(day).canVerify() {
			awaited.add(day, day)
		}
	}
	return awaited
}

// checkVerifiedDay rejects added if it is a watched receipt that the agreeing totals of its day do not count. It can
// repeat a saved one under another lane, number or time zone. No watcher sends an evicted receipt again, so once the
// list is half full it is recorded, and its day is a mismatch.
func (e *engine) checkVerifiedDay(added *link.Record, arrived *arrival) *Rejection {
	if !added.IsWatched || arrived.isResubmitted || arrived.isRetry || !e.isVerifiedByTills(e.getDay(added.Time)) ||
		e.rejected.byteCount > maxRejectedBytes/2 {
		return nil
	}
	rejected := newRejection(CodeVerifiedDay, "the control totals of %s agree without this receipt; resolve it if "+
		"its export repeats saved receipts, and otherwise send the day's new totals", e.getDay(added.Time))
	rejected.isDateCertain = true
	return rejected
}

// mayHoldReceipts reports whether day can have an unresolved rejection by checkVerifiedDay.
func (e *engine) mayHoldReceipts(day cell.Day) bool {
	isHeld := func(entry RejectedEntry) bool { return entry.Code == CodeVerifiedDay && entry.Day == day }
	return e.state.Watched.Days.contains(day) &&
		(e.rejected.EvictedDays.contains(day) || slices.ContainsFunc(e.rejected.Entries, isHeld))
}

// retryHeldReceipts follows new control totals of days. It records the receipts that checkVerifiedDay has rejected, on
// each day whose totals differ without them.
func (e *engine) retryHeldReceipts(days []cell.Day) error {
	var sequences []int64
	waitingVoidCounts := e.countWaitingVoids()
	for _, day := range days {
		differs := e.compareControlTotals(day, waitingVoidCounts[day]) != nil
		for index := range e.rejected.Entries {
			if entry := &e.rejected.Entries[index]; differs && entry.Code == CodeVerifiedDay && entry.Day == day {
				sequences = append(sequences, entry.Sequence)
			}
		}
	}
	if len(sequences) == 0 {
		return nil
	}
	held, err := e.selectRejected(ResubmitOptions{Sequences: sequences})
	if err != nil {
		return err
	}
	held.isRetry = true
	return e.recordBatches([]*batch{held})
}
