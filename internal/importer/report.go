package importer

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// maxPrintedCount bounds each list in the text form of a Report.
const maxPrintedCount = 20

// Report describes an import.
type Report struct {
	// Accepted and Duplicates count transactions. In a dry run, Duplicates counts only repeats within the files.
	Accepted   int `json:"accepted"`
	Duplicates int `json:"duplicates"`
	// Totals sums the distinct sales and returns that were neither rejected nor cancelled by one of Voids.
	Totals client.Totals `json:"totals"`
	// Voids holds the id of the original of each void, which may have been recorded by another import.
	Voids []string `json:"voids"`
	// IdentifiedShare is the fraction of those sales that have a shopper id.
	IdentifiedShare float64 `json:"identified_share"`
	// UnknownCategories counts, by the till's value, the lines that fall under the category "unknown".
	UnknownCategories map[string]int `json:"unknown_categories"`
	// Skipped counts, by reason, the records, lines and taxes that are left out of the totals.
	Skipped map[string]int `json:"skipped"`
	// SkippedCents sums the readable amounts of those records, by the same reasons.
	SkippedCents map[string]int64 `json:"skipped_cents"`
	// OtherStores holds the till's values for the stores whose records were skipped, so that a misspelling shows.
	OtherStores []string            `json:"other_stores"`
	Rejected    []receipt.Rejection `json:"rejected"`
	Warnings    []string            `json:"warnings"`
	// ClosedDays holds the business dates that the import closed.
	ClosedDays []string `json:"closed_days"`
	// VerifiedDays holds the dates whose totals agree, and UnverifiedDays those that are not exact for lack of totals.
	VerifiedDays   []string   `json:"verified_days"`
	UnverifiedDays []string   `json:"unverified_days"`
	Mismatches     []Mismatch `json:"mismatches"`
	// Folding is set by a dry run.
	Folding *Folding `json:"folding,omitempty"`
}

// Mismatch describes a day that differs from its totals. It has the fields of the gateway's reply to a close.
type Mismatch struct {
	Date string `json:"date"`
	// IsRefused is set if the day's new transactions were not sent.
	IsRefused       bool             `json:"refused"`
	Totals          dayreport.Totals `json:"totals"`
	DifferingFields []string         `json:"differing_fields"`
	// Differences holds each total less the sum of the transactions. A remote import gets none.
	Differences dayreport.Totals `json:"differences,omitempty"`

	// isAsserted is set if Totals are the files' own sums. The gateway compares the tills' totals where it has any.
	isAsserted bool
}

func newRefusal(day cell.Day, totals, differences dayreport.Totals) Mismatch {
	return Mismatch{day.String(), true, totals, slices.Sorted(maps.Keys(differences)), differences, false}
}

func (m Mismatch) String() string {
	fields := slices.Clone(m.DifferingFields)
	for index, field := range fields {
		if m.isAsserted && m.Differences != nil {
			fields[index] = fmt.Sprintf("%s differs by %+d", field, -m.Differences[field])
		} else if total, isStated := m.Totals[field]; isStated && m.Differences != nil {
			fields[index] = fmt.Sprintf("%s is %d, expected %d (%+d)", field, total-m.Differences[field], total,
				-m.Differences[field])
		}
	}
	outcome := "differs from its totals and is a gap"
	if m.IsRefused {
		outcome = "is refused, since it would differ from its totals"
	} else if m.isAsserted {
		outcome = "differs from its totals and is a gap (only --totals replaces those that the gateway has)"
	}
	return fmt.Sprintf("%s %s: %s", m.Date, outcome, strings.Join(fields, "; "))
}

// newReport returns the report of an import that has recorded nothing yet.
func (i *Import) newReport(rejections []receipt.RejectedRecord) *Report {
	report := &Report{
		Duplicates: i.report.Duplicates, Skipped: i.report.Skipped, SkippedCents: i.report.SkippedCents,
		Warnings:          append([]string{}, i.report.Warnings...),
		UnknownCategories: map[string]int{}, Rejected: []receipt.Rejection{}, Voids: []string{}, ClosedDays: []string{},
		VerifiedDays: []string{}, UnverifiedDays: []string{}, Mismatches: []Mismatch{},
	}
	report.OtherStores = slices.Compact(append([]string{}, slices.Sorted(slices.Values(i.report.OtherStores))...))
	for _, rejection := range rejections {
		report.Rejected = append(report.Rejected, rejection.Rejection)
	}
	return report
}

