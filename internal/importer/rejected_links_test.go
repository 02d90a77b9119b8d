package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/importer/mapping"
)

const (
	linkMapping = "shopper_id: loyalty\ncolumns: {lane: Lane, receipt: Receipt, time: Time, loyalty: Card, " +
		"category: Category, quantity: Units, amount: Amount, type: Type, original_receipt: From, " +
		"original_lane: FromLane, original_date: FromDate}\n"
	linkHeader    = "Lane,Receipt,Time,Card,Category,Units,Amount,Type,From,FromLane,FromDate\n"
	linkedSale    = linkHeader + "1,1,2027-01-01 10:00:07,,milk,1,7.00,sale,,,\n"
	laterSale     = linkHeader + "1,1,2027-01-04 10:00:07,,milk,1,2.00,sale,,,\n"
	linkRowPrefix = "1,2,2027-01-04 11:00:07,"
)

func TestRejectedRowFlagsTheDaysThatItCanRefund(t *testing.T) {
	const ownDay, saleDay, window = "own day", "sale's day", "window"
	for row, expected := range map[string]string{
		",Fruit, dried,1,7.00,return,1,1,2027-01-01":                                   window,
		",Fruit, dried,-1,-7.00,sale,1,1,2027-01-01":                                   window,
		",milk,1,7.00,return,1,1,########":                                             window,
		",milk,1,7.00,return,1,,2027-01-01":                                            window,
		",milk,1,x,return,1,1,2027-01-01":                                              saleDay,
		"a,milk,1,1.00,sale,,,\n" + linkRowPrefix + "b,milk,1,7,return,1,1,2027-01-01": saleDay,
		",Fruit, dried,1,7.00,sale,,,":                                                 ownDay,
		",Fruit, dried,1,7.00,,,,":                                                     ownDay,
		",milk,1,x,return,,,":                                                          ownDay,
	} {
		s := newTestStore(t, testCatalog)
		s.withTrust().checkImport("700", "", linkMapping, linkedSale)
		must(s.importFiles(linkMapping, laterSale+linkRowPrefix+row+"\n"))
		dates, flagged := s.listGapDates(), ownDay
		if slices.Contains(dates, "2027-01-02") {
			flagged = window
		} else if slices.Contains(dates, "2027-01-01") {
			flagged = saleDay
		}
		if flagged != expected || !slices.Contains(dates, "2027-01-04") {
			t.Errorf("the row %q makes gaps of %v, expected its %s", row, dates, expected)
		}
	}
}

func TestTotalsOfACorrectedReturnEndTheGapsOfItsWindow(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.withTotals("2027-01-01,700,0,1").checkImport("700", "", linkMapping, linkedSale)
	const refund = linkRowPrefix + ",%s,1,7.00,return,1,1,2027-01-01\n"
	must(s.withTotals("2027-01-04,200,700,1").importFiles(linkMapping, laterSale+fmt.Sprintf(refund, "Fruit, dried")))
	must(s.withTotals("2027-01-01,700,0,1").importFiles(linkMapping, linkedSale))
	s.checkExactness("2027-01-01", false)
	s.withTotals("2027-01-04,200,700,1").checkImport("200", "", linkMapping, laterSale+fmt.Sprintf(refund, "milk"))
	s.checkExactness("2027-01-01", true)
}

