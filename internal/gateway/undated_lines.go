package gateway

// A line without an arrival time may be one that a gateway of 0.5.0 rejected for its date, and that was entered again.
// A replay accepts it. But an outbox has its lines in the order of their arrival, so the earlier lines bound that time.
// A day that may have such a line is unverified if the replay adds to it what the lost gateway should have had.

import (
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// lineOrder describes the dates of the lines that one lane has delivered without an arrival time.
type lineOrder struct {
	// TimelyThrough is the latest date of a line that was at most maxFutureTime after the earlier such lines, and Latest
	// that of any line, in Unix seconds.
	TimelyThrough int64 `json:"timely_through,omitempty"`
	Latest        int64 `json:"latest,omitempty"`
	// SuspectDays have a line that may have been rejected.
	SuspectDays daySet `json:"suspect_days,omitempty"`
	// Protocol1Days have a line of protocol 1. They are suspect up to laneState.UnmarkedThrough.
	Protocol1Days daySet `json:"protocol_1_days,omitempty"`
	// AheadDays are those of the lines since the last timely one. They become RefutedDays if another follows.
	AheadDays   daySet `json:"ahead_days,omitempty"`
	RefutedDays daySet `json:"refuted_days,omitempty"`
}

// addLine notes a line at unixTime. window is the correction window.
func (o *lineOrder) addLine(unixTime int64, window time.Duration, getDay func(int64) cell.Day) {
	day, lead := getDay(unixTime), int64(maxFutureTime/time.Second)
	switch {
	case o.TimelyThrough == 0: // Nothing precedes it.
		o.TimelyThrough = unixTime
	case unixTime > o.TimelyThrough+lead:
		o.SuspectDays.add(day, day)
		o.AheadDays.add(day, day)
		if unixTime > o.Latest+lead { // The earlier lines that were ahead may have followed a day without trading.
			o.TimelyThrough = max(o.TimelyThrough, o.Latest)
		}
	case unixTime < o.Latest-int64(window/time.Second):
		o.SuspectDays.add(day, day)
	default:
		o.AheadDays.remove(0, min(day, getDay(o.TimelyThrough)))
		o.RefutedDays.addAll(o.AheadDays)
		o.TimelyThrough, o.AheadDays = max(o.TimelyThrough, unixTime), nil
	}
	o.Latest = max(o.Latest, unixTime)
}

// advanceLineOrder returns the order of the lane of member after its batch, and whether that has an undated line.
func (e *engine) advanceLineOrder(member *batch, reading clockReading) (order lineOrder, hasChanged bool) {
	header := &member.lane.header
	order = e.state.Lanes.Orders[header.Lane]
	order.SuspectDays, order.RefutedDays = slices.Clone(order.SuspectDays), slices.Clone(order.RefutedDays)
	order.AheadDays, order.Protocol1Days = slices.Clone(order.AheadDays), slices.Clone(order.Protocol1Days)
	if header.IsRestart {
		order.TimelyThrough, order.Latest, order.AheadDays = 0, 0, nil
	} else if !member.isReplay { // Each line has arrived since the last claim.
		order.TimelyThrough, order.AheadDays = max(order.TimelyThrough, member.lane.claimTime.Unix()), nil
	}
	for index := range member.lines {
		line := &member.lines[index]
		isEstimate := len(header.Confirmations) > 0 && header.Confirmations[index].IsEstimate
		isDated := len(header.Confirmations) > 0 && header.Confirmations[index].Time != 0 && !isEstimate
		if !isDated && line.Err == nil && line.Time.Sub(reading.getLatest()) <= maxFutureTime { // A later one is rejected.
			order.addLine(line.Time.Unix(), e.getWindow(), e.getDay)
			if day := e.getDay(line.Time.Unix()); isEstimate { // It precedes the upgrade, so no rejection has marked its day.
				order.SuspectDays.add(day, day)
			} else if header.Version < lane.Version {
				order.Protocol1Days.add(day, day)
			}
			hasChanged = true
		}
	}
	for _, days := range []*daySet{&order.SuspectDays, &order.AheadDays, &order.RefutedDays, &order.Protocol1Days} {
		days.remove(0, e.getReplayStart()-1)
	}
	return order, hasChanged
}

// noteUnmarkedRejections records that a gateway of 0.5.0 may have judged lines until now.
func (e *engine) noteUnmarkedRejections() {
	if lanes := &e.state.Lanes; len(e.store.Lanes) > 0 {
		lanes.UnmarkedThrough = max(lanes.UnmarkedThrough, e.getReplayedDays(e.clock.readTime()).Last)
	}
}

// adoptUnmarkedDays takes over the UnmarkedThrough of the writer of base. Only 0.5.0 has lanes and no digest of them.
func (e *engine) adoptUnmarkedDays(base *wire.Summary) {
	e.state.Lanes.UnmarkedThrough = max(e.state.Lanes.UnmarkedThrough, cell.Day(base.UnmarkedThrough))
	if base.Epoch != 0 && base.LaneDigest == 0 {
		e.noteUnmarkedRejections()
	}
}

// hasGainedOnWholeDay reports whether the log has a sale or a refund that the whole cells of the group of day lacked.
func (e *engine) hasGainedOnWholeDay(day cell.Day) bool {
	current := &e.state.Recovery
	gain := current.SumGain(day, func(day cell.Day) balance.Amounts { return e.state.Received[day].toAmounts() })
	// The refund of a void is unknown if its original precedes the replay.
	hasOriginals := e.state.Lanes.ReplayStart <= max(day-cell.Day(e.getLongestWindowDays())-1, current.FirstDay)
	return gain.Footfall > 0 || gain.Paid.Cents > 0 && hasOriginals
}

// hasGainedInReleasedHour reports whether the log has more sales of an hour of day than the adopted cells of that hour.
// Those have the footfall of the whole hour, even while the day is open, unless a recovery has added sales without one.
func (e *engine) hasGainedInReleasedHour(day cell.Day) (bool, error) {
	if e.listCaveatDays(wire.Caveat_UNALLOCATED_REPLAY).contains(day) || !e.cells.HasDay(day) {
		return false, nil
	}
	cells, err := e.cells.ReadDay(day)
	unmatched, saleSlots := map[cell.Slot]int64{}, map[uint64]cell.Slot{}
	for _, c := range cells {
		if c.View == cell.ViewPartition && c.Slot != cell.NoSlot && c.Values[cell.Footfall] > 0 {
			unmatched[c.Slot] += c.Values[cell.Footfall]
		}
	}
	if err != nil || len(unmatched) == 0 {
		return false, err
	}
	err = e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		if r.Kind == link.KindCancellation {
			delete(saleSlots, r.SaleSequence)
		} else if r.Kind == link.KindSale && r.Day == day && unmatched[r.Slot] > 0 && e.state.Recovery.mayHold(r) {
			saleSlots[r.Sequence] = r.Slot
		}
		return nil
	})
	for _, slot := range saleSlots {
		unmatched[slot]--
		if unmatched[slot] < 0 {
			return true, err
		}
	}
	return false, err
}

