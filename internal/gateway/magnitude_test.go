package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestRupiahStoreRecordsForTenYears(t *testing.T) {
	const dailyCents = 16_700 * 200_000 * 100
	s := newTestStore(t)
	sales := newSales("day", 3650, time.Hour)
	for index := range sales {
		sales[index].Lines[0].AmountCents = dailyCents
	}
	s.send(sales...)
	s.requireExact(sales)
}

func TestOverflowRejectionDoesNotDependOnWithheldSales(t *testing.T) {
	probe := func(withheldCents int64) string {
		s := newTestStore(t)
		s.send(newSale("withheld", 0, withheldCents))
		var replies []Rejection
		for index, lastCents := range []int64{pos.MaxItemMagnitude, pos.MaxItemMagnitude - 200} {
			huge := newSale(fmt.Sprint("probe", index), 0, pos.MaxItemMagnitude)
			huge.Lines = append(huge.Lines, simulate.Line{Category: getCategory(0), AmountCents: lastCents})
			report, err := s.Ingest(encodeLines(t, []simulate.Transaction{huge}), false)
			s.requireNoError(err)
			replies = append(replies, report.Rejected...)
		}
		return fmt.Sprint(replies)
	}
	if small, large := probe(731), probe(26549); small != large || small == "[]" {
		t.Errorf("one withheld basket changed the replies from %s to %s", small, large)
	}
}
