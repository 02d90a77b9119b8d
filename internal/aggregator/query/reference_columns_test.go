package query

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

type keyFilter func(cell.Key) bool

// storeDays holds a store's cells by the day on which they are booked.
type storeDays map[cell.Day][]cell.Cell

func (days storeDays) hasSales(day cell.Day) bool {
	return slices.ContainsFunc(days[day], func(c cell.Cell) bool { return c.View == cell.ViewPartition })
}

// isRecorded reports whether day is after the store's first, part day.
func (days storeDays) isRecorded(store *chain.Store, summary *wire.Summary, day cell.Day) bool {
	start, end := store.Calendar.GetDayBounds(day)
	isOpeningDay := store.Opened != nil && *store.Opened == day
	if since := summary.GetRecordingSince(); since != 0 {
		return since <= start.Unix() || isOpeningDay && since <= end.Unix()
	}
	for earlier := range days {
		if days.hasSales(earlier) && (earlier < day || earlier == day && isOpeningDay) {
			return true
		}
	}
	return false
}

// hasGap reports whether day is in a gap of silence or, if isSilence is false, in one of another reason.
func hasGap(summary *wire.Summary, day cell.Day, isSilence bool) bool {
	return slices.ContainsFunc(summary.GetGaps(), func(gap *wire.Gap) bool {
		return cell.Day(gap.First) <= day && day <= cell.Day(gap.Last) && gap.Reason.IsSilence() == isSilence
	})
}

func listMarkedDays(firstDay int32, bitmap []byte) (days []cell.Day) {
	for bit := range 8 * len(bitmap) {
		if bitmap[bit/8]&(1<<(bit%8)) != 0 {
			days = append(days, cell.Day(int(firstDay)+bit))
		}
	}
	return days
}

// describeDay returns which cells of a store-day are known, and whether it may still gain sales.
func (r *reference) describeDay(store *chain.Store, days storeDays, day cell.Day) (isKnown keyFilter, isOpen bool) {
	summary := r.cluster.stores[store.Code].summary
	posted := summary.GetPostedLate()
	isPostedLate := slices.Contains(listMarkedDays(posted.GetFirstDay(), posted.GetDays()), day) &&
		!slices.Contains(listMarkedDays(posted.GetFirstDay(), posted.GetMinorDays()), day)
	if !store.IsTradingDay(day) || hasGap(summary, day, false) || isPostedLate || !days.isRecorded(store, summary, day) {
		return func(cell.Key) bool { return !store.IsTradingDay(day) }, false
	}
	isWithheld := slices.ContainsFunc(summary.Withholding, func(withheld *wire.DayRange) bool {
		return cell.Day(withheld.First) <= day && day <= cell.Day(withheld.Last)
	})
	released := time.Unix(summary.ReleasedThrough, 0)
	start, end := store.Calendar.GetDayBounds(day)
	if !released.Before(end) && (!isWithheld || released.Sub(end) >= 7*time.Hour) {
		return func(cell.Key) bool { return true }, isWithheld
	}
	for _, reserved := range summary.ReservedHours {
		if start.Unix() <= reserved && reserved < min(end.Unix(), released.Unix()) {
			released = time.Unix(reserved, 0)
		}
	}
	hours := slices.DeleteFunc(store.Calendar.ListHours(day), func(hour chain.Hour) bool {
		return hour.End.After(released)
	})
	return func(key cell.Key) bool {
		return slices.ContainsFunc(hours, func(hour chain.Hour) bool { return hour.Slot == key.Slot })
	}, true
}

