package importer

import "fmt"

// fileCopy is a receipt of another file of the import.
type fileCopy struct {
	entry   *entry
	receipt *recordedReceipt
}

// findFileCopies returns another file's receipt that each entry probably repeats under another time zone or number.
// The files share a mapping, so different lanes are different tills.
func (i *Import) findFileCopies() map[*entry]fileCopy {
	entriesBySource := map[*source][]*entry{}
	for _, e := range selectEntries(i.entries, (*entry).isReceipt) {
		entriesBySource[e.source] = append(entriesBySource[e.source], e)
	}
	if len(entriesBySource) < 2 {
		return nil
	}
	set, entriesByReceipt, receipts := newRecordedSet(nil), map[*recordedReceipt]*entry{}, map[*entry]*recordedReceipt{}
	for _, e := range selectEntries(i.entries, (*entry).isReceipt) {
		r := &recordedReceipt{id: e.id, key: parseID(e.id), time: e.time, parts: e.listTotals()}
		entriesByReceipt[r], receipts[e] = e, r
		set.indexReceipt(r)
	}
	copies := map[*entry]fileCopy{}
	for _, s := range i.sources {
		entries := entriesBySource[s]
		for _, e := range entries { // findSimilar skips matched receipts, and so the file's own.
			receipts[e].isMatched = true
		}
		similar, amounts := set.findSimilar(entries), map[int64]bool{}
		for e, r := range similar {
			if !canBeSameLane(receipts[e].key.lane, r.key.lane) {
				delete(similar, e)
			} else if r.hasTotals(receipts[e].parts) {
				amounts[r.parts[0].amountCents] = true
			}
		}
		for _, e := range entries {
			receipts[e].isMatched = false
			r := similar[e]
			if r != nil && (len(amounts) >= minCoincidentAmountCount || isRoundingOf(receipts[e].key.number, r.key.number)) {
				other := entriesByReceipt[r]
				copies[e], copies[other] = fileCopy{other, r}, fileCopy{e, receipts[e]}
			}
		}
	}
	return copies
}

// rejectFileCopy rejects e, since either copy can be the wrong one.
func (p *importPlan) rejectFileCopy(e *entry, other fileCopy) {
	p.addConflict(e, other.receipt, fmt.Sprintf("%s:%d may be this receipt under another id, after a change of the time "+
		"zone or the number; import only one of the exports, or pass --no-id-check if they are two receipts",
		other.entry.source.path, other.entry.fileLines[0]))
}
