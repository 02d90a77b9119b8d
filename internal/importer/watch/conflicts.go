package watch

// Either of two conflicting copies can be the wrong one, so the days of both and of their originals are gaps.

import (
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer"
)

func listDistinctOriginals(r *importer.JournalReceipt) []string {
	return slices.Compact(slices.Sorted(slices.Values(r.OriginalIDs)))
}

// hashOriginals returns fingerprint.Originals.
func (w *Watcher) hashOriginals(r *importer.JournalReceipt) uint64 {
	if len(r.OriginalIDs) == 0 {
		return 0
	}
	return w.hashSecret([]byte(strings.Join(listDistinctOriginals(r), "\n")))
}

// hasOtherOriginals reports whether current names originals that saved does not. Another scheme spells their ids
// differently, so it shows nothing.
func hasOtherOriginals(current, saved fingerprint) bool {
	return current.Originals != 0 && current.Originals != saved.Originals && current.Scheme == saved.Scheme
}

// encodeConflict returns the gap lines for r, whose fingerprint is current, and which may be a copy of saved.
func (w *Watcher) encodeConflict(r *importer.JournalReceipt, current, saved fingerprint) [][]byte {
	lines := [][]byte{importer.EncodeGapLine(r.ID, "", r.Time)}
	if saved.UnixTime != r.Time.Unix() {
		lines = append(lines, importer.EncodeGapLine(r.ID, "", saved.getTime()))
	}
	for _, id := range listDistinctOriginals(r) {
		lines = append(lines, importer.MarkDerivedID(importer.EncodeGapLine(r.ID, id, r.Time)))
	}
	if saved.Originals == 0 || saved.Originals == current.Originals {
		return lines
	}
	// The correction window counts business days, which can begin on the UTC day before and end on the one after.
	original := w.fingerprints.findByID(saved.Originals, saved.getTime(), w.Options.Catalog.CorrectionWindowDays+2)
	switch {
	case original == nil || original.Originals != 0: // The void of a return also changes the day of its sale.
		return append(lines, importer.EncodeRefundableLines(w.settings, r.ID, saved.getTime(), saved.getTime())...)
	case w.settings.GetBusinessDay(original.getTime()) != w.settings.GetBusinessDay(saved.getTime()):
		return append(lines, importer.EncodeRefundGapLine(r.ID, original.getTime()))
	}
	return lines
}
