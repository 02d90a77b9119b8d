package gateway

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

type voidCase struct {
	transactions []simulate.Transaction
	// expected is what they add to the totals if nothing is released between them.
	expected oracle.Totals
}

func listVoidCases() map[string]voidCase {
	type list = []simulate.Transaction
	sale := newSales("s", 1, time.Minute)[0]
	sale.ID, sale.Lines[0].Units, sale.Lines[0].AmountCents = "s", 2, 1000
	partial, exchanged := newReturn("r", "s", 2*time.Minute, 400), newReturn("s/2", "a-0", time.Minute, 90)
	otherCategory := newReturn("r", "s", 2*time.Minute, 400)
	otherCategory.Lines[0].Category = getCategory(1)
	saleVoid, returnVoid := newVoid("v", "s", 4*time.Minute), newVoid("w", "r", 3*time.Minute)
	saleVoidWithLines, returnVoidWithLines := saleVoid, returnVoid
	saleVoidWithLines.Lines, returnVoidWithLines.Lines = sale.Lines, partial.Lines
	sold := oracle.Totals{SalesCents: 1000, Units: 2, Footfall: 1}
	refunded := oracle.Totals{SalesCents: 1000, Units: 2, RefundCents: 1000, RefundUnits: 2, Footfall: 1}
	return map[string]voidCase{
		"sale":                       {list{sale, saleVoidWithLines}, oracle.Totals{}},
		"partly returned sale":       {list{sale, partial, saleVoid}, refunded},
		"the same, with lines":       {list{sale, partial, saleVoidWithLines}, refunded},
		"return in another category": {list{sale, otherCategory, saleVoid}, refunded},
		"fully returned sale":        {list{sale, partial, newReturn("q", "s", 3*time.Minute, 600), saleVoid}, refunded},
		"return":                     {list{sale, partial, returnVoid}, sold},
		"return, with lines":         {list{sale, partial, returnVoidWithLines}, sold},
		"exchange":                   {list{sale, exchanged, saleVoid}, oracle.Totals{}},
		"exchange, with lines":       {list{sale, exchanged, saleVoidWithLines}, oracle.Totals{}},
		"return and sale":            {list{sale, partial, returnVoid, saleVoid}, oracle.Totals{}},
	}
}

func listPermutations[T any](items []T) (permutations [][]T) {
	if len(items) == 0 {
		return [][]T{nil}
	}
	for index, first := range items {
		for _, rest := range listPermutations(slices.Concat(items[:index], items[index+1:])) {
			permutations = append(permutations, append([]T{first}, rest...))
		}
	}
	return permutations
}

func TestVoidsHaveOneResultInAnyOrderOfArrival(t *testing.T) {
	t.Parallel()
	background := newSales("a", 20, 0)
	for name, test := range listVoidCases() {
		expected := sumTransactions(background)
		expected.Add(test.expected)
		for number, order := range listPermutations(test.transactions) {
			for _, mode := range []string{"one batch", "restarts", "settles"} {
				t.Run(fmt.Sprint(name, "/", number, "/", mode), func(t *testing.T) {
					s := newTestStore(t)
					s.send(background...)
					s.advanceTo(10 * time.Minute)
					for _, transaction := range order {
						if mode == "one batch" {
							break
						}
						s.sendForCodes(false, transaction)
						s.restart(s.disk.CopyAfterPowerLoss(nil))
						if mode == "settles" {
							s.settle()
						}
					}
					if mode == "one batch" {
						s.send(order...)
					}
					s.requireVoidResult(order, expected, mode == "settles")
				})
			}
		}
	}
}

// requireVoidResult checks the totals, and that a retry of sent changes nothing. A release turns a cancellation into a
// refund, so with isNetOnly it compares sales minus refunds.
func (s *testStore) requireVoidResult(sent []simulate.Transaction, expected oracle.Totals, isNetOnly bool) {
	s.t.Helper()
	actual := s.getRecorded()
	hasNet := actual.SalesCents-actual.RefundCents == expected.SalesCents-expected.RefundCents &&
		actual.Units-actual.RefundUnits == expected.Units-expected.RefundUnits
	if !hasNet || !isNetOnly && actual != expected {
		s.t.Fatalf("recorded %+v, expected %+v", actual, expected)
	}
	if gaps := s.formatGaps(); gaps != "" && (!isNetOnly || gaps != "gateway_replaced 0..0") {
		s.t.Fatalf("gaps are %q", gaps)
	}
	logEnd := s.engine.log.GetEnd()
	if report := s.send(sent...); report.Duplicates != len(sent) || s.engine.log.GetEnd() != logEnd {
		s.t.Fatalf("a retry gave %+v, and wrote %d bytes", report, s.engine.log.GetEnd()-logEnd)
	}
	s.settle()
	s.syncCentral()
	central, paid := s.sumCentral(cell.ViewPartition), s.sumCentral(cell.ViewRefundsPaid)
	if central != actual || paid.RefundCents != actual.RefundCents {
		s.t.Fatalf("central totals %+v with %d paid, expected %+v", central, paid.RefundCents, actual)
	}
}

// A power loss keeps any prefix of a batch's records, and the till then sends the batch again.
func TestRetryCompletesAnInterruptedVoid(t *testing.T) {
	t.Parallel()
	background := newSales("a", 20, 0)
	for name, test := range listVoidCases() {
		expected := sumTransactions(background)
		expected.Add(test.expected)
		t.Run(name, func(t *testing.T) {
			for seed, order := range slices.Repeat(listPermutations(test.transactions), 3) {
				s := newTestStore(t)
				s.send(background...)
				s.disk.FailWrites(s.disk.GetWriteCount()+2, math.MaxInt)
				if _, err := s.Ingest(encodeLines(t, order), false); err == nil {
					t.Fatal("the batch was saved on a failing disk")
				}
				files := s.disk.CopyFiles()
				const name = "log1-0000000000000000"
				cutBytes := rand.New(rand.NewPCG(uint64(seed), 1)).IntN(40 * len(order))
				files[name] = files[name][:len(bytes.TrimRight(files[name], "\x00"))-cutBytes]
				s.restart(files)
				s.send(order...)
				s.requireVoidResult(order, expected, false)
			}
		})
	}
}

func TestReturnsWithOneConstantOriginalIDAreIndexedUpToALimit(t *testing.T) {
	s := newTestStore(t)
	returns := newSales("r", 2*link.MaxIndexedCount, 0)
	for index := range returns {
		returns[index].Type, returns[index].OriginalID = client.TypeReturn, "none"
	}
	s.send(returns...)
	if positions, _ := s.engine.ids.Find(link.GetReturnKey(link.HashID("none"))); len(positions) != link.MaxIndexedCount {
		t.Errorf("%d returns are indexed", len(positions))
	}
}

func TestVoidsSurviveAReplayAndWorkAfterIt(t *testing.T) {
	for name, test := range listVoidCases() {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			journal := slices.Concat(newSales("a", 20, 0), test.transactions)
			s.send(journal...)
			s.advanceTo(3 * time.Hour)
			expected := s.getRecorded()
			s.requireVoidResult(journal, expected, false)
			s.replaceDisk(nil)
			s.syncCentral()
			s.send(journal...)
			s.settle()
			s.requireVoidResult(nil, expected, true)

			later := []simulate.Transaction{newReturn("x", "a-1", 4*time.Hour, 5), newVoid("y", "x", 4*time.Hour)}
			s.send(later...)
			s.requireVoidResult(later, expected, true)
		})
	}
}
