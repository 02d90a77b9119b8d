package importer

// A watcher knows its saved receipts only by hashes. The rules of similar.go compare only for equality, so they apply.

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/importer/receipt"
)

const (
	// MinJournalCopyCount is the least number of receipts in which FindJournalCopies finds any.
	MinJournalCopyCount = minCoincidentAmountCount
	// minMinuteCopyCount is that for equal totals within a minute, which the few receipts of one append have by chance.
	minMinuteCopyCount = 20
)

// HashedReceipt describes a receipt by hashes. Lane is 0 if it is unknown.
type HashedReceipt struct {
	Time                 time.Time
	Lane, Number, Totals uint64
	LacksSeconds         bool
}

func (h HashedReceipt) buildEntry(source *receipt.Source) *receipt.Entry {
	key := receipt.Key{
		Date: h.Time.UTC().Format(receipt.IDDateLayout), TimeOfDay: h.Time.UTC().Format(receipt.TimeOfDayLayout),
		Number: fmt.Sprintf("n%x", h.Number),
	}
	if h.Lane != 0 {
		key.Lane = fmt.Sprintf("l%x", h.Lane)
	}
	e := &receipt.Entry{ID: key.FormatID(), Time: h.Time, Source: source}
	e.Parts = []receipt.Transaction{{PartTotal: receipt.PartTotal{AmountCents: int64(h.Totals)}}}
	e.LacksSeconds = h.LacksSeconds
	return e
}

// FindJournalCopies maps the index of each receipt of read to that of the one of saved which it probably repeats under
// another time zone or number. saved needs only the receipts that have the number of one of read, or a time within two
// minutes of it. read has no receipt that is saved under its own number and time, and saved none that the file has.
func FindJournalCopies(read, saved []HashedReceipt) map[int]int {
	set, source := newRecordedSet(nil), &receipt.Source{HasExactNumber: true}
	savedIndexes, readIndexes := map[*recordedReceipt]int{}, map[*receipt.Entry]int{}
	for index, h := range saved {
		e := h.buildEntry(source)
		r := &recordedReceipt{id: e.ID, key: receipt.ParseID(e.ID), time: e.Time, parts: e.ListTotals()}
		savedIndexes[r] = index
		set.indexReceipt(r)
	}
	entries := make([]*receipt.Entry, len(read))
	for index, h := range read {
		entries[index] = h.buildEntry(source)
		readIndexes[entries[index]] = index
	}
	slices.SortStableFunc(entries, func(a, b *receipt.Entry) int { return a.Time.Compare(b.Time) })
	similar := set.findSimilar(entries)
	for _, group := range groupByLaneDay(entries) {
		for _, rule := range coincidenceRules {
			if _, isMet := set.findCoincidence(group, rule); !isMet || !rule.needsSeconds && len(group) < minMinuteCopyCount {
				continue
			}
			for _, e := range group {
				if r := set.findCoincident(e, e.Time, false); r != nil && similar[e] == nil {
					similar[e] = r
				}
			}
			break
		}
	}
	if !keepSameLaneCopies(similar) {
		return nil
	}
	copies := map[int]int{}
	for e, r := range similar {
		copies[readIndexes[e]] = savedIndexes[r]
	}
	return copies
}
