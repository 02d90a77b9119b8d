package gateway

// A lane can deliver a line late, through a peer, and to several gateways. Each delivery must give it the same verdict,
// or a line that was rejected and corrected would count twice. So the line is judged, and its rejection is dated, by
// the time and the correction window of its confirmation.

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/lane"
)

const maxFutureTime = 24 * time.Hour

// arrival is the circumstances in which a transaction is recorded.
type arrival struct {
	clockReading
	isHistory, isFromLane bool
	// lacksLane is set if checkDirectPost has refused the batch.
	lacksLane bool
	// mayReuseID is the RejectedEntry.MayReuseID of a line that is submitted again.
	mayReuseID bool
	// isResubmitted is set if an operator resubmits the line, and isRetry if the gateway does.
	isResubmitted, isRetry bool
	// isClockUnchecked is set while no aggregator or operator has given this process a time.
	isClockUnchecked bool
	// confirmationLimit has, for each clock, the latest time at which a line can have been confirmed.
	confirmationLimit clockReading
	// windowEnd ends the correction window of a line without a confirmation. While clocks disagree, it is the earliest.
	windowEnd  time.Time
	windowDays int
	// confirmation is that of the current line, with the id of its origin. Its Time is 0 if that is not known.
	confirmation lane.Confirmation
	// originalID is the saved id of the current line's original. See findMeantOriginal.
	originalID string
	// isFromRelay is set if a relay sends the line with its confirmation. Only a relay's claims show which lines it has
	// delivered: a till can confirm a line during its sign-off. isCopy is set if another lane has confirmed the line.
	isFromRelay, isCopy bool
}

func (e *engine) newArrival(member *batch, reading clockReading) *arrival {
	arrived := &arrival{
		clockReading: reading, isHistory: member.isHistory || member.isReplay, isFromLane: member.lane != nil,
		windowEnd: reading.getEarliest(), windowDays: e.catalog.CorrectionWindowDays,
		lacksLane:         member.laneRefusal != nil,
		isResubmitted:     member.isResubmission && !member.isRetry,
		isRetry:           member.isRetry,
		confirmationLimit: e.clock.getConfirmationLimit(reading),
		isClockUnchecked:  e.clock.reader != nil && !e.clock.isRestartMeasured && e.clock.central.IsZero(),
	}
	if member.lane != nil {
		arrived.windowEnd = minTime(arrived.windowEnd, member.lane.claimTime)
	}
	return arrived
}

// getConfirmationLimit raises the clocks of reading that can lag by a downtime of unknown length. As they are, they
// would end the correction window of each replayed line when this disk was last active.
func (c *trustedClock) getConfirmationLimit(reading clockReading) clockReading {
	if c.reader != nil && !c.isRestartMeasured {
		reading.now, reading.wall = maxTime(reading.now.Add(c.startLead), c.central), maxTime(reading.wall, c.central)
	}
	return reading
}

// applyConfirmation makes arrived describe line, of the lane's batch member.
func (e *engine) applyConfirmation(arrived *arrival, member *batch, line *pos.Line) {
	header := &member.lane.header
	if len(header.Confirmations) == 0 {
		return
	}
	index, _ := slices.BinarySearchFunc(member.lines, line.Number, func(other pos.Line, number int) int {
		return cmp.Compare(other.Number, number)
	})
	confirmation := header.Confirmations[index]
	if confirmation.IsEstimate {
		confirmation.Time = 0
	}
	confirmation.Origin = cmp.Or(confirmation.Origin, header.Lane)
	confirmation.WindowDays = cmp.Or(confirmation.WindowDays, e.catalog.CorrectionWindowDays)
	arrived.confirmation, arrived.isCopy = confirmation, confirmation.Origin != header.Lane
	arrived.isFromRelay = confirmation.Time != 0 && header.CopyCount != 0
}

// mayBeRepeated reports whether a relay sends the line in a replay or as a copy.
func (a *arrival) mayBeRepeated() bool { return a.isFromRelay && (a.isHistory || a.isCopy) }

func (a *arrival) hasConfirmation() bool { return a.confirmation.Time != 0 }

// getVerdictClock returns the clocks by which the line is judged. On each, no confirmation follows its delivery.
func (a *arrival) getVerdictClock() clockReading {
	if !a.hasConfirmation() {
		return a.clockReading
	}
	confirmedAt, limit := time.Unix(a.confirmation.Time, 0), a.confirmationLimit
	clock := clockReading{
		minTime(confirmedAt, limit.now), minTime(confirmedAt, limit.wall), minTime(confirmedAt, limit.central),
	}
	if a.isClockUnchecked { // It may be slow, and the confirmation is by the clock of another gateway.
		clock.central = confirmedAt
	}
	return clock
}

// mayBeOfAnyAge reports whether the line is exempt from the correction window, and its arrival says nothing of its day.
func (a *arrival) mayBeOfAnyAge() bool { return a.isHistory && !a.hasConfirmation() }

