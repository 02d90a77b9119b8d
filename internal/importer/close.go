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

// maxCloseDayCount keeps the body of a close, with five totals of 20 characters a day, under the gateway's 1 MiB.
const maxCloseDayCount = 5000

// closeDays closes those of days that have ended. Without stated totals, a day with a rejection stays open for its
// correction. A request costs the gateway time in proportion to its whole history, so the days share one.
func (s *sender) closeDays(ctx context.Context, days []cell.Day, totals map[cell.Day]dayreport.Totals) error {
	days = slices.DeleteFunc(slices.Clone(days), func(day cell.Day) bool {
		hasStatedTotals := totals[day] != nil && s.statedTotals[day] != nil
		return s.KeepsDaysOpen || day >= s.getToday() || s.rejectedDates[day.String()] && !hasStatedTotals
	})
	for batch := range slices.Chunk(days, maxCloseDayCount) {
		if err := s.closeBatch(ctx, batch, totals); err != nil {
			return fmt.Errorf("close %s to %s: %w", batch[0], batch[len(batch)-1], err)
		}
	}
	return nil
}

// closeBatch adds the gateway's comparisons to the report. For a day without totals, it compares any earlier ones.
func (s *sender) closeBatch(ctx context.Context, days []cell.Day, totals map[cell.Day]dayreport.Totals) error {
	sent, assertedDays := map[cell.Day]dayreport.Totals{}, []cell.Day{}
	for _, day := range days {
		sent[day] = maps.Collect(maps.All(totals[day]))
		if totals[day] != nil && s.statedTotals[day] == nil {
			assertedDays = append(assertedDays, day)
		}
	}
	var reply struct{ Days map[cell.Day]Mismatch }
	request := map[string]any{"days": sent, "asserted": assertedDays}
	if err := s.callGateway(ctx, http.MethodPost, "/v1/days/close", request, &reply); err != nil {
		return err
	}
	for _, day := range days {
		if mismatch := reply.Days[day]; len(mismatch.DifferingFields) > 0 {
			mismatch.Date, mismatch.Totals, mismatch.isAsserted = day.String(), sent[day], slices.Contains(assertedDays, day)
			s.report.Mismatches = append(s.report.Mismatches, mismatch)
		} else if totals[day] != nil {
			s.report.VerifiedDays = append(s.report.VerifiedDays, day.String())
		}
		s.report.ClosedDays = append(s.report.ClosedDays, day.String())
	}
	return nil
}

// describeInexactDays adds to the report those of days that the gateway lists as unverified, and the first that is a
// gap for a reason that the report does not give.
func (s *sender) describeInexactDays(ctx context.Context, days []cell.Day) error {
	if err := s.readStatus(ctx); err != nil {
		return fmt.Errorf("read the gateway's status: %w", err)
	}
	var warnings []string
	for _, day := range slices.Compact(slices.Sorted(slices.Values(days))) {
		index, isVerified := slices.BinarySearch(s.report.VerifiedDays, day.String())
		if slices.ContainsFunc(s.status.Unverified, func(marked cell.DayRange) bool { return marked.Contains(day) }) {
			s.report.UnverifiedDays = append(s.report.UnverifiedDays, day.String())
			if isVerified {
				s.report.VerifiedDays = slices.Delete(s.report.VerifiedDays, index, index+1)
				warnings = append(warnings,
					day.String()+" agrees with its totals and stays unverified, because "+s.explainUnverifiedDay(day))
			}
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

// explainUnverifiedDay returns why the totals of day have not verified it, and the remedy.
func (s *sender) explainUnverifiedDay(day cell.Day) string {
	for _, flagged := range s.status.Unverifiable {
		switch {
		case !flagged.Contains(day):
		case flagged.Reason == "unlinked_refund":
			return "a refund names an unknown original, which may be recorded under the id of another source; " +
				"import that sale as JSON Lines under the id that the refund names"
		case flagged.Reason == "unconfirmed_currency":
			return "it was imported in a currency that the chain file does not name; set currency there if every store " +
				"uses it, and run storesum cluster apply"
		}
	}
	// After a loss, a day's totals count only once every day that can revise it has agreed too.
	return "the gateway is recovering from a loss; import each other day that it lists with --totals, the day of the " +
		"recovery once it has ended"
}