// setTotals sums the entries of plan that the gateway has.
func (r *Report) setTotals(plan *importPlan, entries []*receipt.Entry) {
	addTransaction := func(t *client.RecordedTransaction, sign int64) {
		if t.Type == client.TypeSale {
			r.Totals.SalesCents += sign * t.AmountCents
			r.Totals.Units += sign * t.Units
			r.Totals.Footfall += sign
		} else {
			r.Totals.RefundCents += sign * t.AmountCents
			r.Totals.RefundUnits += sign * t.Units
		}
	}
	transactions, isCancelled := plan.describeParts(entries), map[string]bool{}
	for _, t := range transactions {
		if t.Type == client.TypeVoid {
			r.Voids = append(r.Voids, *t.OriginalID)
		} else {
			addTransaction(&t, 1)
		}
	}
	slices.Sort(r.Voids)
	r.Voids = slices.Compact(r.Voids)
	for _, v := range dayreport.ListVoided(transactions) {
		if v.HasReturn { // The void refunds the rest.
			addTransaction(&client.RecordedTransaction{AmountCents: v.RestCents, Units: v.RestUnits}, 1)
		} else {
			addTransaction(v.RecordedTransaction, -1)
			isCancelled[v.ID] = true
		}
	}
	identifiedCount := 0
	for _, e := range entries {
		if id, _ := plan.getGatewayIDs(e, 0); e.IsIdentified && e.Parts[0].Kind == mapping.KindSale && !isCancelled[id] {
			identifiedCount++
		}
		for _, category := range e.UnknownCategories {
			r.UnknownCategories[category]++
		}
	}
	r.IdentifiedShare = float64(identifiedCount) / float64(max(r.Totals.Footfall, 1))
}

// WriteText writes the report for a terminal, with long lists shortened.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Transactions: %d accepted, %d duplicates, %d rejected\n",
		r.Accepted, r.Duplicates, len(r.Rejected))
	fmt.Fprintf(output, "Totals: sales_cents %d, units %d, refund_cents %d, refund_units %d, footfall %d\n",
		r.Totals.SalesCents, r.Totals.Units, r.Totals.RefundCents, r.Totals.RefundUnits, r.Totals.Footfall)
	fmt.Fprintf(output, "Baskets with a shopper id: %.1f%%\n", 100*r.IdentifiedShare)
	if r.Folding != nil {
		r.Folding.writeText(output, r.IdentifiedShare)
	}
	for _, reason := range slices.Sorted(maps.Keys(r.Skipped)) {
		fmt.Fprintf(output, "Skipped %s: %d, with %d minor units\n", reason, r.Skipped[reason], r.SkippedCents[reason])
	}
	writeList(output, r.OtherStores, func(value string) string { return fmt.Sprintf("Other store: %.60q", value) })
	if len(r.Rejected) > 0 {
		var rejectedCents int64
		for _, rejection := range r.Rejected {
			rejectedCents += rejection.AmountCents
		}
		fmt.Fprintf(output, "Readable amounts of the rejected records: %d minor units\n", rejectedCents)
	}
	categories := slices.SortedFunc(maps.Keys(r.UnknownCategories), func(a, b string) int {
		return cmp.Or(r.UnknownCategories[b]-r.UnknownCategories[a], cmp.Compare(a, b))
	})
	writeList(output, categories, func(category string) string {
		return fmt.Sprintf("Category %q is not in the chain file; lines counted under unknown: %d",
			category, r.UnknownCategories[category])
	})
	writeList(output, r.Voids, func(id string) string { return fmt.Sprintf("Void of %q", id) })
	writeDates(output, "Closed days", r.ClosedDays, "")
	writeDates(output, "Verified days", r.VerifiedDays, "")
	writeDates(output, "Unverified days", r.UnverifiedDays, ". Their answers are not exact. "+
		"To verify a day that has ended, repeat this import:\n  with --totals FILE, which has the tills' reports of "+
		"these days (date,sales_cents,refund_cents,footfall),\n"+
		"  or with --trust-files if its files have whole days.")
	writeList(output, r.Mismatches, Mismatch.String)
	writeList(output, r.Warnings, func(warning string) string { return "Warning: " + warning })
	writeList(output, r.Rejected, func(rejection receipt.Rejection) string {
		return fmt.Sprintf("Rejected %s:%d (id %q, %s): %s",
			rejection.File, rejection.Lines[0], rejection.ID, rejection.Code, rejection.Message)
	})
}

func writeDates(output io.Writer, label string, dates []string, advice string) {
	if count := len(dates); count > 0 {
		fmt.Fprintf(output, "%s: %d, from %s to %s%s\n", label, count, dates[0], dates[count-1], advice)
	}
}

func writeList[T any](output io.Writer, items []T, format func(T) string) {
	for _, item := range items[:min(len(items), maxPrintedCount)] {
		fmt.Fprintln(output, format(item))
	}
	if len(items) > maxPrintedCount {
		fmt.Fprintf(output, "... and %d more; --json lists all\n", len(items)-maxPrintedCount)
	}
}
