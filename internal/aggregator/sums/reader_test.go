package sums

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// selectSlots is the definition of each Kind, for one store's pair of days.
func (f *fixture) selectSlots(s *Snapshot, kind Kind, store int, day, offset cell.Day) block.SlotSet {
	history, isPaired, known := s.describeStore(store), true, block.AllSlots
	for _, side := range []cell.Day{day, day - offset} {
		state, hasSales := history.describeDay(side), false
		for key := range f.cells[store] {
			hasSales = hasSales || key.Day == side && key.View == cell.ViewPartition
		}
		known, isPaired = known&state.known, isPaired && state.isComparable && hasSales
	}
	switch {
	case kind == Everything:
		return block.AllSlots
	case kind == Missing:
		return block.AllSlots &^ known
	case kind == Unpaired && !isPaired:
		return known
	case known != 0 && (kind == Undated || kind == PairedUndated && isPaired):
		return undatedSlots &^ known
	}
	return 0
}

// sumNaively returns the expected rows of a read, by lane.
func (f *fixture) sumNaively(s *Snapshot, source Source, stores Bitmap, axis Axis, laneCount int) []row {
	columns, rows := s.Schema.Columns, make([]row, laneCount)
	for lane := range rows {
		rows[lane] = make(row, columns.GetCount())
	}
	for store := range stores.IterateStores {
		slots, isCounted := map[cell.Day]block.SlotSet{}, map[[2]int]bool{}
		for _, c := range sortCells(f.cells[store]) {
			day, slot := c.Day+source.getShift(), block.GetKey(&c.Key).GetSetSlot()
			if !source.Days.Contains(day) {
				continue
			}
			if _, found := slots[day]; !found {
				slots[day] = f.selectSlots(s, source.Kind, store, day, source.Comparison.Offset)
			}
			var values block.Values
			*values.GetCellValues(), values[OwnDays], values[OwnCells] = c.Values, 0, 1
			if key := [2]int{int(day), int(c.Product)}; !isCounted[key] {
				isCounted[key], values[OwnDays] = true, 1
			}
			lane := [...]int{
				ByDay: int(day - source.Days.First), BySlot: getTableSlot(slot), ByStore: store,
				ByDayAndSlot: int(day-source.Days.First)*SlotCount + getTableSlot(slot),
			}[axis]
			if slots[day].Has(slot) {
				rows[lane][columns.getCellColumn(int(c.Product), slot)].Add(&values)
			}
		}
	}
	for _, r := range rows {
		columns.finishRow(r)
	}
	return rows
}

// checkRandomRead compares one read, of any shape, with a sum of the plain cells.
func (f *fixture) checkRandomRead(s *Snapshot) {
	first := [...]cell.Day{today, today - 6, firstDay - 3, firstDay + cell.Day(f.IntN(40))}[f.IntN(4)]
	days := cell.DayRange{First: first, Last: first + [...]cell.Day{0, 6, 20, 50}[f.IntN(4)]}
	comparison, err := s.Compare(days, [...]cell.Day{7, 7, 1, 30}[f.IntN(4)])
	f.requireSuccess(err)
	source := Source{Kind(f.IntN(5)), comparison, f.IntN(2) == 0, days, -1}
	var stores Bitmap
	percent := [...]int{100, 100, 95, 50, 3, -1, -1}[f.IntN(7)]
	cohorts := [][]Bitmap{s.Schema.Classes[1:], s.Schema.Classes, {f.storeGroup}}[f.IntN(3)]
	for store := range s.Schema.Stores {
		isMember := slices.ContainsFunc(cohorts, func(cohort Bitmap) bool { return cohort.Contains(store) })
		if f.IntN(100) < percent || percent < 0 && isMember {
			stores.Add(store)
		}
	}
	columns, product := s.Schema.Columns, cell.Product(2+f.IntN(len(f.catalog.Products)-2))
	listed := [][]Column{
		{AllProducts, RefundsPaid}, {GetDepartmentColumn(0), AnyCategory},
		{columns.GetProductColumn(product), AnyCategory}, {},
	}[f.IntN(4)]
	for code := range cell.Product(len(columns.Products) * (1 - min(len(listed), 1))) {
		listed = append(listed, columns.GetProductColumn(code))
	}
	columnMeasures := make([]block.MeasureSet, columns.GetCount())
	for _, column := range listed {
		columnMeasures[column] = block.MeasureSet(f.Uint32()|f.Uint32()) | 1<<cell.SalesCents
	}
	axis, list := Axis(f.IntN(5)), columns.NewList(columnMeasures)
	laneCount := [...]int{1, days.CountDays(), SlotCount, len(s.Schema.Stores), days.CountDays() * SlotCount}[axis]
	// Each axis has only one of the two counts.
	measures := (block.MeasureSet(f.Uint32()) | 1<<cell.RefundCents) &^ (1 << OwnCells)
	if axis == BySlot || axis == ByDayAndSlot {
		measures = measures&^(1<<OwnDays) | 1<<OwnCells
	}
	var output Vector
	output.Reset(measures, laneCount*list.Width)
	f.addSource(&output, s, source, stores, list, axis)
	for lane, expected := range f.sumNaively(s, source, stores, axis, laneCount) {
		for _, column := range listed {
			index := lane*list.Width + list.GetIndex(column)
			output.AddValues(index, &expected[column], 1)
			isWrong := func(m cell.Measure) bool { return columnMeasures[column].Has(m) && output.Sums[m][index] != 0 }
			if slices.ContainsFunc(output.measures, isWrong) {
				f.Fatalf("kind %d, earlier %t, offset %d, days %v, axis %d, measures %b, stores %x: lane %d of column %d is not %v",
					source.Kind, source.IsEarlier, comparison.Offset, days, axis, measures, stores, lane, column, expected[column])
			}
		}
	}
}