// checkWindow rejects a transaction at instant that is too late or too early. While clocks disagree, any may suit it.
// The window of a confirmation already allows for the lane's uncertainty, so no clock that may be slow moves its end.
func (a *arrival) checkWindow(instant time.Time) *Rejection {
	clock, windowEnd, windowDays := a.getVerdictClock(), a.windowEnd, a.windowDays
	if a.hasConfirmation() {
		windowEnd, windowDays = clock.getLatest(), a.confirmation.WindowDays
	}
	var rejected *Rejection
	switch windowStart := windowEnd.Add(-time.Duration(windowDays) * 24 * time.Hour); {
	case instant.Sub(clock.getLatest()) > maxFutureTime:
		rejected = newRejection(CodeFutureTime, "time %s is more than 24 hours after the gateway's clock, %s",
			instant.Format(time.RFC3339), clock.now.UTC().Format(time.RFC3339))
	case instant.Before(windowStart) && !a.mayBeOfAnyAge():
		rejected = newRejection(CodeTooOld,
			"time %s is before the correction window, which starts at %s (correction_window_days=%d)",
			instant.Format(time.RFC3339), windowStart.UTC().Format(time.RFC3339), windowDays)
	default:
		return nil
	}
	rejected.isMisdated = true
	return rejected
}

// noteUnrepeatableRejection follows a new rejection of line. If that depends on the log or the catalog, a replay can
// save the line after it has been entered again, so its day is marked. Without a confirmation, that includes a
// rejection for its date. A void that waits needs no new entry, unless its original is the obstacle: a replay that
// lacks that one refunds the void's own lines.
func (e *engine) noteUnrepeatableRejection(member *batch, line *pos.Line, rejected *Rejection, arrived *arrival) {
	isWaitingVoid := line.Type == pos.Void && rejected.Code == CodeInvalid &&
		(rejected.originalDay == 0 || rejected.lacksOriginal || len(line.Items) == 0)
	isRepeatable := line.Err != nil || rejected.isMisdated && arrived.hasConfirmation() || isWaitingVoid
	if member.lane == nil || isRepeatable && !line.HasOtherCurrency(e.catalog.Currency) {
		return
	}
	if day := e.getDay(line.Time.Unix()); e.getReplayedDays(arrived.clockReading).Contains(day) {
		member.lane.unexpectedDays.add(day, day)
	}
}

// checkTime applies the correction window and the store's dates, and repeats a rejection that was resolved.
func (e *engine) checkTime(added *link.Record, instant time.Time, arrived *arrival) *Rejection {
	if rejected := arrived.checkWindow(instant); rejected != nil {
		return rejected
	}
	switch opened, closed := e.store.Opened, e.store.Closed; {
	case opened != nil && added.Day < *opened:
		return newRejection(CodeStoreClosed, `business date %s is before the store's "opened", %s`, added.Day, *opened)
	case closed != nil && added.Day > *closed:
		return newRejection(CodeStoreClosed, `business date %s is after the store's "closed", %s`, added.Day, *closed)
	case e.isRawDataDeleted(added.Day, added.Time):
		rejected := newRejection(CodeTooOld,
			"the raw data of %s has been released and deleted, so a repeated transaction could not be recognized", added.Day)
		rejected.isOfDeletedDay = true
		return rejected
	case arrived.mayBeOfAnyAge() && !arrived.isFromLane && e.isExpiredClosure(added.Day):
		return newRejection(CodeTooOld, "%s is a closure between days whose raw data is deleted, so a restore would not "+
			"flag the loss of its sales; remove the closure from the chain file, and send them again", added.Day)
	}
	return e.checkResolvedLine(added, arrived)
}

// isRawDataDeleted reports whether retention can have deleted a transaction of day that is dated unixTime.
func (e *engine) isRawDataDeleted(day cell.Day, unixTime int64) bool {
	_, isDayDeleted := e.state.Deleted[day]
	return isDayDeleted && unixTime <= e.state.DeletedThrough
}

// isObsolete reports whether line, of a replay or a copy, counts as a duplicate because it is too old to be looked up.
// One that may be new to a deleted day is rejected instead.
func (e *engine) isObsolete(member *batch, line *pos.Line, arrived *arrival) bool {
	switch {
	case !member.isReplay && !arrived.isCopy:
		return false
	case arrived.hasConfirmation() && (line.Time.IsZero() || arrived.checkWindow(line.Time) != nil):
		return e.getDay(arrived.confirmation.Time) < e.state.Lanes.ReplayStart
	case line.Time.IsZero():
		return false
	}
	day := e.getDay(line.Time.Unix())
	return day < e.state.Lanes.ReplayStart || member.isReplay &&
		e.isRawDataDeleted(day, line.Time.Unix()) && !e.mayLackDeletedLine(member, line, arrived)
}

// wasDelivered reports whether this disk has had the line of arrived from the relay that confirmed it. A relay
// can get its own lines back from a damaged peer, and sends those like new ones.
func (e *engine) wasDelivered(rejected *Rejection, arrived *arrival) bool {
	return !rejected.lacksOriginal && (arrived.mayBeRepeated() || arrived.isFromRelay && rejected.isOfDeletedDay) &&
		e.isConfirmationClaimed(arrived)
}
