package gateway

// A line without an arrival time may be one that a gateway of 0.5.0 rejected for its date, and that was entered again.
// A replay accepts it. But an outbox has its lines in the order of their arrival, so the earlier lines bound that time.
// A day that may have such a line is unverified if the replay adds to it what the lost gateway should have had.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
)

// lineOrder describes the dates of the lines that one lane has delivered without an arrival time.
type lineOrder struct {
	// TimelyThrough is the latest date of a line that was at most maxFutureTime after the earlier such lines, and Latest
	// that of any line, in Unix seconds.
	TimelyThrough int64 `json:"timely_through,omitempty"`
	Latest        int64 `json:"latest,omitempty"`
	// SuspectDays have a line that may have been rejected.
	SuspectDays daySet `json:"suspect_days,omitempty"`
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
	order.AheadDays = slices.Clone(order.AheadDays)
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
			}
			hasChanged = true
		}
	}
	for _, days := range []*daySet{&order.SuspectDays, &order.AheadDays, &order.RefutedDays} {
		days.remove(0, e.getReplayStart()-1)
	}
	return order, hasChanged
}

// hasGainedOnWholeDay reports whether the log has a sale or a refund that the whole cells of the group of day lacked.
func (e *engine) hasGainedOnWholeDay(day cell.Day) bool {
	current := &e.state.Recovery
	gain := current.SumGain(day, func(day cell.Day) balance.Amounts { return e.state.Received[day].toAmounts() })
	// The refund of a void is unknown if its original precedes the replay.
	hasOriginals := e.state.Lanes.ReplayStart <= max(day-cell.Day(e.getLongestWindowDays())-1, current.FirstDay)
	isPartial := func(member cell.Day) bool { return !current.WholeDays.contains(member) }
	return (gain.Footfall > 0 || gain.Paid.Cents > 0 && hasOriginals) &&
		!slices.ContainsFunc(current.ListGroupDays(day), isPartial)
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
		if len(order.RefutedDays) > 0 { // The cells of any other day show nothing, since they lack valid sales too.
			flaggedDays.addAll(order.RefutedDays.subtract(current.WholeDays))
			order.RefutedDays, e.needsCheckpoint = nil, true
			e.state.Lanes.Orders[id] = order
		}
	}
	unverifiedDays := current.ListUnverifiedDays()
	for day := range current.WholeDays.subtract(current.CheckedDays).iterateDays {
		if !current.IsProven(day) || slices.Contains(unverifiedDays, day) {
			continue
		}
		if suspectDays.contains(day) && !e.state.VerifiedDays.contains(day) && e.hasGainedOnWholeDay(day) {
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
