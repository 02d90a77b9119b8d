package watch

import (
	"strings"
	"testing"
	"time"
)

func TestCloseWaitsForTheLastReceipts(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", formatRows(3))
		f.clockLead.Store(int64(oneDay))
		f.requireSuccess(f.watcher.FlushDay(f.Context(), f.getDay(saleTime)))
		if saved := strings.Join(f.saved, " "); saved != "2:100 3:100" {
			f.Fatalf("the close follows %q, expected every receipt", saved)
		}
	})
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", formatRows(3)[:30])
		f.requireSaved(0, "", false)
		f.clockLead.Store(int64(oneDay))
		if f.watcher.FlushDay(f.Context(), f.getDay(saleTime)) == nil {
			f.Fatal("the close has overtaken a cut row")
		}
		f.requireSuccess(f.watcher.FlushDay(f.Context(), f.getDay(saleTime)-1))
	})
}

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

func TestCloseUnderASlowClockClaimsNoUnsavedReceipt(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		_, end := f.watcher.status.Load().calendar.GetDayBounds(f.getDay(saleTime))
		f.clockLead.Store(int64(time.Until(end) - time.Minute))
		f.requireSuccess(f.watcher.FlushDay(f.Context(), f.getDay(saleTime)))
		f.requireSaved(0, "", false)
	})
}

func TestUnfinishedReceiptDoesNotDelayTheReadTime(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		rows := formatRows(2, 3)
		for _, appended := range []string{"", rows[:len(rows)-12]} {
			f.appendText("journal", appended)
			for range 5 {
				time.Sleep(pollInterval)
				if lag := time.Since(*f.readThrough.Load()); lag > 2*pollInterval {
					f.Fatalf("the read time lags by %s after an append of %q", lag, appended)
				}
			}
		}
	})
}