func (r *reference) compareDay(store *chain.Store, days storeDays, day cell.Day, offset int, suffix string) {
	previous := day - cell.Day(offset)
	if offset == 0 || len(days[day])+len(days[previous]) == 0 {
		return
	}
	isKnownNow, isOpenNow := r.describeDay(store, days, day)
	isKnownBefore, isOpenBefore := r.describeDay(store, days, previous)
	isKnown := func(key cell.Key) bool { return isKnownNow(key) && isKnownBefore(key) }
	hours := slices.DeleteFunc(store.Calendar.ListHours(day), func(hour chain.Hour) bool {
		return !isKnown(cell.Key{Slot: hour.Slot})
	})
	if len(hours) == 0 {
		return
	}
	summary, suffixes := r.cluster.stores[store.Code].summary, []string{"_total" + suffix}
	isLikeForLike := func(day cell.Day) bool {
		return store.IsTradingDay(day) && days.hasSales(day) && !hasGap(summary, day, true)
	}
	if isLikeForLike(day) && isLikeForLike(previous) {
		suffixes = append(suffixes, suffix)
	}
	for _, suffix := range suffixes {
		for side, source := range map[string]cell.Day{"_current" + suffix: day, "_previous" + suffix: previous} {
			r.addCells(store, day, days[source], side, isKnown)
			if days.hasSales(source) {
				r.countStoreDay(store, day, hours, side)
			}
		}
		if days.hasSales(day) || days.hasSales(previous) {
			r.countHours(store, day, hours, [2]string{suffix, "known"})
			if isOpenNow || isOpenBefore {
				r.countHours(store, day, hours, [2]string{suffix, "open"})
			}
		}
	}
}

// countHours adds those of hours that are inside the filter to one count of their rows, and of the total.
func (r *reference) countHours(store *chain.Store, day cell.Day, hours []chain.Hour, key [2]string) {
	for _, hour := range hours {
		if isInFilter(r.query.Filter.HourOfDay, hour.Slot.HourOfDay()) {
			r.getHourCounts(placement{store: store, day: day, slot: hour.Slot})[key]++
			r.total.hourCounts[key]++
		}
	}
}

// countStoreDay counts a store-day with sales on side: once, or in an hourly query once for each of hours.
func (r *reference) countStoreDay(store *chain.Store, day cell.Day, hours []chain.Hour, side string) {
	if !r.isHourly() {
		hours = hours[:1]
	}
	r.countHours(store, day, hours, [2]string{side, "store_days"})
}

type referenceColumn struct {
	measure, statistic string
	// sides holds the side that the statistic sums, or the two that it compares.
	sides []string
	bound int
}

var columnPattern = regexp.MustCompile(
	`^(.*?)(_share_bp|_(?:current|previous)(?:_total)?|(_total)?_change(?:_bp)?)?(_low|_high)?(_2)?$`)

func (r *reference) hasProductFilter() bool {
	return r.query.Filter.Category != nil || r.query.Filter.Department != nil
}

func (r *reference) isSingleCategory() bool {
	return r.query.Filter.Category != nil && len(r.categories) == 1
}

// getFootfallSource returns the stored measure that is the footfall of a row, or "" if it has none.
func (r *reference) getFootfallSource(labels []string) string {
	categoryIndex := slices.Index(r.query.GroupBy, "category")
	switch {
	case !r.hasProductFilter() && (labels == nil || !r.isGrouped("category", "department")):
		return "footfall"
	case labels != nil && categoryIndex >= 0 && labels[categoryIndex] == nullLabel:
	case r.isSingleCategory() || labels != nil && categoryIndex >= 0:
		return "baskets"
	}
	return ""
}

