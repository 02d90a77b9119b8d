package importer

import (
	"fmt"
	"slices"
)

// removeCopies keeps the first entry with each id. If the copies of a receipt differ, or one is invalid or has no item
// left, it rejects them all, since any of them may be the outdated or incomplete one.
func (i *Import) removeCopies() {
	firstEntries, otherCopies := make(map[string]*entry, len(i.entries)), map[string]Rejection{}
	for _, rejection := range i.rejections {
		otherCopies[rejection.ID] = rejection.Rejection
	}
	for _, e := range slices.Concat(i.entries, i.emptyEntries) {
		first := firstEntries[e.id]
		if first == nil || first.isPredecessor(e.time) {
			firstEntries[e.id] = e
		} else if first.contentHash != e.contentHash && !e.isPredecessor(first.time) {
			otherCopies[e.id] = Rejection{File: e.source.path, Lines: e.fileLines}
		}
	}
	isRemoved := func(e *entry) bool {
		first := firstEntries[e.id]
		other, hasOtherCopy := otherCopies[e.id]
		switch {
		case e.isPredecessor(first.time):
			return false
		case hasOtherCopy && e.isReceipt():
			i.rejections = append(i.rejections, e.buildRecord(codeConflict, fmt.Sprintf(
				"%s:%d and %s:%d have this id with other content; keep only the latest copy, or put all rows of "+
					"the receipt in one file, or narrow receipt_scope if they are two receipts",
				first.source.path, first.fileLines[0], other.File, other.Lines[0])))
		case e.contentHash != first.contentHash:
			i.conflictingLines = append(i.conflictingLines, e)
		case e != first:
			i.report.Duplicates += len(e.parts)
		default:
			return false
		}
		return true
	}
	i.entries, i.emptyEntries = slices.DeleteFunc(i.entries, isRemoved), slices.DeleteFunc(i.emptyEntries, isRemoved)
}

// removeCopiesWithoutSeconds removes the receipts of an export without seconds whose id under receipt_scope: time is
// that of another copy without its seconds. It rejects those that have other totals.
func (i *Import) removeCopiesWithoutSeconds() {
	if i.mapping.ReceiptScope != scopeTime {
		return
	}
	getKey := func(e *entry) receiptKey {
		key := parseID(e.id)
		return receiptKey{lane: key.lane, number: key.number}
	}
	hasWholeMinuteEntry, exactEntries := map[int64]bool{}, map[receiptKey][]*entry{}
	for _, e := range i.entries {
		if isWholeMinute(e.time) {
			hasWholeMinuteEntry[e.time.Unix()/secondsPerMinute] = true
		}
	}
	for _, e := range slices.Concat(i.entries, i.emptyEntries) {
		minute := e.time.Unix() / secondsPerMinute
		if e.isReceipt() && !isWholeMinute(e.time) && (hasWholeMinuteEntry[minute] || hasWholeMinuteEntry[minute+1]) {
			exactEntries[getKey(e)] = append(exactEntries[getKey(e)], e)
		}
	}
	findExactCopy := func(e *entry) (found *entry, isEqual bool) {
		if !e.isReceipt() || !isWholeMinute(e.time) {
			return nil, false
		}
		for _, exact := range exactEntries[getKey(e)] {
			if !isEqual && canBeSameTime(e.time, exact.time) {
				found, isEqual = exact, slices.Equal(e.listTotals(), exact.listTotals())
			}
		}
		return found, isEqual
	}
	// In an export with seconds, one such pair is two receipts. Several suggest exports joined without a header.
	pairCount := len(selectEntries(i.entries, func(e *entry) bool {
		_, isEqual := findExactCopy(e)
		return isEqual && !e.lacksSeconds
	}))
	i.entries = slices.DeleteFunc(i.entries, func(e *entry) bool {
		switch exact, isEqual := findExactCopy(e); {
		case exact == nil, !e.lacksSeconds && (!isEqual || pairCount == 1):
			return false
		case e.lacksSeconds && isEqual:
			i.report.Duplicates += len(e.parts)
		default:
			i.rejections = append(i.rejections, e.buildRecord(codeConflict, fmt.Sprintf(
				"%s:%d may be this receipt with the seconds of its time; keep that copy, or change this time by a "+
					"second if they are two receipts", exact.source.path, exact.fileLines[0])))
		}
		return true
	})
}
