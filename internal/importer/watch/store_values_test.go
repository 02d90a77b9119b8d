package watch

import (
	"fmt"
	"strings"
	"testing"
)

// formatStoreExport expands each STORE,LANE,TIME of records to a receipt of 100 cents, numbered from 1.
func formatStoreExport(records string) string {
	text := "Store," + header
	for index, record := range strings.Fields(records) {
		fields := strings.Split(record, ",")
		text += fmt.Sprintf("%s,%s,%d,2026-01-13 %s:07,milk,1,1.00\n", fields[0], fields[1], index+1, fields[2])
	}
	return text
}

func TestExportOfListedStoresIsRecordedInAnyOrder(t *testing.T) {
	for _, c := range []struct{ order, records, expected string }{
		{"in turn", "Main,1,15:01 North,1,15:02", "1:100"},
		{"newest first", "Main,1,15:00 Main,1,09:00 North,1,15:01 North,1,12:00", "1:100 2:100"},
		{"by lane", "Main,1,09:30 Main,1,15:00 Main,2,09:00 North,1,09:20 North,1,12:00", "1:100 2-20260113-3:100 2:100"},
		{"by time", "Main,2,09:00 North,2,09:01 North,1,12:00 Main,1,15:00", "2-20260113-1:100 4:100"},
	} {
		t.Run(c.order, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.restartWithMapping(f.startWithStoreColumn() + ", North: north}\n")
				f.appendText("export", formatStoreExport(c.records))
				f.requireSaved(2*idleTimeout, c.expected, true)
			})
		})
	}
}

func TestChangedStoreValueIsNoticedInAnUnorderedFile(t *testing.T) {
	for _, c := range []struct{ name, records, expected string }{
		{"by lane", "Main,1,15:00 Main,2,09:00 Centre,2,12:00 Centre,2,13:00", "2-20260113-2:100 1:100"},
		{"late own time", "Main,1,09:00 Main,1,15:00 Main,1,10:00 Centre,1,11:00 Centre,1,12:00", "1:100 2:100 3:100"},
		{"newest first", "Centre,1,15:00 Centre,1,14:00 Main,1,13:00 Main,1,12:00", "3:100 4:100"},
		{"early new time", "Main,1,12:00 Centre,1,13:00 Centre,1,09:00", "1:100"},
	} {
		t.Run(c.name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startWithStoreColumn()
				f.appendText("export", formatStoreExport(c.records))
				f.requireSaved(2*idleTimeout, c.expected, false)
			})
		})
	}
}

func TestChangedStoreValueOfOneLaneInANewJournalIsNoticed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWithStoreColumn()
		f.appendText("first", formatStoreExport("Main,1,09:00 Main,2,09:01"))
		f.requireSaved(2*idleTimeout, "1:100 2-20260113-2:100", true)
		f.appendText("second", formatStoreExport("Main,1,09:00 Centre,2,14:01 Main,1,14:02 Centre,2,14:03"))
		f.requireSaved(2*idleTimeout, "3:100", false)
	})
}

func TestStoreValueThatChangesBackWaitsForTheMapping(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stepBytes = 400
		storeMapping := f.startWithStoreColumn()
		f.appendText("journal", "Store,"+header+formatStoreRow("Main", 1, 1)+formatStoreRow("Centre", 2, 2))
		for number := 3; number <= 40; number++ {
			f.appendText("journal", formatStoreRow("Main", number, number))
		}
		f.requireGaps(2 * idleTimeout)
		if len(f.saved) != 39 {
			t.Fatalf("saved %q, expected the 39 receipts of the value Main", f.saved)
		}
		f.saved = nil
		f.kill()
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "", false)
		f.restartWithMapping(storeMapping + ", Centre: " + f.catalog.Stores[0].ID + "}\n")
		f.requireSaved(2*idleTimeout, "2:100", true)
	})
}

func TestUnlistedStoreValueMakesGapsFromTheDayOfItsRecord(t *testing.T) {
	for _, ownRow := range []string{"", formatStoreRow("Main", 2, 2)} {
		runFixture(t, func(f *fixture) {
			f.startWithStoreColumn()
			f.appendText("export", "Store,"+header+"Centre,1,1,2026-01-10 15:00:07,milk,1,1.00\n"+ownRow)
			f.requireGaps(2 * idleTimeout)
			f.archiveFile("export")
			f.requireGaps(3*rotationDelay, -3, -2, -1, 0)
		})
	}
}
