package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// The remedies of a conflict with a recorded receipt.
const (
	remedyChanged = "to keep the recorded one, import its export again or, if an earlier release read this one so, name " +
		`the rejection in POST /v1/rejected/resolve; to replace it, see "Conflicts" in ` +
		"docs/integrators/import-rejections.md"
	remedyTakenID = "if the till reuses numbers, map columns.business_date or narrow receipt_scope, and import both " +
		`receipts in one command; if it is the same receipt, see "Conflicts" in docs/integrators/import-rejections.md`
	remedySimilar = "if it is the same receipt, restore the earlier mapping or export; otherwise pass --no-id-check"
)

// addMatched compares e with the recorded receipt that has its number and time.
func (p *importPlan) addMatched(e *receipt.Entry, recorded *recordedReceipt) {
	if recorded.id != e.ID {
		p.gatewayIDs[e.ID] = recorded.id
	}
	totals := e.ListTotals()
	switch {
	case p.hasOtherOriginal(e, recorded):
		p.rejectConflict(e, recorded, remedyChanged)
	case recorded.hasTotals(totals):
		p.duplicates = append(p.duplicates, e)
	// A later export can add a return to a recorded receipt.
	case recorded.time.Unix() == e.Time.Unix() &&
		slices.Equal(recorded.parts, totals[:min(len(recorded.parts), len(totals))]):
		extended := *e
		extended.RecordedPartCount = len(recorded.parts)
		p.unsent = append(p.unsent, &extended)
	default:
		p.rejectConflict(e, recorded, remedyChanged)
	}
}

// hasOtherOriginal reports whether a part of e names an original that no recorded part with its amount does.
func (p *importPlan) hasOtherOriginal(e *receipt.Entry, recorded *recordedReceipt) bool {
	return slices.ContainsFunc(
		e.Parts[:min(len(e.Parts), len(recorded.originalIDs))],
		func(linked receipt.Transaction) bool {
			for index, id := range recorded.originalIDs {
				if recorded.parts[index].AmountCents == linked.AmountCents && id != "" &&
					(receiptid.CanBeSameID(id, linked.OriginalID) || id == p.translateOriginalID(linked.OriginalID)) {
					return false
				}
			}
			return linked.OriginalID != ""
		},
	)
}

func describeParts(totals []receipt.PartTotal, originalIDs []string) string {
	var texts []string
	for _, total := range totals {
		texts = append(texts, fmt.Sprintf("%d minor units and a quantity of %d", total.AmountCents, total.Units))
	}
	for _, id := range slices.Compact(slices.Clone(originalIDs)) {
		if id != "" {
			texts = append(texts, fmt.Sprintf("the original %q", id))
		}
	}
	return cmp.Or(strings.Join(texts, ", "), "no item")
}

func (p *importPlan) rejectConflict(e *receipt.Entry, recorded *recordedReceipt, remedy string) {
	p.addConflict(e, recorded, fmt.Sprintf(
		"the receipt is already recorded as %q, at %s with %s, and this copy has %s; %s", recorded.id,
		recorded.time.In(e.Time.Location()).Format(time.RFC3339), describeParts(recorded.parts, recorded.originalIDs),
		describeParts(e.ListTotals(), e.OriginalIDs), remedy))
}

// addConflict also makes gaps of the days of recorded and its originals, since either receipt can be the wrong one.
func (p *importPlan) addConflict(e *receipt.Entry, recorded *recordedReceipt, message string) {
	both := *e
	both.OriginalIDs = slices.DeleteFunc(slices.Concat(e.OriginalIDs, recorded.originalIDs),
		func(id string) bool { return id == "" })
	rejection := both.BuildRecord(receipt.CodeConflict, message)
	rejection.RecordedDay = p.GetBusinessDay(recorded.time)
	rejection.IsOutsideTotals = rejection.IsOutsideTotals || p.hasOtherOriginal(e, recorded)
	p.allRejections = append(p.allRejections, rejection)
}
