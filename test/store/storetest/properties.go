package storetest

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
)

// CheckSums checks the properties that need no oracle.
func CheckSums(v *Version) error {
	// A refund is pending by return date while the day of its payment has too few shoppers.
	if total := v.SumDays(NewDaySet(0, MaxDay)); total.Refunds != total.RefundsPaid && !v.Summary.HasPendingReturns {
		return NewViolation("refund_bases_differ", "%v by sale date, %v by return date", total.Refunds, total.RefundsPaid)
	}
	for day, released := range v.Days {
		if sum := cmp.Or(released.breakdownSales, released.breakdownRefunds); sum != (Amount{}) {
			return NewViolation("breakdown_changes_total", "the breakdown views of day %d sum to %v", day, sum)
		}
	}
	return GetCatalog().GetCellRules().Validate(v.Cells)
}

// CheckTotals checks that no group has more than its sales, and that each final group without a flag is exact.
func CheckTotals(v *Version, expected *Oracle) error {
	for _, group := range v.Groups {
		actual, total := v.SumDays(group), expected.SumDays(group)
		if actual.Sales.exceeds(total.Sales) {
			return NewViolation("sale_counts_twice", "days %v have sales %v, expected at most %v",
				group, actual.Sales, total.Sales)
		}
		for index, sales := range actual.salesByCategory {
			if sales.exceeds(total.salesByCategory[index]) {
				return NewViolation("category_counts_twice", "days %v have %s sales %v, expected at most %v",
					group, Categories[index], sales, total.salesByCategory[index])
			}
		}
		if v.IsExact(group) {
			if err := CheckExactGroup(group, actual, total, v.FinalDays); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *Version) IsExact(group DaySet) bool {
	return group&v.FlaggedDays == 0 && group&^v.FinalDays == 0
}

func CheckExactGroup(group DaySet, actual releasedDay, expected ExpectedDay, finalDays DaySet) error {
	cancelled := expected.Sales.Subtract(actual.Sales)
	if !cancelled.mayBeSubsetSum(expected.cancellableSales) {
		return NewViolation("wrong_sales", "days %v lack %v, expected a sum of the cancellable sales %v",
			group, cancelled, expected.cancellableSales)
	}
	cancelled.Footfall = 0
	if missing := expected.RefundsPaid.Subtract(cancelled).Subtract(actual.RefundsPaid); missing != (Amount{}) {
		return NewViolation("wrong_refunds_paid", "days %v lack %v", group, missing)
	}
	// A refund, or its reversal, may wait for its batch until the day of its payment is final.
	var pending []Amount
	missing := Amount{}.Subtract(cancelled).Subtract(actual.Refunds)
	for _, line := range expected.refunds {
		effect := Amount{}.Subtract(line.Amount)
		if !line.isSuperseded {
			effect, missing = line.Amount, missing.add(line.Amount)
		}
		if !finalDays.Contains(line.paidDay) {
			pending = append(pending, effect)
		}
	}
	if !missing.mayBeSubsetSum(pending) {
		return NewViolation("wrong_refunds", "days %v lack %v, expected a sum of the pending refunds %v",
			group, missing, pending)
	}
	return nil
}

// CheckPrivacy checks that each change of a cell's sales can have the minimum number of shoppers. The units count the
// identified lines, which are the shoppers in a history with one line a basket and no repeated shopper.
// correctedDays may have a correction, whose removal of a voided sale hides another line from that count.
func CheckPrivacy(previous, current *Version, transactions []*Transaction, correctedDays DaySet) error {
	for _, c := range slices.Concat(current.Cells, previous.Cells) {
		change := current.findSales(c.Key).Subtract(previous.findSales(c.Key))
		if change.Cents == 0 && change.Units == 0 {
			continue
		}
		permanentCount, voidableCount, _ := change.SplitUnits()
		lineCount := max(permanentCount, -permanentCount)
		if days := current.ExtendToGroups(NewDaySet(ToOffset(c.Day), ToOffset(c.Day))); days&correctedDays != 0 &&
			c.Slot == cell.NoSlot {
			voidableCount = countVoidableLines(transactions, days)
		}
		if lineCount+max(voidableCount, -voidableCount) < chain.MinShoppersFloor {
			return NewViolation("too_few_shoppers", "the sales of cell %+v of day %d changed by %v",
				c.Key, ToOffset(c.Day), change)
		}
	}
	return nil
}

func countVoidableLines(transactions []*Transaction, days DaySet) (lineCount int64) {
	for _, t := range transactions {
		if t.Type == pos.Sale && days.Contains(GetDay(t.Time)) {
			_, voidableCount, _ := SumLines(t.Lines...).SplitUnits()
			lineCount += voidableCount
		}
	}
	return lineCount
}

// CheckFlags checks that only the groups of affectedDays are flagged, and those of reversibleDays unverified.
func CheckFlags(v *Version, affectedDays, reversibleDays DaySet) error {
	for flag, days := range v.DaysByFlag {
		days &^= v.ExtendToGroups(affectedDays)
		if flag == "UNVERIFIED" {
			days &^= v.ExtendToGroups(reversibleDays)
		}
		if days != 0 && flag != "BEFORE_RECORDING" {
			return NewViolation("flag_without_fault", "days %v have %s, and only %v are affected", days, flag, affectedDays)
		}
	}
	return nil
}

// CheckCurrencies checks that no day with sales in a currency that the chain does not name is exact.
func CheckCurrencies(v *Version, currencyDays DaySet) error {
	for _, day := range currencyDays.ListDays() {
		if v.Days[day].Sales != (Amount{}) && v.IsExact(v.ExtendToGroups(NewDaySet(day, day))) {
			return NewViolation("exact_in_unnamed_currency", "day %d: %s", day, v.FormatCoverage())
		}
	}
	return nil
}
