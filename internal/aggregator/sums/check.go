package sums

import (
	"errors"
	"fmt"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// CheckInvariants returns an error unless the snapshot's sums equal those of its cells, by row, by column and for the
// whole shard, and its states equal the stores' own. It decodes every cell, so it is for tests.
func (s *Snapshot) CheckInvariants() error {
	for day := range s.Cells.IterateDays {
		if _, found := s.findPeriod(day); !found {
			return fmt.Errorf("day %s has cells and no period", day)
		}
	}
	reader := NewReader(func() error { return nil })
	defer reader.Close()
	reader.Snapshot = s
	for _, p := range s.periods {
		total := make([]row, len(s.Schema.Stores))
		for day := p.first; day < p.first+PeriodDays; day++ {
			rows, err := s.sumCellsByStore(day)
			if err == nil {
				err = errors.Join(s.checkStates(day), reader.checkRows(cell.DayRange{First: day, Last: day}, rows))
			}
			if err != nil {
				return err
			}
			for store := range rows {
				rows[store].add(total[store])
			}
			total = rows
		}
		if err := reader.checkRows(cell.DayRange{First: p.first, Last: p.first + PeriodDays - 1}, total); err != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) sumCellsByStore(day cell.Day) (rows []row, err error) {
	columns := s.Schema.Columns
	var reader block.CellReader
	for store := 0; store < len(s.Schema.Stores) && err == nil; store++ {
		sums := make(row, columns.GetCount())
		var folded breakdown
		folded.reset(columns)
		err = s.Cells.VisitBlocks(store, day, func(input *block.Block) error {
			return reader.VisitCells(input, block.AllSlots, func(product, slot int, values *block.Values) {
				sums[columns.getCellColumn(product, slot)].Add(values)
				folded.addCell(columns, product, slot, values, 1)
			})
		})
		for column := range sums {
			sums[column][OwnDays], sums[column][OwnCells] = min(sums[column][block.CellCount], 1), 0
		}
		columns.finishRow(sums)
		columns.addExcludedSales(sums, folded, 1)
		if s.hidden.Contains(store) {
			clear(sums)
		}
		rows = append(rows, sums)
	}
	return rows, err
}

func (r *Reader) checkRows(days cell.DayRange, rows []row) error {
	whole := make(row, r.Schema.Columns.GetCount())
	for _, storeRow := range rows {
		whole.add(storeRow)
	}
	var output Vector
	for _, list := range []*ColumnList{r.Schema.Columns.listAll(), r.Schema.Columns.listFirst(AllProducts + 1)} {
		for axis, expected := range map[Axis][]row{ByStore: rows, NoAxis: {whole}} {
			output.Reset(block.AllMeasures, len(expected)*list.Width)
			if err := r.Add(&output, Source{Days: days, Sign: -1}, r.Schema.listAllStores(), list, axis); err != nil {
				return err
			}
			for lane := range expected {
				for _, column := range list.columns {
					index := lane*list.Width + list.GetIndex(column)
					output.AddValues(index, &expected[lane][column], 1)
					if !output.IsZero(index) {
						return fmt.Errorf("days %v, axis %d, lane %d, column %d: the sums differ from those of the cells, %v",
							days, axis, lane, column, expected[lane][column])
					}
				}
			}
		}
	}
	return nil
}

func (s *Snapshot) checkStates(day cell.Day) error {
	states := s.states.getStates(s.states.findEntry(day), day)
	for store := range s.Schema.Stores {
		actual := dayState{isComparable: states.comparable.Contains(store), isOpen: states.open.Contains(store)}
		for _, group := range append([]slotStores{{block.AllSlots, states.whole}}, states.unfinished...) {
			if group.stores.Contains(store) {
				actual.known |= group.slots
			}
		}
		if expected := s.describeStore(store).describeDay(day); actual != expected {
			return fmt.Errorf("store index %d has the state %+v on %s, expected %+v", store, actual, day, expected)
		}
	}
	return nil
}
