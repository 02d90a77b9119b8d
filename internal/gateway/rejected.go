package gateway

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/txlog"
)

// maxRejectedBytes bounds the entries of the rejected list. The oldest are evicted first.
const maxRejectedBytes = 4 << 20

// RejectedEntry is one transaction in the rejected list.
type RejectedEntry struct {
	Sequence int64    `json:"sequence"`
	ID       string   `json:"id"`
	Code     string   `json:"code"`
	Message  string   `json:"message"`
	Day      cell.Day `json:"day"` // The business date that is listed as a gap.
	// OtherDay, if not 0, is the day of arrival, or the date by another clock than the gateway's. It is a gap too.
	OtherDay   cell.Day  `json:"other_day,omitzero"`
	RejectedAt time.Time `json:"rejected_at"`
	// HidesNoAmount marks an entry whose days are no gaps.
	HidesNoAmount bool `json:"hides_no_amount,omitempty"`
	// Transaction is nil for a malformed line, whose shopper id cannot be located and hashed.
	Transaction *pos.Transaction `json:"transaction,omitempty"`
}

// getSize returns about the size of the entry's JSON.
func (e *RejectedEntry) getSize() int {
	const entryBytes, transactionBytes, itemBytes = 160, 128, 64
	size := entryBytes + len(e.ID) + len(e.Message)
	if e.Transaction != nil {
		size += transactionBytes + len(e.ID) + len(e.Transaction.OriginalID)
		for _, item := range e.Transaction.Items {
			size += itemBytes + len(item.Category)
		}
	}
	return size
}

func (e *RejectedEntry) isRepeatOf(other *RejectedEntry) bool {
	if e.Code != other.Code || e.Day != other.Day {
		return false
	}
	if e.Transaction == nil || other.Transaction == nil {
		return e.Transaction == other.Transaction
	}
	return e.Transaction.HashContent() == other.Transaction.HashContent()
}

func (e *RejectedEntry) addDaysTo(days *daySet) {
	if e.HidesNoAmount {
		return
	}
	days.add(e.Day, e.Day)
	if e.OtherDay != 0 {
		days.add(e.OtherDay, e.OtherDay)
	}
}

// rejectedList holds the rejected transactions that no later one has resolved. The file is a snapshot. Small changes
// after it are log records, which are idempotent, so the snapshot may be newer than the checkpoint but never older.
type rejectedList struct {
	LastSequence int64           `json:"last_sequence"`
	Entries      []RejectedEntry `json:"entries"`
	// EvictedDays have entries that are gone unresolved, so only control totals or the operator can end their gap.
	EvictedDays daySet `json:"evicted_days"`
	// ResentIDSums has, for each day whose raw data is deleted, the dayTotals.IDSum of the history refused since.
	ResentIDSums map[cell.Day]uint64 `json:"resent_id_sums,omitempty"`
	// Commit is the commit that staged the file.
	Commit commitPoint `json:"commit,omitzero"`

	sequencesByID map[string][]int64
	// voidsByOriginalID has the sequences of the voids that arrived before their original.
	voidsByOriginalID map[string][]int64
	byteCount         int
	changes           rejectedChanges
	hasFile           bool
	// isFileOutdated is set while the file lacks a change, and needsSnapshot while the log lacks it too.
	isFileOutdated, needsSnapshot bool
}

// rejectedChanges is the payload of a kindRejections record.
type rejectedChanges struct {
	Added    []RejectedEntry `json:"added,omitempty"`
	Resolved []int64         `json:"resolved,omitempty"`
}

// listDays returns the days that may lack a rejected transaction.
func (l *rejectedList) listDays() daySet {
	days := slices.Clone(l.EvictedDays)
	for index := range l.Entries {
		l.Entries[index].addDaysTo(&days)
	}
	for day := range l.ResentIDSums {
		days.add(day, day)
	}
	return days
}

func (l *rejectedList) rebuildIndex() {
	l.sequencesByID, l.voidsByOriginalID, l.byteCount = map[string][]int64{}, map[string][]int64{}, 0
	for index := range l.Entries {
		l.indexEntry(&l.Entries[index])
	}
}

func (l *rejectedList) indexEntry(entry *RejectedEntry) {
	l.byteCount += entry.getSize()
	if entry.ID != "" {
		l.sequencesByID[entry.ID] = append(l.sequencesByID[entry.ID], entry.Sequence)
	}
	if void := entry.Transaction; void != nil && void.Type == pos.Void && entry.Code == CodeInvalid {
		l.voidsByOriginalID[void.OriginalID] = append(l.voidsByOriginalID[void.OriginalID], entry.Sequence)
	}
}

func (l *rejectedList) getEntry(sequence int64) *RejectedEntry {
	index, found := slices.BinarySearchFunc(l.Entries, sequence, func(entry RejectedEntry, sequence int64) int {
		return cmp.Compare(entry.Sequence, sequence)
	})
	if !found {
		return nil
	}
	return &l.Entries[index]
}

