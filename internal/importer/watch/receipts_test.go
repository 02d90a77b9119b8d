package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
)

func TestMappingEditSavesNoReceiptAgain(t *testing.T) {
	for edited, expected := range map[string][2]string{
		mappingText + "categories: {milk: bread}\n":                  {"2:100", ""},
		mappingText + "receipt_scope: day\n":                         {"20260113-2:100", ""},
		strings.Replace(mappingText, "UTC", "Europe/Paris", 1):       {"2:100", "1:200"},
		strings.Replace(mappingText, "lane: Lane", "lane: Units", 1): {"2:100", ""},
	} {
		runWatcher(t, func(f *fixture) {
			f.restartWithMapping(edited)
			f.requireSaved(idleTimeout, expected[0], true)
			f.appendText("copy", f.readText("journal"))
			f.requireSaved(idleTimeout, expected[1], true)
		})
	}
}

func TestAnotherCatalogSavesNoReceiptAgain(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", strings.ReplaceAll(formatRows(3, 4), "milk", "Oat Drink"))
		f.requireSaved(0, "2:100 3:100", false)
		f.mutex.Lock()
		renamed := *f.catalog
		renamed.Revision, renamed.Products = 2, slices.Clone(renamed.Products)
		renamed.Products[chain.NewIndex(&renamed).Categories["milk"]].Name = "Oat Drink"
		f.catalog = &renamed
		f.mutex.Unlock()
		f.appendText("journal", formatRows(5))
		f.requireSaved(0, "4:100", false)
		f.stop()
		f.appendText("journal", formatRows(6))
		f.startWatcher() // It has the first catalog.
		f.requireSaved(0, "5:100", false)
	})
}

func TestVoidOfAReceiptUnderAnEarlierSchemeIsAGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSaved(idleTimeout, "2:100", true)
		f.restartWithMapping("receipt_scope: store\n" +
			strings.Replace(mappingText, "lane: Lane", "lane: Lane, type: Type, original_receipt: Original", 1))
		f.appendText("voids", "Type,Original,"+header+"void,1,"+formatRows(3))
		f.requireGaps(2*idleTimeout, 0)
	})
}

func TestExportWithoutItsSecondsCountsOnce(t *testing.T) {
	for _, scope := range []string{"time", "lane_day"} {
		runFixture(t, func(f *fixture) {
			f.appendText(".mapping", "receipt_scope: "+scope)
			f.appendText("export", header+formatRows(1, 2))
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.saved = nil
			f.restartWithMapping(f.readText(".mapping"))
			f.writeText("export", header+strings.ReplaceAll(formatRows(1, 2), ":07", ""))
			f.requireSaved(2*idleTimeout, "", true)
			f.appendText("other", header+strings.ReplaceAll(formatRows(1, 1), ":07", ""))
			f.requireGaps(2*idleTimeout, 0)
		})
	}
}

func TestDamagedFingerprintsLoseNoReceipt(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		path := filepath.Join(f.stateDirectory, "2026-01-13"+fingerprintSuffix)
		content, err := os.ReadFile(path)
		content[len(content)/2]++
		f.requireSuccess(err, os.WriteFile(path, append(content, 1), 0o600))
		f.appendText("repeat", header+formatRows(1, 1, 2))
		f.startWatcher()
		f.requireSaved(0, "1:200", false)
		f.stop()
		clear(f.durableAnnotations) // The outbox is damaged, and may lack the lines.
		f.startWatcher()
		f.requireSaved(0, "1:200", false)
	})
}

func TestLogHasNoReceiptID(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", "1,778899,2026-01-13 15:03:07,milk,1,free\n")
		f.requireSaved(idleTimeout, "2:100 gap", true)
		if log := f.log.String(); strings.Contains(log, "778899") || !strings.Contains(log, "file=journal line=5") {
			f.Fatalf("the log has the receipt's number, or lacks its file and line:\n%s", log)
		}
	})
}

func TestOnlyDerivedIDsAreMarked(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("lines", formatLines(7))
		f.requireSaved(0, "7:100", false)
		for index, expected := range []bool{true, false} {
			if transaction, err := pos.Parse(f.lines[index]); err != nil || transaction.HasDerivedID != expected {
				f.Errorf("%s gives %v, expected HasDerivedID=%t", f.lines[index], err, expected)
			}
		}
	})
}

func TestLineNamesTheCategoriesWithWhichItWasRead(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		firstHash, edited := chain.NewIndex(f.catalog).GetCategoryHash(), f.catalog.Clone()
		edited.Revision++
		edited.Products[chain.NewIndex(edited).Categories["bread"]].Name = "Fresh Bread"
		f.mutex.Lock()
		f.catalog = edited
		f.mutex.Unlock()
		f.appendText("copy", f.readText("journal"))
		f.requireSaved(idleTimeout, "2:100", true)
		for index, line := range f.lines {
			transaction, err := pos.Parse(line)
			if err != nil || transaction.CategoryHash == "" || (transaction.CategoryHash == firstHash) != (index == 0) {
				t.Errorf("%s has the error %v, or the wrong category_hash; the first catalog's is %s", line, err, firstHash)
			}
		}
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
			f.sleep(2 * idleTimeout)
			gaps := f.listGapDays()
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

func TestEqualReceiptsOfOtherLanesAndNumbersAreSaved(t *testing.T) {
	runFixture(t, func(f *fixture) {
		rows := strings.ReplaceAll(formatRows(1), ":07", "")
		f.startWatcher()
		f.appendText("first", header+rows)
		f.requireSaved(idleTimeout, "1:100", true)
		f.appendText("second", header+"2"+rows[1:]+strings.Replace(rows, "1,1,", "1,7,", 1))
		f.requireSaved(idleTimeout, "7:100 2-20260113-1:100", true)
	})
}

func TestTornVoidFlagsItsWindowOnceAcrossRotations(t *testing.T) {
	const tornVoid = `{"id":"void-1","type":"void","orig` + "\n"
	runFixture(t, func(f *fixture) {
		f.appendText("till.jsonl", tornVoid+formatLines(1)+`{"id":"3","type":"sale","ti`+"\n"+formatLines(2))
		f.startWatcher()
		f.requireSaved(0, "1:100 2:100 gap gap", true)
		if !f.listRefundGaps()[f.getDay(saleTime)-1] {
			t.Error("the correction window is no gap")
		}
		f.clockLead.Store(int64(7 * oneDay))
		if log := f.log.String(); !strings.Contains(log, "file=till.jsonl line=3") {
			t.Errorf("the log lacks the file and line of the record:\n%s", log)
		}
		f.writeText("till.jsonl.1", compressText(f.readText("till.jsonl")))
		f.writeText("till.jsonl", "")
		f.requireSaved(3*rotationDelay, "", true)
	})
}
