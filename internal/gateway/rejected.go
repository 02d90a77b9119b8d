package gateway

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// maxRejectedBytes bounds the entries of the rejected list. The oldest are evicted first.
const maxRejectedBytes = 4 << 20

// rejectedList holds the rejected transactions that no later one has resolved. The file is a snapshot. Small changes
// after it are log records, which are idempotent, so the snapshot may be newer than the checkpoint but never older.
type rejectedList struct {
	LastSequence int64           `json:"last_sequence"`
	Entries      []RejectedEntry `json:"entries"`
	// EvictedDays have entries that are gone unresolved, so only control totals or the operator can end their gap.
	EvictedDays daySet `json:"evicted_days"`
	// RefundFreeDays are the EvictedDays of which no entry was a refund of an unknown original. Lost entries can be.
	RefundFreeDays daySet `json:"refund_free_days,omitempty"`
	// EvictedRefunds has, by their own days, the evicted returns and voids that would have changed other days.
	EvictedRefunds map[cell.Day]evictedRefunds `json:"evicted_refunds,omitempty"`
	// LateOriginalDays join EvictedRefunds at the next release. See late_originals.go.
	LateOriginalDays daySet `json:"late_original_days,omitempty"`
	// EvictedVoids has, by link.HashID of its original's id, the day of each evicted void that was waiting.
	EvictedVoids map[uint64]cell.Day `json:"evicted_voids,omitempty"`
	// DroppedVoidDays has the days of those for which EvictedVoids was full. Any earlier transaction can be an original.
	DroppedVoidDays daySet `json:"dropped_void_days,omitempty"`
	// ClearedRefundDays would have been changed by a refund of a cleared day that has left Entries unsaved. Their own
	// control totals do not count it, so only a clearing ends their gap.
	ClearedRefundDays daySet `json:"cleared_refund_days,omitempty"`
	// RemovedConflicts has, by link.HashID, the conflicts that have left Entries, since a void can still mean one.
	RemovedConflicts map[uint64]removedConflicts `json:"removed_conflicts,omitempty"`
	ConflictRanges   map[uint16]conflictRange    `json:"conflict_ranges,omitempty"`
	// ResentIDSums has, for each day whose raw data is deleted, the dayTotals.IDSum of the history refused since.
	ResentIDSums map[cell.Day]uint64 `json:"resent_id_sums,omitempty"`
	// UnverifiedDays have had a rejection since their last control total of sales, and UnverifiedRefundDays since that of
	// refunds. Those totals cannot end its gap.
	UnverifiedDays       daySet `json:"unverified_days,omitempty"`
	UnverifiedRefundDays daySet `json:"unverified_refund_days,omitempty"`
	// Commit is the commit that staged the file.
	Commit commitPoint `json:"commit,omitzero"`

	sequencesByID, sequencesByVoidedID map[string][]int64
	// voidsByOriginalID has the sequences of the voids that arrived before their original.
	voidsByOriginalID map[string][]int64
	// unlistedPostDays is findUnlistedPostDays as of the last change.
	unlistedPostDays daySet
	// loggedSequence is the last that logUnlistedDays has read. replayedUnlisted has its records if the file is lost.
	loggedSequence   int64
	replayedUnlisted []unlistedDays
	byteCount        int
	changes          rejectedChanges
	hasFile          bool
	// isFileOutdated is set while the file lacks a change, and needsSnapshot while the log lacks it too.
	isFileOutdated, needsSnapshot bool
}

// rejectedChanges is the payload of a KindRejections record.
type rejectedChanges struct {
	Added    []RejectedEntry `json:"added,omitempty"`
	Resolved []int64         `json:"resolved,omitempty"`
	// Conflicts stand for the conflicts that only a snapshot has.
	Conflicts []conflictTime `json:"conflicts,omitempty"`
	// WithheldDays belongs to logWithheldDays.
	WithheldDays daySet `json:"withheld_days,omitempty"`
	// CurrencyDays belongs to notePostedCurrency.
	CurrencyDays map[string]daySet `json:"currency_days,omitempty"`
	// Unlisted belongs to logUnlistedDays.
	Unlisted unlistedDays `json:"unlisted,omitzero"`
}

// listDays returns the days that may lack a rejected transaction.
func (l *rejectedList) listDays() daySet {
	days := l.listEntryDays()
	days.addAll(l.EvictedDays)
	for day := range l.ResentIDSums {
		days.add(day, day)
	}
	return days
}

