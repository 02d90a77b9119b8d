package outbox

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// maxSavedSpanCount bounds each list of a Coverage, two of which can share one list of a claim.
const maxSavedSpanCount = lane.MaxExceptCount / 2

// Coverage is the time for which an outbox has every transaction of its lane. Its slices are never modified in place.
type Coverage struct {
	Since time.Time `json:"since"`
	// In Losses, a relay may have confirmed transactions that no disk has any more.
	Losses []lane.Span `json:"losses,omitempty"`
	// In Downtimes, no relay could confirm. They are covered only if the store's tills retried then.
	Downtimes []lane.Span `json:"downtimes,omitempty"`
	// RefusedDates has the dates of the lines that a till's outbox has refused, and RefusedRefunds the times at which it
	// has refused a return or void. They are covered like Downtimes.
	RefusedDates   []lane.Span `json:"refused_dates,omitempty"`
	RefusedRefunds []lane.Span `json:"refused_refunds,omitempty"`
	// LacksRetry is set while the store is known to lack tills_retry. RetrySince is when that last ended, or zero.
	LacksRetry bool      `json:"lacks_retry,omitzero"`
	RetrySince time.Time `json:"retry_since,omitzero"`
	// Unchecked lists what depends on the wall clock at an Open. The first reply with a gateway's time corrects it.
	Unchecked Unchecked `json:"unchecked,omitzero"`
}

// Unchecked is part of a Coverage.
type Unchecked struct {
	HasSince bool `json:"has_since,omitzero"`
	// HasOutage is set if a downtime of a running relay was timed by that clock.
	HasOutage bool `json:"has_outage,omitzero"`
	// HasRefusedRefund is set if that clock has timed a span of RefusedRefunds.
	HasRefusedRefund bool `json:"has_refused_refund,omitzero"`
	// IsInherited is set if that clock was an earlier process's. No reply can show any more that it was right.
	IsInherited bool `json:"is_inherited,omitzero"`
	// LossStart and DowntimeStart, unless zero, begin a span that can last until the Open.
	LossStart     time.Time `json:"loss_start,omitzero"`
	DowntimeStart time.Time `json:"downtime_start,omitzero"`
}

// InheritUnchecked returns c as the coverage that an earlier process has left.
func (c Coverage) InheritUnchecked() Coverage {
	c.Unchecked.IsInherited = c.Unchecked != Unchecked{}
	return c
}

// AppendSpan returns a copy of Losses or Downtimes that includes the instants start and end. It keeps the list within
// its share of a claim by joining the oldest spans.
func AppendSpan(spans []lane.Span, start, end time.Time) []lane.Span {
	first, last := max(start.UnixMilli(), 0), max(end.UnixMilli(), 0)
	// The clock may have been set back between the two.
	added := lane.Span{Since: min(first, last), Through: max(first, last) + 1}
	return lane.JoinSpans(append(slices.Clone(spans), added), maxSavedSpanCount)
}

// AddDowntimes returns c with more downtimes.
func (c Coverage) AddDowntimes(spans []lane.Span) Coverage {
	c.Downtimes = lane.JoinSpans(slices.Concat(c.Downtimes, spans), maxSavedSpanCount)
	return c
}

// AddLoss returns c with a loss from start until openTime, which is the lane's time after Open.
func (c Coverage) AddLoss(start, openTime time.Time) Coverage {
	start = getLater(start, time.Unix(0, 0))
	c.Losses, c.Unchecked.LossStart = AppendSpan(c.Losses, start, openTime), getFirstSet(c.Unchecked.LossStart, start)
	return c
}

// SuspectDowntime returns c with a downtime from start until the Open, in case the wall clock proves to be wrong.
func (c Coverage) SuspectDowntime(start time.Time) Coverage {
	c.Unchecked.DowntimeStart = getFirstSet(c.Unchecked.DowntimeStart, start)
	return c
}

func getFirstSet(optional, instant time.Time) time.Time {
	if optional.IsZero() {
		return instant
	}
	return getEarlier(optional, instant)
}

// TrimBefore returns c without the time before since.
func (c Coverage) TrimBefore(since time.Time) Coverage {
	c.Since = getLater(c.Since, since)
	return c
}

// restartAt returns c without any time before openTime.
func (c Coverage) restartAt(openTime time.Time) Coverage {
	return Coverage{
		Since: openTime, LacksRetry: c.LacksRetry, RetrySince: c.RetrySince, Unchecked: Unchecked{HasSince: true},
	}
}

