package importer

import (
	"slices"

	"github.com/storesum/storesum/internal/receiptid"
)

// These functions decide which receipts of a journal can get more rows.

func sortByPosition(receipts []JournalReceipt) (sorted []*JournalReceipt) {
	for index := range receipts {
		sorted = append(sorted, &receipts[index])
	}
	slices.SortStableFunc(sorted, func(a, b *JournalReceipt) int { return a.records[0].start - b.records[0].start })
	return sorted
}

// markGrowingReceipts assumes that a lane writes one receipt at a time, so a receipt has ended once its lane has begun
// another. If the window shows otherwise, any receipt may grow.
func markGrowingReceipts(receipts []JournalReceipt, isLegacy bool) {
	lastByLane, lastStart, isInterleaved := map[string]*JournalReceipt{}, 0, false
	for _, current := range sortByPosition(receipts) {
		if current.ID == "" {
			continue
		}
		lane := current.Lane
		if isLegacy {
			lane = receiptid.ParseID(current.ID).Lane
		}
		previous := lastByLane[lane]
		lastByLane[lane], lastStart = current, current.records[0].start
		isInterleaved = isInterleaved || previous != nil && previous.records[len(previous.records)-1].start > lastStart
	}
	for index, current := range receipts {
		// A last row without an id can be the first half of one with a quoted line break.
		receipts[index].MayGrow = isInterleaved || current.ID == "" && current.records[0].start > lastStart
	}
	for _, last := range lastByLane {
		last.MayGrow = true
	}
}