func (l *rejectedList) listEntryDays() (days daySet) {
	for index := range l.Entries {
		l.Entries[index].addDaysTo(&days)
	}
	return days
}

// listVoidDays returns the days of the rejected voids that hide an amount, and ClearedRefundDays. Control totals need
// not count the void of another day's sale, so they do not end these gaps.
func (l *rejectedList) listVoidDays() daySet {
	days := slices.Clone(l.ClearedRefundDays)
	for index := range l.Entries {
		entry := &l.Entries[index]
		days.addAll(entry.ClearedRefundDays)
		if entry.isAnyVoid() {
			entry.addDaysTo(&days)
		}
	}
	return days
}

func (l *rejectedList) rebuildIndex() {
	l.sequencesByID, l.voidsByOriginalID, l.byteCount = map[string][]int64{}, map[string][]int64{}, 0
	l.sequencesByVoidedID = map[string][]int64{}
	for index := range l.Entries {
		l.indexEntry(&l.Entries[index])
	}
}

func (l *rejectedList) indexEntry(entry *RejectedEntry) {
	l.byteCount += entry.getSize()
	if entry.ID != "" {
		l.sequencesByID[entry.ID] = append(l.sequencesByID[entry.ID], entry.Sequence)
	} else if entry.VoidedID != "" {
		l.sequencesByVoidedID[entry.VoidedID] = append(l.sequencesByVoidedID[entry.VoidedID], entry.Sequence)
	}
	l.indexWaitingVoid(entry)
}

func (l *rejectedList) indexWaitingVoid(entry *RejectedEntry) {
	if void := entry.Transaction; entry.isWaitingVoid() {
		sequences := l.voidsByOriginalID[void.OriginalID]
		if index, found := slices.BinarySearch(sequences, entry.Sequence); !found {
			l.voidsByOriginalID[void.OriginalID] = slices.Insert(sequences, index, entry.Sequence)
		}
	}
}

