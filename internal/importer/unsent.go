package importer

import (
	"context"
	"maps"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// buildUnsentReports returns a report for each day of entries and of their originals, which a whole import of those
// entries corrects. An original's day shares the id of the last day that revises it, so that no day has two reports.
func (s *sender) buildUnsentReports(ctx context.Context, entries []*entry) ([]client.RejectedReceipt, error) {
	var revisions []rejectedRecord
	for _, e := range entries {
		if e.originalIDs != nil {
			revisions = append(revisions, e.buildRecord(codeReported, ""))
		}
	}
	if err := s.addOriginalDays(ctx, revisions); err != nil {
		return nil, err
	}
	marks, ids := newFileLayout(entries).marks, map[cell.Day]string{}
	for day := range marks {
		ids[day] = unsentPrefix + gapPattern{stretch: newDayStretch(day, marks[day])}.formatID()
	}
	for _, revision := range revisions {
		for _, day := range revision.listStatedDays(revision.times[0]) {
			if marks[day] == nil {
				ids[day] = ids[s.getBusinessDay(revision.times[0])]
			}
		}
	}
	var reports []client.RejectedReceipt
	for _, day := range slices.Sorted(maps.Keys(ids)) {
		reports = append(reports, client.RejectedReceipt{
			ID: ids[day], Date: day.String(), Message: "storesum import has not finished; run it again",
		})
	}
	return reports, nil
}
