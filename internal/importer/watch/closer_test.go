package watch

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	storeTotalsHeader = "date,sales,refunds,footfall\n"
	tillTotalsHeader  = "date,till,sales,refunds,footfall\n"
)

// sellOnFirstDay writes three receipts of 100 cents on lane 1 and two on lane 2, and then ends that day.
func (s *store) sellOnFirstDay() {
	s.advanceTo(0, 16)
	s.appendText("lane1.csv", header+formatRows(1, 2, 3))
	s.appendText("lane2.csv", header+formatLaneRow(2, 4)+formatLaneRow(2, 5))
	s.advanceTo(1, 1)
}

func TestDayClosesOnceEachTillHasReported(t *testing.T) {
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		s.requireDay(3, "unverified", `the tills ["1" "2"]`)
		s.writeText("z1.csv", tillTotalsHeader+"2026-01-13,01,3.00,0,3\n")
		s.requireDay(3, "unverified", `the tills ["2"]`)
		s.requireSuccess(os.Remove(s.getPath("z1.csv")))
		s.sleep(settleTime)
		s.killRelay()
		s.startRelay()
		s.writeText("z2.csv", tillTotalsHeader+"2026-01-13,2,2.00,0,2\n")
		s.requireDay(5, "", "")
		s.stop()
		s.tills = []string{"1", "3"}
		s.startRelay()
		s.requireDay(5, "", "")
		if count := s.closeCount.Load(); count != 1 {
			t.Errorf("the relay has sent %d closes, expected 1", count)
		}
		s.replaceGateway()
		s.requireDay(5, "", "")
	}, "1", "2")
}

func TestTotalsAreReadAsPeopleSaveThem(t *testing.T) {
	const clean = tillTotalsHeader + "2026-01-13,1,3.00,0,3\n2026-01-13,2,2.00,0,2\n"
	for name, encodeText := range map[string]func(*store) string{
		"spreadsheet": func(*store) string {
			return "\ufeffZ reports;;;;\r\n\r\nLane;Date;Sales;Refunds;Footfall\r\n1;13.01.2026;3,00;;3\r\n;;;;\r\n" +
				"2;13.01.2026;2,00;;2\r\nTotal;13.01.2026;5,00;;5\r\n;13.01.2026;5,00;;5"
		},
		"UTF-16": func(s *store) string {
			return s.encodeText("utf-16le", "\ufeff"+strings.ReplaceAll(clean, ",", "\t"))
		},
		"gzip":             func(*store) string { return compressText(clean) },
		"joined and again": func(*store) string { return clean + clean },
		"other days": func(*store) string {
			return clean + "2019-01-13,1,9.00,0,9\n2026-01-14,1,soon,0,\n2026-13-45,1,1,1,1\n"
		},
		"other stores": func(*store) string {
			return "store,register,date,sales_cents,refund_cents,footfall\nS1,1,2026-01-13,300,0,3\n" +
				"S1,2,2026-01-13,200,0,2\nS2,1,2026-01-13,900,0,9\n"
		},
	} {
		t.Run(name, func(t *testing.T) {
			runStore(t, func(s *store) {
				s.sellOnFirstDay()
				s.writeText("totals.csv", encodeText(s))
				s.requireDay(5, "", "")
			}, "1", "2")
		})
	}
}

func TestTotalsThatCannotVerifyADayNameTheCause(t *testing.T) {
	for text, expectedReason := range map[string]string{
		tillTotalsHeader + "2026-01-13,1,3.00,0,3\n":                       `till "1", which --watch-tills does not list`,
		storeTotalsHeader + "2026-01-13,five,0,5\n":                        "line 2 of z.csv has invalid totals",
		storeTotalsHeader + "2026-01-13,3.00,0,3\n2026-01-13,2.00,0,2\n":   "line 2 of z.csv and line 3 of z.csv",
		storeTotalsHeader + "2026-01-13,9.00,0,9\n":                        "count more receipts",
		strings.Replace(storeTotalsHeader, "footfall", "baskets", 1) + "1": "the totals of the store",
	} {
		runStore(t, func(s *store) {
			s.sellOnFirstDay()
			s.writeText("z.csv", text)
			s.requireDay(3, "unverified", expectedReason)
			s.writeText("z.csv", storeTotalsHeader+"2026-01-13,5.00,0,5\n")
			s.requireDay(5, "", "")
		})
	}
}

