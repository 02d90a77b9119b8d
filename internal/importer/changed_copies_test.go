package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
)

const countAndWeight = `<Quantity>3</Quantity><Quantity UnitOfMeasureCode="KGM">1.5</Quantity>`

// sendMilkSale records receipt 1 of formatTransaction as an earlier release has read it.
func (s *testStore) sendMilkSale(units, amountCents int64) {
	report := must(s.gateway.SendTransactions(s.Context(), []client.Transaction{{
		ID: "1-20270104-1", Type: client.TypeSale, Time: time.Date(2027, 1, 4, 15, 0, 0, 0, time.UTC),
		Lines: []client.Line{{Category: "milk", Units: units, AmountCents: amountCents}},
	}}))
	if report.Accepted != 1 {
		s.Fatalf("the report is %+v, expected 1 accepted transaction", report)
	}
}

func TestCountAndWeightThatAnEarlierReleaseMisreadIsAConflict(t *testing.T) {
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", countAndWeight))
	for recordedUnits, expected := range map[int64][2]string{
		1: {"500 2027-01-04", "already recorded"}, 3: {"500", ""},
	} {
		s := newTestStore(t, testCatalog)
		s.sendMilkSale(recordedUnits, 500)
		s.checkImport(expected[0], expected[1], "shopper_id: none", content)
	}
}

// No export gives the recorded totals of a receipt that an earlier release has misread.
func TestRemediesOfAConflictWithAnEarlierReading(t *testing.T) {
	const mapping = "shopper_id: none"
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))
	for _, expected := range []string{"400", "500"} {
		s := newTestStore(t, testCatalog)
		s.sendMilkSale(1, 400)
		report := s.checkImport("400 2027-01-04", "POST /v1/rejected/resolve", mapping, content)
		message := joinMessages(report)
		if !strings.Contains(message, "400 minor") || !strings.Contains(message, "500 minor") {
			t.Errorf("the message %q lacks the amount of a copy", message)
		}
		if expected == "500" {
			must(s.gateway.SendJSONLines(t.Context(),
				[]byte(`{"id":"v","type":"void","original_id":"1-20270104-1","time":"2027-01-04T10:00:00-05:00"}`)))
			must(must(s.readFiles(mapping, strings.Replace(content, "<SequenceNumber>1<", "<SequenceNumber>9001<", 1))).
				Send(t.Context(), s.gateway, SendOptions{SkipsIDCheck: true, OnProgress: func(int) {}}))
		}
		must(0, s.gateway.ResolveRejections(t.Context(), []string{must(s.gateway.ListRejected(t.Context()))[0].ID}))
		s.checkImport(expected, "", mapping, formatTransaction(2, "", "", formatItem("Sale", "milk", "0.00", "")))
	}
}

func TestCopyWithAnotherOriginalIsAConflict(t *testing.T) {
	const sales = linkedHeader + "1,1,2027-01-02 10:00,,milk,1,3.00,sale,,,\n1,2,2027-01-03 10:00,,milk,1,8.00,sale,,,\n"
	const first, second, unlinked = ",1,2027-01-02,1\n", ",1,2027-01-03,2\n", ",,,\n"
	const refund, void = "1,3,2027-01-04 10:00,,milk,1,1.00,return", "1,3,2027-01-04 10:00,,,,,void"
	for _, test := range []struct{ row, recordedLink, netCents, gapDates string }{
		{refund, first, "1000", " 2027-01-02 2027-01-03 2027-01-04"},
		{void, first, "800", " 2027-01-02 2027-01-03 2027-01-04"},
		{refund, unlinked, "1000", " 2027-01-03 2027-01-04"},
	} {
		s := newTestStore(t, testCatalog)
		s.checkImport(test.netCents, "", linkedMapping, sales+test.row+test.recordedLink)
		s.checkImport(test.netCents+test.gapDates, "1-20270103-2", linkedMapping, sales+test.row+second)
		s.checkImport(test.netCents, "", linkedMapping, sales+test.row+test.recordedLink)
	}
	// The link has another id under another receipt_scope, and an export can omit it.
	s := newTestStore(t, testCatalog)
	s.checkImport("1000", "", linkedMapping, sales+refund+first)
	s.checkImport("1000", "", linkedMapping+"receipt_scope: store", linkedHeader+refund+first)
	s.checkImport("1000", "", linkedMapping, linkedHeader+refund+unlinked)
}