// takeWaitingVoids returns the sequences of the voids that wait for originalID, which has arrived.
func (l *rejectedList) takeWaitingVoids(originalID string) []int64 {
	sequences := l.voidsByOriginalID[originalID]
	delete(l.voidsByOriginalID, originalID)
	return sequences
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
func (l *rejectedList) addEntry(entry RejectedEntry, windowDays int) {
	const comparedCount = 8
	sequences := l.sequencesByID[entry.ID]
	for _, sequence := range sequences[max(len(sequences)-comparedCount, 0):] {
		if entry.isRepeatOf(l.getEntry(sequence)) {
			return
		}
	}
	l.numberEntry(entry, windowDays)
}

// updateEntry handles a resubmission of own that failed with the code, the message and the days of failed. The
// transaction keeps one entry, or a later resubmission could save it twice. A conflict stays one, since its id is
// taken.
func (l *rejectedList) updateEntry(own, failed RejectedEntry, windowDays int) {
	becomesGap := own.HidesNoAmount && !failed.HidesNoAmount
	if own.Code == CodeConflict || own.Code == failed.Code && !becomesGap {
		l.indexWaitingVoid(&own) // Another owner of its original's id can still arrive.
		return
	}
	l.resolveEntry(own.Sequence)
	own.Code, own.Message, own.OriginalID = failed.Code, failed.Message, cmp.Or(own.OriginalID, failed.OriginalID)
	if becomesGap {
		own.Day, own.OtherDay, own.HidesNoAmount = failed.Day, failed.OtherDay, false
		own.ReceiptID = failed.ReceiptID // Without it, an adoption takes own for a void that lacks only its original.
	}
	l.numberEntry(own, windowDays)
}

// numberEntry appends entry under the next sequence, and keeps the list within its size. windowDays is the length of
// the correction window.
func (l *rejectedList) numberEntry(entry RejectedEntry, windowDays int) {
	entry.Sequence = l.LastSequence + 1
	l.appendEntry(entry)
	if l.byteCount > maxRejectedBytes {
		l.evictOldest(windowDays)
	}
	if !l.needsSnapshot || entry.isWaitingVoid() {
		l.changes.Added = append(l.changes.Added, entry)
	} else if entry.isVoidableConflict() {
		l.changes.Conflicts = append(l.changes.Conflicts, entry.getConflictTime())
	}
}

func (l *rejectedList) appendEntry(entry RejectedEntry) {
	l.Entries = append(l.Entries, entry)
	l.LastSequence, l.isFileOutdated = entry.Sequence, true
	l.indexEntry(&entry)
	entry.addDaysTo(&l.UnverifiedDays)
	entry.addDaysTo(&l.UnverifiedRefundDays)
}

func (l *rejectedList) addUnverifiedDays(days daySet) {
	l.UnverifiedDays.addAll(days)
	l.UnverifiedRefundDays.addAll(days)
}

// acceptControlTotals lets totals, which have just arrived for day, count toward ending the gap of its rejections so
// far.
func (l *rejectedList) acceptControlTotals(day cell.Day, totals ControlTotals) {
	for days, total := range map[*daySet]*int64{
		&l.UnverifiedDays: totals.SalesCents, &l.UnverifiedRefundDays: totals.RefundCents,
	} {
		if cmp.Or(total, totals.TransactionCount) != nil && days.contains(day) {
			days.remove(day, day)
			l.needsSnapshot = true
		}
	}
}

// removeEntries deletes the entries that isSelected selects, in order, and returns their days.
func (l *rejectedList) removeEntries(isSelected func(*RejectedEntry) bool) (days daySet) {
	previousCount := len(l.Entries)
	l.Entries = slices.DeleteFunc(l.Entries, func(entry RejectedEntry) bool {
		if !isSelected(&entry) {
			return false
		}
		entry.addDaysTo(&days)
		l.addRemovedConflict(&entry)
		l.byteCount -= entry.getSize()
		return true
	})
	if len(l.Entries) < previousCount {
		l.isFileOutdated = true
		l.rebuildIndex()
	}
	return days
}

// addResentID notes refused history of a deleted day. The day is a gap until the refused ids are the deleted ones,
// whose hashes sum to deletedIDSum.
func (l *rejectedList) addResentID(day cell.Day, id string, deletedIDSum uint64) {
	l.ResentIDSums[day] += link.HashID(id)
	l.addUnverifiedDays(daySet{{First: day, Last: day}})
	if l.ResentIDSums[day] == deletedIDSum {
		delete(l.ResentIDSums, day)
	}
	l.needsSnapshot = true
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
	if len(changes.Added)+len(changes.Resolved)+len(changes.Conflicts) == 0 {
		return l.needsSnapshot
	}
	if l.needsSnapshot || !l.hasFile || !changes.appendTo(log) {
		l.needsSnapshot = true
		// No gap stands for a waiting void or for the void of a conflict, so the log keeps both in case the file is lost.
		for _, entry := range changes.Added {
			if entry.isWaitingVoid() && l.getEntry(entry.Sequence) != nil {
				rejectedChanges{Added: []RejectedEntry{entry}}.appendTo(log)
			} else if entry.isVoidableConflict() {
				changes.Conflicts = append(changes.Conflicts, entry.getConflictTime())
			}
		}
		for conflicts := range slices.Chunk(changes.Conflicts, maxLoggedConflictCount) {
			rejectedChanges{Conflicts: conflicts}.appendTo(log)
		}
	}
	return true
}

// appendTo reports whether the changes fit one record.
func (c rejectedChanges) appendTo(log *txlog.Log) bool {
	encoded, err := json.Marshal(c)
	if err != nil || len(encoded) >= txlog.MaxRecordBytes {
		return false
	}
	log.Append(append([]byte{byte(link.KindRejections)}, encoded...))
	return true
}

// replayChanges applies the payload of a KindRejections record. One that precedes the checkpoint is in the file. If
// that is lost, only its waiting voids and the times of its conflicts are recovered, since the log lacks the clearings
// that removed other entries.
func (e *engine) replayChanges(payload []byte, precedesCheckpoint bool) error {
	l := e.rejected
	if precedesCheckpoint && l.hasFile {
		return nil
	}
	var changes rejectedChanges
	if err := json.Unmarshal(payload[1:], &changes); err != nil {
		return err
	}
	for _, entry := range changes.Added {
		if entry.Sequence > l.LastSequence && (!precedesCheckpoint || entry.isWaitingVoid()) {
			l.appendEntry(entry)
		} else if !l.hasFile {
			l.addRemovedConflict(&entry)
		}
	}
	for _, conflict := range changes.Conflicts {
		if !l.hasFile {
			l.addConflictTime(conflict)
		}
	}
	if !l.hasFile && len(changes.Unlisted.Days) > 0 {
		l.replayedUnlisted = append(l.replayedUnlisted, changes.Unlisted)
	}
	l.removeSequences(changes.Resolved)
	if !precedesCheckpoint {
		e.loggedWithholding.addAll(changes.WithheldDays)
		for currency, days := range changes.CurrencyDays {
			e.state.addCurrencyDays([]string{currency}, days)
		}
	}
	return nil
}
