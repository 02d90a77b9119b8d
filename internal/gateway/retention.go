package gateway

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// segmentSummary is what outlives a log segment, and what decides when it may be deleted.
type segmentSummary struct {
	positions txlog.Range
	totals    dailyTotals
	ids       deletedIDs
	lastDay   cell.Day
	// latestTime is that of a transaction, and latestActivity that of a transaction or an arrival, in Unix seconds.
	latestTime, latestActivity int64
}

func (e *engine) summarizeSegment(positions txlog.Range) (*segmentSummary, error) {
	summary := &segmentSummary{positions: positions, totals: dailyTotals{}, ids: newDeletedIDs(0)}
	view := e.getLogView()
	view.log = e.log.CopyForScan()
	return summary, e.runUnlocked(nil, func() error {
		return view.scanRecords(positions, func(r *link.Record) error {
			e.addToTotals(summary.totals, r)
			summary.ids.addRecord(r)
			summary.lastDay, summary.latestTime = max(summary.lastDay, r.Day), max(summary.latestTime, r.Time)
			summary.latestActivity = max(summary.latestActivity, r.Time, r.ReceivedAt.Unix())
			return nil
		})
	})
}

// deleteExpired drops the oldest segments while all their transactions are released and acked, and are dated and
// arrived before windowStart. Until the ack, the log is their only copy apart from the checkpoint.
// The files are removed after the checkpoint that records this.
func (e *engine) deleteExpired(windowStart time.Time) error {
	e.buffer.Prune(e.getDay(windowStart.Unix()))
	// The clock is confirmed now, and may have been ahead at the loss.
	e.state.Recovery.RetainUntil = min(e.state.Recovery.RetainUntil, e.clock.now.Add(e.getWindow()).Unix())
	// A replay may follow a loss, and until its next claim a disk that has restarted may be an old one.
	if e.clock.now.Unix() < e.state.Recovery.RetainUntil || e.state.UnverifiedSince != 0 {
		return nil
	}
	e.evictRejections(windowStart)
	start := e.state.Log.Start
	for _, end := range e.log.ListSegmentStarts() {
		if unsent := e.getUnsentReleases(); unsent != nil && end > unsent.LogStart {
			break
		}
		positions := txlog.Range{Start: e.state.Log.Start, End: end}
		// The dates of lost transactions are unknown, so a segment that ends with them is deleted with the next one.
		if end <= positions.Start || e.log.IsLost(end-1) {
			continue
		}
		if e.oldestSegment == nil || e.oldestSegment.positions != positions {
			summary, err := e.summarizeSegment(positions)
			if err != nil {
				return err
			}
			e.oldestSegment = summary
		}
		oldest := e.oldestSegment
		if oldest.latestActivity >= windowStart.Unix() ||
			oldest.lastDay >= min(e.buffer.GetEarliestPendingDay(), e.findFirstUnackedDay()) {
			break
		}
		if e.state.Deleted == nil {
			e.state.Deleted = dailyTotals{}
		}
		for day, totals := range oldest.totals {
			e.state.Deleted.add(day, totals)
		}
		e.addDeletedIDs(oldest.ids)
		e.state.Log.Start, e.state.DeletedThrough = end, max(e.state.DeletedThrough, oldest.latestTime)
	}
	e.pruneDeletedIDs()
	if e.state.Log.Start > start {
		e.ids.DeleteBefore(e.state.Log.Start)
		isDeleted := func(positions txlog.Range) bool { return positions.End <= e.state.Log.Start }
		e.state.LostRanges = slices.DeleteFunc(e.state.LostRanges, isDeleted)
		e.state.Removed = slices.DeleteFunc(e.state.Removed, isDeleted)
		e.needsCheckpoint = true
		_ = e.directory.Remove(damagedCheckpointName) // It has shopper hashes. Usually it does not exist.
	}
	return nil
}

// findFirstUnackedDay returns the first date of a transaction that an unacked cell can hold, or a day past cell.MaxDay.
func (e *engine) findFirstUnackedDay() cell.Day {
	days := e.cells.ListDays()
	index := slices.IndexFunc(days, func(info crdt.DayInfo) bool { return info.Version > e.ackedVersion })
	if index < 0 {
		return cell.MaxDay + 1
	}
	first := days[index].Day
	for _, posted := range slices.Backward(e.buffer.ListPostedRanges()) {
		if posted.Contains(first) {
			first = posted.First
		}
	}
	return first
}
