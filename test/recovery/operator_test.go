package recovery

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	. "github.com/storesum/storesum/test/store/storetest"
)

// operator holds the outstanding tasks of the manual's procedures. They are no steps, so shrinking cannot omit them.
type operator struct {
	malformed                    []*Transaction
	hasConflict, hasEarlyRestart bool
	// hasGapBeforeStart is set by the adoption of a version from the first grace period. That version cannot show that
	// the store had no sale in the last hour of day -1, so that day needs control totals like any other gap.
	hasGapBeforeStart bool
	// replayTime is when the whole replay is due, or 0.
	replayTime time.Duration
	replaySeed uint64
	// adoptedDays are those up to the last adoption, and unclosedDays those whose control totals are due when they end.
	adoptedDays, unclosedDays DaySet
	// sentTotals has the last control totals of each day, as JSON.
	sentTotals map[int]string
}

type batchOptions struct{ isFirstUpload, isHistory bool }

func (r *runner) sendBatch(transactions []*Transaction, options batchOptions) {
	if len(transactions) == 0 {
		return
	}
	lines := make([]pos.Line, len(transactions))
	for index, t := range transactions {
		line := &lines[index]
		line.Number, line.ID, line.Time = index+1, t.GetID(), StartTime.Add(t.Time)
		line.Type, line.OriginalID = t.Type, t.OriginalID
		if t.IsMalformed && options.isFirstUpload {
			line.Err, r.malformed = errors.New(`"units" is not an integer`), append(r.malformed, t)
		} else {
			line.ShopperID, line.Items = t.Shopper, t.Lines
			if r.currencyDays.Contains(GetDay(t.Time)) {
				line.Currency = currency
			}
		}
	}
	report := RequireValue(r.gateway.Ingest(lines, options.isHistory))
	// Nothing shows that the days up to the first transaction are whole. A restart before any release can add one more.
	if r.counters["accepted"] == 0 || r.hasEarlyRestart {
		r.hasEarlyRestart = report.Accepted == 0
		r.requireTotals(NewDaySet(0, GetDay(r.now+maxTillClockLead)))
	}
	r.counters["accepted"] += report.Accepted
	if report.Accepted > 0 && options.isFirstUpload {
		r.lastAcceptTime = r.now
	}
	for _, rejection := range report.Rejected {
		t := transactions[rejection.Line-1]
		r.writeTrace("      rejected %s: %s: %.70s", t.Key, rejection.Code, rejection.Message)
		r.counters["rejected_"+rejection.Code]++
		r.hasConflict = r.hasConflict || rejection.Code == gateway.CodeConflict
		r.affectedDays |= NewDaySet(GetDay(t.Time)-WindowDays, GetDay(max(r.now, t.Time))+WindowDays)
		r.affectedDays |= r.listOriginalDays(t)
	}
}

// listOriginalDays returns the day of the original of t, and of that original's own.
func (r *runner) listOriginalDays(t *Transaction) DaySet {
	for _, original := range r.journal {
		if original.Key == t.OriginalKey {
			return NewDaySet(GetDay(original.Time), GetDay(original.Time)) | r.listOriginalDays(original)
		}
	}
	return 0
}

func (r *runner) runOperator() {
	if len(r.malformed) > 0 {
		r.writeTrace("    %s: the operator corrects %d malformed lines", FormatTime(r.now), len(r.malformed))
		r.sendBatch(r.malformed, batchOptions{})
		r.malformed = nil
	}
	if r.hasWholeReplays && r.replayTime != 0 && r.now >= r.replayTime && !r.awaitsAdoption {
		r.writeTrace("    %s: the operator replays every day", FormatTime(r.now))
		r.replayDays(NewDaySet(0, MaxDay), 1, r.replaySeed)
		r.replayTime, r.unclosedDays = 0, r.unclosedDays|r.adoptedDays
		r.counters["whole_replays"]++
		if r.hasGapBeforeStart {
			r.sendTotals(-1, `{"transaction_count":0}`)
		}
	}
	r.resubmitConflicts()
	if r.hasDailyCloses && r.sentTotals[GetDay(r.now)-1] == "" {
		r.unclosedDays |= NewDaySet(GetDay(r.now)-1, GetDay(r.now)-1)
	}
	if r.hasWholeReplays || r.hasDailyCloses {
		r.closeDays(r.unclosedDays | r.listOutdatedTotals())
	}
	r.syncCentral()
}

// requireTotals notes that days may be flagged until the tills send their control totals.
func (r *runner) requireTotals(days DaySet) {
	r.affectedDays |= days
	r.unclosedDays |= days
}

