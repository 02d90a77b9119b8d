package importer

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
)

// closeDays closes those of days that have ended. Without stated totals, a day with a rejection stays open for its
// correction.
//
// A close costs the gateway time in proportion to its whole history. The first one also releases every day that is past
// its late window, so only the days that are open after it, or have totals, need their own.
func (s *sender) closeDays(ctx context.Context, days []cell.Day, totals map[cell.Day]dayreport.Totals) error {
	for _, day := range days {
		hasStatedTotals := totals[day] != nil && s.statedTotals[day] != nil
		if s.KeepsDaysOpen || day >= s.getToday() || s.rejectedDates[day.String()] && !hasStatedTotals {
			continue
		}
		isFirst := len(s.report.ClosedDays) == 0
		containsDay := func(withheld cell.DayRange) bool { return withheld.Contains(day) }
		if isFirst || totals[day] != nil || slices.ContainsFunc(s.status.Withholding, containsDay) {
			err := s.closeDay(ctx, day, totals[day])
			if err == nil && isFirst {
				err = s.readStatus(ctx)
			}
			if err != nil {
				return fmt.Errorf("close %s: %w", day, err)
			}
		}
		s.report.ClosedDays = append(s.report.ClosedDays, day.String())
	}
	return nil
}

// closeDay adds the result of the gateway's comparison to the report. Without totals, it compares any earlier ones.
func (s *sender) closeDay(ctx context.Context, day cell.Day, totals dayreport.Totals) error {
	mismatch := Mismatch{Date: day.String(), Totals: maps.Collect(maps.All(totals))}
	err := s.callGateway(ctx, http.MethodPost, "/v1/days/"+day.String()+"/close", mismatch.Totals, &mismatch)
	if len(mismatch.DifferingFields) > 0 {
		s.report.Mismatches = append(s.report.Mismatches, mismatch)
	} else if totals != nil {
		s.report.VerifiedDays = append(s.report.VerifiedDays, day.String())
	}
	return err
}

// describeInexactDays adds to the report those of days that the gateway lists as unverified, and the first that is a
// gap for a reason that the report does not give.
func (s *sender) describeInexactDays(ctx context.Context, days []cell.Day) error {
	if err := s.readStatus(ctx); err != nil {
		return fmt.Errorf("read the gateway's status: %w", err)
	}
	var warnings []string
	for _, day := range slices.Compact(slices.Sorted(slices.Values(days))) {
		_, isVerified := slices.BinarySearch(s.report.VerifiedDays, day.String())
		if slices.ContainsFunc(s.status.Unverified, func(marked cell.DayRange) bool { return marked.Contains(day) }) {
			s.report.UnverifiedDays = append(s.report.UnverifiedDays, day.String())
		}
		for _, gap := range s.status.Gaps {
			switch {
			case !gap.Contains(day):
			case gap.Reason == "rejected_transactions" && (isVerified || !s.rejectedDates[day.String()]):
				warnings = append(warnings, day.String()+" stays a gap because of a rejection; import the whole day with "+
					"--totals, or name the entry of GET /v1/rejected in POST /v1/rejected/resolve")
			case isVerified:
				warnings = append(warnings, fmt.Sprintf("%s agrees with its totals and stays a %s gap", day, gap.Reason))
			}
		}
	}
	s.report.Warnings = append(s.report.Warnings, warnings[:min(len(warnings), 1)]...)
	return nil
}
