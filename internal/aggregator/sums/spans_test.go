package sums

import (
	"errors"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// readHours returns the sums of all columns by slot, as the sum of reads of stepDays days.
func (f *fixture) readHours(days cell.DayRange, stepDays cell.Day, stores Bitmap) (_ []int64, err error) {
	reader, list := NewReader(f.Context().Err), f.schema.Columns.listAll()
	defer reader.Close()
	reader.Snapshot = f.advance()
	var output Vector
	output.Reset(block.AllMeasures&^(1<<OwnDays), SlotCount*list.Width)
	for first := days.First; first <= days.Last && err == nil; first += stepDays {
		step := cell.DayRange{First: first, Last: min(first+stepDays-1, days.Last)}
		err = reader.Add(&output, Source{Days: step, Sign: 1}, stores, list, BySlot)
	}
	return output.buffer, err
}

func TestSpansEqualTheirSingleDays(t *testing.T) {
	f := newFixture(t, 1, 70)
	f.releaseHistory()
	repeatedHour := cell.Key{Day: today - 12, Slot: cell.HoursPerDay + 2, Product: 5}
	f.publish(3, map[cell.Key]cell.Values{repeatedHour: {700, 2, 10, 10}}, &wire.Summary{})
	f.maintain()
	for round := range 60 {
		f.release(f.IntN(70), []cell.Day{today, today - cell.Day(f.IntN(30))}[:1+round%2]...)
		var stores Bitmap
		for _, store := range f.Perm(70)[:1+f.IntN(70)] {
			stores.Add(store)
		}
		days := cell.DayRange{First: firstDay + cell.Day(f.IntN(16)), Last: today - cell.Day(f.IntN(16))}
		actual, err := f.readHours(days, 100, stores)
		expected, dailyError := f.readHours(days, 1, stores)
		f.requireSuccess(errors.Join(err, dailyError))
		if !slices.Equal(actual, expected) {
			t.Fatalf("days %v, stores %x: the sums differ from those of the single days", days, stores)
		}
	}
}

func TestDamagedSpanIsRebuilt(t *testing.T) {
	for _, offset := range []int{0, checksumSize, 3 * checksumSize, 70} {
		f := newFixture(t, 1, 10)
		f.releaseHistory()
		f.files.SetFreeSpace(100) // The bases stay on the heap, where the test can write to them.
		days, stores := cell.DayRange{First: today - 24, Last: today}, Bitmap{1 << 4}
		expected, err := f.readHours(days, 100, stores)
		f.requireSuccess(err)
		b := f.advance().listPeriods(cell.DayRange{First: today - 10, Last: today})[0].base.getIfBuilt()
		b.sections[hoursSection].findPage(int(b.Spans[0].FirstPage) + 4)[offset] ^= 1
		if _, err := f.readHours(days, 100, stores); !errors.Is(err, ErrRebuilding) {
			t.Fatalf("damage at offset %d gave the error %v, expected ErrRebuilding", offset, err)
		}
		if actual, err := f.readHours(days, 100, stores); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("the sums differ after the rebuild, with the error %v", err)
		}
	}
}
