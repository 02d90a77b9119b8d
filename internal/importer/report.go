package importer

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/storesum/storesum/client"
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
	OtherStores []string    `json:"other_stores"`
	Rejected    []Rejection `json:"rejected"`
	Warnings    []string    `json:"warnings"`
	// ClosedDays holds the business dates that the import closed.
	ClosedDays []string `json:"closed_days"`
	// Folding is set by a dry run.
	Folding *Folding `json:"folding,omitempty"`
}

// Rejection describes the rows of one receipt or transaction that was not recorded.
type Rejection struct {
	File string `json:"file"`
	// Lines holds the 1-based line number of each row.
	Lines   []int  `json:"lines"`
	ID      string `json:"id,omitempty"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// AmountCents is the sales less the refunds of the rows, as far as their amounts are readable.
	AmountCents int64 `json:"amount_cents"`
}

// newReport returns the report of an import that has recorded nothing yet.
func (i *Import) newReport(rejections []rejectedRecord) *Report {
	report := &Report{
		Duplicates: i.report.Duplicates, Skipped: i.report.Skipped, SkippedCents: i.report.SkippedCents,
		Warnings:          append([]string{}, i.report.Warnings...),
		UnknownCategories: map[string]int{}, Rejected: []Rejection{}, Voids: []string{}, ClosedDays: []string{},
	}
	report.OtherStores = slices.Compact(append([]string{}, slices.Sorted(slices.Values(i.report.OtherStores))...))
	for _, rejection := range rejections {
		report.Rejected = append(report.Rejected, rejection.Rejection)
	}
	return report
}

// setTotals sums the entries that the gateway has.
func (r *Report) setTotals(entries []*entry) {
	isVoided := map[string]bool{}
	for _, e := range entries {
		for _, p := range e.parts {
			if p.kind == kindVoid {
				isVoided[p.originalID] = true
			}
		}
		for _, category := range e.unknownCategories {
			r.UnknownCategories[category]++
		}
	}
	r.Voids = append(r.Voids, slices.Sorted(maps.Keys(isVoided))...)
	returned := map[string]partTotal{} // By the id of a voided sale.
	for _, e := range entries {
		for index, p := range e.parts {
			if p.kind != kindReturn || isVoided[e.id] || isVoided[formatPartID(e.id, index)] {
				continue
			}
			r.Totals.RefundCents += p.amountCents
			r.Totals.RefundUnits += p.units
			if sum := returned[p.originalID]; isVoided[p.originalID] {
				returned[p.originalID] = partTotal{kindReturn, sum.amountCents + p.amountCents, sum.units + p.units}
			}
		}
	}
	identifiedCount := 0
	for _, e := range entries {
		sale := e.parts[0]
		refund, hasReturn := returned[e.id]
		if sale.kind != kindSale || isVoided[e.id] && !hasReturn {
			continue
		}
		if hasReturn { // The void refunds the rest.
			r.Totals.RefundCents += max(sale.amountCents-refund.amountCents, 0)
			r.Totals.RefundUnits += max(sale.units-refund.units, 0)
		}
		r.Totals.SalesCents += sale.amountCents
		r.Totals.Units += sale.units
		r.Totals.Footfall++
		if e.isIdentified {
			identifiedCount++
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
	if count := len(r.ClosedDays); count > 0 {
		fmt.Fprintf(output, "Closed days: %d, from %s to %s\n", count, r.ClosedDays[0], r.ClosedDays[count-1])
	}
	writeList(output, r.Warnings, func(warning string) string { return "Warning: " + warning })
	writeList(output, r.Rejected, func(rejection Rejection) string {
		return fmt.Sprintf("Rejected %s:%d (id %q, %s): %s",
			rejection.File, rejection.Lines[0], rejection.ID, rejection.Code, rejection.Message)
	})
}

func writeList[T any](output io.Writer, items []T, format func(T) string) {
	for _, item := range items[:min(len(items), maxPrintedCount)] {
		fmt.Fprintln(output, format(item))
	}
	if len(items) > maxPrintedCount {
		fmt.Fprintf(output, "... and %d more; --json lists all\n", len(items)-maxPrintedCount)
	}
}
