package storage

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// StoreChange is a block of new rows minus old rows of one store.
type StoreChange struct {
	StoreIndex int
	Block      *block.Block
}

// DayChanges says how the cells booked on one day differ between two snapshots.
type DayChanges struct {
	// IsUnknown is set if Stores is not the whole difference.
	IsUnknown bool
	Stores    []StoreChange
}

// flushRecord holds the layers that one checkpoint has merged. Only earlier snapshots can reach it, so it lasts as long
// as one of them may need it for ListChanges.
type flushRecord struct {
	// layers is nil after a rebuild's checkpoint, since those would add up to more than the memory.
	layers []storeLayer
	next   *flushRecord
}

// ListChanges returns the days that differ from an earlier snapshot of the shard, for hidden stores too. Retention is
// no difference. Its cost does not depend on the number of cells. It returns false if earlier is from another DB.
func (s *ShardSnapshot) ListChanges(earlier *ShardSnapshot) (map[cell.Day]DayChanges, bool) {
	if s.shard != earlier.shard {
		return nil, false
	}
	changes, oldDays := map[cell.Day]DayChanges{}, earlier.days
	for _, d := range s.days {
		if len(oldDays) > 0 && oldDays[0] == d {
			oldDays = oldDays[1:]
			continue
		}
		old := &shardDay{day: d.day}
		for ; len(oldDays) > 0 && oldDays[0].day <= d.day; oldDays = oldDays[1:] {
			if oldDays[0].generation == d.generation {
				old = oldDays[0]
			} else {
				markUnknown(changes, oldDays[0])
			}
		}
		addDayChanges(changes, old, d)
	}
	for _, dropped := range oldDays {
		markUnknown(changes, dropped)
	}
	return changes, true
}

// markUnknown marks each day on which cells of d are booked.
func markUnknown(changes map[cell.Day]DayChanges, d *shardDay) {
	changes[d.day] = DayChanges{IsUnknown: true}
	for _, span := range d.spanTotals {
		changes[span.LastDay()] = DayChanges{IsUnknown: true}
	}
}

func addDayChanges(changes map[cell.Day]DayChanges, old, d *shardDay) {
	// start is the index of the first layer that old lacks. It is negative if a checkpoint has merged that.
	layers, start := d.layers, old.flushedCount+len(old.layers)-d.flushedCount
	if start < 0 && old.flush != nil {
		var flushed []storeLayer
		for flush := old.flush; flush != d.flush; flush = flush.next {
			flushed = append(flushed, flush.layers...)
		}
		if len(flushed) == d.flushedCount-old.flushedCount {
			layers, start = append(flushed, layers...), len(old.layers)
		}
	}
	isUnknown := start < 0
	entry, hasSpans := changes[d.day], len(old.spanTotals)+len(d.spanTotals) > 0
	for index := start; index < len(layers) && !isUnknown; index++ {
		l := &layers[index]
		entry.Stores = append(slices.Grow(entry.Stores, len(layers)-index), StoreChange{int(l.storeIndex), &l.block})
		isUnknown = hasSpans && addSpanChanges(changes, d.day, l) != nil
	}
	if len(entry.Stores) > 0 {
		changes[d.day] = entry
	}
	if isUnknown {
		markUnknown(changes, old)
		markUnknown(changes, d)
	}
}

// addSpanChanges adds each multi-day row of a layer to the day on which it is booked.
func addSpanChanges(changes map[cell.Day]DayChanges, day cell.Day, l *storeLayer) error {
	rows, err := l.block.ListSpanRows()
	for index := range rows {
		key := rows[index].Key.ToCellKey(day)
		rows[index].Key = block.GetKey(&cell.Key{Slot: cell.NoSlot, View: key.View})
		booked, entry := new(block.Block).WithRows(rows[index:index+1]), changes[key.LastDay()]
		entry.Stores = append(entry.Stores, StoreChange{int(l.storeIndex), &booked})
		changes[key.LastDay()] = entry
	}
	return err
}
