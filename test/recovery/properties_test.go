package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// violation is a failed check.
type violation struct{ property, detail string }

func (v *violation) Error() string { return v.property + ": " + v.detail }

func newViolation(property, format string, arguments ...any) error {
	return &violation{property, fmt.Sprintf(format, arguments...)}
}

// checkSums checks the properties that need no oracle.
func checkSums(v *version) error {
	// A refund is pending by return date while the day of its payment has too few shoppers.
	if total := v.sumDays(newDaySet(0, maxDay)); total.refunds != total.refundsPaid && !v.summary.HasPendingReturns {
		return newViolation("refund_bases_differ", "%v by sale date, %v by return date", total.refunds, total.refundsPaid)
	}
	for day, released := range v.days {
		if sum := cmp.Or(released.breakdownSales, released.breakdownRefunds); sum != (amount{}) {
			return newViolation("breakdown_changes_total", "the breakdown views of day %d sum to %v", day, sum)
		}
	}
	return getCatalog().GetCellRules().Validate(v.cells)
}

// checkTotals checks that no group has more than its sales, and that each final group without a flag is exact.
func checkTotals(v *version, expected *oracle) error {
	for _, group := range v.groups {
		actual, total := v.sumDays(group), expected.sumDays(group)
		if actual.sales.exceeds(total.sales) {
			return newViolation("sale_counts_twice", "days %v have sales %v, expected at most %v",
				group, actual.sales, total.sales)
		}
		for index, sales := range actual.salesByCategory {
			if sales.exceeds(total.salesByCategory[index]) {
				return newViolation("category_counts_twice", "days %v have %s sales %v, expected at most %v",
					group, categories[index], sales, total.salesByCategory[index])
			}
		}
		if v.isExact(group) {
			if err := checkExactGroup(group, actual, total, v.finalDays); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *version) isExact(group daySet) bool {
	return group&v.flaggedDays == 0 && group&^v.finalDays == 0
}

func checkExactGroup(group daySet, actual releasedDay, expected expectedDay, finalDays daySet) error {
	cancelled := expected.sales.subtract(actual.sales)
	if !cancelled.mayBeSubsetSum(expected.cancellableSales) {
		return newViolation("wrong_sales", "days %v lack %v, expected a sum of the cancellable sales %v",
			group, cancelled, expected.cancellableSales)
	}
	cancelled.footfall = 0
	if missing := expected.refundsPaid.subtract(cancelled).subtract(actual.refundsPaid); missing != (amount{}) {
		return newViolation("wrong_refunds_paid", "days %v lack %v", group, missing)
	}
	// A refund, or its reversal, may wait for its batch until the day of its payment is final.
	var pending []amount
	missing := amount{}.subtract(cancelled).subtract(actual.refunds)
	for _, line := range expected.refunds {
		effect := amount{}.subtract(line.amount)
		if !line.isSuperseded {
			effect, missing = line.amount, missing.add(line.amount)
		}
		if !finalDays.contains(line.paidDay) {
			pending = append(pending, effect)
		}
	}
	if !missing.mayBeSubsetSum(pending) {
		return newViolation("wrong_refunds", "days %v lack %v, expected a sum of the pending refunds %v",
			group, missing, pending)
	}
	return nil
}

// checkPrivacy checks that each change of a cell's sales can have the minimum number of shoppers. The units count the
// identified lines, which are the shoppers in a history with one line a basket and no repeated shopper.
// correctedDays may have a correction, whose removal of a voided sale hides another line from that count.
func checkPrivacy(previous, current *version, transactions []*transaction, correctedDays daySet) error {
	for _, c := range slices.Concat(current.cells, previous.cells) {
		change := current.findSales(c.Key).subtract(previous.findSales(c.Key))
		if change.cents == 0 && change.units == 0 {
			continue
		}
		permanentCount, voidableCount, _ := change.splitUnits()
		lineCount := max(permanentCount, -permanentCount)
		if days := current.extendToGroups(newDaySet(toOffset(c.Day), toOffset(c.Day))); days&correctedDays != 0 &&
			c.Slot == cell.NoSlot {
			voidableCount = countVoidableLines(transactions, days)
		}
		if lineCount+max(voidableCount, -voidableCount) < chain.MinShoppersFloor {
			return newViolation("too_few_shoppers", "the sales of cell %+v of day %d changed by %v",
				c.Key, toOffset(c.Day), change)
		}
	}
	return nil
}

func countVoidableLines(transactions []*transaction, days daySet) (lineCount int64) {
	for _, t := range transactions {
		if t.Type == pos.Sale && days.contains(getDay(t.Time)) {
			_, voidableCount, _ := sumLines(t.Lines...).splitUnits()
			lineCount += voidableCount
		}
	}
	return lineCount
}

// checkFlags checks that only the groups of affectedDays are flagged, and those of reversibleDays unverified.
func checkFlags(v *version, affectedDays, reversibleDays daySet) error {
	for flag, days := range v.daysByFlag {
		days &^= v.extendToGroups(affectedDays)
		if flag == "UNVERIFIED" {
			days &^= v.extendToGroups(reversibleDays)
		}
		if days != 0 && flag != "BEFORE_RECORDING" {
			return newViolation("flag_without_fault", "days %v have %s, and only %v are affected", days, flag, affectedDays)
		}
	}
	return nil
}

// checkCurrencies checks that no day with sales in a currency that the chain does not name is exact.
func checkCurrencies(v *version, currencyDays daySet) error {
	for _, day := range currencyDays.listDays() {
		if v.days[day].sales != (amount{}) && v.isExact(v.extendToGroups(newDaySet(day, day))) {
			return newViolation("exact_in_unnamed_currency", "day %d: %s", day, v.formatCoverage())
		}
	}
	return nil
}
