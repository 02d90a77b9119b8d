package watch

// A watcher makes the checks of an import across its reads and files.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestCopyWithRoundedNumbersIsAGap(t *testing.T) {
	formatJournal := func(lastDigit int, seconds string) (text string) {
		for number := range 3 {
			text += fmt.Sprintf("1,40120250203000%d%d,2026-01-13 15:%02[1]d%[3]s,milk,1,1.00\n", number, lastDigit, seconds)
		}
		return header + text
	}
	exact := formatJournal(7, ":07")
	for _, texts := range [][2]string{
		{exact, formatJournal(0, ":07")}, {formatJournal(0, ":07"), exact}, {exact, formatJournal(0, "")},
	} {
		runFixture(t, func(f *fixture) {
			f.appendText("first", texts[0])
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.saved = nil
			f.appendText("second", texts[1])
			f.requireGaps(2*idleTimeout, 0)
			if slices.ContainsFunc(f.saved, func(saved string) bool { return saved != "gap" }) {
				t.Errorf("the copy has saved %q, expected only gaps", f.saved)
			}
		})
	}
}

func TestLongNumberThatEndsInZeroIsNoCopy(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("journal", header+"1,4012025020300009,2026-01-13 15:00,milk,1,1.00\n")
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("journal", "1,4012025020300010,2026-01-13 15:00,milk,1,1.00\n")
		f.requireGaps(2 * idleTimeout)
	})
}

func TestVoidOfOneHalfOfAReceiptAcrossMidnightIsAGap(t *testing.T) {
	const halves = "sale,,,1,5,2026-01-12 23:59:50,milk,1,1.00\nsale,,,1,5,2026-01-13 00:00:10,bread,1,2.00\n"
	const void = "void,5,%s,1,6,2026-01-13 00:02:00,milk,1,1.00\n"
	firstVoid, secondVoid := fmt.Sprintf(void, "2026-01-12"), fmt.Sprintf(void, "2026-01-13")
	for voids, isGap := range map[string]bool{firstVoid: true, secondVoid: true, firstVoid + secondVoid: false} {
		runFixture(t, func(f *fixture) {
			f.writeText(".mapping", "shopper_id: none\ncolumns: {lane: Lane, receipt: Receipt, time: Time, "+
				"category: Category, quantity: Units, amount: Amount, type: Type, original_receipt: From, "+
				"original_lane: Lane, original_date: FromDate}\n")
			f.appendText("journal", "Type,From,FromDate,"+header+halves)
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.appendText("voids", "Type,From,FromDate,"+header+voids)
			(&history{fixture: f}).sleep(2 * idleTimeout)
			_, gaps := (&history{fixture: f}).recordLines()
			midnight := time.Date(2026, 1, 13, 0, 0, 0, 0, f.catalog.Stores[0].Calendar.GetLocation(f.getDay(saleTime)))
			if gaps[f.getDay(midnight.Add(-time.Second))] != isGap || gaps[f.getDay(midnight)] != isGap {
				t.Errorf("the gaps after %q are %v, expected the days of both halves: %t", voids, gaps, isGap)
			}
		})
	}
}

func formatPOSLog(number, minute int, status, link string) string {
	return fmt.Sprintf(`<Transaction><WorkstationID>1</WorkstationID><SequenceNumber>%d</SequenceNumber>`+
		`<BusinessDayDate>2026-01-13</BusinessDayDate><EndDateTime>2026-01-13T15:%02d:07</EndDateTime>`+
		`<RetailTransaction TransactionStatus="%s">%s<LineItem><Sale><MerchandiseHierarchy>milk</MerchandiseHierarchy>`+
		`<ExtendedAmount>1.00</ExtendedAmount><Quantity>1</Quantity></Sale></LineItem></RetailTransaction></Transaction>`+
		"\n", number, minute, status, link)
}

func TestVoidedCopyInAnotherFileIsAGapUnlessItPrecedesTheSale(t *testing.T) {
	for minute, expected := range map[int]string{4: "", 5: "gap", 6: "gap gap"} {
		runFixture(t, func(f *fixture) {
			f.appendText("sale", formatPOSLog(1, 5, "Finished", ""))
			f.startWatcher()
			f.requireSaved(0, "1:100", true)
			f.appendText("copy", formatPOSLog(1, minute, "Voided", ""))
			f.requireSaved(0, expected, true)
		})
	}
}

