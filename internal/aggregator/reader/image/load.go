package image

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
)

// A load is for one shard. An empty request asks for its summaries and totals, and any other for some rows of hours.

// dayStores names some rows of hours.
type dayStores struct {
	day    cell.Day
	stores sums.Bitmap
}

func encodeHoursRequest(rows []dayStores) (request []byte) {
	for _, entry := range rows {
		request = appendBitmap(binary.AppendUvarint(request, uint64(entry.day)), entry.stores)
	}
	return request
}

func decodeHoursRequest(request []byte) (rows []dayStores, _ error) {
	d := encoding.NewDecoder(request)
	for d.HasMore() {
		entry := dayStores{cell.Day(d.ReadCount(int(cell.MaxDay))), readBitmap(&d)}
		d.Check(len(rows) == 0 || rows[len(rows)-1].day < entry.day, "the days do not ascend")
		rows = append(rows, entry)
	}
	return rows, d.Err()
}

// loadServer reads one cut.
type loadServer struct {
	*sums.Reader
	columns   *sums.ColumnList
	available sums.Bitmap
	vector    sums.Vector
}

// ServeLoad implements reader.Part.
func (*Image) ServeLoad(ctx context.Context, cuts []*reader.OwnedCut, request []byte) ([]byte, error) {
	rows, err := decodeHoursRequest(request)
	if err != nil || len(cuts) != 1 {
		return nil, errors.Join(fmt.Errorf("invalid load of the store image for %d shards", len(cuts)), err)
	}
	snapshot := cuts[0].Sums
	if err := snapshot.AwaitBases(ctx, cell.DayRange{Last: cell.MaxDay}); err != nil {
		return nil, err
	}
	s := &loadServer{Reader: sums.NewReader(ctx.Err), available: listAvailableStores(cuts[0])}
	defer s.Close()
	s.Snapshot = snapshot
	s.columns = snapshot.Schema.Columns.NewList([]block.MeasureSet{sums.AllProducts: Measures, sums.RefundsPaid: Measures})
	if len(rows) > 0 {
		return s.encodeHours(rows)
	}
	output, err := appendSummaries(nil, nil, cuts[0])
	if err != nil {
		return nil, err
	}
	return s.appendTotals(output)
}

func (s *loadServer) addDay(day cell.Day, stores sums.Bitmap, axis sums.Axis) error {
	return s.Add(&s.vector, sums.Source{Days: cell.DayRange{First: day, Last: day}, Sign: 1}, stores, s.columns, axis)
}

// copyMeasure sets values to one of the image's measures in each lane of the vector.
func (s *loadServer) copyMeasure(values []int64, measure int) {
	source := measureSources[measure]
	lanes := s.vector.Sums[source.measure][s.columns.GetIndex(source.column):]
	for lane := range values {
		values[lane] = lanes[lane*s.columns.Width]
	}
}

// appendTotals appends each period with cells: its first day, its days with cells, and period.through.
func (s *loadServer) appendTotals(output []byte) ([]byte, error) {
	values := make([]int64, len(s.Schema.Stores))
	days := slices.Collect(s.Cells.IterateDays)
	for len(days) > 0 && len(values) > 0 {
		first, dayBits := getPeriodStart(days[0]), uint64(0)
		for ; len(days) > 0 && days[0] < first+sums.PeriodDays; days = days[1:] {
			dayBits |= 1 << (days[0] - first)
		}
		output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(first/sums.PeriodDays)), dayBits)
		s.vector.Reset(Measures, len(values)*s.columns.Width)
		for day := first; day < first+sums.PeriodDays; day++ {
			if err := s.addDay(day, s.available, sums.ByStore); err != nil {
				return nil, err
			}
			for measure := range measureCount {
				s.copyMeasure(values, measure)
				c := newColumn(values, 0)
				output = c.appendTo(output)
			}
		}
	}
	return output, nil
}

// decodeShard returns the sums in a reply to the empty request, which was for the cut of v. It completes v.
func decodeShard(reply []byte, v *version, schema *sums.Schema) (*shardSums, error) {
	d, s := encoding.NewDecoder(reply), newShardSums(v)
	summaries := readSummaries(&d)
	s.applyHeader(&summaries.shardHeader)
	buffer := make([]int64, s.storeCount)
	for d.HasMore() {
		p := periodEntry{sums.PeriodDays * cell.Day(d.ReadCount(int(cell.MaxDay/sums.PeriodDays))), &period{}}
		d.Check(len(s.totals) == 0 || s.totals[len(s.totals)-1].first < p.first, "the periods do not ascend")
		for index := range (sums.Bitmap{uint64(d.ReadCount(1<<sums.PeriodDays - 1))}).IterateStores {
			s.addDay(p.first + cell.Day(index))
		}
		for index := range p.through {
			for measure := range measureCount {
				p.through[index][measure] = readColumn(&d, buffer)
			}
		}
		s.totals.insertPeriod(len(s.totals), p, s.storeCount)
	}
	if d.Err() != nil {
		return nil, d.Err()
	}
	v.pairing.Store((*sums.PairingState)(nil).Advance(schema, summaries.summaries, s.listAllSales()))
	return s, nil
}

// encodeHours returns the first day that has hours, and then each of rows from that day on.
func (s *loadServer) encodeHours(rows []dayStores) ([]byte, error) {
	firstHourlyDay := findFirstHourlyDay(s.Snapshot)
	output := binary.AppendUvarint(nil, uint64(firstHourlyDay))
	var values slotValues
	var single sums.Bitmap
	for _, entry := range rows {
		for store := range entry.stores.IterateStores {
			if entry.day < firstHourlyDay {
				break
			}
			s.vector.Reset(Measures, sums.SlotCount*s.columns.Width)
			single = single[:0]
			if s.available.Contains(store) {
				single.Add(store)
			}
			if err := s.addDay(entry.day, single, sums.BySlot); err != nil {
				return nil, err
			}
			for measure := range values {
				s.copyMeasure(values[measure][:], measure)
			}
			output = appendRow(output, &values)
		}
	}
	return output, nil
}

// addHours adds the reply to a request for rows at the cut of v, which is applied. The sums lack those rows.
func (s *shardSums) addHours(reply []byte, rows []dayStores, v *version) error {
	d, loaded := encoding.NewDecoder(reply), map[cell.Day]*hourTable{}
	firstHourlyDay := cell.Day(d.ReadCount(int(cell.MaxDay) + 1))
	for _, entry := range rows {
		if entry.day >= firstHourlyDay {
			t := newHourTable()
			for store := range entry.stores.IterateStores {
				t.startRow(store)
				t.data = append(t.data, readRow(&d)...)
			}
			loaded[entry.day] = t
		}
	}
	d.Check(!d.HasMore(), "excess rows of hours")
	if d.Err() != nil {
		return d.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstHourlyDay = max(s.firstHourlyDay, firstHourlyDay)
	s.visitLaterChanges(v, func(c *change) {
		if t := loaded[c.day]; t != nil {
			t.addChange(c)
		}
	})
	for day, t := range loaded {
		if old := s.hours[day]; old != nil {
			t.copyRows(old, old.known)
		}
		t.keepStores(t.known)
		s.hours[day] = t
	}
	return nil
}