func (r *reference) parseColumns(columns []model.MeasureColumn) {
	r.columns, r.sides, r.measures = map[string]referenceColumn{}, []string{""}, []string{"sales_cents"}
	footfall := r.getFootfallSource(make([]string, len(r.query.GroupBy)))
	inputs := map[string]string{
		"net_cents": "refund_cents", "return_rate_bp": "refund_cents", "footfall": footfall, "average_basket_cents": footfall,
		"own_cell_rate_bp": "own_cell_count",
	}
	if r.query.Columns == nil && !slices.Contains(r.query.Measures, "own_cell_count") &&
		!r.isGrouped("category") && len(r.query.Filter.Category) != 1 {
		inputs["own_cell_count"] = ""
	}
	for _, column := range columns {
		parts := columnPattern.FindStringSubmatch(column.Name)
		c := referenceColumn{
			parts[1], parts[2], []string{parts[2] + parts[5]}, map[string]int{"_low": 1, "_high": 2}[parts[4]],
		}
		if strings.Contains(c.statistic, "_change") {
			c.sides = []string{"_current" + parts[3] + parts[5], "_previous" + parts[3] + parts[5]}
		} else if c.statistic == "_share_bp" {
			c.sides = []string{""}
		}
		input, isDerived := inputs[c.measure]
		if !isDerived {
			input = c.measure
		}
		r.columns[column.Name], r.sides, r.measures = c, append(r.sides, c.sides...), append(r.measures, input)
		r.hasBounds = r.hasBounds || c.bound != 0
		isChange := len(c.sides) > 1 && (r.query.Filter.Category != nil || r.isGrouped("category"))
		if (isChange || c.statistic == "_share_bp" && r.query.Filter.Category != nil) && !describesFolding(c.measure) {
			r.measures = append(r.measures, "own_cell_count")
		}
	}
	r.sides = slices.Compact(slices.Sorted(slices.Values(r.sides)))
	r.measures = slices.Compact(slices.Sorted(slices.Values(r.measures)))
}

func describesFolding(measure string) bool {
	return measure == "folded_sales_cents" || strings.HasPrefix(measure, "own_cell_")
}

// isOneCategory reports whether a row, or the total, is about a single category.
func (r *reference) isOneCategory(row *referenceRow) bool {
	if index := slices.Index(r.query.GroupBy, "category"); index >= 0 && row != r.total {
		return row.labels[index] != nullLabel
	}
	return r.isSingleCategory()
}

// isMostlyFolded reports whether a side of a category's row may have folded sales, and has under 80% own cells.
func (r *reference) isMostlyFolded(row *referenceRow, side string) bool {
	ownCount, dayCount := row.own[[2]string{side, "own_cell_count"}], row.hourCounts[[2]string{side, "store_days"}]
	return r.isOneCategory(row) && row.hidden[[2]string{side, "sales_cents"}] != 0 && 5*ownCount < 4*dayCount
}

func (r *reference) hasAmounts(sums referenceSums, side string) bool {
	return slices.ContainsFunc(r.measures, func(measure string) bool {
		return measure != "own_cell_count" && sums[[2]string{side, measure}] != 0
	})
}

func (r *reference) isListed(row *referenceRow) bool {
	listsFoldedRows := r.query.Bounds || r.hasBounds && r.query.Columns != nil
	countsCells := slices.Contains(r.measures, "own_cell_count")
	return listsFoldedRows && r.hasAmounts(row.hidden, "") || slices.ContainsFunc(r.sides, func(side string) bool {
		return r.hasAmounts(row.own, side) || countsCells && row.own[[2]string{side, "own_cell_count"}] != 0
	})
}

func (r *reference) sumMeasure(row *referenceRow, side, measure string) estimate {
	sum := func(measure string) estimate { return r.sumMeasure(row, side, measure) }
	switch measure {
	case "net_cents":
		return sum("sales_cents").subtract(sum("refund_cents"))
	case "average_basket_cents":
		return sum("sales_cents").divide(sum("footfall"), 1e4)
	case "return_rate_bp":
		return sum("refund_cents").divide(sum("sales_cents"), 1e8)
	case "footfall":
		measure = r.getFootfallSource(row.labels)
	}
	own, hidden := float64(row.own[[2]string{side, measure}]), float64(row.hidden[[2]string{side, measure}])
	switch {
	case measure == "" || measure == "own_cell_count" && !slices.Contains(r.measures, measure):
		return unknown
	case measure == "baskets" && row.hidden[[2]string{side, "sales_cents"}] != 0:
		return estimate{own, own, math.NaN()}
	case describesFolding(measure):
		hidden = 0
	}
	return estimate{own, min(own, own+hidden), max(own, own+hidden)}
}