func TestSaleThatIsReadAfterItsVoidedCopyIsAGap(t *testing.T) {
	for minute, expected := range map[int]string{4: "1:100", 5: "gap", 6: "gap gap"} {
		runFixture(t, func(f *fixture) {
			f.appendText("copy", formatPOSLog(1, minute, "Voided", ""))
			f.startWatcher()
			f.requireSaved(0, "", true)
			f.appendText("sale", formatPOSLog(1, 5, "Finished", ""))
			f.requireSaved(0, expected, true)
		})
	}
}

// A Voided transaction to which a void links had finished, so an import records both.
func TestVoidedTransactionIsSavedWithItsVoidFromALaterRead(t *testing.T) {
	const link = `<TransactionLink ReasonCode="PostVoid"><WorkstationID>1</WorkstationID><SequenceNumber>1` +
		`</SequenceNumber><BusinessDayDate>2026-01-13</BusinessDayDate></TransactionLink>`
	runFixture(t, func(f *fixture) {
		f.appendText("journal", formatPOSLog(1, 5, "Voided", ""))
		f.startWatcher()
		f.requireSaved(0, "", true)
		f.appendText("journal", formatPOSLog(2, 6, "Finished", link))
		f.requireSaved(0, "1:100 gap", true) // The fixture describes a void, which has no item, as a gap.
		f.requireGaps(idleTimeout)
	})
}

// startWithStoreColumn returns the mapping, whose stores lack their closing brace.
func (f *fixture) startWithStoreColumn() string {
	f.startWatcher()
	storeMapping := strings.Replace(mappingText, "lane: Lane", "store: Store, lane: Lane", 1) +
		"stores: {Main: " + f.catalog.Stores[0].ID
	f.restartWithMapping(storeMapping + "}\n")
	return storeMapping
}

func formatStoreRow(store string, number, minute int) string {
	return fmt.Sprintf("%s,1,%d,2026-01-13 15:%02d:07,milk,1,1.00\n", store, number, minute)
}

func TestJournalThatContinuesUnderAnotherStoreValueWaitsForTheMapping(t *testing.T) {
	formatRecords := map[string]func(store string, number, minute int) string{
		"Store," + header: formatStoreRow,
		"": func(store string, number, minute int) string {
			return strings.Replace(formatPOSLog(number, minute, "Finished", ""), "<Work",
				"<RetailStoreID>"+store+"</RetailStoreID><Work", 1)
		},
	}
	for prolog, formatRecord := range formatRecords {
		for _, c := range []struct {
			ownCount, nextNumber, nextMinute int
			expected                         string
		}{
			{12, 33, 33, "33:100 34:100"},
			{12, 1, 33, "1:100 2:100"},
			{1, 22, 22, "22:100 23:100"},
			{12, 1, 1, "1:100 2:100"},
		} {
			runFixture(t, func(f *fixture) {
				storeMapping := f.startWithStoreColumn()
				f.appendText("journal", prolog)
				for number := 21; number < 21+c.ownCount; number++ {
					f.appendText("journal", formatRecord("Main", number, number))
				}
				f.requireGaps(2 * idleTimeout)
				f.saved = nil
				for offset := range 2 {
					f.appendText("journal", formatRecord("Centre", c.nextNumber+offset, c.nextMinute+offset))
				}
				f.requireSaved(2*idleTimeout, "", false)
				f.restartWithMapping(storeMapping + ", Centre: " + f.catalog.Stores[0].ID + "}\n")
				f.requireSaved(2*idleTimeout, c.expected, true)
			})
		}
	}
}

// The file equals that of a chain in which this store has closed for the day, and another has opened.
func TestChangedStoreValueInAJournalOfTheWholeChainIsNoticed(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.restartWithMapping(f.startWithStoreColumn() + ", North: north}\n")
		f.appendText("journal", "Store,"+header+formatStoreRow("North", 1, 1)+formatStoreRow("Main", 1, 2))
		f.requireSaved(2*idleTimeout, "1:100", true)
		f.appendText("journal", formatStoreRow("Centre", 2, 3))
		f.requireSaved(2*idleTimeout, "", false)
	})
}

func TestOwnReceiptsBeforeAnUnlistedStoreValueAreSaved(t *testing.T) {
	runFixture(t, func(f *fixture) {
		storeMapping := f.startWithStoreColumn()
		f.appendText("export", "Store,"+header+formatStoreRow("Main", 1, 1)+formatStoreRow("Main", 2, 2)+
			formatStoreRow("North", 3, 3))
		f.requireSaved(2*idleTimeout, "1:100 2:100", false)
		f.restartWithMapping(storeMapping + ", North: north}\n")
		f.requireSaved(2*idleTimeout, "", true)
	})
}
