package watch

// A back office can export its receipts again in another time zone or under other numbers, with no edit of the mapping.
// Single receipts resemble each other by chance, so the receipts of one read are judged together.

import (
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
)

func listHashedReceipts(entries []fingerprint) (receipts []importer.HashedReceipt) {
	for _, entry := range entries {
		receipts = append(receipts, importer.HashedReceipt{
			Time: entry.getTime(), Lane: uint64(entry.Lane), Number: entry.Number, Totals: entry.Totals,
		})
	}
	return receipts
}

// listCopyCandidates returns those of receipts that are not known under their number and time, with their fingerprints,
// and the saved and pending receipts that they can repeat.
func (w *Watcher) listCopyCandidates(
	receipts []importer.JournalReceipt,
) (added []*importer.JournalReceipt, addedEntries, candidates []fingerprint) {
	const nearMinuteCount = int64(importer.JournalCopyRadius / time.Minute)
	isRead, isListed, minutes := map[fingerprint]bool{}, map[fingerprint]bool{}, map[int64]bool{}
	addCandidate := func(entry fingerprint) {
		if !isListed[entry] && entry.PartCount != 0 {
			isListed[entry], candidates = true, append(candidates, entry)
		}
	}
	for index := range receipts {
		r := &receipts[index]
		if r.Number == "" || r.RejectionCode != "" || len(r.Lines) == 0 {
			continue
		}
		current, isKnown := w.buildFingerprint(r), false
		others := appendPending(w.fingerprints.listByNumber(current.Number, r.Time), w.pendingByNumber[current.Number])
		for _, other := range others {
			if canBeSameLane(other, current) && mapping.CanBeSameTime(other.getTime(), r.Time) {
				isKnown, isRead[other] = true, true // It is this receipt, so no other receipt repeats it.
			}
		}
		if isKnown {
			continue
		}
		added, addedEntries = append(added, r), append(addedEntries, current)
		for _, other := range others {
			addCandidate(other)
		}
		for offset := -nearMinuteCount; offset <= nearMinuteCount; offset++ {
			minutes[current.UnixTime/mapping.SecondsPerMinute+offset] = true
		}
	}
	if len(added) < importer.MinJournalCopyCount {
		return nil, nil, nil
	}
	addNear := func(entries []fingerprint) {
		for _, entry := range entries {
			if minutes[entry.UnixTime/mapping.SecondsPerMinute] {
				addCandidate(entry)
			}
		}
	}
	for _, minute := range slices.Sorted(maps.Keys(minutes)) {
		for second := range int64(mapping.SecondsPerMinute) {
			addNear(w.fingerprints.listByTime(time.Unix(minute*mapping.SecondsPerMinute+second, 0)))
		}
	}
	for _, file := range w.files {
		addNear(file.pendingEntries)
	}
	return added, addedEntries, slices.DeleteFunc(candidates, func(entry fingerprint) bool { return isRead[entry] })
}

// rejectRepeatedExport makes gaps of the days of those of receipts that repeat others in another time zone or under
// other numbers, and of the days of those others.
func (w *Watcher) rejectRepeatedExport(file *watchedFile, receipts []importer.JournalReceipt) error {
	added, entries, candidates := w.listCopyCandidates(receipts)
	if len(candidates) == 0 {
		return nil
	}
	copies := importer.FindJournalCopies(listHashedReceipts(entries), listHashedReceipts(candidates))
	var rejected []*importer.JournalReceipt
	var lines [][]byte
	var times []time.Time
	for _, index := range slices.Sorted(maps.Keys(copies)) {
		current, saved := entries[index], candidates[copies[index]]
		if current.ID == saved.ID { // The gateway compares these.
			continue
		} else if current.Totals != saved.Totals {
			lines = append(lines, w.encodeConflict(added[index], current, saved)...)
		}
		rejected, times = append(rejected, added[index]), append(times, saved.getTime(), current.getTime())
	}
	if rejected == nil {
		return nil
	}
	return w.rejectCopies(file, rejected, append(lines, w.encodeDayGaps(rejected[0].ID, times)...),
		"its receipts may repeat saved ones in another time zone, or under other numbers")
}
