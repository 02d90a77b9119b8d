package importer

// A file cannot prove that it is whole or that it was read correctly. So an imported day is exact only on evidence from
// outside the files: the tills' totals, or the operator's assertion. Recorded receipts cannot be changed, so the
// evidence is compared before anything is sent.

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

var transactionTypes = [...]string{
	mapping.KindSale:   client.TypeSale,
	mapping.KindReturn: client.TypeReturn,
	mapping.KindVoid:   client.TypeVoid,
}

// listLinkedDates returns the dates of the unsent entries. If hasEvidence is set, it adds those of the duplicates, and
// those on which any of them can have an original or a void.
func (p *importPlan) listLinkedDates(hasEvidence bool) []string {
	days, window := map[cell.Day]bool{}, cell.Day(p.Catalog.CorrectionWindowDays)
	entries := slices.Concat(p.unsent, p.duplicates)
	if !hasEvidence {
		entries, window = p.unsent, 0
	}
	for day := range countPartsByDay(entries) {
		for linked := day - window; linked <= day+window; linked++ {
			days[linked] = true
		}
	}
	return formatDates(days)
}

func countPartsByDay(entries []*receipt.Entry) map[cell.Day]int64 {
	counts := map[cell.Day]int64{}
	for _, e := range entries {
		counts[e.GetDay()] += int64(len(e.Parts))
	}
	return counts
}

// describeParts returns the transactions of entries as the gateway would list them.
func (p *importPlan) describeParts(entries []*receipt.Entry) []client.RecordedTransaction {
	transactions := make([]client.RecordedTransaction, 0, len(entries))
	for _, e := range entries {
		for index, added := range e.Parts {
			id, originalID := p.getGatewayIDs(e, index)
			transactions = append(transactions, client.RecordedTransaction{
				ID: id, Type: transactionTypes[added.Kind], Time: e.Time,
				OriginalID: &originalID, Units: added.Units, AmountCents: added.AmountCents,
			})
		}
	}
	return transactions
}

// sumDays sums recorded by business day, without and with the unsent entries.
func (p *importPlan) sumDays(recorded []client.RecordedTransaction) (before, after dayreport.Days) {
	isRecorded := make(map[string]bool, len(recorded))
	for _, t := range recorded {
		isRecorded[t.ID] = true
	}
	added := slices.DeleteFunc(p.describeParts(p.unsent),
		func(t client.RecordedTransaction) bool { return isRecorded[t.ID] })
	return dayreport.SumDays(recorded, p.GetBusinessDay), dayreport.SumDays(append(added, recorded...), p.GetBusinessDay)
}

// addTrustedTotals gives totals to each day of the files that has none. The operator asserts that the
// files have the whole day, so the count is theirs, and a transaction that only the gateway has is a difference.
func (p *importPlan) addTrustedTotals(sums dayreport.Days, canBeWhole func(cell.Day) bool) {
	for day, count := range countPartsByDay(slices.Concat(p.duplicates, p.unsent)) {
		if p.totals[day] == nil && canBeWhole(day) {
			p.totals[day] = sums[day].GetTotals()
			p.totals[day][dayreport.TransactionCount] = count
		}
	}
}

// refuseDifferingDays takes the days that would differ from their totals out of unsent. A day that gains no transaction
// is left to the gateway, which also knows the sales whose raw data it has deleted or lost.
func (p *importPlan) refuseDifferingDays(before, after dayreport.Days) (refusals []Mismatch) {
	isRefused := map[cell.Day]bool{}
	for _, day := range slices.Sorted(maps.Keys(p.totals)) {
		differences := after[day].FindDifferences(p.totals[day])
		if differences == nil || before[day].TransactionCount == after[day].TransactionCount {
			continue
		}
		isRefused[day] = true
		refusals = append(refusals, newRefusal(day, p.totals[day], differences))
		if before[day].FindDifferences(p.totals[day]) != nil { // The day stays open for the corrected files.
			delete(p.totals, day)
		}
	}
	hasRefusedDay := func(e *receipt.Entry) bool { return isRefused[e.GetDay()] }
	p.refused = selectEntries(p.unsent, hasRefusedDay)
	p.unsent = slices.DeleteFunc(p.unsent, hasRefusedDay)
	// Without the first line with its id, the gateway would record a conflicting one.
	refusedIDs := map[string]bool{}
	for _, e := range p.refused {
		refusedIDs[e.ID] = true
	}
	p.conflictingLines = selectEntries(p.conflictingLines, func(e *receipt.Entry) bool { return !refusedIDs[e.ID] })
	return refusals
}

// compareEvidence takes the days that differ from their evidence out of plan, and marks the others that gain a
// transaction as unverified. Only the close compares a remote import.
func (s *sender) compareEvidence(ctx context.Context, plan *importPlan) error {
	recorded, err := s.listTransactions(ctx, plan.listLinkedDates(s.hasEvidence()))
	if err != nil {
		return fmt.Errorf("list the recorded receipts: %w", err)
	}
	before, after := plan.sumDays(recorded)
	if s.TrustsFiles {
		plan.addTrustedTotals(after, func(day cell.Day) bool {
			return day < s.getToday() && !s.rejectedDates[day.String()] && !plan.presumedDays[day]
		})
	}
	if !s.isRemote {
		s.report.Mismatches = append(s.report.Mismatches, plan.refuseDifferingDays(before, after)...)
	}
	days := slices.DeleteFunc(slices.Collect(maps.Keys(countPartsByDay(plan.unsent))),
		func(day cell.Day) bool { return before[day].TransactionCount == after[day].TransactionCount })
	for _, day := range slices.Sorted(maps.Keys(plan.presumedDays)) {
		days = append(days, day)
		if plan.totals[day] == nil {
			s.report.Warnings = append(s.report.Warnings, day.String()+" has receipts that count as duplicates of a till's "+
				"transactions with their times and amounts; only --totals verifies that day")
		}
	}
	return s.markUnverified(ctx, days, slices.Concat(plan.unsent, plan.conflictingLines))
}

// markUnverified tells the gateway what the control totals of days cannot show about entries.
func (s *sender) markUnverified(ctx context.Context, days []cell.Day, entries []*receipt.Entry) error {
	const maxTimeCount = 50_000 // It keeps a request under the gateway's 1 MiB.
	var times []int64
	for _, e := range entries {
		if slices.ContainsFunc(e.Parts, func(p receipt.Transaction) bool { return p.Kind != mapping.KindSale }) {
			times = append(times, e.Time.Unix())
		}
	}
	for isSent := len(days) == 0; !isSent; isSent = len(times) == 0 {
		count := min(len(times), maxTimeCount)
		mark := map[string]any{"dates": days, "refund_times": times[:count], "currencies": s.listUnconfirmedCurrencies()}
		if err := s.callGateway(ctx, http.MethodPost, "/v1/days/unverified", mark, nil); err != nil {
			return err
		}
		times = times[count:]
	}
	return nil
}
