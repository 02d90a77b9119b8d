package importer

import (
	"fmt"
	"slices"
)

// removeCopies keeps the first entry with each id. If the copies of a receipt differ, or one is invalid, it rejects
// them all, since any of them may be the incomplete one.
func (i *Import) removeCopies() {
	firstEntries, otherCopies := make(map[string]*entry, len(i.entries)), map[string]Rejection{}
	for _, rejection := range i.rejections {
		otherCopies[rejection.ID] = rejection.Rejection
	}
	for _, e := range i.entries {
		first := firstEntries[e.id]
		if first == nil {
			firstEntries[e.id] = e
		} else if first.contentHash != e.contentHash {
			otherCopies[e.id] = Rejection{File: e.source.path, Lines: e.fileLines}
		}
	}
	i.entries = slices.DeleteFunc(i.entries, func(e *entry) bool {
		first := firstEntries[e.id]
		other, hasOtherCopy := otherCopies[e.id]
		switch {
		case hasOtherCopy && e.isReceipt():
			i.rejections = append(i.rejections, buildConflict(e, fmt.Sprintf(
				"%s:%d and %s:%d have this id with other content; keep one whole copy of the receipt, under one header",
				first.source.path, first.fileLines[0], other.File, other.Lines[0])))
		case e.contentHash != first.contentHash:
			i.conflictingLines = append(i.conflictingLines, e)
		case e != first:
			i.report.Duplicates += len(e.parts)
		default:
			return false
		}
		return true
	})
}

// removeCopiesWithoutSeconds removes the receipts whose time, and so whose id under receipt_scope: time, is that of
// another copy without its seconds. If a file without seconds has other totals for a receipt, its copy is rejected.
func (i *Import) removeCopiesWithoutSeconds() {
	if i.mapping == nil || i.mapping.ReceiptScope != scopeTime {
		return
	}
	hasSeconds, exactEntries := map[*source]bool{}, map[receiptKey][]*entry{}
	getKey := func(e *entry) receiptKey {
		key := parseID(e.id)
		return receiptKey{lane: key.lane, number: key.number}
	}
	isWholeMinute := func(e *entry) bool { return e.time.Unix()%secondsPerMinute == 0 }
	hasWholeMinuteEntry := map[int64]bool{}
	for _, e := range i.entries {
		if isWholeMinute(e) {
			hasWholeMinuteEntry[e.time.Unix()/secondsPerMinute] = true
		} else {
			hasSeconds[e.source] = true
		}
	}
	for _, e := range i.entries {
		minute := e.time.Unix() / secondsPerMinute
		if e.isReceipt() && !isWholeMinute(e) && (hasWholeMinuteEntry[minute] || hasWholeMinuteEntry[minute+1]) {
			key := getKey(e)
			exactEntries[key] = append(exactEntries[key], e)
		}
	}
	i.entries = slices.DeleteFunc(i.entries, func(e *entry) bool {
		if !e.isReceipt() || !isWholeMinute(e) {
			return false
		}
		var differing *entry
		for _, exact := range exactEntries[getKey(e)] {
			if !canBeSameTime(e.time, exact.time) {
				continue
			}
			if slices.Equal(e.listTotals(), exact.listTotals()) {
				i.report.Duplicates += len(e.parts)
				return true
			}
			differing = exact
		}
		if differing == nil || hasSeconds[e.source] {
			return false
		}
		i.rejections = append(i.rejections, buildConflict(e, fmt.Sprintf(
			"%s:%d has this receipt with the seconds of its time and other content; keep that copy",
			differing.source.path, differing.fileLines[0])))
		return true
	})
}
