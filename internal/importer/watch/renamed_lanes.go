package watch

// A back office that renames a lane exports its earlier receipts again under other ids. Two lanes can also have one
// receipt with the same number, time and totals, so only the share of such receipts shows a repeat.

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
)

// minRenamedCount is the number of matches of a lane's day that is evidence even in text that a till has appended.
const minRenamedCount = 3

// maxBasketTime is how long after its time a till can write a receipt, which it may date by its first item.
const maxBasketTime = 15 * time.Minute

// laneChange has the hashes of a receipt's lane, and of the lane under which it may be saved.
type laneChange struct{ lane, savedLane uint32 }

// laneMatch is a new receipt that has the number, time and totals of a saved or pending one of another lane.
type laneMatch struct {
	laneChange
	receipt *importer.JournalReceipt
	// savedScheme is that of the other receipt's fingerprint.
	savedScheme uint32
	// lacksSeconds is set if one of the two times has none.
	lacksSeconds bool
}

// pendingReceipt is a receipt of a file that is not saved yet, because it may grow.
type pendingReceipt struct {
	fingerprint
	// index is its position in file.pendingEntries, until the next read of file.
	file  *watchedFile
	index int
}

// indexPending adds the pending receipts of file to w.pendingByNumber. A restart reads each file that has one.
func (w *Watcher) indexPending(file *watchedFile) {
	for index, entry := range file.pendingEntries {
		w.pendingByNumber[entry.Number] = append(w.pendingByNumber[entry.Number], pendingReceipt{entry, file, index})
	}
}

// appendPending returns saved with those of candidates that it lacks, and that are still pending.
func appendPending(saved []fingerprint, candidates []pendingReceipt) []fingerprint {
	for _, pending := range candidates {
		entries := pending.file.pendingEntries
		if pending.index < len(entries) && entries[pending.index] == pending.fingerprint &&
			!slices.ContainsFunc(saved, func(entry fingerprint) bool { return entry.ID == pending.ID }) {
			saved = append(saved, pending.fingerprint)
		}
	}
	return saved
}

// listLaneTimes returns the times of the saved and pending receipts of lane on the UTC day.
func (w *Watcher) listLaneTimes(lane uint32, day cell.Day) []time.Time {
	times := w.fingerprints.listTimesByLane(lane, day)
	for _, file := range w.files {
		for _, entry := range file.pendingEntries {
			if entry.Lane == lane && cell.GetDay(entry.getTime()) == day {
				times = append(times, entry.getTime())
			}
		}
	}
	return times
}

// listLaneMatches omits the matches with a receipt that receipts has too, since those are two receipts. Its id
// alone does not show that, because a lane can get the former name of another.
func (w *Watcher) listLaneMatches(receipts []importer.JournalReceipt) (matches []laneMatch) {
	getTimesByID := sync.OnceValue(func() map[uint64][]time.Time {
		timesByID := map[uint64][]time.Time{}
		for _, r := range receipts {
			idHash := w.hashSecret([]byte(r.ID))
			timesByID[idHash] = append(timesByID[idHash], r.Time)
		}
		return timesByID
	})
	for index := range receipts {
		r := &receipts[index]
		if r.Lane == "" || r.Number == "" || r.RejectionCode != "" || len(r.Lines) == 0 {
			continue
		}
		number := w.hashSecret([]byte(r.Number))
		for _, saved := range appendPending(w.fingerprints.listByNumber(number, r.Time), w.pendingByNumber[number]) {
			isSameTime := func(instant time.Time) bool {
				return saved.UnixTime == instant.Unix() ||
					(saved.LacksSeconds || r.LacksSeconds) && mapping.CanBeSameTime(saved.getTime(), instant)
			}
			if !isSameTime(r.Time) || saved.Lane == 0 || slices.ContainsFunc(getTimesByID()[saved.ID], isSameTime) {
				continue
			}
			current := w.buildFingerprint(r)
			if saved.Lane != current.Lane && saved.Totals == current.Totals && !w.isSaved(r) {
				matches = append(matches, laneMatch{
					laneChange{current.Lane, saved.Lane}, r, saved.Scheme, saved.LacksSeconds || r.LacksSeconds,
				})
			}
		}
	}
	return matches
}

