package importer

import (
	"fmt"

	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// fileCopy is a receipt of another file of the import.
type fileCopy struct {
	entry   *receipt.Entry
	receipt *recordedReceipt
}

// findFileCopies returns another file's receipt that each entry probably repeats under another time zone or number.
// The files share a mapping, so different lanes are different tills.
func (i *Import) findFileCopies() map[*receipt.Entry]fileCopy {
	entriesBySource := map[*receipt.Source][]*receipt.Entry{}
	for _, e := range selectEntries(i.entries, (*receipt.Entry).IsReceipt) {
		entriesBySource[e.Source] = append(entriesBySource[e.Source], e)
	}
	if len(entriesBySource) < 2 {
		return nil
	}
	set, entriesByReceipt, receipts := newRecordedSet(
		nil,
	), map[*recordedReceipt]*receipt.Entry{}, map[*receipt.Entry]*recordedReceipt{}
	for _, e := range selectEntries(i.entries, (*receipt.Entry).IsReceipt) {
		r := &recordedReceipt{id: e.ID, key: receiptid.ParseID(e.ID), time: e.Time, parts: e.ListTotals()}
		entriesByReceipt[r], receipts[e] = e, r
		set.indexReceipt(r)
	}
	copies := map[*receipt.Entry]fileCopy{}
	for _, s := range i.sources {
		entries := entriesBySource[s]
		for _, e := range entries { // findSimilar skips matched receipts, and so the file's own.
			receipts[e].isMatched = true
		}
		similar := set.findSimilar(entries)
		isEvident := keepSameLaneCopies(similar)
		for _, e := range entries {
			receipts[e].isMatched = false
			r := similar[e]
			if r != nil && (isEvident || receipt.IsRoundingOf(receipts[e].key.Number, r.key.Number)) {
				other := entriesByReceipt[r]
				copies[e], copies[other] = fileCopy{other, r}, fileCopy{e, receipts[e]}
			}
		}
	}
	return copies
}

// keepSameLaneCopies removes the pairs of two lanes from similar, and reports whether the others are no accident.
func keepSameLaneCopies(similar map[*receipt.Entry]*recordedReceipt) bool {
	amounts := map[int64]bool{}
	for e, r := range similar {
		if !receiptid.CanBeSameLane(receiptid.ParseID(e.ID).Lane, r.key.Lane) {
			delete(similar, e)
		} else if r.hasTotals(e.ListTotals()) {
			amounts[r.parts[0].AmountCents] = true
		}
	}
	return len(amounts) >= minCoincidentAmountCount
}

// rejectFileCopy rejects e, since either copy can be the wrong one.
func (p *importPlan) rejectFileCopy(e *receipt.Entry, other fileCopy) {
	p.addConflict(e, other.receipt, fmt.Sprintf("%s:%d may be this receipt under another id, after a change of the time "+
		"zone or the number; import only one of the exports, or pass --no-id-check if they are two receipts",
		other.entry.Source.Path, other.entry.FileLines[0]))
}
