package gateway

// Lanes prove only what the listed lanes have delivered. A day with any other source (an import, a resubmission, a
// direct post, or a lane that is removed or not expected) has the caveat OUTSIDE_LANES for good, so after a loss only
// control totals prove it. So has a day with a verdict that a replay may not repeat.

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// ErrMarkNotCopied refuses history or a resubmission until a successor would know that the lanes lack it.
var ErrMarkNotCopied = refusal.New(refusal.Unavailable, "history or a resubmission of a day with lanes is saved only "+
	"once an aggregator or the lanes' outboxes know of it, and none has confirmed that yet; nothing was saved; "+
	"send the request again")

// listOutsideDays returns the days with a source outside the lanes.
func (e *engine) listOutsideDays() daySet {
	days := e.listCaveatDays(wire.Caveat_OUTSIDE_LANES)
	days.addAll(e.state.Lanes.Edits.Days)
	return days
}

// markOutsideLanes adds the caveat to those of days that have lanes. If it reports that one lacked it, the caller then
// calls refreshCaveats.
func (e *engine) markOutsideLanes(days daySet) (isChanged bool) {
	var added daySet
	for day := range days.subtract(e.listCaveatDays(wire.Caveat_OUTSIDE_LANES)).iterateDays {
		if e.hasLanes(day) {
			added.add(day, day)
		}
	}
	if len(added) > 0 {
		e.state.Caveats = e.state.Caveats.join(newOutsideCaveat(added))
		e.state.Lanes.MarkVersion, e.needsCheckpoint = e.getNextVersion(), true
		e.minVersion = e.getNextVersion()
	}
	return len(added) > 0
}

// newOutsideCaveat is conditional, since a query takes an unconditional caveat of any kind for hidden rows.
func newOutsideCaveat(days daySet) caveatDays {
	return caveatDays{privacy.Caveat{Kind: wire.Caveat_OUTSIDE_LANES}, days}
}

// prepareHistory marks the days with lanes on which own, if it is history, has a new transaction. It returns
// ErrMarkNotCopied until the mark would outlast this disk. The mark is a commit of its own, since a batch that is saved
// during a release writes no checkpoint.
func (g *Gateway) prepareHistory(own *batch) error {
	if !own.isHistory || len(g.GetCatalog().Stores[0].Lanes) == 0 {
		return nil
	}
	isCopied := true
	_, err := g.updateState(func(e *engine) (err error) {
		own.announcedDays, isCopied, err = e.markNewLines(own.lines)
		return err
	})
	if err == nil && !isCopied {
		return ErrMarkNotCopied
	}
	return err
}

// markNewLines marks and announces the days with lanes on which lines have a new transaction. They may be saved only if
// isCopied is set.
func (e *engine) markNewLines(lines []pos.Line) (announcedDays daySet, isCopied bool, _ error) {
	days, err := e.findNewLaneDays(lines)
	if err != nil || len(days) == 0 {
		return nil, true, err
	}
	e.markOutsideLanes(days)
	announcedDays = e.announceHistory(days)
	return announcedDays, e.isMarkCopied(days) && e.isAnnouncementCopied(announcedDays), e.refreshCaveats()
}

// findNewLaneDays returns the days with lanes on which lines have a transaction that is not recorded, and those
// before the correction window that such a refund changes.
func (e *engine) findNewLaneDays(lines []pos.Line) (days daySet, _ error) {
	for index := range lines {
		line := &lines[index]
		day := e.getDay(line.Time.Unix())
		if line.Err != nil || days.contains(day) && line.OriginalID == "" || !e.hasLanes(day) {
			continue
		}
		existing, err := e.findRepeated(new(e.shoppers.hashTransaction(line.Transaction)), "")
		if err != nil && !isRejection(err) {
			return nil, err
		}
		if existing != nil {
			continue
		}
		revisedDays, err := e.findOldRevisedDays(&line.Transaction)
		if err != nil {
			return nil, err
		}
		days.add(day, day)
		days.addAll(revisedDays)
	}
	return days, nil
}

