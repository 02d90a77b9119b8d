package watch

import (
	"strings"
	"testing"
)

func TestLastReceiptOfAnUnusedLaneEndsBeforeItsDayCloses(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.idleTimeout = 0
		f.appendText("journal", header+formatLaneRow(2, 1))
		f.startWatcher()
		f.requireSaved(0, "", false)
		f.clockLead.Store(int64(oneDay))
		laterRow := strings.Replace(formatRows(2), "01-13", "01-14", 1)
		f.appendText("journal", laterRow)
		f.requireSaved(dayEndMargin/2, "", false)
		f.requireSaved(dayEndMargin/2, "2-20260113-1:100", true)
		f.appendText("journal", laterRow)
		f.clockLead.Store(int64(2 * oneDay))
		f.requireSaved(dayEndMargin, "1-20260114-2:200", true)
	})
}