func TestMalformedJournalRecordKeepsWhatIsReadableOfItsLink(t *testing.T) {
	const unknown, sale = "unknown", `{"id":"1","type":"sale","time":"2027-01-04T10:00:07Z","lines":[{"category":"milk"`
	const transaction = "<Transaction><WorkstationID>1</WorkstationID><SequenceNumber>2</SequenceNumber>" +
		"<RetailTransaction>"
	const end = "</RetailTransaction></Transaction>\n"
	for content, expected := range map[string]string{
		`{"id":"2","type":"void","original_id":"T1"`:    "T1",
		`{"id":"2","type":"return","original_id":"T`:    unknown,
		`{"id":"2","type":"return","original_id":7}`:    unknown,
		`{"id":"2","type":"return","ti`:                 unknown,
		`{"id":"2","type":"return","time":"yesterday"}`: "",
		`{"id":"2","ty` + sale + "}]}":                  unknown,
		sale:                                            "",
		sale + sale + "}]}":                             "",
		laterSale + linkRowPrefix + `"a,milk,1,7.00,void,1,1,2027-01-01` + "\n" + laterSale:   unknown,
		laterSale + linkRowPrefix + `"a,milk,1,7.00,return,1,1,2027-01-01` + "\n" + laterSale: unknown,
		laterSale + linkRowPrefix + `"a,milk,1,7.00,sale,,,` + "\n" + laterSale:               "",
		laterSale + linkRowPrefix + ",milk,1,7.00,ret":                                        unknown,
		transaction + transaction + "<a>&</a>" + end + transaction:                            unknown,
		transaction + "<TransactionLink>&</TransactionLink>" + end:                            unknown,
		transaction + "<a>&</a>" + end:                                                        "",
	} {
		journal := must(ReadJournal(t.Context(), strings.NewReader(content+"\n"), JournalRequest{
			Options: Options{Catalog: testCatalog, Mapping: must(mapping.Parse(strings.NewReader(linkMapping)))},
			State:   JournalClosed, Now: time.Date(2027, 1, 4, 20, 0, 0, 0, time.UTC),
		}))
		link, isRejected := "", false
		for _, r := range journal.Receipts {
			isRejected = isRejected || r.RejectionCode != ""
			if r.RefundTimes != nil {
				link = unknown
			} else if slices.ContainsFunc(r.Lines, func(line []byte) bool { return strings.Contains(string(line), `"T1"`) }) {
				link = "T1"
			}
		}
		if link != expected || !isRejected {
			t.Errorf("%q has the link %q and a rejection: %t, expected %q and true", content, link, isRejected, expected)
		}
	}
}

func TestRefusedReturnFlagsItsRefusedSaleUntilItIsRecorded(t *testing.T) {
	for _, count := range []int{1, maxReportCount + 1} {
		sales, returns := linkHeader, linkHeader
		for number := 1; number <= count; number++ {
			sales += fmt.Sprintf("1,%d,2027-01-01 10:00:07,,milk,1,7.00,sale,,,\n", number)
			returns += fmt.Sprintf("2,%d,2027-01-04 11:00:07,,milk,1,7.00,return,%[1]d,1,2027-01-01\n", number)
		}
		s := newTestStore(t, testCatalog)
		must(s.withTotals("2027-01-01,1,0,1\n2027-01-04,0,1,0").importFiles(linkMapping, sales, returns))
		must(s.withTotals(fmt.Sprintf("2027-01-01,%d,0,%d", 700*count, count)).importFiles(linkMapping, sales))
		s.checkExactness("2027-01-01", false)
		must(s.withTotals(fmt.Sprintf("2027-01-04,0,%d,0", 700*count)).importFiles(linkMapping, returns))
		s.checkExactness("2027-01-01", true)
		s.checkExactness("2027-01-04", true)
	}
}

func TestCorrectedImportEndsTheReportsOfManyRefusedReturns(t *testing.T) {
	const count = maxReportCount + 1
	rows := linkHeader
	for number := 1; number <= count; number++ {
		rows += fmt.Sprintf("1,%d,2027-01-01 10:00:07,,milk,1,7.00,sale,,,\n", number)
		rows += fmt.Sprintf("2,%d,2027-01-04 11:00:07,,milk,1,7.00,return,%[1]d,1,2027-01-01\n", number)
	}
	s := newTestStore(t, testCatalog).
		withTotals(fmt.Sprintf("2027-01-01,%d,0,%d\n2027-01-04,100,%d,1", 700*count+100, count+1, 700*count))
	must(s.importFiles(linkMapping, rows))
	s.checkExactness("2027-01-01", false)
	must(s.importFiles(linkMapping, rows+"3,1,2027-01-01 12:00:07,,milk,1,1.00,sale,,,\n"+
		"3,1,2027-01-04 12:00:07,,milk,1,1.00,sale,,,\n"))
	s.checkExactness("2027-01-01", true)
	s.checkExactness("2027-01-04", true)
}