// isMarkCopied reports whether the aggregators or the outboxes have the mark of days. Days before the replay need no
// copy in an outbox, since no lane proves them.
func (e *engine) isMarkCopied(days daySet) bool {
	days = slices.Clone(days)
	days.remove(0, e.getReplayStart()-1)
	return e.ackedVersion >= e.state.Lanes.MarkVersion ||
		e.areDoubtsCopied(func(saved doubts) bool { return len(days.subtract(saved.Outside)) == 0 })
}

// markResubmitted is markNewLines for the lines of resubmitted that may be saved. A replay rejects them again.
func (e *engine) markResubmitted(resubmitted *batch) (isCopied bool, err error) {
	arrived := e.newArrival(resubmitted, e.clock.readTime())
	lines, receiptIDs := []pos.Line{}, map[string]bool{}
	for _, line := range resubmitted.lines {
		receiptID, _, _ := strings.Cut(line.ID, "/") // An original can have several parts.
		receiptIDs[receiptID] = true
	}
	for _, line := range resubmitted.lines {
		isWaiting, err := e.isVoidStillWaiting(e.rejected.getEntry(int64(line.Number)), arrived)
		if err != nil {
			return false, err
		}
		originalID, _, _ := strings.Cut(line.OriginalID, "/")
		if arrived.checkWindow(line.Time) == nil && (!isWaiting || receiptIDs[originalID]) {
			lines = append(lines, line)
		}
	}
	_, isCopied, err = e.markNewLines(lines)
	return isCopied, err
}

// isVoidStillWaiting reports whether entry is a waiting void that checkVoid rejects again for its unknown original.
func (e *engine) isVoidStillWaiting(entry *RejectedEntry, arrived *arrival) (bool, error) {
	if !entry.isWaitingVoid() {
		return false, nil
	}
	var void link.Record
	e.fillRecord(&void, entry.Transaction, nil, arrived.now)
	void.HasDerivedID, void.IsWatched = entry.HasDerivedID, entry.IsWatched && !entry.HasDerivedID
	originalID, err := e.findMeantOriginal(entry.Transaction, entry.Transaction.Time)
	if err == nil {
		void.OriginalID = originalID
		err = e.checkVoid(&void)
	}
	if rejected, isRejected := errors.AsType[*Rejection](err); isRejected {
		return rejected.lacksOriginal, nil
	}
	return false, err
}

// findUnexpectedDays returns the unmarked days with lanes on which member has a line that no expected lane replays.
func (e *engine) findUnexpectedDays(member *batch, reading clockReading) (days daySet) {
	header := &member.lane.header
	isDated := func(listed chain.Lane) bool { return listed.ID == header.Lane && cmp.Or(listed.From, listed.To) != nil }
	if !slices.ContainsFunc(e.store.Lanes, isDated) {
		return nil
	}
	replayedDays := e.getReplayedDays(reading)
	for index := range member.lines {
		day := e.getDay(member.lines[index].Time.Unix())
		if !replayedDays.Contains(day) {
			continue
		}
		expected := listExpectedLanes(e.store.Lanes, day)
		isCopyOfExpected := len(header.Confirmations) > 0 && slices.Contains(expected, header.Confirmations[index].Origin)
		if len(expected) > 0 && !slices.Contains(expected, header.Lane) && !isCopyOfExpected {
			days.add(day, day)
		}
	}
	return days.subtract(e.listOutsideDays())
}

// markUnexpectedDays is part of a release, since an earlier version would time a basket. Until then only the outboxes
// have the mark.
func (e *engine) markUnexpectedDays() {
	if lanes := &e.state.Lanes; len(lanes.UnexpectedDays) > 0 {
		e.markOutsideLanes(lanes.UnexpectedDays)
		lanes.UnexpectedDays, e.needsCheckpoint = nil, true
	}
}
