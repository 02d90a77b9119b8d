package importer

import (
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

// removeCopies keeps the first entry with each id. If the copies of a receipt differ, or one is invalid or has no item
// left, it rejects them all, since any of them may be the outdated or incomplete one.
func (i *Import) removeCopies() {
	firstEntries, otherCopies := make(map[string]*receipt.Entry, len(i.entries)), map[string]receipt.Rejection{}
	for _, rejection := range i.rejections {
		otherCopies[rejection.ID] = rejection.Rejection
	}
	for _, e := range slices.Concat(i.entries, i.emptyEntries) {
		first := firstEntries[e.ID]
		if first == nil || first.IsPredecessor(e.Time) {
			firstEntries[e.ID] = e
		} else if first.ContentHash != e.ContentHash && !e.IsPredecessor(first.Time) {
			otherCopies[e.ID] = receipt.Rejection{File: e.Source.Path, Lines: e.FileLines}
		}
	}
	isRemoved := func(e *receipt.Entry) bool {
		first := firstEntries[e.ID]
		other, hasOtherCopy := otherCopies[e.ID]
		switch {
		case e.IsPredecessor(first.Time):
			return false
		case hasOtherCopy && e.IsReceipt():
			i.rejections = append(i.rejections, e.BuildRecord(receipt.CodeConflict, fmt.Sprintf(
				"%s:%d and %s:%d have this id with other content; keep only the latest copy, or put all rows of "+
					"the receipt in one file, or narrow receipt_scope if they are two receipts",
				first.Source.Path, first.FileLines[0], other.File, other.Lines[0])))
		case e.ContentHash != first.ContentHash:
			i.conflictingLines = append(i.conflictingLines, e)
		case e != first:
			i.report.Duplicates += len(e.Parts)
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
	if i.Mapping.ReceiptScope != mapping.ScopeTime {
		return
	}
	getKey := func(e *receipt.Entry) receiptid.Key {
		key := receiptid.ParseID(e.ID)
		return receiptid.Key{Lane: key.Lane, Number: key.Number}
	}
	hasWholeMinuteEntry, exactEntries := map[int64]bool{}, map[receiptid.Key][]*receipt.Entry{}
	for _, e := range i.entries {
		if mapping.IsWholeMinute(e.Time) {
			hasWholeMinuteEntry[e.Time.Unix()/mapping.SecondsPerMinute] = true
		}
	}
	for _, e := range slices.Concat(i.entries, i.emptyEntries) {
		minute := e.Time.Unix() / mapping.SecondsPerMinute
		if e.IsReceipt() && !mapping.IsWholeMinute(e.Time) && (hasWholeMinuteEntry[minute] || hasWholeMinuteEntry[minute+1]) {
			exactEntries[getKey(e)] = append(exactEntries[getKey(e)], e)
		}
	}
	findExactCopy := func(e *receipt.Entry) (found *receipt.Entry, isEqual bool) {
		if !e.IsReceipt() || !mapping.IsWholeMinute(e.Time) {
			return nil, false
		}
		for _, exact := range exactEntries[getKey(e)] {
			if !isEqual && mapping.CanBeSameTime(e.Time, exact.Time) {
				found, isEqual = exact, slices.Equal(e.ListTotals(), exact.ListTotals())
			}
		}
		return found, isEqual
	}
	// In an export with seconds, one such pair is two receipts. Several suggest exports joined without a header.
	pairCount := len(selectEntries(i.entries, func(e *receipt.Entry) bool {
		_, isEqual := findExactCopy(e)
		return isEqual && !e.LacksSeconds
	}))
	i.entries = slices.DeleteFunc(i.entries, func(e *receipt.Entry) bool {
		switch exact, isEqual := findExactCopy(e); {
		case exact == nil, !e.LacksSeconds && (!isEqual || pairCount == 1):
			return false
		case e.LacksSeconds && isEqual:
			i.report.Duplicates += len(e.Parts)
		default:
			i.rejections = append(i.rejections, e.BuildRecord(receipt.CodeConflict, fmt.Sprintf(
				"%s:%d may be this receipt with the seconds of its time; keep that copy, or change this time by a "+
					"second if they are two receipts", exact.Source.Path, exact.FileLines[0])))
		}
		return true
	})
}