// addEntry numbers and appends entry, unless it repeats one of the last few with its id.
func (l *rejectedList) addEntry(entry RejectedEntry) {
	const comparedCount = 8
	sequences := l.sequencesByID[entry.ID]
	for _, sequence := range sequences[max(len(sequences)-comparedCount, 0):] {
		if entry.isRepeatOf(l.getEntry(sequence)) {
			return
		}
	}
	entry.Sequence = l.LastSequence + 1
	l.appendEntry(entry)
	if l.byteCount > maxRejectedBytes {
		// Evicting an eighth at a time keeps a flood of rejections linear.
		l.evictEntries(func(*RejectedEntry) bool { return l.byteCount > maxRejectedBytes/8*7 })
	}
	if !l.needsSnapshot {
		l.changes.Added = append(l.changes.Added, entry)
	}
}

func (l *rejectedList) appendEntry(entry RejectedEntry) {
	l.Entries = append(l.Entries, entry)
	l.LastSequence, l.isFileOutdated = entry.Sequence, true
	l.indexEntry(&entry)
}

// removeEntries deletes the entries that isSelected selects, in order, and returns their days.
func (l *rejectedList) removeEntries(isSelected func(*RejectedEntry) bool) (days daySet) {
	previousCount := len(l.Entries)
	l.Entries = slices.DeleteFunc(l.Entries, func(entry RejectedEntry) bool {
		if !isSelected(&entry) {
			return false
		}
		entry.addDaysTo(&days)
		l.byteCount -= entry.getSize()
		return true
	})
	if len(l.Entries) < previousCount {
		l.isFileOutdated = true
		l.rebuildIndex()
	}
	return days
}

func (l *rejectedList) evictEntries(isSelected func(*RejectedEntry) bool) {
	previousCount := len(l.Entries)
	l.addEvictedDays(l.removeEntries(isSelected))
	l.needsSnapshot = l.needsSnapshot || len(l.Entries) < previousCount
}

func (l *rejectedList) addEvictedDays(days daySet) {
	if len(days) == 0 {
		return
	}
	l.EvictedDays.addAll(days)
	l.EvictedDays.coalesceRanges(maxRangesPerReason)
	l.needsSnapshot = true
}

// clearDays forgets every rejection of days. An entry that has another day outside them stays for that day.
func (l *rejectedList) clearDays(days cell.DayRange) {
	for index := range l.Entries {
		entry := &l.Entries[index]
		if days.Contains(entry.OtherDay) {
			entry.OtherDay = 0
		} else if days.Contains(entry.Day) && entry.OtherDay != 0 {
			entry.Day, entry.OtherDay = entry.OtherDay, 0
		}
	}
	l.removeEntries(func(entry *RejectedEntry) bool { return days.Contains(entry.Day) })
	l.EvictedDays.remove(days.First, days.Last)
	maps.DeleteFunc(l.ResentIDSums, func(day cell.Day, _ uint64) bool { return days.Contains(day) })
	l.needsSnapshot = true
}

// addResentID notes refused history of a deleted day. The day is a gap until the refused ids are the deleted ones,
// whose hashes sum to deletedIDSum.
func (l *rejectedList) addResentID(day cell.Day, id string, deletedIDSum uint64) {
	l.ResentIDSums[day] += hashID(id)
	if l.ResentIDSums[day] == deletedIDSum {
		delete(l.ResentIDSums, day)
	}
	l.needsSnapshot = true
}

// resolveID marks the entries that a saved transaction with id resolves: all with that id but conflicts.
func (l *rejectedList) resolveID(id string) {
	candidates := l.sequencesByID[id]
	if len(candidates) == 0 {
		return
	}
	l.sequencesByID[id] = slices.DeleteFunc(candidates, func(sequence int64) bool {
		isResolved := l.getEntry(sequence).Code != CodeConflict
		if isResolved {
			l.resolveEntry(sequence)
		}
		return isResolved
	})
}

// resolveEntry marks an entry for removal by logChanges.
func (l *rejectedList) resolveEntry(sequence int64) {
	l.changes.Resolved = append(l.changes.Resolved, sequence)
}

func (l *rejectedList) removeSequences(sequences []int64) {
	if len(sequences) == 0 {
		return
	}
	slices.Sort(sequences)
	l.removeEntries(func(entry *RejectedEntry) bool {
		_, found := slices.BinarySearch(sequences, entry.Sequence)
		return found
	})
}

// logChanges removes the resolved entries, and appends the changes since the last call to log. It reports whether
// there were any.
func (l *rejectedList) logChanges(log *txlog.Log) bool {
	changes := l.changes
	l.changes = rejectedChanges{}
	l.removeSequences(changes.Resolved)
	if l.needsSnapshot || len(changes.Added)+len(changes.Resolved) == 0 {
		return l.needsSnapshot
	}
	encoded, err := json.Marshal(changes)
	l.needsSnapshot = !l.hasFile || err != nil || len(encoded) >= txlog.MaxRecordBytes
	if !l.needsSnapshot {
		log.Append(append([]byte{byte(kindRejections)}, encoded...))
	}
	return true
}

// replayChanges applies the payload of a kindRejections record.
func (l *rejectedList) replayChanges(payload []byte) error {
	var changes rejectedChanges
	if err := json.Unmarshal(payload[1:], &changes); err != nil {
		return err
	}
	for _, entry := range changes.Added {
		if entry.Sequence > l.LastSequence {
			l.appendEntry(entry)
		}
	}
	l.removeSequences(changes.Resolved)
	return nil
}
