package checker

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

func listBoundColumns(comparisonCount int) (columns []string) {
	for _, bound := range []string{"_low", "_high"} {
		columns = append(columns, "sales_cents"+bound, "units"+bound)
		for _, suffix := range comparisonSuffixes[:comparisonCount] {
			for _, statistic := range []string{"_current", "_previous", "_change"} {
				columns = append(columns, "sales_cents"+statistic+bound+suffix)
			}
		}
	}
	return columns
}

// setRawDays takes the unchanged days from previous. listLines returns false if a day's lines are unknown.
func (s *storeState) setRawDays(previous *storeState, listLines func(day int) (lineSet, bool)) {
	s.rawDays = map[int]dayCells{}
	for day, cells := range s.days {
		if known := previous.rawDays[day]; known != nil && hasSameCells(cells, previous.days[day]) {
			s.rawDays[day] = known
			continue
		}
		lines, isKnown := listLines(day)
		if !isKnown {
			continue
		}
		s.rawDays[day] = dayCells{}
		// A sale that is posted late counts in its own hour of the day that books it.
		for _, group := range lines {
			key := cellKey{day, viewPartition, group.hour, group.category}
			values := s.rawDays[day][key]
			values.add(measures{SalesCents: group.totals.SalesCents, Units: group.totals.Units})
			s.rawDays[day][key] = values
		}
	}
}

// hasSameCells compares by identity, since versions share their unchanged days.
func hasSameCells(a, b dayCells) bool {
	return reflect.ValueOf(a).Pointer() == reflect.ValueOf(b).Pointer()
}

// listBookedLines returns the lines that the tracked version has released on day.
func (t *releaseTracker) listBookedLines(day int) (lines lineSet, isKnown bool) {
	for key := range t.state.days[day] {
		if key.view == viewPartition {
			lines = append(lines, t.contents[key]...)
		}
	}
	return lines, true
}

// matchWholeDays sets the rawDays of an unreliable store. The amounts are random, so a day that has the total of the
// sales that its tills had sent holds exactly those.
func (m *storeModel) matchWholeDays() {
	previous := m.states[0]
	for _, version := range slices.Sorted(maps.Keys(m.states))[1:] {
		state := m.states[version]
		state.setRawDays(previous, func(day int) (lineSet, bool) {
			sent := m.groupsByDay[day].selectGroups(func(group *lineGroup) bool {
				return group.batch.SentAt.Before(state.firstSeenAt)
			})
			return sent, sent.sumTotals().SalesCents == state.sumView(day, viewPartition).SalesCents
		})
		previous = state
	}
}

// checkRawBounds requires that the bounds contain the figures of the raw lines that the answer's versions have
// released. It skips an answer that reads a day whose lines are unknown.
func checkRawBounds(report *Report, chain *catalog, source *answer, states map[*catalogStore]*storeState) error {
	q := &source.Query
	if !slices.Contains(q.Columns, "sales_cents_high") || !hasRawDays(q, states) {
		return nil
	}
	rows, total, err := source.decodeColumns()
	if err != nil {
		return err
	}
	raw := computeTable(chain, q, states, (*storeState).getRawCells)
	var sides [][4]table
	for _, offset := range q.listOffsets() {
		next, _ := computeSides(chain, source, states, offset, (*storeState).getRawCells)
		sides = append(sides, next)
	}
	checkRow := func(row map[string]any, getRow func(table) measures) error {
		err := cmp.Or(
			requireBetween(row, "sales_cents", "", getRow(raw).SalesCents), requireBetween(row, "units", "", getRow(raw).Units))
		for position, tables := range sides {
			suffix, current, previous := comparisonSuffixes[position], getRow(tables[0]), getRow(tables[1])
			err = cmp.Or(err, requireBetween(row, "sales_cents_current", suffix, current.SalesCents),
				requireBetween(row, "sales_cents_previous", suffix, previous.SalesCents),
				requireBetween(row, "sales_cents_change", suffix, current.SalesCents-previous.SalesCents))
		}
		return err
	}
	unlisted := maps.Clone(raw.rows)
	for _, row := range rows {
		key := q.getRowKey(row)
		delete(unlisted, key)
		if q.GroupBy != nil && slices.Contains(strings.Split(key, "|"), "") {
			continue // A row with a null dimension holds folded cells, and has no raw figure.
		}
		if err := checkRow(row, func(t table) measures { return t.rows[key] }); err != nil {
			return err
		}
		if row["category"] != nil && row["sales_cents_high"] != nil {
			report.addEvents("bounded_category_rows", 1)
		}
	}
	for key, row := range unlisted {
		if !slices.Contains(strings.Split(key, "|"), "") {
			return fmt.Errorf("row %q is not listed, but its raw lines have %+v", key, row)
		}
	}
	report.addEvents("bounded_answers", 1)
	return checkRow(total, func(t table) measures { return t.total })
}

func hasRawDays(q *query, states map[*catalogStore]*storeState) bool {
	for _, state := range states {
		for _, offset := range append(q.listOffsets(), 0) {
			for day := int(q.From) - offset; day <= int(q.To)-offset; day++ {
				if state.days[day] != nil && state.rawDays[day] == nil {
					return false
				}
			}
		}
	}
	return true
}

// requireBetween accepts a null bound, which claims nothing.
func requireBetween(row map[string]any, column, suffix string, rawValue int64) error {
	low, hasLow := row[column+"_low"+suffix].(float64)
	high, hasHigh := row[column+"_high"+suffix].(float64)
	if hasLow && rawValue < int64(low) || hasHigh && rawValue > int64(high) {
		return fmt.Errorf("the raw lines have %s%s %d, outside its bounds in %v", column, suffix, rawValue, row)
	}
	return nil
}
