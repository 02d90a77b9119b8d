package watch

// A record whose store value the mapping does not list can be this store's. The file's other receipts are saved, and
// the days of that record are pending until a corrected mapping reads the file again, or else become gaps.

import (
	"fmt"

	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// noteUnlistedStore follows noteProgress, before which file could lack the receipts of earlier.
func (w *Watcher) noteUnlistedStore(file *watchedFile, journal importer.Journal, earlier period) {
	if file.Position.UnlistedStore == "" {
		return
	}
	file.problem = fmt.Errorf("%s: the mapping's stores lacks the value %q; add it with the id %s if it is this store, "+
		"or else with the id of its store", file.Status.Name, file.Position.UnlistedStore, w.settings.Store.ID)
	file.Unreadable, file.HasGap, file.isChanged = file.Unreadable.join(earlier), true, file.isChanged || !file.HasGap
	windowStart := w.state.StoreTime.AddDate(0, 0, -w.Options.Catalog.CorrectionWindowDays)
	for _, instant := range journal.UnlistedTimes {
		if !instant.Before(windowStart) && instant.Sub(w.latestTime) <= receipt.MaxFutureTime {
			file.Unreadable = file.Unreadable.include(instant)
		} else if !file.Unread.isEmpty() { // Only its arrival dates it.
			file.Unreadable = file.Unreadable.include(file.Unread.First.Add(-exportLag))
		}
		file.Unreadable = file.Unreadable.join(file.Unread)
	}
}
