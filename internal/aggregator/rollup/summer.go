package rollup

import (
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// accumulator is a dense vector that lists and clears its used elements in time proportional to their number.
type accumulator struct {
	values []block.Values
	used   []uint64
}

// reset empties the accumulator, and gives it length elements.
func (a *accumulator) reset(length int) {
	for index := range a.iterateUsed {
		a.values[index] = block.Values{}
	}
	clear(a.used)
	if length > len(a.values) {
		a.values, a.used = make([]block.Values, length), make([]uint64, countChunks(length))
	}
	a.used = a.used[:countChunks(length)]
}

func (a *accumulator) add(index int, values *block.Values) {
	a.used[index>>6] |= 1 << (index & 63)
	a.values[index].Add(values)
}

func (a *accumulator) addEntries(base int, entries []entry) {
	for index := range entries {
		a.add(base+int(entries[index].index), &entries[index].values)
	}
}

func (a *accumulator) iterateUsed(yield func(int) bool) {
	for wordIndex, word := range a.used {
		for ; word != 0; word &= word - 1 {
			if !yield(wordIndex*64 + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}

// appendEntries appends the non-empty elements, ascending.
func (a *accumulator) appendEntries(entries []entry) []entry {
	count := 0
	for _, word := range a.used {
		count += bits.OnesCount64(word)
	}
	entries = slices.Grow(entries, count)
	for index := range a.iterateUsed {
		if values := &a.values[index]; !values.IsEmpty() {
			entries = append(entries, entry{int32(index), *values})
		}
	}
	return entries
}

// daySummer sums cells of one store-day by column, and keeps its buffers between uses.
type daySummer struct {
	columns *Columns
	// hasFineHours makes hours take the fine columns in place of the coarse ones.
	hasFineHours bool
	// totals is indexed by column, and hours by column*chunkLanes + slot.
	totals, hours accumulator
	cellCounts    []int64
	cellReader    block.CellReader
	sums          block.Sums
}

func (s *daySummer) reset(columns *Columns, hasFineHours bool) {
	s.columns, s.hasFineHours = columns, hasFineHours
	s.totals.reset(columns.GetCount())
	if hasFineHours {
		s.hours.reset(columns.GetCount() * chunkLanes)
	} else {
		s.hours.reset(int(columns.coarseCount) * chunkLanes)
	}
}

// addBlock adds the cells of input that are in slots.
func (s *daySummer) addBlock(input *block.Block, slots block.SlotSet, sign int64) error {
	return s.cellReader.VisitCells(input, slots, func(product, slot int, values *block.Values) {
		if sign < 0 {
			values.Negate()
		}
		columns := s.columns.getProduct(product)
		columns.convertValues(values)
		if s.hasFineHours {
			if columns.own != AnyCategory && slot < SlotCount {
				s.hours.add(int(columns.own)*chunkLanes+slot, values)
			}
			return
		}
		if slot == block.RefundsPaidSlot {
			s.totals.add(int(RefundsPaid), values)
			s.hours.add(int(RefundsPaid)*chunkLanes+int(cell.NoSlot), values)
			return
		}
		if slot != block.BreakdownSlot {
			s.hours.add(int(columns.getCoarseColumn())*chunkLanes+slot, values)
		}
		values[OwnCount] = 0
		s.totals.add(int(columns.own), values)
	})
}

// addSlots adds the cells of a stored day that are in slots.
func (s *daySummer) addSlots(source storeDay, slots block.SlotSet, sign int64) error {
	if slots == 0 {
		return nil
	}
	return source.visitBlocks(func(input *block.Block) error { return s.addBlock(input, slots, sign) })
}

// storeDay locates the cells of one store on one day.
type storeDay struct {
	cells *storage.ShardSnapshot
	store int
	day   cell.Day
}

func (s storeDay) visitBlocks(visit func(*block.Block) error) error {
	return s.cells.VisitBlocks(s.store, s.day, visit)
}

// addWholeDay is a faster addSlots for all slots. It does not add to hours.
func (s *daySummer) addWholeDay(source storeDay) error {
	refunds, refundsError := source.cells.SumProduct(source.store, storage.RefundsPaid, source.day, source.day)
	refunds[FoldedSales], refunds[OwnCount] = 0, 0
	s.totals.add(int(RefundsPaid), &refunds)
	err := source.cells.AddProducts(resetSums(&s.sums, storedMeasures), source.store, source.day, source.day)
	for product := range s.sums.Len() {
		if values := s.sums.Get(product); !values.IsEmpty() {
			columns := s.columns.getProduct(product)
			columns.convertValues(&values)
			values[OwnCount] = min(values[OwnCount], 1)
			s.totals.add(int(columns.own), &values)
		}
	}
	return errors.Join(refundsError, err)
}

// sumDay fills totals with the parts of a stored day that are in slots.
func (s *daySummer) sumDay(source storeDay, slots block.SlotSet) (err error) {
	if slots == block.AllSlots {
		err = s.addWholeDay(source)
	} else {
		err = errors.Join(s.addSlots(source, slots, 1), s.addOwnDays(source, slots, 1))
	}
	s.sumColumns()
	return err
}

// addOwnDays adds sign to the OwnCount of each category that has a cell in slots, if those have block.DaySlot.
// Otherwise it adds it for each that has cells only in slots, so that a mask and its complement sum to the whole day.
func (s *daySummer) addOwnDays(source storeDay, slots block.SlotSet, sign int64) error {
	if slots == 0 {
		return nil
	}
	if !slots.Has(block.DaySlot) {
		return errors.Join(s.addOwnDays(source, block.AllSlots, sign), s.addOwnDays(source, block.AllSlots&^slots, -sign))
	}
	s.cellCounts = append(s.cellCounts[:0], make([]int64, len(s.columns.products))...)
	err := source.visitBlocks(func(input *block.Block) error {
		return s.cellReader.VisitCells(input, slots, func(product, _ int, values *block.Values) {
			if product < len(s.cellCounts) {
				s.cellCounts[product] += values[block.CellCount]
			}
		})
	})
	for product, count := range s.cellCounts {
		if count > 0 && !s.columns.products[product].isFolded {
			s.totals.add(int(s.columns.products[product].own), &block.Values{OwnCount: sign})
		}
	}
	return err
}

// sumColumns completes the departments and AllProducts in totals.
func (s *daySummer) sumColumns() {
	coarseCount := int(s.columns.coarseCount)
	for column := range s.totals.iterateUsed {
		if values := &s.totals.values[column]; column >= coarseCount {
			s.totals.add(int(s.columns.products[column-coarseCount].department), values)
			values[cell.Footfall] = 0
		}
	}
	for column := int(AnyCategory); column < coarseCount; column++ {
		s.totals.add(int(AllProducts), &s.totals.values[column])
		s.totals.values[column][cell.Footfall] = 0
	}
}

// getPairValues returns the hours of day that a mask of the kind Pairs counts, and the values of each.
func getPairValues(calendar Calendar, day cell.Day, mask block.SlotSet) (block.SlotSet, block.Values) {
	count := func(flag block.SlotSet) int64 { return int64(mask / flag & 1) }
	return mask & calendar.ListSlots(day, math.MaxInt64), block.Values{
		KnownHours: 1, PairedHours: count(pairedFlag), OpenHours: count(openFlag),
		PairedDays: count(pairedFlag), LaterDays: count(laterSalesFlag), EarlierDays: count(earlierSalesFlag),
	}
}

// sumPairValues returns a store-day's values, given the results of getPairValues.
func sumPairValues(slots block.SlotSet, values block.Values) *block.Values {
	for measure := range PairedDays {
		values[measure] *= int64(bits.OnesCount64(uint64(slots)))
	}
	if slots == 0 {
		return &block.Values{}
	}
	return &values
}

// addPairs adds the counts of a mask of the kind Pairs.
func (s *daySummer) addPairs(calendar Calendar, day cell.Day, mask block.SlotSet, sign int64) {
	slots, values := getPairValues(calendar, day, mask)
	if sign < 0 {
		values.Negate()
	}
	s.totals.add(int(AllProducts), sumPairValues(slots, values))
	for ; slots != 0; slots &= slots - 1 {
		s.hours.add(bits.TrailingZeros64(uint64(slots)), &values)
	}
}

// sumCoarseHours completes AllProducts in hours.
func (s *daySummer) sumCoarseHours() {
	for index := range s.hours.iterateUsed {
		if values := &s.hours.values[index]; Column(index/chunkLanes) > RefundsPaid {
			s.hours.add(index%chunkLanes, values)
			values[cell.Footfall] = 0
		}
	}
}
