package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestZeroedStartBesideATruncatedJournalIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.appendText("other", formatLines(1))
		f.startWatcher()
		f.requireGaps(idleTimeout)
		f.writeText("other.1", f.readText("other"))
		f.writeText("other", "")
		f.requireGaps(idleTimeout)
		f.appendText("journal", strings.Repeat("\x00", len(formatLines(2)))+formatLines(3))
		f.requireGaps(2*idleTimeout, 0)
	})
}

func TestSparseStartAtAMirrorWithBackupsIsNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[0\] are gaps`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.appendText("journal", formatLines(1))
		f.startWatcher()
		f.requireGaps(idleTimeout)
		f.writeText(".temporary", strings.Repeat("\x00", len(formatLines(1)))+formatLines(2))
		f.moveFile("journal", f.getPath("journal.backup"))
		f.moveFile(".temporary", f.getPath("journal"))
		f.requireGaps(2 * idleTimeout)
	})
}

func TestExportThatDropsTheReturnOfAReceiptIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps, expected \[-1 0\]`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", linkedMappingText)
		rows := linkedHeader + formatLinkedRows(earlierSales+formatRows(2))
		f.appendText("morning", rows)
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("noon", rows+returnRow+"\n")
		f.requireGaps(2 * idleTimeout)
		f.appendText("evening", rows)
		f.requireGaps(2*idleTimeout, -1, 0)
	})
}

func TestAppendedCopyOfAReceiptOfOneRowIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `saved "2:200 3:100"`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", strings.Replace(mappingText, "rows: true", "rows: false", 1))
		f.appendText("journal", header+formatRows(1, 1)+strings.Replace(formatRows(1), "milk", "bread", 1)+formatRows(2))
		f.startWatcher()
		f.requireSaved(0, "1:300", false)
		f.appendText("journal", formatRows(2, 3))
		f.requireSaved(idleTimeout, "gap 3:100", true)
	})
}

func TestEarlyRenameOfALaneWithoutSecondsSavesItsOnlyReceiptOnce(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		f.requireGaps(2 * pollInterval)
		row := ",1," + f.getTrueTime().UTC().Format("2006-01-02 15:04") + ",milk,1,3.00\n"
		f.appendText("first", header+"1"+row)
		f.requireGaps(10 * time.Minute)
		f.appendText("second", header+"POS1"+row)
		f.requireGaps(2*idleTimeout, 0)
	})
}

func TestRenumberedExportOfTwoTotalsIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps`) {
		return
	}
	requireRepeatGap(t, "R-", 0, time.DateTime, 2)
}

func TestTillThatStopsStatingTaxesMakesAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", "shopper_id: none\nprices_include_tax: true\n")
		f.startWatcher()
		tax := `<Tax TaxType="VAT"><Amount>0.20</Amount></Tax>`
		for number := range 30 {
			record := historyReceipt{1, number + 1, f.getTrueTime(), 1, 120}.formatRecords("poslog")[0]
			f.writeText(fmt.Sprint(number, ".xml"), "<POSLog>"+strings.Replace(record, "</Sale>", tax+"</Sale>", 1)+"</POSLog>")
			time.Sleep(time.Second)
			tax = ""
		}
		f.requireGaps(2*idleTimeout, 0)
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

func TestReturnUnderALaneRenamedWithoutAnOverlapFlagsItsSale(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", linkedMappingText)
		f.appendText("first", linkedHeader+formatLinkedRows(earlierSales))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("second", linkedHeader+"POS1,10,2026-01-13 15:50:07,milk,1,1.00,return,9,POS1,2026-01-12\n")
		f.requireGaps(2*idleTimeout, -1, 0)
	})
}

func TestLaneThatRegainsItsNameSavesNoReceiptAgain(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.appendText("first", header+formatRows(1, 2, 3))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("third", header+formatRows(20, 21))
		f.requireGaps(2 * idleTimeout)
		f.appendText("second", header+formatLaneRows("POS1", 2, 3, 4, 5, 6, 7, 8))
		f.requireGaps(2*idleTimeout, 0)
	})
}
