package watch

// A file starts with NUL bytes if its till writes at its old offset after a truncation, or if a power loss has zeroed
// its first records. Only the first leaves as many as the former content had.

import "github.com/storesum/storesum/internal/importer"

// minZeroedBytes is less than the length of any record.
const minZeroedBytes = 16

// reportZeroedStart makes a gap of the time in which the leading NUL bytes of file were written, unless a truncation
// explains them. A file of the first listing, and one that a mirror replaces, can follow an unseen truncation.
func (w *Watcher) reportZeroedStart(file *watchedFile, journal importer.Journal) error {
	if journal.LeadingNULCount < minZeroedBytes || w.state.HasTruncation || file.HasGap {
		return nil
	}
	if file.ListedAt.IsZero() || 0 < file.FormerSize && file.FormerSize <= journal.LeadingNULCount {
		w.state.HasTruncation = true
		return nil
	}
	getPrefix := func(candidate *fileRecord) (int64, uint64) { return candidate.Position.End, candidate.Position.Hash }
	if file.Position.End > 0 || w.findOriginal(file, getPrefix) != nil {
		return nil
	}
	if err := w.reportGap(file.Unread, file.Status.Name+" starts with NUL bytes, as after a power loss"); err != nil {
		return err
	}
	file.HasGap, file.isChanged = true, true
	return nil
}