func (r *reference) evaluateSide(row *referenceRow, side, measure string) estimate {
	if measure == "own_cell_rate_bp" {
		if dayCount := float64(row.hourCounts[[2]string{side, "store_days"}]); r.isOneCategory(row) {
			return r.sumMeasure(row, side, "own_cell_count").divide(estimate{dayCount, dayCount, dayCount}, 1e8)
		}
		return unknown
	}
	result := r.sumMeasure(row, side, measure)
	if r.hasAmounts(row.own, side) || side == "" && (row == r.total || describesFolding(measure)) {
		return result
	}
	totalSuffix := "_total"
	if strings.HasSuffix(side, "_2") {
		totalSuffix += "_2"
	}
	suffix := strings.TrimPrefix(strings.TrimPrefix(side, "_current"), "_previous")
	switch {
	case side != "" && row.hourCounts[[2]string{suffix, "known"}] == 0:
		return unknown
	case strings.HasPrefix(side, "_previous_total") && !r.hasAmounts(r.total.own, side) &&
		!r.hasAmounts(r.total.hidden, side) && r.total.hourCounts[[2]string{suffix[len("_total"):], "known"}] == 0:
		return unknown
	case describesFolding(measure):
	case r.hasAmounts(row.hidden, side):
		result[0] = math.NaN()
	case row.hourCounts[[2]string{totalSuffix, "known"}] == 0 || row.hourCounts[[2]string{totalSuffix, "open"}] > 0:
		return unknown
	}
	return result
}

func (r *reference) evaluateColumn(row *referenceRow, name string) int64 {
	c := r.columns[name]
	if c.measure == "compared_count" {
		return row.hourCounts[[2]string{c.sides[0], "known"}]
	}
	result := r.evaluateSide(row, c.sides[0], c.measure)
	switch {
	case c.statistic == "_share_bp":
		result = result.divide(r.evaluateSide(r.total, "", c.measure), 10000)
	case strings.HasSuffix(c.statistic, "_change"):
		result = result.subtract(r.evaluateSide(row, c.sides[1], c.measure))
	case strings.HasSuffix(c.statistic, "_change_bp"):
		result = result.divide(r.evaluateSide(row, c.sides[1], c.measure), 10000).subtract(estimate{10000, 10000, 10000})
	}
	isFoldedChange := len(c.sides) > 1 && (r.isMostlyFolded(row, c.sides[0]) || r.isMostlyFolded(row, c.sides[1]))
	isFoldedShare := c.statistic == "_share_bp" && r.isSingleCategory() &&
		(r.isMostlyFolded(row, "") || r.isMostlyFolded(r.total, ""))
	if (isFoldedChange || isFoldedShare) && !describesFolding(c.measure) {
		result[0] = math.NaN()
	}
	isRatio := c.measure == "average_basket_cents" || strings.HasSuffix(c.measure, "_rate_bp")
	if isRatio && !strings.HasSuffix(c.statistic, "_bp") {
		result[c.bound] = math.Round(result[c.bound] / 1e4) // So far, a ratio has had four more digits.
	}
	if value := result[c.bound]; math.Abs(value) < 1<<61 {
		return int64(value)
	}
	return model.Null
}

func (r *reference) getUnallocated(name string) int64 {
	c := r.columns[name]
	sums := []string{"sales_cents", "units", "refund_cents", "refund_units", "folded_sales_cents", "net_cents"}
	if !slices.Contains(sums, c.measure) || c.bound != 0 || len(c.sides) > 1 || c.statistic == "_share_bp" ||
		math.IsNaN(r.evaluateSide(r.total, c.sides[0], c.measure)[1]) {
		return model.Null
	}
	if c.measure == "net_cents" {
		return r.unallocated[[2]string{c.sides[0], "sales_cents"}] - r.unallocated[[2]string{c.sides[0], "refund_cents"}]
	}
	return r.unallocated[[2]string{c.sides[0], c.measure}]
}
