package query

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
)

var weeklyHistoryCount = flag.Uint64("weekly-histories", 8, "seeds of TestBoundsContainTheTillsOfRandomWeeks")

// randomWeek is one store's sales of January 3 to 9, with coupons, late sales, returns and voids.
type randomWeek struct {
	*gatewayFixture
	random           *rand.Rand
	maxCouponCents   int64
	hasMovedCategory bool
	refundable       []client.Transaction
	// amounts holds the tills' sums by measure and sale date.
	amounts                 map[string]weeklySales
	boundedCount, nullCount int
}

func (w *randomWeek) addSales(count, day, hour int) {
	sales := w.buildSales(count, formatJanuaryTime(day, hour))
	for index := range sales {
		sale := &sales[index]
		for len(sale.Lines) == 0 {
			for position, category := range []string{"milk", "bread", "eggs", "cake", "coupon"} {
				if w.random.IntN(100) < []int{50, 14, 12, 10, 10}[position] {
					sale.Lines = append(sale.Lines, buildLine(category, 1+w.random.Int64N(500)))
				}
			}
		}
		if last := &sale.Lines[len(sale.Lines)-1]; len(sale.Lines) > 1 && w.random.IntN(2) == 0 {
			last.AmountCents = -1 - w.random.Int64N(w.maxCouponCents)
		}
		for _, line := range sale.Lines {
			key := weeklyKey{category: line.Category, day: day}
			w.amounts["sales_cents"][key] += line.AmountCents
			w.amounts["net_cents"][key] += line.AmountCents
			w.amounts["units"][key] += line.Units
		}
	}
	w.sendTransactions(0, sales)
	w.refundable = append(w.refundable, sales...)
}

// addRefunds voids count random sales, or returns their first line.
func (w *randomWeek) addRefunds(count int) {
	for range min(count, len(w.refundable)) {
		index := w.random.IntN(len(w.refundable))
		sale, kind := w.refundable[index], client.TypeVoid
		w.refundable = slices.Delete(w.refundable, index, index+1)
		if w.random.IntN(8) > 0 {
			sale.Lines, kind = sale.Lines[:1], client.TypeReturn
		}
		refund := buildRefund(kind, sale)
		refund.Time = w.now
		w.sendTransactions(0, []client.Transaction{refund})
		for _, line := range sale.Lines {
			w.amounts["net_cents"][weeklyKey{category: line.Category, day: sale.Time.Day()}] -= line.AmountCents
		}
	}
}

func (w *randomWeek) checkCategories(node, first, last int) {
	for measure, amounts := range w.amounts {
		query := buildJanuaryQuery(first, last)
		query.GroupBy, query.Columns = []string{"category"}, []string{measure + "_low", measure + "_high"}
		for row := range w.execute(node, query).IterateRows() {
			category, hasCategory := row.GetLabel("category")
			var expected int64
			for day := first; day <= last; day++ {
				expected += amounts[weeklyKey{category: category, day: day}]
			}
			switch low, high := row.GetValue(measure+"_low"), row.GetValue(measure+"_high"); {
			case !hasCategory:
			case low == model.Null && high == model.Null:
				w.nullCount++
			case low != model.Null && low > expected, high != model.Null && high < expected:
				w.t.Errorf("at %v, %s of %s for January %d to %d is from %d to %d, expected %d",
					w.now, measure, category, first, last, low, high, expected)
			default:
				w.boundedCount++
			}
		}
	}
}

// checkDepartments compares the category rows of the week, summed by department, with those of its days. A rest
// from before a move has no department, and the weekly cells give it one. So only the store's total is compared then.
func (w *randomWeek) checkDepartments(node int) {
	differences := map[string]int64{}
	for sign, groupBy := range map[int64][]string{1: {"department", "category"}, -1: {"day", "department", "category"}} {
		query := buildJanuaryQuery(3, 9)
		query.GroupBy, query.Columns = groupBy, []string{"sales_cents", "net_cents", "units"}
		for row := range w.execute(node, query).IterateRows() {
			department, _ := row.GetLabel("department")
			if w.hasMovedCategory {
				department = "any"
			}
			for _, measure := range query.Columns {
				if value := row.GetValue(measure); value != model.Null {
					differences[measure+" of department "+department] += sign * value
				}
			}
		}
	}
	for name, difference := range differences {
		if difference != 0 {
			w.t.Errorf("at %v, the weekly cells change %s by %d, expected 0", w.now, name, difference)
		}
	}
}

func (w *randomWeek) moveEggsToBakery() {
	w.file.Categories[1].Department, w.hasMovedCategory = "bakery", true
	w.addKefir()
}

func TestBoundsContainTheTillsOfRandomWeeks(t *testing.T) {
	t.Parallel()
	for seed := range *weeklyHistoryCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			w := &randomWeek{
				gatewayFixture: newGatewayFixture(t, 1), random: rand.New(rand.NewPCG(seed, 0)),
				maxCouponCents: []int64{50, 400, 1500}[seed%3],
				amounts:        map[string]weeklySales{"sales_cents": {}, "net_cents": {}, "units": {}},
			}
			for day := 1; day <= 13; day++ {
				w.advanceClock(formatJanuaryTime(day, 12))
				for hour := 10; hour <= 12; hour++ {
					w.addSales(7+w.random.IntN(12), day, hour)
				}
				w.advanceClock(formatJanuaryTime(day, 14))
				if day > 4 && w.random.IntN(3) == 0 { // With 10 buyers, late sales revise their own day.
					w.addSales(10+w.random.IntN(10), 3+w.random.IntN(day-4), 11)
					w.advanceClock(formatJanuaryTime(day, 15))
				}
				if day > 2 {
					w.addRefunds(w.random.IntN(16))
				} else {
					w.refundable = nil
				}
				if seed%4 == 3 && day == 4+int(seed/4%8) {
					w.moveEggsToBakery()
				}
				w.advanceClock(formatJanuaryTime(day+1, 7))
				if node := day % len(w.nodes); day >= 9 {
					w.checkCategories(node, 3, 9)
					w.checkDepartments(node)
					for queriedDay := 3; queriedDay <= 9; queriedDay++ {
						w.checkCategories(node, queriedDay, queriedDay)
					}
				}
			}
			t.Logf("bounded=%d null=%d", w.boundedCount, w.nullCount)
			if w.boundedCount == 0 {
				t.Error("no row has bounds")
			}
		})
	}
}