func TestLinkedRefundsNeedATransactionCount(t *testing.T) {
	runStore(t, func(s *store) {
		s.advanceTo(0, 16)
		s.appendText("journal.jsonl", formatLines(1, 2))
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,2.00,0,2\n")
		s.advanceTo(1, 1)
		s.requireDay(2, "unverified", "lack transaction_count")
		s.writeText("z.csv", "date,sales,refunds,footfall,transaction_count\n2026-01-13,2.00,0,2,2\n")
		s.requireDay(2, "", "")
	})
}

func TestMissingJournalIsAMismatchUntilItArrives(t *testing.T) {
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,6.00,0,6\n")
		s.advanceTo(1, 23)
		s.requireDay(5, "control_total_mismatch", "")
		s.writeText("lane3.csv", header+formatLaneRow(3, 6))
		s.sleep(dayEndMargin)
		s.requireDay(6, "", "")
	})
}

func TestCorrectedTotalsRecordTheLateReceipts(t *testing.T) {
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,5.00,0,5\n")
		s.requireDay(5, "", "")
		s.appendText("lane1.csv", formatRows(6, 7))
		s.requireDay(5, "rejected_transactions", "")
		s.writeText("z-corrected.csv", storeTotalsHeader+"2026-01-13,7.00,0,7\n")
		s.requireDay(5, "rejected_transactions", "different totals of the store")
		s.archiveFile("z.csv")
		s.requireDay(7, "", "")
	})
}

func TestContradictedTotalsVerifyNothing(t *testing.T) {
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,5.00,0,5\n")
		s.requireDay(5, "", "")
		s.writeText("second-shift.csv", storeTotalsHeader+"2026-01-13,2.00,0,2\n")
		s.requireDay(5, "rejected_transactions", "different totals of the store")
		if flags := s.listFlags(firstDay + 1); slices.Contains(flags, "rejected_transactions") {
			t.Errorf("the current day has the flags %q, expected no rejection", flags)
		}
		s.archiveFile("second-shift.csv")
		s.requireDay(5, "", "")
	})
}

func TestTotalsBeyondTheGatewaysLimitAreSentOnTheNextDay(t *testing.T) {
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		for _, sales := range []string{"5.01", "5.02", "5.03", "5.00"} {
			s.writeText("z.csv", storeTotalsHeader+"2026-01-13,"+sales+",0,5\n")
			s.sleep(settleTime)
		}
		s.requireDay(5, "control_total_mismatch", "changed 3 times today")
		s.killRelay()
		s.startRelay()
		s.advanceTo(2, 1)
		s.requireDay(5, "", "")
	})
}

func TestCloseTakesALastRowWithoutALineBreakOnlyOfItsDay(t *testing.T) {
	runStore(t, func(s *store) {
		s.advanceTo(0, 16)
		s.appendText("export.csv", header+strings.TrimSpace(formatLaneRow(2, 3)))
		s.appendText("journal.csv", "Lane,Receipt,Time,Units,Amount,Category\n1,1,2026-01-13 15:01:07,1,1.00,milk\n")
		s.advanceTo(1, 1)
		s.appendText("journal.csv", "1,2,2026-01-14 00:59:07,1,1.00,milk")
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,2.00,0,2\n")
		s.requireDay(2, "", "")
		s.appendText("journal.csv", "\n1,2,2026-01-14 00:59:07,1,1.50,milk\n1,3,2026-01-14 00:59:30,1,1.00,milk\n")
		s.sleep(settleTime)
		if recorded := s.listRecorded(firstDay + 1); len(recorded) != 1 || !strings.HasSuffix(recorded[0], " 2 250") {
			t.Errorf("the next day has %q, expected one sale of 2 units and 250 cents", recorded)
		}
	})
}

func TestClearedMismatchStaysCleared(t *testing.T) {
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,6.00,0,5\n")
		s.requireDay(5, "control_total_mismatch", "")
		_, err := s.gateway.ClearGaps(firstDay, firstDay)
		s.requireSuccess(err)
		s.requireDay(5, "cleared", "")
		if flags := s.listFlags(firstDay); slices.Contains(flags, "control_total_mismatch") {
			t.Errorf("the day has the flags %q, expected no repeat of its totals", flags)
		}
	})
}

