package importer

import (
	"context"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// addOriginalDays finds the days of the receipts that rejections void or return, in the import or else at the gateway.
// An original that neither shows can be unlisted or arrive later, so each day of the correction window can be its day.
func (s *sender) addOriginalDays(ctx context.Context, rejections []rejectedRecord) error {
	if !slices.ContainsFunc(rejections, func(r rejectedRecord) bool { return r.originalIDs != nil }) {
		return nil
	}
	days := make(map[string]cell.Day, len(s.entries))
	for _, e := range s.entries {
		days[e.id] = e.getDay()
	}
	isUnknown := func(id string) bool {
		_, hasDate := parseID(id).getDay()
		return days[id] == 0 && !hasDate
	}
	dates := map[string]bool{}
	for index := range rejections {
		if r := &rejections[index]; slices.ContainsFunc(r.originalIDs, isUnknown) {
			for _, day := range s.listRevisableDays(r) {
				dates[day.String()] = true
			}
		}
	}
	recorded, err := s.listTransactions(ctx, slices.Sorted(maps.Keys(dates)))
	isUnlisted := isForbidden(err)
	if err != nil && !isUnlisted {
		return err
	}
	for _, r := range rejections {
		if !isUnlisted && isUnknown(r.ID) && len(r.times) == 1 && s.plausibleDays.Contains(s.getBusinessDay(r.times[0])) {
			days[r.ID] = s.getBusinessDay(r.times[0])
		}
	}
	for _, t := range recorded {
		days[t.ID] = s.getBusinessDay(t.Time)
	}
	for index := range rejections {
		r := &rejections[index]
		for _, id := range r.originalIDs {
			if days[id] != 0 {
				r.originalDays = append(r.originalDays, days[id])
			} else if isUnknown(id) {
				r.originalDays = append(r.originalDays, s.listRevisableDays(r)...)
			}
		}
	}
	return nil
}

// listRevisableDays returns the correction window that ends on the day of r, or today if that day is unknown.
func (s *sender) listRevisableDays(r *rejectedRecord) (days []cell.Day) {
	last := s.getBusinessDay(s.status.Time)
	if r.times != nil && s.plausibleDays.Contains(s.getBusinessDay(r.times[0])) {
		last = s.getBusinessDay(r.times[0])
	}
	for day := max(last-cell.Day(s.catalog.CorrectionWindowDays), 1); day <= last; day++ {
		days = append(days, day)
	}
	return days
}