func (f *fixture) checkReads(count int) {
	snapshot := f.advance()
	f.requireSuccess(snapshot.CheckInvariants())
	for range count {
		f.checkRandomRead(snapshot)
	}
	if f.checked != nil && snapshot.Schema.Columns.keepsNumbers(f.checked.Schema.Columns) {
		f.checkChanges(*f.checked, State{Snapshot: snapshot})
	}
	f.checked = &State{Snapshot: snapshot}
}

// TestReadsMatchTheCells uses more stores than a word of a Bitmap has, and adds some across the next word's start.
func TestReadsMatchTheCells(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, 126)
			if seed == 3 {
				f.shard.directory.overlayBudgetBytes = 200 << 10 // Most rounds then drop an overlay.
			}
			if seed == 0 {
				f.advance() // The whole history then arrives as an overlay.
			}
			f.releaseHistory()
			for round := range 6 {
				f.checkReads(60)
				if round%2 == 0 {
					f.maintain()
				}
				if round == 2 {
					f.addStores(5)
				}
				for _, store := range f.Perm(len(f.cells))[:30] {
					f.release(store, today, today-cell.Day(f.IntN(9)))
					f.advance()
				}
				if round == 3 {
					f.requireSuccess(f.db.Checkpoint())
				}
			}
		})
	}
}

func TestNewBaseKeepsTheChangesDuringItsBuild(t *testing.T) {
	f := newFixture(t, 1, 40)
	f.releaseHistory()
	f.maintain()
	var group sync.WaitGroup
	group.Go(func() {
		for range 20 {
			if err := f.shard.replaceBase(getPeriodStart(today)); err != nil {
				t.Error(err)
			}
		}
	})
	for step := range 300 {
		f.release(step%len(f.cells), today)
		f.advance()
		if step%70 == 0 {
			f.requireSuccess(f.db.Checkpoint())
		}
	}
	group.Wait()
	f.checkReads(50)
}

func TestLargeOverlayGetsANewBaseOnceTheShardIsQuiet(t *testing.T) {
	f := newFixture(t, 1, 80)
	f.releaseHistory()
	f.maintain()
	for store := range f.cells {
		f.release(store, today, today-1)
	}
	f.advance()
	for delay, isDeferred := range map[time.Duration]bool{0: true, time.Minute: false} {
		isExpected := func(task Task) bool { return task.First == getPeriodStart(today) && task.IsDeferred == isDeferred }
		if !slices.ContainsFunc(f.shard.ListTasks(f.shard.changeTime.Add(delay)), isExpected) {
			t.Fatalf("expected a task for today's period with IsDeferred=%t, %s after the last change", isDeferred, delay)
		}
	}
	f.maintain()
	if periods := f.advance().listPeriods(cell.DayRange{First: today, Last: today}); periods[0].changedDays != 0 {
		t.Errorf("the new base has an overlay on the days %b", periods[0].changedDays)
	}
}

func TestReadsContinueOnAFullDisk(t *testing.T) {
	f := newFixture(t, 1, 10)
	f.releaseHistory()
	f.files.SetFreeSpace(100)
	f.checkReads(30)
	f.files.SetFreeSpace(1 << 30)
	f.maintain()
	f.restart()
	f.advance()
	if tasks := f.shard.ListTasks(time.Now()); len(tasks) > 0 {
		t.Errorf("%d periods were not saved once the disk had space", len(tasks))
	}
	f.checkReads(30)
}

func TestDroppedShardLosesItsSums(t *testing.T) {
	f := newFixture(t, 1, 10)
	f.releaseHistory()
	f.maintain()
	f.requireSuccess(f.db.DropShard(0))
	for store := range f.cells {
		f.cells[store], f.summaries[store] = map[cell.Key]cell.Values{}, nil
	}
	f.release(3, today)
	f.checkReads(30)
}