// countCovered returns the number of instants from the minute of the first of others to that of their last.
func countCovered(instants, others []time.Time) (count int) {
	covered := period{}.include(others...)
	for _, instant := range instants {
		if covered.First.Sub(instant) < time.Minute && instant.Sub(covered.Last) < time.Minute {
			count++
		}
	}
	return count
}

// listRenamedReceipts returns the matches of each change that, on some UTC day, most receipts of one of its lanes have,
// or most of both in the period that both cover.
// Fewer than minRenamedCount count only at the start of a content that was written after their time, as an export is,
// or in a file that was begun under another scheme, whose ids can have hidden the change.
func (w *Watcher) listRenamedReceipts(
	file *watchedFile, receipts []importer.JournalReceipt,
) (renamed []laneMatch) {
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
	readTimes, matchCounts, needsNoCount := map[laneDay][]time.Time{}, map[changeDay]int{}, map[changeDay]bool{}
	for index := 0; index < len(receipts) && matches != nil; index++ {
		key := getLaneDay(&receipts[index])
		readTimes[key] = append(readTimes[key], receipts[index].Time)
	}
	for _, match := range matches {
		key := changeDay{match.laneChange, getLaneDay(match.receipt)}
		matchCounts[key]++
		hasChangedScheme := file.Scheme != 0 && file.Scheme != w.scheme && match.savedScheme == w.scheme
		delay := file.Unread.First.Sub(match.receipt.Time)
		// Lanes that open together often have one number, minute and total in their first receipts.
		needsNoCount[key] = needsNoCount[key] || hasChangedScheme || file.Position.End == 0 && delay > maxWriteTime &&
			(delay > maxBasketTime || !match.lacksSeconds || matchCounts[key] > 1 ||
				slices.ContainsFunc(w.listLaneTimes(key.savedLane, key.day), match.receipt.Time.Truncate(time.Minute).After))
	}
	isEvident := map[laneChange]bool{}
	for key, count := range matchCounts {
		read, saved := readTimes[key.laneDay], w.listLaneTimes(key.savedLane, key.day)
		overlapCount := max(countCovered(read, saved), countCovered(saved, read))
		if (count >= minRenamedCount || needsNoCount[key]) && 2*count > min(len(read), len(saved), overlapCount) {
			isEvident[key.laneChange] = true
		}
	}
	for _, match := range matches {
		if isEvident[match.laneChange] {
			renamed = append(renamed, match)
		}
	}
	return renamed
}

// rejectRenamedReceipts makes a gap of the day of each of receipts that repeats a saved one under another lane.
func (w *Watcher) rejectRenamedReceipts(file *watchedFile, receipts []importer.JournalReceipt) error {
	renamed := w.listRenamedReceipts(file, receipts)
	if renamed == nil {
		return nil
	}
	var copies []*importer.JournalReceipt
	var times []time.Time
	for _, match := range renamed {
		copies, times = append(copies, match.receipt), append(times, match.receipt.Time)
	}
	w.stageFormerLanes(renamed)
	return w.rejectCopies(file, copies, w.encodeDayGaps(copies[0].ID, times),
		"its receipts may repeat saved ones under another name of their lane")
}

// encodeDayGaps returns one gap line for each day of times.
func (w *Watcher) encodeDayGaps(cause string, times []time.Time) (lines [][]byte) {
	isListed := map[period]bool{}
	for _, instant := range times {
		if day := w.roundToDays(period{instant, instant}); !isListed[day] {
			isListed[day], lines = true, append(lines, w.encodeGaps(day, fmt.Sprint(cause, w.state.SystemTime))...)
		}
	}
	return lines
}

// rejectCopies saves gapLines in place of copies. Each then gets a fingerprint of mixedScheme, so that no later read
// saves it, even one that has no other receipt.
func (w *Watcher) rejectCopies(
	file *watchedFile, copies []*importer.JournalReceipt, gapLines [][]byte, reason string,
) error {
	if err := w.sink.SaveLines(gapLines); err != nil {
		return err
	}
	w.Logger.Warn("a watched file makes days a gap", "file", file.Status.Name, "line", copies[0].FileLine,
		"receipt_count", len(copies), "error", reason)
	for _, r := range copies {
		entry := w.buildFingerprint(r)
		entry.Scheme, entry.IsSaved = mixedScheme, true
		w.fingerprints.putEntry(entry)
	}
	return nil
}
