package importer

import (
	"strings"
	"testing"
)

// The rejected returns exceed maxReportCount.
func TestRemoteCorrectionEndsTheGapsOfManyRejectedReturns(t *testing.T) {
	s := newTestStore(t, testCatalog)
	remote := s.withProxy().withTrust()
	const refund = `{"id":"r%[1]d","type":"return","original_id":"s%[1]d","time":"2027-01-04T15:00:00Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":-100}]}`
	damaged := repeatRow(refund, 1, maxReportCount+1)
	for _, content := range []string{damaged, strings.ReplaceAll(damaged, ":-100", ":100")} {
		must(remote.importFiles("shopper_id: none", content))
	}
	if dates := s.listGapDates(); len(dates) != 0 {
		t.Errorf("%d dates are gaps after the correction, expected none", len(dates))
	}
}

func TestPOSLogCancellationDoesNotHideAVoidedCopy(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	cancelled := strings.Replace(formatTransaction(1, "", "Canceled", milk), "T10:00", "T09:50", 1)
	s := newTestStore(t, testCatalog)
	s.checkImport("500", "", "shopper_id: none", cancelled+formatTransaction(1, "", "Finished", milk))
	s.checkImport("500 2027-01-04", "already recorded", "shopper_id: none",
		cancelled+formatTransaction(1, "", "Voided", milk))
}

func TestPagesWithDifferentShoppersAreNotJoined(t *testing.T) {
	checkFiles(t, noTotals, "different shoppers", readSample("cases/till.yaml")+"  line: Extra",
		flagHeader+"1,1,2027-01-04 10:00,L1,milk,1,5.00,sale,77\n"+
			flagHeader+"1,1,2027-01-04 10:30,L9,milk,1,7.00,sale,99\n")
}

func TestVoidedCopyWithoutAnEndTimeIsCompared(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	sale := formatTransaction(1, "<BeginDateTime>2027-01-04T09:58:00</BeginDateTime>", "Finished", milk)
	voided := strings.NewReplacer("EndDateTime", "BeginDateTime", "T10:00", "T09:58").Replace(
		formatTransaction(1, "", "Voided", milk))
	checkFiles(t, noTotals, "other content", "shopper_id: none", sale+voided)
	s := newTestStore(t, testCatalog)
	s.checkImport("500", "", "shopper_id: none", sale)
	s.checkImport("500 2027-01-04", "already recorded", "shopper_id: none", voided)
}
