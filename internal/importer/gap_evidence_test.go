package importer

import (
	"context"
	"strings"
	"testing"
)

func TestAnotherLanesFileDoesNotEndTheGapOfARowWithoutATime(t *testing.T) {
	content := expandRows("H|A:milk,1,1.00,sale|B:milk,1,2.00,sale|C:milk,1,4.00,sale|")
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("500 2027-01-04", "time", mapping, strings.Replace(content, "2027-01-04 11:00", "", 1))
	otherLane := strings.NewReplacer("\n1,", "\n2,", ".00", ".50").Replace(content)
	s.checkImport("1350 2027-01-04", "stays a gap", mapping, otherLane)
	s.checkCorrection("1550", mapping, content, otherLane)
}

func TestExportWithoutAShiftedRowDoesNotEndItsGap(t *testing.T) {
	content := expandRows("H|A:milk,1,1.00,sale|")
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("100 2027-01-04", "has 9 fields", mapping, content+expandRows("B:milk,1,1,250.00,sale|"))
	s.checkImport("100 2027-01-04", "stays a gap", mapping, content)
	s.checkCorrection("125100", mapping, content+expandRows("B:milk,1,1250.00,sale|"))
}

func TestReusedNumberDoesNotEndAGapWithoutTheIDCheck(t *testing.T) {
	s := newTestStore(t, testCatalog)
	for _, row := range []string{"A:milk,1,x,sale|", "1,1,2027-01-04 18:00,,milk,1,7.00,sale|"} {
		must(must(s.readFiles(readSample("cases/till.yaml"), expandRows("H|"+row))).Send(t.Context(), s.gateway,
			SendOptions{SkipsIDCheck: true, OnProgress: func(int) {}}))
	}
	if dates := s.listGapDates(); len(dates) == 0 {
		t.Errorf("the gaps are %v, expected 2027-01-04", dates)
	}
}

func TestInterruptedImportMakesAGapOfTheDayThatAnUnsentVoidRevises(t *testing.T) {
	const sale = `{"id":"a","type":"sale","time":"2027-01-01T15:00:00Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":700}]}` + "\n"
	const void = `{"id":"b","type":"void","original_id":"a","time":"2027-01-03T20:00:00Z"}` + "\n"
	s, content := newTestStore(t, testCatalog), formatLargeDay("2027-01-02")+void
	s.checkImport("700", "", "shopper_id: none", sale)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := must(s.readFiles("shopper_id: none", content)).Send(ctx, s.gateway, SendOptions{OnProgress: func(count int) {
		if count > 0 {
			cancel()
		}
	}})
	if dates := strings.Join(s.listGapDates(), " "); err == nil || dates != "2027-01-01 2027-01-03" {
		t.Errorf("the gaps are %q after %v, expected 2027-01-01 and 2027-01-03", dates, err)
	}
	s.checkImport("200", "", "shopper_id: none", content)
}

// See journal/bugs/import-gaps.md#gaps-that-need-a-resolve.
func TestCorrectionEndsAGapAfterAChangeOfReceiptScope(t *testing.T) {
	content := expandRows("H|A:milk,1,1.00,sale|B:milk,1,2.00,sale|C:milk,1,4.00,sale|")
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("500 2027-01-04", "Receipt", mapping, strings.Replace(content, "\n1,2,", "\n1,,", 1))
	s.withTotals("2027-01-04,1500,0,4").checkImport("1500", "", mapping+"receipt_scope: day",
		content+"1,9,2027-01-04 18:00,,milk,1,8.00,sale\n")
}

// See journal/bugs/import.md#shifted-time-is-a-stray-row.
func TestExportWithoutARowWithAShiftedTimeDoesNotEndItsGap(t *testing.T) {
	content := expandRows("H|A:milk,1,1.00,sale|")
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("0 2027-01-04 2027-01-05", "has 9 fields", mapping,
		content+"Front, left,2,2027-01-04 11:00,,milk,1,2.00,sale\n")
	s.checkImport("100 2027-01-04 2027-01-05", "stays a gap", mapping, content)
}

func TestSpreadsheetErrorIsNoLaneOrNumber(t *testing.T) {
	content := expandRows("H|A:milk,1,1.00,sale|B:milk,1,2.00,sale|B:bread,1,8.00,sale|C:milk,1,4.00,sale|")
	mapping := readSample("cases/till.yaml")
	for _, fields := range []string{"#N/A,2", "1,#VALUE!", "1,########", "#DIV/0!,2", "1,#NAME?"} {
		s := newTestStore(t, testCatalog)
		damaged := strings.Replace(content, "\n1,2,", "\n"+fields+",", 1)
		s.checkImport("500 2027-01-04", "a spreadsheet's error", mapping, damaged)
		s.checkCorrection("1500", mapping, content)
	}
	checkFiles(t, "{1500 4 0 0 3}", "", mapping, strings.ReplaceAll(content, "\n1,", "\n1,#"))
}

func TestSpreadsheetErrorAsAnOriginalLeavesAReturnUnlinked(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  original_receipt: Extra\nreceipt_scope: store\n"
	checkFiles(t, "{0 0 100 1 0}", "", mapping, flagHeader+expandRows("A:milk,1,1.00,return,#N/A|"))
}

// See journal/bugs/import.md#error-value-is-an-id.
func TestSpreadsheetErrorIsNoOtherStore(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  store: Extra\nstores: {Main: " + testCatalog.Stores[0].ID + "}\n"
	newTestStore(t, testCatalog).checkImport("100 2027-01-04", "#N/A", mapping,
		flagHeader+expandRows("A:milk,1,1.00,sale,Main|B:milk,1,2.00,sale,#N/A|"))
}