// hasUnexpectedGain reports whether the log has a transaction of day that the lost gateway should have released.
func (e *engine) hasUnexpectedGain(day cell.Day) bool {
	current := &e.state.Recovery
	isPartial := func(member cell.Day) bool { return !current.WholeDays.contains(member) }
	if slices.ContainsFunc(current.ListGroupDays(day), isPartial) {
		hasGained, err := e.hasGainedInReleasedHour(day)
		return hasGained || err != nil
	}
	return e.hasGainedOnWholeDay(day)
}

// flagMisdatedDays follows a reconciliation. It judges each day once after an adoption, when it would become exact.
func (e *engine) flagMisdatedDays() {
	current := &e.state.Recovery
	if !current.IsLogApplied || len(e.state.Lanes.Orders) == 0 {
		return
	}
	var suspectDays, flaggedDays daySet
	for id, order := range e.state.Lanes.Orders {
		suspectDays.addAll(order.SuspectDays)
		suspectDays.addAll(order.Protocol1Days.intersect(daySet{{First: 0, Last: e.state.Lanes.UnmarkedThrough}}))
		if len(order.RefutedDays) > 0 { // The cells of any other day show nothing, since they lack valid sales too.
			flaggedDays.addAll(order.RefutedDays.subtract(current.WholeDays))
			order.RefutedDays, e.needsCheckpoint = nil, true
			e.state.Lanes.Orders[id] = order
		}
	}
	unverifiedDays := current.ListUnverifiedDays()
	for day := range current.CurrentDays.subtract(current.CheckedDays).iterateDays {
		if !current.IsProven(day) || slices.Contains(unverifiedDays, day) {
			continue
		}
		if suspectDays.contains(day) && !e.state.VerifiedDays.contains(day) && e.hasUnexpectedGain(day) {
			flaggedDays.add(day, day)
		}
		current.CheckedDays.add(day, day)
		e.needsCheckpoint = true
	}
	if len(flaggedDays) > 0 {
		e.revokeVerification(flaggedDays)
		e.markOutsideLanes(flaggedDays)
	}
}
