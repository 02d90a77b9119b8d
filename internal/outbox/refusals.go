package outbox

// A till may drop a transaction that its outbox refuses. So the time from the first of consecutive refusals to the last
// is a downtime, the dates of their lines are retracted from earlier claims, and a refused refund counts like a loss,
// since its original can be of any day. The log may have no space for that, or may have failed, so the name of an empty
// file has those refusals until a commit ends them.

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

const (
	refusalPrefix = "refused-"
	refusalFormat = refusalPrefix + "%d-%d-%d-%d-%t-%t"
)

// RefusedLines describes the lines of one refusal.
type RefusedLines struct {
	// EarliestTime and LatestTime bound their dates. Zero stands for the time of the refusal.
	EarliestTime, LatestTime time.Time
	// HasRefund is set if one names an original.
	HasRefund bool
}

// refusalRun describes consecutive refusals. The zero value has none.
type refusalRun struct {
	// times are those of the refusals, and dates those of their lines.
	times, dates           lane.Span
	hasRefund, isUnchecked bool
}

func (r refusalRun) formatName() string {
	return fmt.Sprintf(refusalFormat,
		r.times.Since, r.times.Through, r.dates.Since, r.dates.Through, r.hasRefund, r.isUnchecked)
}

func parseRefusalName(name string) (r refusalRun, isValid bool) {
	_, err := fmt.Sscanf(name, refusalFormat,
		&r.times.Since, &r.times.Through, &r.dates.Since, &r.dates.Through, &r.hasRefund, &r.isUnchecked)
	isValid = err == nil && r.formatName() == name
	for _, span := range [...]lane.Span{r.times, r.dates} {
		isValid = isValid && 0 <= span.Since && span.Since < span.Through
	}
	return r, isValid
}

func (r refusalRun) join(other refusalRun) refusalRun {
	if r == (refusalRun{}) {
		return other
	}
	return refusalRun{
		lane.JoinSpans([]lane.Span{r.times, other.times}, 1)[0], lane.JoinSpans([]lane.Span{r.dates, other.dates}, 1)[0],
		r.hasRefund || other.hasRefund, r.isUnchecked || other.isUnchecked,
	}
}

// addRefusals returns c without the time that run leaves in doubt. It is idempotent.
func (c Coverage) addRefusals(run refusalRun) Coverage {
	c = c.AddDowntimes([]lane.Span{run.times})
	c.RefusedDates = lane.JoinSpans(append([]lane.Span{run.dates}, c.RefusedDates...), maxSavedSpanCount)
	if run.hasRefund {
		c.RefusedRefunds = lane.JoinSpans(append([]lane.Span{run.times}, c.RefusedRefunds...), maxSavedSpanCount)
	}
	c.Unchecked.HasOutage = c.Unchecked.HasOutage || run.isUnchecked
	c.Unchecked.HasRefusedRefund = c.Unchecked.HasRefusedRefund || run.isUnchecked && run.hasRefund
	return c
}

// RecordRefusal precedes the error with which a till's outbox refuses lines. A relay compares its outages with its
// peer's instead.
func (o *Outbox) RecordRefusal(lines RefusedLines) {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	o.mutex.Lock()
	reading, maxAge := o.clock.readTime(), o.config.Retention
	if o.state.WindowDays != 0 {
		maxAge = time.Duration(o.state.WindowDays) * 24 * time.Hour
	}
	clampDate := func(date time.Time) time.Time { // A gateway would have rejected any other date.
		date = cmp.Or(date, reading.earliest)
		if !reading.isChecked {
			return date
		}
		return getEarlier(getLater(date, reading.earliest.Add(-maxAge)), reading.latest.Add(maxClockSkew))
	}
	previous := o.refusals
	o.refusals = previous.join(refusalRun{
		AppendSpan(nil, reading.earliest, reading.latest)[0],
		AppendSpan(nil, clampDate(lines.EarliestTime), clampDate(lines.LatestTime))[0],
		lines.HasRefund, !reading.isChecked,
	})
	o.state.Coverage = o.state.Coverage.addRefusals(o.refusals)
	o.mutex.Unlock()
	if !o.isClosed && o.saveRefusals() != nil {
		o.UpdateCoverage(func(coverage Coverage) Coverage { return coverage })
		_ = o.commitStaged(false) // It stays staged on a full disk, and any other error is in o.failure.
	}
}

// saveRefusals needs logMutex.
func (o *Outbox) saveRefusals() error {
	directory, name := o.config.Directory, o.refusals.formatName()
	if name != o.refusalName && (o.refusalName == "" || directory.Rename(o.refusalName, name) != nil) {
		file, err := directory.Create(name)
		if err != nil {
			return err
		}
		_ = file.Close() // It has no content.
	}
	o.refusalName = name
	return directory.Sync()
}

// saveLastRefusals is the last attempt, at Close, for refusals that neither the file nor the log may have.
func (o *Outbox) saveLastRefusals() error {
	if o.refusals == (refusalRun{}) {
		return nil
	}
	if err := o.saveRefusals(); err != nil {
		return fmt.Errorf("save the time of the refused transactions: %w", err)
	}
	return nil
}

// endRefusals follows a commit of the state. A file that remains only repeats what that has. It needs logMutex.
func (o *Outbox) endRefusals() {
	o.refusals, o.refusalName = refusalRun{}, ""
	names, _ := o.config.Directory.List()
	for _, name := range names {
		if strings.HasPrefix(name, refusalPrefix) {
			_ = o.config.Directory.Remove(name)
		}
	}
}

// recoverRefusals stages the refusals of an earlier process.
func (o *Outbox) recoverRefusals() error {
	names, err := o.config.Directory.List()
	for _, name := range names {
		if run, isValid := parseRefusalName(name); isValid {
			o.refusals, o.refusalName, o.state.Coverage = o.refusals.join(run), name, o.state.Coverage.addRefusals(run)
		}
	}
	return err
}