// correctUnchecked returns c with openTime, the gateway's time of the Open, at which the wall clock was right unless
// isWrong. checkedAt is a gateway's time before the Open, or zero.
func (c Coverage) correctUnchecked(checkedAt, openTime, now time.Time, isWrong bool) Coverage {
	unchecked := c.Unchecked
	isWrong = isWrong || unchecked.IsInherited
	// An earlier process can have had a wrong clock, even if this one's is right. A start after the Open proves it.
	correctSpan := func(spans []lane.Span, start time.Time, mayBeShort bool) []lane.Span {
		if start.Sub(openTime) > maxClockError {
			return AppendSpan(spans, checkedAt, openTime)
		} else if !start.IsZero() && mayBeShort {
			return AppendSpan(spans, start, openTime)
		}
		return spans
	}
	c.Losses = correctSpan(c.Losses, unchecked.LossStart, true)
	c.Downtimes = correctSpan(c.Downtimes, unchecked.DowntimeStart, isWrong)
	if unchecked.HasOutage {
		c.Downtimes = AppendSpan(c.Downtimes, checkedAt, now)
	}
	if isWrong && unchecked.HasRefusedRefund {
		c.RefusedRefunds = AppendSpan(c.RefusedRefunds, checkedAt, now)
	}
	c.RefusedRefunds = ClampSpans(c.RefusedRefunds, now)
	if isWrong && unchecked.HasSince {
		c.Since = openTime
	}
	c.Losses, c.Downtimes, c.Unchecked = ClampSpans(c.Losses, now), ClampSpans(c.Downtimes, now), Unchecked{}
	return c
}

// ClampSpans returns a copy of spans in which the time after now, which a fast clock has recorded, is moved to now.
func ClampSpans(spans []lane.Span, now time.Time) (clamped []lane.Span) {
	for _, span := range spans {
		end := now.UnixMilli()
		clamped = append(clamped, lane.Span{Since: min(span.Since, end), Through: min(span.Through, end+1)})
	}
	return clamped
}

// observeRetry returns c after a reply that has the store's tills_retry. Setting it covers no earlier downtime, and
// clearing it uncovers none that a gateway has been told about.
func (c Coverage) observeRetry(tillsRetry bool, now time.Time) Coverage {
	if tillsRetry && c.LacksRetry {
		c.RetrySince = now.Add(time.Millisecond)
	}
	c.LacksRetry = !tillsRetry
	for _, spans := range [...]*[]lane.Span{&c.Downtimes, &c.RefusedDates, &c.RefusedRefunds} {
		*spans = c.selectUncovered(*spans, tillsRetry)
	}
	return c
}

// selectUncovered returns those of downtimes in which the tills may have dropped a sale.
func (c Coverage) selectUncovered(downtimes []lane.Span, tillsRetry bool) (uncovered []lane.Span) {
	for _, span := range downtimes {
		if !tillsRetry || span.Since < c.RetrySince.UnixMilli() {
			uncovered = append(uncovered, span)
		}
	}
	return uncovered
}

// setClaim makes header claim the part of c until through, without outages.
func (c Coverage) setClaim(header *lane.Header, through time.Time, outages []lane.Span, tillsRetry bool) {
	header.Since, header.Through, header.Losses = getEarlier(c.Since.Round(0), through), through, c.Losses
	header.Except = lane.JoinSpans(c.selectUncovered(slices.Concat(c.Downtimes, outages), tillsRetry), lane.MaxExceptCount)
	addUncovered := func(spans *[]lane.Span, refused []lane.Span) {
		if uncovered := c.selectUncovered(refused, tillsRetry); len(uncovered) > 0 {
			*spans = lane.JoinSpans(slices.Concat(*spans, uncovered), lane.MaxExceptCount)
		}
	}
	addUncovered(&header.Pending, c.RefusedDates) // Except would not retract an earlier claim.
	addUncovered(&header.Losses, c.RefusedRefunds)
}

// UpdateCoverage stages the result of update, which must not call o, as the time for which the outbox has every line
// that it has not deleted.
func (o *Outbox) UpdateCoverage(update func(Coverage) Coverage) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.state.Coverage, o.isStateChanged = update(o.state.Coverage), true
}

// StageRecovery stages a coverage that accounts for an old or copied directory, and clears IsCopied.
func (o *Outbox) StageRecovery(coverage Coverage) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.state.Coverage, o.state.IsCopied, o.isStateChanged = coverage, false, true
}

// getCheckedCoverage returns state.Coverage, after it has staged the correction of Coverage.Unchecked if possible.
func (o *Outbox) getCheckedCoverage() Coverage {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if openError, isChecked := o.clock.getOpenError(); isChecked && o.state.Coverage.Unchecked != (Unchecked{}) {
		o.state.Coverage = o.state.Coverage.correctUnchecked(o.checkedBeforeOpen, o.clock.openedWall.Add(openError),
			o.GetLatestTime(), openError.Abs() > maxClockError)
		o.isStateChanged = true
	}
	// No line is dated that far ahead, so a fast clock has set Since, and the outbox is older.
	if now := o.clock.readTime(); now.isChecked && o.state.Coverage.Since.Sub(now.latest) > maxClockSkew+time.Minute {
		o.state.Coverage.Since, o.isStateChanged = now.latest, true
	}
	return o.state.Coverage
}

// getCheckedThrough returns the end of the coverage that no unchecked clock has dated. If there is none, that is the
// start of the coverage from deletedBefore on.
func (o *Outbox) getCheckedThrough(deletedBefore time.Time) time.Time {
	coverage := o.getCheckedCoverage().TrimBefore(deletedBefore)
	if coverage.Unchecked.HasSince {
		return coverage.Since
	}
	return getLater(coverage.Since, o.checkedBeforeOpen)
}
