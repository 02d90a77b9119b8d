package checker

import (
	"slices"
	"testing"
	"time"
)

func TestLedgerFollowsTheTableOfVoids(t *testing.T) {
	milk, bread := transactionLine{"milk", 1, 300}, transactionLine{"bread", 2, 500}
	newReceipt := func(id, kind, originalID string, minute int64, lines ...transactionLine) transaction {
		return transaction{ID: id, Type: kind, OriginalID: originalID, Time: time.Unix(60*minute, 0), Lines: lines}
	}
	sale, void := newReceipt("s", typeSale, "", 0, milk, bread), newReceipt("v", typeVoid, "s", 20)
	before, after := newReceipt("b", typeReturn, "s", 10, milk), newReceipt("a", typeReturn, "s", 30, milk)
	laterVoid := newReceipt("w", typeVoid, "s", 40)
	unknown := []transaction{newReceipt("x", typeVoid, "0", 1, milk), newReceipt("y", typeVoid, "0", 2, bread)}
	for name, test := range map[string]struct {
		batches  [][]transaction
		expected [3]int64 // The cents of sales, linked refunds and unlinked returns.
	}{
		"cancellation":           {[][]transaction{{void, sale, laterVoid}}, [3]int64{}},
		"refund of the rest":     {[][]transaction{{sale}, {void, before}}, [3]int64{800, 800, 0}},
		"return between voids":   {[][]transaction{{sale}, {laterVoid, after, void}}, [3]int64{800, 800, 300}},
		"void in a later batch":  {[][]transaction{{sale}, {void}, {laterVoid}}, [3]int64{800, 800, 0}},
		"return before its sale": {[][]transaction{{before, sale}}, [3]int64{800, 300, 0}},
		"voids of an unknown id": {[][]transaction{unknown}, [3]int64{0, 0, 800}},
	} {
		var effects []effect
		record := newLedger()
		for _, sent := range test.batches {
			effects = slices.Concat(effects, record.applyBatch(sent))
		}
		var actual [3]int64
		for _, entry := range effects {
			totals := entry.sumTotals()
			actual[0] += totals.SalesCents
			if entry.OriginalID != "" {
				actual[1] += totals.RefundCents
			} else {
				actual[2] += totals.RefundCents
			}
		}
		if actual != test.expected {
			t.Errorf("%s: got %v, expected %v", name, actual, test.expected)
		}
	}
}
