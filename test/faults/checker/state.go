package checker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// The views and the slot of whole days, from docs/internals/formats/sync.md.
const (
	viewPartition    = 0
	viewBreakdownIn  = 1
	viewBreakdownOut = 2
	viewRefundsPaid  = 3
	slotWholeDays    = 48
	// slotRepeatedHours is added to the second occurrence of an hour.
	slotRepeatedHours = 24
)

type cellKey struct{ day, view, slot, product int }

// getHour returns the local hour of an hourly cell, and otherwise slotWholeDays.
func (k cellKey) getHour() int {
	if k.slot == slotWholeDays {
		return slotWholeDays
	}
	return k.slot % slotRepeatedHours
}

type cellValues struct {
	measures
	baskets, shoppers int64
}

type dayCells = map[cellKey]cellValues

// storeState is one version of a store, rebuilt from the deltas on the wire. Versions share their unchanged days.
type storeState struct {
	summary     *wire.Summary
	firstSeenAt time.Time
	days        map[int]dayCells
	// rawDays has the released sales of each day in days as if none were folded. It lacks a day whose lines are unknown.
	rawDays  map[int]dayCells
	sentDays []int // The days in the delta. No other day differs from the previous version.
}

// decodeRows applies the "Cell rows" encoding of docs/internals/formats/sync.md to cells.
func decodeRows(day int, data []byte, cells dayCells) error {
	for nextKey := uint64(0); len(data) > 0; {
		gap, length := binary.Uvarint(data)
		if length <= 0 || length == len(data) {
			return errors.New("truncated key or mask")
		}
		packed, mask := nextKey+gap, data[length]
		nextKey, data = packed+1, data[length+1:]
		var values cellValues
		for bit, field := range []*int64{
			&values.SalesCents, &values.Units, &values.baskets, &values.shoppers,
			&values.RefundCents, &values.RefundUnits, &values.Footfall,
		} {
			if mask&(1<<bit) == 0 {
				continue
			}
			*field, length = binary.Varint(data)
			if length <= 0 {
				return errors.New("truncated measure")
			}
			data = data[length:]
		}
		if span := packed >> 24 & 0xffff; span != 0 {
			return fmt.Errorf("a cell has span %d, but a gateway releases only cells of one day", span)
		}
		key := cellKey{day, int(packed >> 40), int(packed >> 16 & 0xff), int(packed & 0xffff)}
		cells[key] = values
		if mask == 0 {
			delete(cells, key)
		}
	}
	return nil
}

// cellSource is getCells or getRawCells.
type cellSource func(state *storeState, day int) dayCells

func (s *storeState) getCells(day int) dayCells { return s.days[day] }

func (s *storeState) getRawCells(day int) dayCells { return s.rawDays[day] }

func (s *storeState) getVersion() uint64 { return s.summary.GetVersion() }

func (s *storeState) getReleasedThrough() time.Time {
	return time.Unix(s.summary.GetReleasedThrough(), 0).UTC()
}

func (s *storeState) applyDelta(delta *wire.Delta, seenAt time.Time) (*storeState, error) {
	next := &storeState{summary: delta.GetSummary(), firstSeenAt: seenAt, days: maps.Clone(s.days)}
	for _, block := range delta.GetBlocks() {
		day, cells := int(block.GetDay()), dayCells{}
		if block.GetEncoding() != wire.Block_ROWS {
			return nil, fmt.Errorf("day %s has encoding %v", formatDay(day), block.GetEncoding())
		}
		if !block.GetReplace() {
			maps.Copy(cells, s.days[day])
		}
		if err := decodeRows(day, block.GetCells(), cells); err != nil {
			return nil, fmt.Errorf("day %s: %w", formatDay(day), err)
		}
		next.days[day] = cells
		next.sentDays = append(next.sentDays, day)
		if len(cells) == 0 {
			delete(next.days, day)
		}
	}
	return next, nil
}

// hasSameContent ignores the epoch, the writer, history_id and is_clock_ahead, which describe the sender.
func (s *storeState) hasSameContent(other *storeState) bool {
	summary := proto.CloneOf(s.summary)
	summary.Epoch, summary.Writer = other.summary.GetEpoch(), other.summary.GetWriter()
	summary.HistoryId, summary.IsClockAhead = other.summary.GetHistoryId(), other.summary.GetIsClockAhead()
	return proto.Equal(summary, other.summary) && maps.EqualFunc(s.days, other.days, maps.Equal)
}

func (s *storeState) sumView(day, view int) (sum measures) {
	for key, values := range s.days[day] {
		if key.view == view {
			sum.add(values.measures)
		}
	}
	return sum
}

// sumByReturnDate returns the day's sales and the refunds that were paid on it.
func (s *storeState) sumByReturnDate(day int) measures {
	sum, paid := s.sumView(day, viewPartition), s.sumView(day, viewRefundsPaid)
	sum.RefundCents, sum.RefundUnits = paid.RefundCents, paid.RefundUnits
	return sum
}

// dayRange is a wire.DayRange or a wire.Gap.
type dayRange interface {
	GetFirst() int32
	GetLast() int32
}

func containsDay[Range dayRange](ranges []Range, day int) bool {
	return slices.ContainsFunc(ranges, func(days Range) bool {
		return int(days.GetFirst()) <= day && day <= int(days.GetLast())
	})
}

func (s *storeState) isWithholding(day int) bool { return containsDay(s.summary.GetWithholding(), day) }

func (s *storeState) isPostedLate(day int) bool {
	return hasPostedLateBit(s.summary, (*wire.PostedLate).GetDays, day)
}

// isCrossed reports whether a sale of day or earlier is booked after day.
func isCrossed(summary *wire.Summary, day int) bool {
	return hasPostedLateBit(summary, (*wire.PostedLate).GetCrossedDayEnds, day)
}

func hasPostedLateBit(summary *wire.Summary, getBitmap func(*wire.PostedLate) []byte, day int) bool {
	bitmap, index := getBitmap(summary.GetPostedLate()), day-int(summary.GetPostedLate().GetFirstDay())
	return index >= 0 && index/8 < len(bitmap) && bitmap[index/8]>>(index%8)&1 == 1
}
