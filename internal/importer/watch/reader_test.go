package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestReceiptWaitsForItsSuccessorOrTheIdleTimeout(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSaved(idleTimeout/2, "", false)
		rows := formatRows(2, 3, 3)
		f.appendText("journal", rows[:len(rows)-12])
		f.requireSaved(2*idleTimeout, "2:200", false)
		f.appendText("journal", rows[len(rows)-12:])
		f.requireSaved(idleTimeout, "3:200", true)
		f.appendText("repeat", header+formatRows(3, 3, 4))
		f.requireSaved(idleTimeout, "4:100", true)
		f.stop()
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "", true)
	})
}

func TestPauseInsideAReceiptRecordsNoHalf(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		f.idleTimeout = 0
		f.startWatcher()
		f.requireSaved(dayEndMargin, "", false)
		f.appendText("journal", formatRows(2, 3))
		f.requireSaved(0, "2:200", false)
		f.clockLead.Store(int64(48 * time.Hour))
		f.requireSaved(dayEndMargin, "3:100", true)
	})
}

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

func TestCorrectedMappingReadsAnUnreadableFileAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("export", strings.Replace(header, "Amount", "Net", 1)+formatRows(1))
		f.startWatcher()
		f.moveFile("export", f.getPath("export.1"))
		f.requireSaved(2*rotationDelay, "", true)
		f.restartWithMapping(strings.Replace(mappingText, "amount: Amount", "amount: Net", 1))
		f.requireSaved(0, "1:100", true)
	})
}

func TestCorrectedCatalogReadsAnUnreadableFileAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		setCurrency := func(currency string) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			edited := *f.catalog
			edited.Revision, edited.Currency = edited.Revision+1, currency
			f.catalog = &edited
		}
		f.startWatcher()
		setCurrency("")
		f.appendText("export", header+strings.Replace(formatRows(1), "1.00", "$1.00", 1))
		f.requireSaved(0, "", true)
		f.moveFile("export", f.getPath("export.1"))
		f.requireSaved(2*rotationDelay, "", true)
		setCurrency("")
		f.requireSaved(idleTimeout, "", true)
		setCurrency("USD")
		f.requireSaved(0, "1:100", true)
	})
}

func TestCopyWithoutAHeaderHasThatOfItsOriginal(t *testing.T) {
	for _, encodeCopy := range []func(string) string{strings.Clone, compressText} {
		runWatcher(t, func(f *fixture) {
			f.writeText("first", f.readText("journal"))
			f.writeText("journal", formatRows(3, 4))
			f.requireSaved(idleTimeout/2, "3:100", false)
			f.appendText("journal", formatRows(4))
			f.writeText("second", encodeCopy(f.readText("journal")))
			f.writeText("journal", formatRows(5))
			f.requireGaps(2 * idleTimeout)
			if saved := strings.Join(f.saved, " "); !strings.Contains(saved, "4:200") || len(f.saved) != 3 {
				f.Fatalf("saved %q, expected the receipts 2, 4 and 5", saved)
			}
		})
	}
}

func TestCopyOfAnUnreadContentWithoutAHeaderIsRead(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.writeText("first", f.readText("journal"))
		f.writeText("journal", "")
		f.requireGaps(2 * idleTimeout)
		f.stop()
		f.writeText("second", formatRows(3, 4))
		f.writeText("journal", formatRows(5))
		f.startWatcher()
		time.Sleep(2 * idleTimeout)
		f.stop()
		if saved := strings.Join(f.saved, " "); !strings.Contains(saved, "3:100") {
			f.Fatalf("saved %q, expected the receipt 3", saved)
		}
	})
}

func TestUnreadCopyInheritsNoHeaderIfTheFilesHaveSeveral(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.writeText("first", f.readText("journal"))
		f.writeText("journal", "")
		f.writeText("other", "Lane,Receipt,Time,Category,Amount,Units\n2,9,2026-01-13 15:09:07,milk,1.00,1\n")
		f.requireGaps(2 * idleTimeout)
		f.stop()
		f.saved = nil
		f.writeText("second", "2,10,2026-01-13 15:10:07,milk,3,2\n")
		f.writeText("journal", formatRows(5))
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "5:100", true)
	})
}

func TestJournalKeepsTheConventionsThatEarlyRowsProve(t *testing.T) {
	formatRow := func(number int, category, amount string) string {
		return fmt.Sprintf("1;%d;2026-01-13 15:%02d:07;%s;2;%s\n", number, number, category, amount)
	}
	milk, bread := formatRow(1, "milk", "1"), formatRow(1, "bread", "1")
	for _, c := range []struct{ first, last, expected string }{
		{formatRow(1, "milk", "3,50"), formatRow(50, "milk", "1.250"), "50:125000"},
		{milk + bread + milk, strings.Repeat(formatRow(50, "milk", "1"), 2), "50:200"},
		// These rows prove nothing once the rest of their receipt shows them to be a copy.
		{milk + bread + milk + bread, strings.Repeat(formatRow(50, "milk", "1"), 2), "gap"},
	} {
		runFixture(t, func(f *fixture) {
			f.stepBytes = 16 << 10
			f.writeText(".mapping", strings.Replace(mappingText, "writes_equal_rows: true\n", "", 1))
			f.startWatcher()
			rows := strings.ReplaceAll(header, ",", ";") + c.first
			for number := 2; number < 50; number++ {
				rows += formatRow(number, "milk", "1")
			}
			for row := range strings.Lines(rows) {
				f.appendText("journal", row)
				f.sleep(2 * pollInterval)
			}
			f.stop()
			f.saved = nil
			f.appendText("journal", c.last)
			f.startWatcher()
			f.requireSaved(idleTimeout, "49:100 "+c.expected, true)
		})
	}
}

