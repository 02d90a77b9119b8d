package checker

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// sideNames has the like-for-like sides, and then the total ones. An odd index is an earlier side.
var sideNames = [4]string{"_current", "_previous", "_current_total", "_previous_total"}

// comparisonSuffixes has the end of the column names of each comparison.
var comparisonSuffixes = []string{"", "_2"}

func listComparisonColumns(comparisonCount int) []string {
	columns := []string{"sales_cents", "units", "refund_cents", "refund_units", "footfall"}
	for _, suffix := range comparisonSuffixes[:comparisonCount] {
		columns = append(columns, "sales_cents_change"+suffix, "refund_cents_change"+suffix)
		for _, side := range sideNames {
			columns = append(columns, "sales_cents"+side+suffix, "refund_cents"+side+suffix, "footfall"+side+suffix)
		}
	}
	return columns
}

// comparedDay is a store-day's row in the table under "Comparison" in docs/reference/queries.md.
type comparedDay struct {
	// endRank is the getSlotRank of the first slot that is not counted. Only a closed day counts slotWholeDays.
	endRank       int
	isLikeForLike bool
}

// getSlotRank orders slots by local time. The second occurrence of an hour follows the first; slotWholeDays is last.
func getSlotRank(slot int) int {
	return 2*cellKey{slot: slot}.getHour() + slot/slotRepeatedHours
}

func classifyDay(source *answer, store *catalogStore, state *storeState, day int) comparedDay {
	if day < int(store.Opened) {
		return comparedDay{endRank: math.MaxInt}
	}
	start, since := store.getTime(day, 0, 0), state.summary.GetRecordingSince()
	// checkGapListing has compared these with state. Only the answer has a conflict that no version has adopted.
	reasons := source.listReasons(store.ID, day)
	isLoss := func(reason string) bool { return reason != reasonSilence && reason != reasonClearedSilence }
	hasLoss := state.hasCaveat(wire.Caveat_UNALLOCATED_REPLAY, day) || slices.ContainsFunc(reasons, isLoss)
	isMinor := hasPostedLateBit(state.summary, (*wire.PostedLate).GetMinorDays, day)
	if since == 0 || since > start.Unix() && day != int(store.Opened) || hasLoss || state.isPostedLate(day) && !isMinor {
		return comparedDay{}
	}
	hasSales := state.sumView(day, viewPartition).SalesCents != 0
	result := comparedDay{math.MaxInt, len(reasons) == 0 && hasSales && !store.hasClosure(day)}
	releasedDay, releasedHour := store.getDayHour(state.getReleasedThrough())
	releasedHourCount := (releasedDay-day)*24 + releasedHour // Hours are cut by local time.
	// After its late window, which a downtime extends, a day without a reserve is withheld only for privacy, and has
	// closed.
	isReserveOfDay := func(reserved int64) bool {
		reservedDay, _ := store.getDayHour(time.Unix(reserved, 0))
		return reservedDay == day
	}
	isInLateWindow := state.getReleasedThrough().Before(store.getTime(day+1, 0, 0).Add(closeDelay)) ||
		containsDay([]*wire.DayRange{state.summary.GetOverdueDays()}, day) ||
		slices.ContainsFunc(state.summary.GetReservedHours(), isReserveOfDay)
	if releasedHourCount < 24 || state.isWithholding(day) && isInLateWindow {
		result.endRank = 2 * min(releasedHourCount, 24)
		for _, reserved := range state.summary.GetReservedHours() {
			if isReserveOfDay(reserved) {
				slot, _ := store.getSlot(time.Unix(reserved, 0))
				result.endRank = min(result.endRank, getSlotRank(slot))
			}
		}
	} else if state.isWithholding(day) && !hasSales {
		return comparedDay{} // The day has too few shoppers, and awaits posting.
	}
	return result
}