// replayDays sends share of the journal of days, one batch a day. seed selects the transactions and their order.
func (r *runner) replayDays(days DaySet, share float64, seed uint64) {
	r.affectedDays |= days & r.adoptedDays // Until its totals arrive, a replay may have new transactions.
	batches := make([][]*Transaction, MaxDay+1)
	for _, t := range r.journal {
		// The selection of one transaction does not depend on the others, which shrinking removes.
		if day := GetDay(t.Time); days.Contains(day) && float64(xxh3.HashStringSeed(t.Key, seed)) <= share*math.MaxUint64 {
			batches[day] = append(batches[day], t)
		}
	}
	random, order := rand.New(rand.NewPCG(seed, 1)), days.ListDays()
	isShuffled, syncsEachDay := random.IntN(3) == 0, random.IntN(4) == 0
	if isShuffled {
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	}
	r.writeTrace("      shuffled: %t, a release after each day: %t", isShuffled, syncsEachDay)
	for _, day := range order {
		if isShuffled {
			slices.Reverse(batches[day])
		}
		isHistory := time.Duration(day)*OneDay < r.now-Window
		r.sendBatch(batches[day], batchOptions{isHistory: isHistory})
		if syncsEachDay && len(batches[day]) > 0 {
			RequireValue(r.gateway.SetManualClock(StartTime.Add(r.now)))
			r.syncCentral()
		}
	}
}

// resubmitConflicts records each conflict as another transaction. That can turn a waiting void into a conflict.
func (r *runner) resubmitConflicts() {
	for hasProgress := r.hasConflict; hasProgress; {
		var sequences []int64
		for _, entry := range RequireValue(r.gateway.ListRejected()) {
			if entry.Code == gateway.CodeConflict {
				sequences = append(sequences, entry.Sequence)
			}
		}
		if len(sequences) == 0 {
			return
		}
		options := gateway.ResubmitOptions{Sequences: sequences, IsHistory: true, IDSuffix: "-b"}
		report := RequireValue(r.gateway.Resubmit(options))
		r.writeTrace("    %s: the operator resubmits the conflicts: %+v", FormatTime(r.now), report)
		hasProgress = report.Accepted+report.Duplicates > 0
	}
}

// formatTotals returns the body of a day close, from tills that count each void of a sale as a refund.
func (r *runner) formatTotals(day int) string {
	if r.hasCountsOnly {
		return fmt.Sprintf(`{"transaction_count":%d}`, r.getOracle(len(r.journal))[day].TransactionCount)
	}
	return r.formatAllTotals(day)
}

func (r *runner) formatAllTotals(day int) string {
	expected := &r.getOracle(len(r.journal))[day]
	return fmt.Sprintf(`{"sales_cents":%d,"refund_cents":%d,"footfall":%d,"transaction_count":%d}`,
		expected.Sales.Cents, expected.RefundsPaid.Cents, expected.Sales.Footfall, expected.TransactionCount)
}

// listOutdatedTotals returns the days that an upload has changed since their control totals were sent.
func (r *runner) listOutdatedTotals() (days DaySet) {
	for day, sent := range r.sentTotals {
		if sent != r.formatTotals(day) {
			days |= NewDaySet(day, day)
		}
	}
	return days
}

func (r *runner) sendTotals(day int, body string) gateway.DayClose {
	var totals gateway.ControlTotals
	RequireNoError(json.Unmarshal([]byte(body), &totals))
	return RequireValue(r.gateway.CloseDay(ToDate(day), totals, gateway.CloseOptions{IsCallerLocal: true}))
}

// closeDays sends the control totals of those of days that have ended.
func (r *runner) closeDays(days DaySet) {
	days &= NewDaySet(0, GetDay(r.now)-1)
	r.unclosedDays &^= days
	for _, day := range days.ListDays() {
		r.sentTotals[day] = r.formatTotals(day)
		result := r.sendTotals(day, r.sentTotals[day])
		// A close replaces only the fields that it has, and a fixture can have outdated values of the others.
		isOmitted := func(field string) bool { return !strings.Contains(r.sentTotals[day], field) }
		if slices.ContainsFunc(result.DifferingFields, isOmitted) {
			result = r.sendTotals(day, r.formatAllTotals(day))
		}
		if result.HasMismatch {
			r.writeTrace("      the totals of day %d differ by %v", day, result.Differences)
			if r.awaitsAdoption || r.adoptedDays.Contains(day) {
				r.affectedDays |= NewDaySet(day, day)
			}
		}
		r.journalLengths = []int{len(r.journal)}
		r.syncCentral()
	}
	if days != 0 {
		r.writeTrace("    %s: the tills have closed days %v", FormatTime(r.now), days)
	}
}