// The discount of an exchange reduces its sale or its refund, as the sign on the file's plain sales shows.
func TestExchangeCountsByTheDiscountSignThatLaterRowsProve(t *testing.T) {
	formatRow := func(number int, kind, amount string) string {
		return fmt.Sprintf("1,%d,2026-01-13 15:%02[1]d:07,milk,1,%s,%s\n", number, amount, kind)
	}
	for _, c := range []struct {
		exchangeDiscount, saleDiscount, expected string
		isIdle, isGap                            bool
	}{
		{"1.00", "2.00", "1:900 1/2:400", false, false},
		{"-1.00", "2.00", "1:1000 1/2:300", false, false},
		{"-1.00", "-2.00", "1:900 1/2:400", false, false},
		{"-1.00", "-2.00", "1:900 1/2:400", true, false},
		{"1.00", "2.00", "", true, true},
		{"-1.00", "2.00", "", true, true},
	} {
		runFixture(t, func(f *fixture) {
			f.stepBytes = 16 << 10
			f.writeText(".mapping", strings.Replace(mappingText, "amount: Amount", "amount: Amount, type: Type", 1))
			rows := strings.Replace(header, "\n", ",Type\n", 1) + formatRow(1, "sale", "10.00") +
				formatRow(1, "return", "-4.00") + formatRow(1, "discount", c.exchangeDiscount)
			for number := 2; number < 50; number++ { // These rows exceed the context of a read.
				rows += formatRow(number, "sale", "1.00")
			}
			f.appendText("journal", rows)
			f.startWatcher()
			f.requireGaps(idleTimeout / 4)
			if c.isIdle {
				f.requireGaps(2 * idleTimeout)
			}
			f.stop()
			f.startWatcher()
			f.appendText("journal", formatRow(50, "sale", "12.00")+formatRow(50, "discount", c.saleDiscount))
			if c.isGap {
				f.requireGaps(2*idleTimeout, 0)
				return
			}
			f.requireGaps(2 * idleTimeout)
			if saved := " " + strings.Join(f.saved, " "); !strings.Contains(saved, " "+c.expected) || len(f.saved) != 51 {
				t.Errorf("%+v: saved %q", c, saved)
			}
		})
	}
}

func TestUTF16JournalNeedsNoByteOrderMark(t *testing.T) {
	for _, name := range []string{"utf-16le", "utf-16be"} {
		runFixture(t, func(f *fixture) {
			encodeText := func(text string) string { return f.encodeText(name, strings.ReplaceAll(text, "\n", "\r\n")) }
			f.appendText(".mapping", "encoding: "+name)
			f.appendText("journal", encodeText(header+formatRows(1, 2, 3)))
			f.startWatcher()
			f.requireSaved(idleTimeout, "1:100 2:100 3:100", true)
			rows := encodeText(formatRows(4, 4, 5))
			f.appendText("journal", rows[:21])
			f.requireSaved(0, "", true)
			f.appendText("journal", rows[21:])
			f.requireSaved(idleTimeout, "4:200 5:100", true)
			f.appendText("copy", f.readText("journal"))
			f.writeText("journal", strings.Repeat("\x00", len(f.readText("copy")))+encodeText(formatRows(6)))
			f.requireSaved(idleTimeout, "6:100", true)
			f.appendText("lines", formatLines(7)) // The key applies only to CSV.
			f.requireSaved(0, "7:100", true)
		})
	}
}

func TestFileOfOneZeroRatedBasketNeedsATaxOfItsDay(t *testing.T) {
	runFixture(t, func(f *fixture) {
		writeBasket := func(number int, tax string) {
			record := tillReceipt{till: 1, number: number, time: f.getTrueTime(), rowCount: 1, firstCents: 120}.
				formatRecords("poslog")[0]
			f.writeText(fmt.Sprint(number, ".xml"), "<POSLog>"+strings.Replace(record, "</Sale>", tax+"</Sale>", 1)+"</POSLog>")
		}
		f.writeText(".mapping", "shopper_id: none\nprices_include_tax: true\n")
		f.startWatcher()
		writeBasket(1, "")
		f.requireSaved(time.Second, "", true)
		writeBasket(2, `<Tax TaxType="VAT"><Amount>0.20</Amount></Tax>`)
		f.requireSaved(time.Second, "2:100 1:120", true)
		f.kill()
		f.startWatcher()
		writeBasket(3, "")
		f.requireSaved(time.Second, "3:120", true)
		f.clockLead.Store(int64(oneDay))
		writeBasket(4, "") // The till may have stopped stating its taxes.
		f.requireSaved(time.Second, "", true)
	})
}

func TestWidePaddingOfACSVJournalIsNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", linkedMappingText)
		f.appendText("journal", strings.ReplaceAll(linkedHeader, "\n", ",Item\n")+
			strings.ReplaceAll(formatLinkedRows(formatRows(1, 2)), "\n", ",Milk"+strings.Repeat("\x00", 296)+"\n"))
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "1:100 2:100", true)
	})
}

func TestSparseStartAfterATruncationIsNoGap(t *testing.T) {
	for _, isMirrored := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.startWatcher()
			f.requireGaps(0)
			f.appendText("journal", formatLines(1))
			for number := 2; number <= 4; number++ {
				f.requireGaps(idleTimeout)
				text := f.readText("journal")
				f.writeText(fmt.Sprint("journal.", number), text)
				text = strings.Repeat("\x00", len(text)) + formatLines(number)
				if isMirrored {
					f.writeText(".temporary", text)
					f.moveFile(".temporary", f.getPath("journal"))
				} else {
					f.writeText("journal", text)
				}
			}
			f.requireSaved(idleTimeout, "1:100 2:100 3:100 4:100", true)
		})
	}
}

func TestStartUnderAWrongClockLosesNoReceipt(t *testing.T) {
	for _, clockError := range []time.Duration{-5 * oneDay, -2 * oneDay, -23 * 365 * oneDay, 200 * oneDay} {
		runFixture(t, func(f *fixture) {
			f.appendText("journal", formatLines(1))
			f.startUnderWrongClock(clockError)
			time.Sleep(3 * rotationDelay)
			f.correctClock()
			f.requireSaved(pollInterval, "1:100", true)
			f.stop()
			f.appendText("journal", formatLines(2))
			f.appendText("repeat", formatLines(1))
			f.startUnderWrongClock(clockError)
			f.sleep(3 * rotationDelay)
			f.correctClock()
			f.requireSaved(3*rotationDelay, "2:100", true)
		})
	}
}

// The gateway can share the wrong clock. It keeps such a receipt, and flags its stated day.
func TestFutureReceiptIsLeftToTheGateway(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.clockError.Store(int64(-5 * oneDay))
		f.appendText("journal", formatLines(1))
		f.startWatcher()
		f.requireSaved(0, "1:100", false)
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
		f.requireSaved(2*idleTimeout, "", true)
		f.restartWithMapping(storeMapping + ", Centre: " + f.catalog.Stores[0].ID + "}\n")
		f.requireSaved(2*idleTimeout, "2:100", true)
	})
}

func TestTotalRowWithALabelInTheStoreColumnMakesNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWithStoreColumn()
		f.appendText("export", "Store,"+header+formatStoreRow("Main", 1, 1)+formatStoreRow("Main", 2, 2)+
			"All Locations,,,,,2,2.00\n")
		f.requireSaved(2*idleTimeout, "1:100 2:100", true)
	})
}

func TestReceiptsFromBeforeTheWindowAreLeftToAnImport(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.clockLead.Store(int64(100 * oneDay))
		f.appendText("journal", header+formatRows(1, 2))
		f.startWatcher()
		f.requireSaved(idleTimeout, "", true)
		f.writeText("copy", compressText(f.readText("journal")))
		f.appendText("journal", strings.Replace(formatRows(3), "2026-01-13", "2026-04-23", 1))
		f.requireSaved(idleTimeout, "1-20260423-3:100", true)
		if !strings.Contains(f.log.String(), "which only storesum import records") {
			t.Errorf("the log lacks the omitted receipts:\n%s", &f.log)
		}
	})
}

func TestCopyThatSetsItsSizeFirstIsSavedWhole(t *testing.T) {
	for content, expected := range map[string]string{
		header + formatRows(1, 1, 2, 2, 3, 3): "1:200 2:200 3:200", formatLines(1, 2, 3): "1:100 2:100 3:100",
	} {
		content += strings.Repeat("\n", 600)
		for _, writtenSize := range []int{0, 20, len(header) + 50, len(header) + 2*len(formatRows(1))} {
			runFixture(t, func(f *fixture) {
				f.startWatcher()
				f.writeText("export", content[:writtenSize]+strings.Repeat("\x00", len(content)-writtenSize))
				f.sleep(3 * rotationDelay)
				f.writeText("export", content)
				f.requireSaved(idleTimeout, expected, true)
			})
		}
	}
}

func TestZeroedRowsRecordNoPartOfAReceipt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		formatItemRows := func(numbers ...int) string {
			return strings.ReplaceAll(formatRows(numbers...), "\n", ",Milk\n")
		}
		f.appendText("journal", strings.Replace(header, "\n", ",Item\n", 1)+formatItemRows(1, 2)+
			strings.Repeat("\x00", len(formatItemRows(2)))+formatItemRows(2, 3))
		f.startWatcher()
		f.requireSaved(idleTimeout, "1:100 gap gap", true)
	})
}
