package dayreport

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

func newTransaction(id, kind, originalID string, day cell.Day, hour, amountCents int64) client.RecordedTransaction {
	instant := day.Time().Add(time.Duration(hour) * time.Hour)
	return client.RecordedTransaction{ID: id, Type: kind, OriginalID: &originalID, Time: instant, AmountCents: amountCents}
}

func TestFindDifferencesAcceptsEachWayToCountVoids(t *testing.T) {
	days := SumDays([]client.RecordedTransaction{
		newTransaction("kept", client.TypeSale, "", 1, 9, 1000),
		newTransaction("exchange", client.TypeSale, "", 1, 10, 200),
		newTransaction("exchange/2", client.TypeReturn, "", 1, 10, 30),
		newTransaction("exchange/7", client.TypeSale, "", 1, 11, 4), // Its time shows that it is no part.
		newTransaction("void of exchange", client.TypeVoid, "exchange", 1, 12, 0),
		newTransaction("second void", client.TypeVoid, "exchange", 2, 8, 0),
		newTransaction("late", client.TypeSale, "", 1, 20, 500),
		newTransaction("return", client.TypeReturn, "late", 2, 9, 100),
		newTransaction("void of late", client.TypeVoid, "late", 2, 10, 500),
		newTransaction("void with lines", client.TypeVoid, "unknown", 2, 11, 7),
	}, cell.GetDay)
	for _, test := range []struct {
		name                              string
		day                               cell.Day
		salesCents, refundCents, footfall int64
		expected                          string
	}{
		{"voids as cancellations", 1, 1504, 0, 3, "map[]"},
		{"voids as refunds", 1, 1704, 200, 4, "map[]"},
		{"printed after the later void", 1, 1104, 0, 2, "map[]"},
		{"voids ignored", 1, 1704, 30, 4, "map[refund_cents:-170]"},
		{"one more sale", 1, 1604, 0, 4, "map[footfall:1 sales_cents:100]"},
		{"earlier day's void not counted", 2, 0, 107, 0, "map[]"},
		{"earlier day's void as a refund", 2, 0, 507, 0, "map[]"},
		{"day without transactions", 3, 1, 0, 0, "map[sales_cents:1]"},
	} {
		stated := Totals{SalesCents: test.salesCents, RefundCents: test.refundCents, Footfall: test.footfall}
		if actual := fmt.Sprint(days[test.day].FindDifferences(stated)); actual != test.expected {
			t.Errorf("%s: got %s, expected %s", test.name, actual, test.expected)
		}
	}
	if actual := fmt.Sprint(days[2].FindDifferences(Totals{TransactionCount: 3})); actual != "map[transaction_count:-1]" {
		t.Errorf("got %s, expected a difference of -1 from 4 transactions", actual)
	}
}
