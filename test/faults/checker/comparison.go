package checker

import (
	"encoding/json"
	"errors"
	"fmt"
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

// comparedDay is a store-day's row in the table under "Comparison" in docs/queries.md.
type comparedDay struct {
	// slotCount is the number of slots, from hour 0, that are counted. Only a closed day counts slotWholeDays.
	slotCount     int
	isLikeForLike bool
}

func classifyDay(source *answer, store *catalogStore, state *storeState, day int) comparedDay {
	if day < int(store.Opened) {
		return comparedDay{slotCount: slotWholeDays + 1}
	}
	start, since := store.getTime(day, 0, 0), state.summary.GetRecordingSince()
	// checkGapListing has compared these with state. Only the answer has a conflict that no version has adopted.
	reasons := source.listReasons(store.ID, day)
	hasLoss := slices.ContainsFunc(reasons, func(reason string) bool {
		return reason != reasonSilence && reason != reasonClearedSilence
	})
	isMinor := hasPostedLateBit(state.summary, (*wire.PostedLate).GetMinorDays, day)
	if since == 0 || since > start.Unix() && day != int(store.Opened) || hasLoss || state.isPostedLate(day) && !isMinor {
		return comparedDay{}
	}
	result := comparedDay{slotWholeDays + 1, len(reasons) == 0 && state.sumView(day, viewPartition).SalesCents != 0}
	releasedHourCount := int(state.getReleasedThrough().Sub(start) / time.Hour)
	// After its late window, which a downtime extends, a day is withheld only for privacy, and has closed.
	isInLateWindow := releasedHourCount < 24+int(closeDelay/time.Hour) ||
		containsDay([]*wire.DayRange{state.summary.GetOverdueDays()}, day)
	if releasedHourCount < 24 || state.isWithholding(day) && isInLateWindow {
		result.slotCount = min(releasedHourCount, 24)
		for _, reserved := range state.summary.GetReservedHours() {
			if reservedDay, hour := store.getDayHour(time.Unix(reserved, 0)); reservedDay == day {
				result.slotCount = min(result.slotCount, hour)
			}
		}
	} else if state.isWithholding(day) && state.sumView(day, viewPartition).SalesCents == 0 {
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
			slotCount := min(current.slotCount, previous.slotCount)
			isLikeForLike := current.isLikeForLike && previous.isLikeForLike
			isCompared = isCompared || isLikeForLike && slotCount > 0
			for index := range sides {
				for key, values := range getCells(state, day-index%2*offset) {
					if key.slot < slotCount && (isLikeForLike || index >= 2) {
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