func TestReportOfAnUnlistedTillOutlastsItsFile(t *testing.T) {
	const listedRows = tillTotalsHeader + "2026-01-13,1,3.00,0,3\n2026-01-13,2,2.00,0,2\n"
	for _, unlistedRow := range []string{"2026-01-13,3,1.00,0,1\n", "2026-01-13,3,one,0,1\n"} {
		for _, isRealTill := range []bool{false, true} {
			runStore(t, func(s *store) {
				s.advanceTo(0, 16)
				s.writeText("z.csv", listedRows+unlistedRow)
				s.sleep(2 * pollInterval)
				s.requireSuccess(os.Remove(s.getPath("z.csv")))
				s.sellOnFirstDay()
				s.killRelay()
				s.startRelay()
				s.requireDay(3, "unverified", `till "3" has reported`)
				if !isRealTill {
					s.writeText("z.csv", tillTotalsHeader+"2026-01-13,3,0,0,0\n")
					s.requireDay(5, "", "")
					return
				}
				s.stop()
				s.tills = []string{"1", "2", "3"}
				s.writeText("lane3.csv", header+formatLaneRow(3, 6))
				s.writeText("z.csv", tillTotalsHeader+"2026-01-13,3,1.00,0,1\n")
				s.startRelay()
				s.requireDay(6, "", "")
			}, "1", "2")
		}
	}
}

func TestRefusedCorrectionLeavesNoDayExact(t *testing.T) {
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		for _, sales := range []string{"5.01", "5.02", "5.00"} {
			s.writeText("z.csv", storeTotalsHeader+"2026-01-13,"+sales+",0,5\n")
			s.sleep(settleTime)
		}
		s.requireDay(5, "", "")
		if entries, err := s.gateway.ListRejected(); err != nil || len(entries) > 0 {
			t.Errorf("the corrections have left the entries %+v and the error %v, expected none", entries, err)
		}
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,6.00,0,6\n")
		s.requireDay(5, "rejected_transactions", "changed 3 times today")
	})
}

func TestCorrectedTotalsRecordMoreLateReceiptsThanAGatewayKeeps(t *testing.T) {
	const lateCount = 9000
	runStore(t, func(s *store) {
		s.sellOnFirstDay()
		s.writeText("z.csv", storeTotalsHeader+"2026-01-13,5.00,0,5\n")
		s.requireDay(5, "", "")
		var rows strings.Builder
		for number := range lateCount {
			fmt.Fprintf(&rows, "3,%d,%s,milk,1,1.00\n", number+1,
				saleTime.Add(time.Duration(number)*time.Second).Format(time.DateTime))
		}
		s.writeText("lane3.csv.gz", compressText(header+rows.String()))
		s.settle()
		s.writeText("z.csv", fmt.Sprintf("%s2026-01-13,%d.00,0,%[2]d\n", storeTotalsHeader, 5+lateCount))
		s.requireDay(5+lateCount, "", "")
	})
}

// The return equals that of another store's receipt, and the totals of both days agree.
func TestReturnUnderARenamedLaneCountsOnItsOwnDayWithoutAFlag(t *testing.T) {
	const saleCount = 20
	for originalLane, refundDay := range map[string]cell.Day{"1": firstDay, "11": firstDay + 1} {
		runStore(t, func(s *store) {
			s.stop()
			s.writeText(".mapping", strings.NewReplacer("none", "loyalty", "}", ", loyalty: Card}").Replace(linkedMappingText))
			s.startRelay()
			for dayOffset := range 2 {
				rows := "Card," + linkedHeader
				for number := range saleCount {
					rows += fmt.Sprintf("c%d,1,%[1]d,%s 15:00:07,milk,1,1.00,sale,,,\n", number+1, firstDay+cell.Day(dayOffset))
				}
				if dayOffset == 1 {
					rows += "c1,11,99,2026-01-14 15:30:07,milk,1,1.00,return,1," + originalLane + ",2026-01-13\n"
				}
				s.advanceTo(dayOffset, 16)
				s.writeText(fmt.Sprint(dayOffset, ".csv"), rows)
			}
			s.advanceTo(2, 1)
			s.writeText("z.csv",
				"date,sales,refunds,footfall,transaction_count\n2026-01-13,20.00,0,20,20\n2026-01-14,20.00,1.00,20,21\n")
			s.advanceTo(2, 23)
			s.requireDay(saleCount, "", "")
			released, err := s.gateway.ReadCells(refundDay, refundDay, false)
			s.requireSuccess(err)
			var refundCents int64
			for _, c := range released.Cells {
				refundCents += c.RefundCents
			}
			if refundCents != 100 {
				t.Errorf("with the original lane %s, %s has %d refund cents, expected 100", originalLane, refundDay, refundCents)
			}
		})
	}
}
