package watch

// A back office that renames a lane exports its earlier receipts again under other ids. Two lanes can also have one
// receipt with the same number, time and totals, so only the share of such receipts shows a repeat.

import (
	"fmt"
	"sync"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
)

// minRenamedCount is the number of matches of a lane's day that is evidence even in text that a till has appended.
const minRenamedCount = 3

// laneChange has the hashes of a receipt's lane, and of the lane under which it may be saved.
type laneChange struct{ lane, savedLane uint32 }

// laneMatch is a receipt that is not saved, and has the number, time and totals of one of another lane.
type laneMatch struct {
	laneChange
	receipt *importer.JournalReceipt
}

// listLaneMatches omits the matches with a receipt that receipts has too, since those are two receipts.
func (w *Watcher) listLaneMatches(receipts []importer.JournalReceipt) (matches []laneMatch) {
	getReadIDs := sync.OnceValue(func() map[uint64]bool {
		isRead := map[uint64]bool{}
		for _, r := range receipts {
			isRead[w.hashSecret([]byte(r.ID))] = true
		}
		return isRead
	})
	for index := range receipts {
		r := &receipts[index]
		if r.Lane == "" || r.Number == "" || r.RejectionCode != "" || len(r.Lines) == 0 {
			continue
		}
		for _, saved := range w.fingerprints.listByNumber(w.hashSecret([]byte(r.Number)), r.Time) {
			isSameTime := saved.UnixTime == r.Time.Unix() ||
				(saved.LacksSeconds || r.LacksSeconds) && mapping.CanBeSameTime(saved.getTime(), r.Time)
			if !isSameTime || saved.Lane == 0 || getReadIDs()[saved.ID] {
				continue
			}
			current := w.buildFingerprint(r)
			if saved.Lane != current.Lane && saved.Totals == current.Totals && !w.isSaved(r) {
				matches = append(matches, laneMatch{laneChange{current.Lane, saved.Lane}, r})
			}
		}
	}
	return matches
}

// listRenamedReceipts returns the matches of each change that, on some UTC day, most receipts of one of its lanes have.
// Fewer than minRenamedCount count only at the start of a content that was written after their time, as an export is.
func (w *Watcher) listRenamedReceipts(
	file *watchedFile, receipts []importer.JournalReceipt,
) (renamed []*importer.JournalReceipt) {
	type laneDay struct {
		lane string
		day  cell.Day
	}
	type changeDay struct {
		laneChange
		laneDay
	}
	getLaneDay := func(r *importer.JournalReceipt) laneDay { return laneDay{r.Lane, cell.GetDay(r.Time.UTC())} }
	matches := w.listLaneMatches(receipts)
	readCounts, matchCounts, isExported := map[laneDay]int{}, map[changeDay]int{}, map[changeDay]bool{}
	for index := 0; index < len(receipts) && matches != nil; index++ {
		readCounts[getLaneDay(&receipts[index])]++
	}
	for _, match := range matches {
		key := changeDay{match.laneChange, getLaneDay(match.receipt)}
		matchCounts[key]++
		isExported[key] = isExported[key] ||
			file.Position.End == 0 && file.Unread.First.Sub(match.receipt.Time) > maxWriteTime
	}
	isEvident := map[laneChange]bool{}
	for key, count := range matchCounts {
		if (count >= minRenamedCount || isExported[key]) &&
			2*count > min(readCounts[key.laneDay], w.fingerprints.countByLane(key.savedLane, key.day)) {
			isEvident[key.laneChange] = true
		}
	}
	for _, match := range matches {
		if isEvident[match.laneChange] {
			renamed = append(renamed, match.receipt)
		}
	}
	return renamed
}

// rejectRenamedReceipts makes a gap of the day of each of receipts that repeats a saved one under another lane. Each
// then gets a fingerprint of mixedScheme, so that no later read saves it, even one that has no other receipt.
func (w *Watcher) rejectRenamedReceipts(file *watchedFile, receipts []importer.JournalReceipt) error {
	renamed, isListed := w.listRenamedReceipts(file, receipts), map[period]bool{}
	if renamed == nil {
		return nil
	}
	var lines [][]byte
	for _, r := range renamed {
		if day := w.roundToDays(period{r.Time, r.Time}); !isListed[day] {
			isListed[day], lines = true, append(lines, w.encodeGaps(day, fmt.Sprint(r.ID, w.state.SystemTime))...)
		}
	}
	if err := w.sink.SaveLines(lines); err != nil {
		return err
	}
	w.Logger.Warn("a watched file makes days a gap", "file", file.Status.Name, "line", renamed[0].FileLine,
		"day_count", len(lines), "error", "its receipts may repeat saved ones under another name of their lane")
	for _, r := range renamed {
		entry := w.buildFingerprint(r)
		entry.Scheme, entry.IsSaved = mixedScheme, true
		w.fingerprints.putEntry(entry)
	}
	return nil
}
