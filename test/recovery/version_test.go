package recovery

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// flagCaveats names the caveats that make a day's totals inexact. Names compile in the release that writes fixtures.
var flagCaveats = []string{"UNVERIFIED", "LOST_RETURNS", "UNLINKED_RETURNS"}

// releasedDay holds the sums of one day's cells.
type releasedDay struct {
	sales, refunds, refundsPaid amount
	salesByCategory             [3]amount // In the order of categories. It includes the daily breakdown.
	// breakdownSales and breakdownRefunds sum both breakdown views.
	breakdownSales, breakdownRefunds amount
}

// version is what an analyst can know from one central state.
type version struct {
	summary *wire.Summary
	cells   []cell.Cell
	days    [maxDay + 1]releasedDay
	// groups partitions the days. Days between which amounts are posted late are in one group.
	groups []daySet
	// flaggedDays have a gap or a caveat of flagCaveats, or precede the recording. finalDays have ended and withhold
	// nothing.
	flaggedDays, finalDays daySet
	daysByFlag             map[string]daySet
}

func getSales(values cell.Values) amount {
	return amount{values[cell.SalesCents], values[cell.Units], values[cell.Footfall]}
}

func getUnixDay(seconds int64) int { return toOffset(cell.GetDay(time.Unix(seconds, 0).UTC())) }

func toDaySet(days crdt.WireRange) daySet {
	return newDaySet(toOffset(days.GetFirst()), toOffset(days.GetLast()))
}

func readVersion(state crdt.State) *version {
	summary := state.Summary
	v := &version{summary: summary, cells: state.ListCells(), daysByFlag: map[string]daySet{}}
	for _, c := range v.cells {
		v.days[toOffset(c.Day)].addCell(c)
	}
	for _, gap := range summary.GetGaps() {
		// Silence is a heuristic, which the irregular uploads often trigger. No property may depend on it.
		if gap.Reason != wire.Gap_NO_TRANSACTIONS && gap.Reason != wire.Gap_CLEARED_SILENCE {
			v.daysByFlag[gap.Reason.String()] |= toDaySet(gap)
		}
	}
	for _, caveat := range summary.GetCaveats() {
		if slices.Contains(flagCaveats, caveat.Kind.String()) {
			v.daysByFlag[caveat.Kind.String()] |= toDaySet(caveat)
		}
	}
	v.finalDays = newDaySet(0, getUnixDay(summary.GetReleasedThrough())-1)
	if since := summary.GetRecordingSince(); since == 0 {
		v.daysByFlag["BEFORE_RECORDING"] = v.finalDays
	} else if getUnixDay(since) > 0 {
		v.daysByFlag["BEFORE_RECORDING"] = newDaySet(0, getUnixDay(since)-1)
	}
	for _, days := range v.daysByFlag {
		v.flaggedDays |= days
	}
	for _, days := range summary.GetWithholding() {
		v.finalDays &^= toDaySet(days)
	}
	for _, day := range summary.GetPostedLate().GetAwaitingDays() {
		v.finalDays &^= newDaySet(toOffset(day), toOffset(day))
	}
	v.groups = listGroups(summary.GetPostedLate(), getUnixDay(summary.GetReleasedThrough())+2)
	return v
}

func (d *releasedDay) addCell(c cell.Cell) {
	sales, refunds := getSales(c.Values), amount{cents: c.Values[cell.RefundCents], units: c.Values[cell.RefundUnits]}
	switch c.View {
	case cell.ViewPartition:
		d.sales, d.refunds = d.sales.add(sales), d.refunds.add(refunds)
	case cell.ViewRefundsPaid:
		d.refundsPaid = d.refundsPaid.add(refunds)
	default:
		d.breakdownSales, d.breakdownRefunds = d.breakdownSales.add(sales), d.breakdownRefunds.add(refunds)
	}
	if index := slices.Index(categories, getCatalog().Products[c.Product].ID); index >= 0 {
		d.salesByCategory[index] = d.salesByCategory[index].add(amount{cents: sales.cents, units: sales.units})
	}
}

// listGroups partitions the days 0 to lastDay. The marked days of a run of crossed day ends are one group.
func listGroups(posted *wire.PostedLate, lastDay int) (groups []daySet) {
	isSet := func(bitmap []byte, day int) bool {
		index := day - toOffset(posted.GetFirstDay())
		return index >= 0 && index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 != 0
	}
	var joined daySet
	for day := 0; day <= lastDay; day++ {
		if isSet(posted.GetDays(), day) {
			joined |= newDaySet(day, day)
		} else {
			groups = append(groups, newDaySet(day, day))
		}
		if joined != 0 && (day == lastDay || !isSet(posted.GetCrossedDayEnds(), day)) {
			groups, joined = append(groups, joined), 0
		}
	}
	return groups
}

// extendToGroups returns days with the rest of their groups.
func (v *version) extendToGroups(days daySet) daySet {
	for _, group := range v.groups {
		if group&days != 0 {
			days |= group
		}
	}
	return days
}

func (v *version) sumDays(days daySet) (sum releasedDay) {
	for _, day := range days.listDays() {
		released := &v.days[day]
		sum.sales, sum.refunds = sum.sales.add(released.sales), sum.refunds.add(released.refunds)
		sum.refundsPaid = sum.refundsPaid.add(released.refundsPaid)
		for index, sales := range released.salesByCategory {
			sum.salesByCategory[index] = sum.salesByCategory[index].add(sales)
		}
	}
	return sum
}

func (v *version) findSales(key cell.Key) amount {
	if index, found := slices.BinarySearchFunc(v.cells, cell.Cell{Key: key}, cell.Compare); found {
		return getSales(v.cells[index].Values)
	}
	return amount{}
}

func (v *version) formatCoverage() string {
	isSingleDay := func(group daySet) bool { return group&(group-1) == 0 }
	endedDays := newDaySet(0, getUnixDay(v.summary.GetReleasedThrough())-1)
	return fmt.Sprintf("flags %v, withheld %v, posted %v", strings.TrimPrefix(fmt.Sprint(v.daysByFlag), "map"),
		endedDays&^v.finalDays, slices.DeleteFunc(slices.Clone(v.groups), isSingleDay))
}

// formatChanges describes how the coverage and the daily totals differ from previous. It returns "" if they do not.
func (v *version) formatChanges(previous *version) (text string) {
	if v.formatCoverage() != previous.formatCoverage() {
		text = v.formatCoverage()
	}
	for day, current := range v.days {
		before := previous.days[day]
		for index, change := range []amount{current.sales.subtract(before.sales),
			current.refunds.subtract(before.refunds), current.refundsPaid.subtract(before.refundsPaid)} {
			if change != (amount{}) {
				text += fmt.Sprintf("\n          day %d %s += %v", day, []string{"sales", "refunds", "paid"}[index], change)
			}
		}
	}
	return text
}
