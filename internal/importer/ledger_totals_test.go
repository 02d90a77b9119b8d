package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
)

// ledgerDates holds the days of generateLedger, and a day without sales on each side.
var ledgerDates = []string{"2027-01-02", "2027-01-03", "2027-01-04", "2027-01-05", "2027-01-06"}

// formatTotalsRows returns the tills' true daily reports, each printed at its day's end.
func (l *ledgerRun) formatTotalsRows(isVoidARefund, hasCount bool) (rows []string) {
	for _, date := range ledgerDates {
		var salesCents, refundCents, footfall, count int64
		for _, r := range l.ledger {
			switch {
			case r.date != date:
				continue
			case r.kind == client.TypeSale:
				salesCents, footfall = salesCents+r.sumAmounts(), footfall+1
			case r.kind == client.TypeReturn:
				refundCents += r.sumAmounts()
			case isVoidARefund:
				refundCents += r.original.sumAmounts()
			case r.original.date == date:
				salesCents, footfall = salesCents-r.original.sumAmounts(), footfall-1
			}
			count++
		}
		rows = append(rows, fmt.Sprintf("%s,%d,%d,%d", date, salesCents, refundCents, footfall))
		if hasCount {
			rows[len(rows)-1] += fmt.Sprint(",", count)
		}
	}
	return rows
}

// exportUndetectableFault returns the whole ledger with a fault that can leave each row valid.
func (l *ledgerRun) exportUndetectableFault() []string {
	header, text := l.formatRange(0, len(l.ledger), 0)
	rows := strings.SplitAfter(text, "\n")
	first := 1 + l.random.IntN(len(rows)-2)
	end := min(first+1+l.random.IntN(4), len(rows))
	switch l.random.IntN(5) {
	case 0:
		rows = rows[:first]
	case 1:
		rows = slices.Delete(rows, first, end)
	case 2:
		rows = slices.Concat(rows[:end], rows[first:])
	case 3: // A receipt recurs under another lane, number and time.
		copied := *l.ledger[l.random.IntN(len(l.ledger))]
		copied.lane, copied.number, copied.time = 7, 900, copied.time.Add(time.Hour)
		_, copiedRows := l.style.formatExport([]*ledgerReceipt{&copied}, nil)
		return []string{header + text, header + copiedRows}
	case 4: // An amount is misread.
		ledger, index := slices.Clone(l.ledger), l.random.IntN(len(l.ledger))
		if misread := *ledger[index]; misread.amounts != nil {
			misread.amounts, ledger[index] = []int64{misread.sumAmounts() + 1 + l.random.Int64N(99)}, &misread
		}
		_, rows[0] = l.style.formatExport(ledger, nil)
		rows = rows[:1]
	}
	return []string{header + strings.Join(rows, "")}
}

// listEffects returns the sorted types, amounts and units of transactions, without those that cancel each other.
func (l *ledgerRun) listEffects(transactions []client.RecordedTransaction) []string {
	effects := map[string]string{}
	for _, t := range transactions {
		effects[t.ID] = fmt.Sprint(t.Type, t.AmountCents, t.Units)
	}
	all := maps.Clone(effects)
	for _, t := range transactions {
		if t.Type == client.TypeVoid && all[*t.OriginalID] != "" {
			delete(effects, t.ID)
			delete(effects, *t.OriginalID)
		}
	}
	return slices.Sorted(maps.Values(effects))
}

// checkExactDays requires each exact day to have the effect of each of its receipts, and no others. It returns
// the number of those days.
func (l *ledgerRun) checkExactDays() (exactCount int) {
	for _, date := range ledgerDates {
		if !l.isExact(date) {
			continue
		}
		var transactions []client.RecordedTransaction
		for _, r := range l.ledger {
			if r.date == date {
				transactions = append(transactions, client.RecordedTransaction{
					ID: r.formatID(), Type: r.kind, OriginalID: new(cmp.Or(r.original, r).formatID()),
					AmountCents: r.sumAmounts(), Units: int64(len(r.amounts)),
				})
			}
		}
		actual := l.listEffects(must(l.gateway.ListTransactions(l.Context(), []string{date})))
		expected := l.listEffects(transactions)
		if !slices.Equal(actual, expected) {
			l.Fatalf("%s is exact and has\n%v, expected\n%v", date, actual, expected)
		}
		exactCount++
	}
	return exactCount
}

func TestTrueTotalsGiveNoExactAndWrongDay(t *testing.T) {
	runLedgers(t, func(l *ledgerRun, seed uint64) {
		// Amounts cannot show the void of another day's sale, which a report may or may not count.
		needsCount := slices.ContainsFunc(l.ledger, func(r *ledgerReceipt) bool {
			return r.kind == client.TypeVoid && r.date != r.original.date
		})
		l.testStore = l.withTotals(l.formatTotalsRows(l.random.IntN(2) == 0, needsCount || l.random.IntN(2) == 0)...)
		mapping := l.style.formatMapping(true)
		for range seed % 4 {
			files := l.exportUndetectableFault()
			if l.random.IntN(3) == 0 {
				files = l.exportRange(l.random.IntN(3), len(l.ledger), 20*l.random.IntN(2), false, false)
			}
			l.Logf("import\n%s", strings.Join(files, "----\n"))
			if _, err := l.importFiles(mapping, files...); err != nil {
				l.Log(err) // A fault can refuse a whole file.
			}
			l.checkExactDays()
		}
		report := l.runImport(mapping, l.exportRange(0, len(l.ledger), 0, false, true))
		// A fault that no total shows, such as another amount of a voided sale, makes the clean copy a conflict.
		if messages := joinMessages(report); l.checkExactDays() != len(ledgerDates) || seed%4 == 0 && messages != "" {
			l.Fatalf("clean files left %v inexact: %s", l.listFlaggedDates(func(string) bool { return true }), messages)
		}
	})
}
