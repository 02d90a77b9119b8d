package importer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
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
func (p *importPlan) addMatched(e *entry, recorded *recordedReceipt) {
	if recorded.id != e.id {
		p.gatewayIDs[e.id] = recorded.id
	}
	totals := e.listTotals()
	switch {
	case p.hasOtherOriginal(e, recorded):
		p.rejectConflict(e, recorded, remedyChanged)
	case recorded.hasTotals(totals):
		p.duplicates = append(p.duplicates, e)
	case recorded.hasTotals(e.listEarlierTotals()):
		p.duplicates = append(p.duplicates, e)
		if !slices.Contains(p.report.Warnings, warningEarlierUnits) {
			p.report.Warnings = append(p.report.Warnings, warningEarlierUnits)
		}
	// A later export can add a return to a recorded receipt.
	case recorded.time.Unix() == e.time.Unix() &&
		slices.Equal(recorded.parts, totals[:min(len(recorded.parts), len(totals))]):
		extended := *e
		extended.recordedPartCount = len(recorded.parts)
		p.unsent = append(p.unsent, &extended)
	default:
		p.rejectConflict(e, recorded, remedyChanged)
	}
}

const warningEarlierUnits = "receipts that an earlier release recorded keep the units of each item's last Quantity"

// listEarlierTotals returns the totals that earlier releases recorded, which read an item's last Quantity.
func (e *entry) listEarlierTotals() []partTotal {
	totals := e.listTotals()
	for kind, units := range e.earlierUnitDifferences {
		if index := slices.IndexFunc(totals, func(t partTotal) bool { return t.kind == lineKind(kind) }); index >= 0 {
			totals[index].units += units
		}
	}
	return totals
}

// hasOtherOriginal reports whether a part of e names an original that no recorded part with its amount does.
func (p *importPlan) hasOtherOriginal(e *entry, recorded *recordedReceipt) bool {
	return slices.ContainsFunc(
		e.parts[:min(len(e.parts), len(recorded.originalIDs))],
		func(linked receiptTransaction) bool {
			for index, id := range recorded.originalIDs {
				if recorded.parts[index].amountCents == linked.amountCents && id != "" &&
					(canBeSameID(id, linked.originalID) || id == p.translateOriginalID(linked.originalID)) {
					return false
				}
			}
			return linked.originalID != ""
		},
	)
}

func describeParts(totals []partTotal, originalIDs []string) string {
	var texts []string
	for _, total := range totals {
		texts = append(texts, fmt.Sprintf("%d minor units and a quantity of %d", total.amountCents, total.units))
	}
	for _, id := range slices.Compact(slices.Clone(originalIDs)) {
		if id != "" {
			texts = append(texts, fmt.Sprintf("the original %q", id))
		}
	}
	return cmp.Or(strings.Join(texts, ", "), "no item")
}

func (p *importPlan) rejectConflict(e *entry, recorded *recordedReceipt, remedy string) {
	p.addConflict(e, recorded, fmt.Sprintf(
		"the receipt is already recorded as %q, at %s with %s, and this copy has %s; %s", recorded.id,
		recorded.time.In(e.time.Location()).Format(time.RFC3339), describeParts(recorded.parts, recorded.originalIDs),
		describeParts(e.listTotals(), e.originalIDs), remedy))
}

// addConflict also makes gaps of the days of recorded and its originals, since either receipt can be the wrong one.
func (p *importPlan) addConflict(e *entry, recorded *recordedReceipt, message string) {
	both := *e
	both.originalIDs = slices.DeleteFunc(slices.Concat(e.originalIDs, recorded.originalIDs),
		func(id string) bool { return id == "" })
	rejection := both.buildRecord(codeConflict, message)
	rejection.recordedDay = p.getBusinessDay(recorded.time)
	rejection.isOutsideTotals = rejection.isOutsideTotals || p.hasOtherOriginal(e, recorded)
	p.allRejections = append(p.allRejections, rejection)
}
