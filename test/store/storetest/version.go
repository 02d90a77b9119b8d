package storetest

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
	Sales, Refunds, RefundsPaid Amount
	salesByCategory             [3]Amount // In the order of categories. It includes the daily breakdown.
	// breakdownSales and breakdownRefunds sum both breakdown views.
	breakdownSales, breakdownRefunds Amount
}

// Version is what an analyst can know from one central state.
type Version struct {
	Summary *wire.Summary
	Cells   []cell.Cell
	Days    [MaxDay + 1]releasedDay
	// Groups partitions the days. Days between which amounts are posted late are in one group.
	Groups []DaySet
	// FlaggedDays have a gap or a caveat of flagCaveats, or precede the recording. FinalDays have ended and withhold
	// nothing.
	FlaggedDays, FinalDays DaySet
	DaysByFlag             map[string]DaySet
}

func getSales(values cell.Values) Amount {
	return Amount{values[cell.SalesCents], values[cell.Units], values[cell.Footfall]}
}

func GetUnixDay(seconds int64) int { return ToOffset(cell.GetDay(time.Unix(seconds, 0).UTC())) }

func ToDaySet(days crdt.WireRange) DaySet {
	return NewDaySet(ToOffset(days.GetFirst()), ToOffset(days.GetLast()))
}

func ReadVersion(state crdt.State) *Version {
	summary := state.Summary
	v := &Version{Summary: summary, Cells: state.ListCells(), DaysByFlag: map[string]DaySet{}}
	for _, c := range v.Cells {
		v.Days[ToOffset(c.Day)].addCell(c)
	}
	for _, gap := range summary.GetGaps() {
		// Silence is a heuristic, which the irregular uploads often trigger. No property may depend on it.
		if gap.Reason != wire.Gap_NO_TRANSACTIONS && gap.Reason != wire.Gap_CLEARED_SILENCE {
			v.DaysByFlag[gap.Reason.String()] |= ToDaySet(gap)
		}
	}
	for _, caveat := range summary.GetCaveats() {
		if slices.Contains(flagCaveats, caveat.Kind.String()) {
			v.DaysByFlag[caveat.Kind.String()] |= ToDaySet(caveat)
		}
	}
	v.FinalDays = NewDaySet(0, GetUnixDay(summary.GetReleasedThrough())-1)
	if since := summary.GetRecordingSince(); since == 0 {
		v.DaysByFlag["BEFORE_RECORDING"] = v.FinalDays
	} else if GetUnixDay(since) > 0 {
		v.DaysByFlag["BEFORE_RECORDING"] = NewDaySet(0, GetUnixDay(since)-1)
	}
	for _, days := range v.DaysByFlag {
		v.FlaggedDays |= days
	}
	for _, days := range summary.GetWithholding() {
		v.FinalDays &^= ToDaySet(days)
	}
	for _, day := range summary.GetPostedLate().GetAwaitingDays() {
		v.FinalDays &^= NewDaySet(ToOffset(day), ToOffset(day))
	}
	v.Groups = listGroups(summary.GetPostedLate(), GetUnixDay(summary.GetReleasedThrough())+2)
	return v
}

func (d *releasedDay) addCell(c cell.Cell) {
	sales, refunds := getSales(c.Values), Amount{Cents: c.Values[cell.RefundCents], Units: c.Values[cell.RefundUnits]}
	switch c.View {
	case cell.ViewPartition:
		d.Sales, d.Refunds = d.Sales.add(sales), d.Refunds.add(refunds)
	case cell.ViewRefundsPaid:
		d.RefundsPaid = d.RefundsPaid.add(refunds)
	default:
		d.breakdownSales, d.breakdownRefunds = d.breakdownSales.add(sales), d.breakdownRefunds.add(refunds)
	}
	if index := slices.Index(Categories, GetCatalog().Products[c.Product].ID); index >= 0 {
		d.salesByCategory[index] = d.salesByCategory[index].add(Amount{Cents: sales.Cents, Units: sales.Units})
	}
}

// listGroups partitions the days 0 to lastDay. The marked days of a run of crossed day ends are one group.
func listGroups(posted *wire.PostedLate, lastDay int) (groups []DaySet) {
	isSet := func(bitmap []byte, day int) bool {
		index := day - ToOffset(posted.GetFirstDay())
		return index >= 0 && index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 != 0
	}
	var joined DaySet
	for day := 0; day <= lastDay; day++ {
		if isSet(posted.GetDays(), day) {
			joined |= NewDaySet(day, day)
		} else {
			groups = append(groups, NewDaySet(day, day))
		}
		if joined != 0 && (day == lastDay || !isSet(posted.GetCrossedDayEnds(), day)) {
			groups, joined = append(groups, joined), 0
		}
	}
	return groups
}

// ExtendToGroups returns days with the rest of their groups.
func (v *Version) ExtendToGroups(days DaySet) DaySet {
	for _, group := range v.Groups {
		if group&days != 0 {
			days |= group
		}
	}
	return days
}

func (v *Version) SumDays(days DaySet) (sum releasedDay) {
	for _, day := range days.ListDays() {
		released := &v.Days[day]
		sum.Sales, sum.Refunds = sum.Sales.add(released.Sales), sum.Refunds.add(released.Refunds)
		sum.RefundsPaid = sum.RefundsPaid.add(released.RefundsPaid)
		for index, sales := range released.salesByCategory {
			sum.salesByCategory[index] = sum.salesByCategory[index].add(sales)
		}
	}
	return sum
}

func (v *Version) findSales(key cell.Key) Amount {
	if index, found := slices.BinarySearchFunc(v.Cells, cell.Cell{Key: key}, cell.Compare); found {
		return getSales(v.Cells[index].Values)
	}
	return Amount{}
}

func (v *Version) FormatCoverage() string {
	isSingleDay := func(group DaySet) bool { return group&(group-1) == 0 }
	endedDays := NewDaySet(0, GetUnixDay(v.Summary.GetReleasedThrough())-1)
	return fmt.Sprintf("flags %v, withheld %v, posted %v", strings.TrimPrefix(fmt.Sprint(v.DaysByFlag), "map"),
		endedDays&^v.FinalDays, slices.DeleteFunc(slices.Clone(v.Groups), isSingleDay))
}

// FormatChanges describes how the coverage and the daily totals differ from previous. It returns "" if they do not.
func (v *Version) FormatChanges(previous *Version) (text string) {
	if v.FormatCoverage() != previous.FormatCoverage() {
		text = v.FormatCoverage()
	}
	for day, current := range v.Days {
		before := previous.Days[day]
		for index, change := range []Amount{current.Sales.Subtract(before.Sales),
			current.Refunds.Subtract(before.Refunds), current.RefundsPaid.Subtract(before.RefundsPaid)} {
			if change != (Amount{}) {
				text += fmt.Sprintf("\n          day %d %s += %v", day, []string{"sales", "refunds", "paid"}[index], change)
			}
		}
	}
	return text
}
