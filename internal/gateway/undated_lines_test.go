package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// A gateway of 0.5.0 leaves no trace of a resolved rejection, so each misdated line is added only to the outbox, after
// the lines of day 6. The lost gateway has traded until day 9.
func TestReplayWithoutArrivalTimesFlagsOnlyTheDaysOfMisdatedLines(t *testing.T) {
	for name, test := range map[string]struct {
		lines    []simulate.Transaction
		expected string
	}{
		"none":            {},
		"late sale":       {newSales("late", 1, 5*oneDay+10*time.Hour), ""},
		"future sale":     {newSales("wrong", 1, 8*oneDay+10*time.Hour), "8..8"},
		"future return":   {[]simulate.Transaction{newReturn("wrong", "", 8*oneDay+10*time.Hour, 70)}, "8..8"},
		"open day":        {newSales("wrong", 1, 9*oneDay+8*time.Hour), "9..9"},
		"old sale":        {newSales("wrong", 1, oneDay+10*time.Hour), "1..1"},
		"after a closure": {},

		"open day after a closure":   {newSales("wrong", 1, 9*oneDay+8*time.Hour), "9..9"},
		"open day with estimates":    {newSales("wrong", 1, 9*oneDay+8*time.Hour), "9..9"},
		"none with estimates":        {},
		"timely sale with estimates": {newSales("resolved", 1, 6*oneDay+10*time.Hour), "6..6"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLaneStore(t)
			s.setCorrectionWindow(4)
			var position int
			for day := range time.Duration(10) {
				if !strings.HasSuffix(name, "after a closure") || day != 3 {
					s.tradeInBothLanes(day*oneDay + 9*time.Hour)
				}
				if day == 6 {
					position = len(s.a.lines)
				}
				s.syncAsNewProcess()
			}
			s.a.lines = slices.Insert(s.a.lines, position, test.lines...)
			addEstimates := func() {
				for _, line := range s.a.lines[len(s.a.confirmations):] {
					if strings.HasSuffix(name, "with estimates") {
						s.a.confirmations = append(s.a.confirmations, lane.Confirmation{Time: line.Time.Unix(), IsEstimate: true})
					}
				}
			}
			addEstimates()
			for day := range time.Duration(2) {
				s.takeOverAt((9+day)*oneDay + 12*time.Hour)
				for _, o := range []*testOutbox{s.a, s.b} {
					o.lines = append(o.lines, newSales(o.laneID+(10+day).String(), 20, (10+day)*oneDay+9*time.Hour)...)
				}
				addEstimates()
				s.reportUntil((10+day)*oneDay+630*time.Minute, s.a, s.b)
				s.syncAsNewProcess()
				if day == 0 || test.expected == "" {
					s.requireUnverifiedDays(test.expected)
				}
			}
			for _, line := range test.lines {
				if day := int(line.Time.Sub(testStart) / oneDay); s.isFlagged(day) != (test.expected != "") {
					t.Errorf("isFlagged(%d)=%t after a second takeover", day, s.isFlagged(day))
				}
			}
		})
	}
}