// computeSides returns the tables of sideNames, and whether any store-hour is compared like for like.
func computeSides(
	chain *catalog, source *answer, states map[*catalogStore]*storeState, offset int, getCells cellSource,
) (sides [4]table, isCompared bool) {
	for index := range sides {
		sides[index].rows = map[string]measures{}
	}
	for store, state := range states {
		for day := int(source.Query.From); day <= int(source.Query.To); day++ {
			current, previous := classifyDay(source, store, state, day), classifyDay(source, store, state, day-offset)
			endRank := min(current.endRank, previous.endRank)
			isLikeForLike := current.isLikeForLike && previous.isLikeForLike
			isCompared = isCompared || isLikeForLike && endRank > 0
			for index := range sides {
				for key, values := range getCells(state, day-index%2*offset) {
					isKept := getSlotRank(key.slot) < endRank && (isLikeForLike || index >= 2)
					if key.isWeekly() {
						isKept = comparesWeek(source, store, state, day, offset, index >= 2)
					}
					if isKept {
						key.day = day
						sides[index].addCell(chain, &source.Query, store, key, values)
					}
				}
			}
		}
	}
	return sides, isCompared
}

// decodeColumns returns the rows and the total by column name. A float64 holds every sum of the workload exactly.
func (a *answer) decodeColumns() (rows []map[string]any, total map[string]any, err error) {
	err = errors.Join(json.Unmarshal(a.Rows, &rows), json.Unmarshal(a.Total, &total))
	return rows, total, err
}

// checkComparisons compares the sides of each comparison with the model. A side that sums no amount may be null.
func checkComparisons(report *Report, chain *catalog, source *answer, states map[*catalogStore]*storeState) error {
	offsets := source.Query.listOffsets()
	if len(offsets) == 0 {
		return nil
	}
	rows, total, err := source.decodeColumns()
	if err != nil {
		return err
	}
	for position, offset := range offsets {
		suffix := comparisonSuffixes[position]
		sides, isCompared := computeSides(chain, source, states, offset, (*storeState).getCells)
		if sides[1].total.SalesCents != 0 {
			report.addEvents("comparisons_with_sales", 1)
		}
		if !isCompared && total["sales_cents_current"+suffix] != nil {
			return fmt.Errorf("nothing is compared like for like with offset %d, but total is %s", offset, source.Total)
		}
		for index, expected := range sides {
			if err := compareSide(&source.Query, chain, rows, total, sideNames[index]+suffix, expected); err != nil {
				return fmt.Errorf("side %s%s: %w", sideNames[index], suffix, err)
			}
		}
		for _, row := range append(rows, total) {
			if err := checkChange(&source.Query, row, suffix); err != nil {
				return err
			}
		}
	}
	return nil
}

func compareSide(
	q *query, chain *catalog, rows []map[string]any, total map[string]any, suffix string, expected table,
) error {
	decodeSide := func(row map[string]any) measures {
		sales, _ := row["sales_cents"+suffix].(float64)
		refunds, _ := row["refund_cents"+suffix].(float64)
		footfall, _ := row["footfall"+suffix].(float64)
		return measures{SalesCents: int64(sales), RefundCents: int64(refunds), Footfall: int64(footfall)}
	}
	selectMeasures := func(all measures) measures {
		return measures{SalesCents: all.SalesCents, RefundCents: all.RefundCents, Footfall: max(0, all.Footfall)}
	}
	actual := table{rows: map[string]measures{}, total: decodeSide(total)}
	for _, row := range rows {
		actual.rows[q.getRowKey(row)] = decodeSide(row)
	}
	expected.finishRows(chain, q)
	for key, row := range expected.rows {
		expected.rows[key] = selectMeasures(row)
	}
	return compareTables(actual, table{rows: expected.rows, total: selectMeasures(expected.total)})
}

// checkChange requires the difference of the sides. A category's change may also be null, and so may a change of
// refunds without refund_basis.
func checkChange(q *query, row map[string]any, suffix string) error {
	mayBeCategory := q.hasDimension("category") || q.Filter.hasProducts()
	for measure, mayBeNull := range map[string]bool{
		"sales_cents": mayBeCategory, "refund_cents": mayBeCategory || q.RefundBasis == "",
	} {
		current, hasCurrent := row[measure+"_current"+suffix].(float64)
		previous, hasPrevious := row[measure+"_previous"+suffix].(float64)
		change, hasChange := row[measure+"_change"+suffix].(float64)
		hasSides := hasCurrent && hasPrevious
		if hasChange && (!hasSides || change != current-previous) || !hasChange && hasSides && !mayBeNull {
			return fmt.Errorf("%s_change%s is not the difference of the sides in %v", measure, suffix, row)
		}
	}
	return nil
}
