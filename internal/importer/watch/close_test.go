package watch

import (
	"strings"
	"testing"
)

func TestCloseEndsOnlyTheReceiptsOfItsDay(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		formatLaterRow := func(lane, number int, date string) string {
			return strings.Replace(formatLaneRow(lane, number), "01-13", date, 1)
		}
		f.clockLead.Store(int64(2 * oneDay))
		f.appendText("journal", formatLaterRow(2, 3, "01-14")+formatLaterRow(3, 4, "01-15"))
		for index, expected := range []string{"2:100", "2:100 2-20260114-3:100"} {
			f.requireSuccess(f.watcher.FlushDay(f.Context(), f.getDay(saleTime.AddDate(0, 0, index))))
			if saved := strings.Join(f.saved, " "); saved != expected {
				f.Fatalf("the close follows %q, expected %q", saved, expected)
			}
		}
		f.saved = nil
		f.appendText("journal", formatLaterRow(3, 4, "01-15"))
		f.requireSaved(idleTimeout, "3-20260115-4:200", true)
	})
}

func TestCloseOfADayThatHasNotEndedCutsNoReceipt(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSuccess(f.watcher.FlushDay(f.Context(), f.getDay(saleTime)))
		f.requireSaved(2*rotationDelay, "", false)
		f.appendText("journal", formatRows(2))
		f.requireSaved(idleTimeout, "2:200", true)
	})
}
