package privacy

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// postings marks the days between which amounts have moved. It holds no amount.
type postings map[cell.Day]postingFlags

type postingFlags uint8

const (
	// postedDay marks a day that an amount left or entered.
	postedDay postingFlags = 1 << iota
	// crossedDayEnd marks a day whose end an amount moved across.
	crossedDayEnd
	// minorDay marks a postedDay whose postings together are too small to distort a comparison.
	minorDay
	// uncountedDay marks a postedDay with a posting that may be of any size, so that it never becomes a minorDay.
	uncountedDay
)

// maxMinorPercent is the most transactions that can leave or enter a minorDay, per 100 of its released baskets.
const maxMinorPercent = 2

// isMinorPosting reports whether the postings of day are few enough, with transactionCount more.
func (r *run) isMinorPosting(day cell.Day, transactionCount int) bool {
	var footfall int64
	for c := range r.cells.iterateCells(day) {
		footfall += c.Values[cell.Footfall]
	}
	return 100*(r.postedCounts[day]+int64(transactionCount)) <= maxMinorPercent*footfall
}

// addPosting records that transactionCount transactions of ownDay are booked on bookedDay.
func (r *run) addPosting(ownDay, bookedDay cell.Day, transactionCount int) {
	if ownDay == bookedDay {
		return
	}
	r.postings.add(ownDay, bookedDay, true)
	r.postedCounts[ownDay] += int64(transactionCount)
	r.postedCounts[bookedDay] += int64(transactionCount)
	r.classifyPostings(ownDay)
}

// classifyPostings sets the minorDay flag of day. It must follow each change of the day's postings or cells.
func (r *run) classifyPostings(day cell.Day) {
	if r.postedCounts[day] == 0 || r.postings[day]&uncountedDay != 0 {
		return
	}
	r.postings[day] &^= minorDay
	if r.isMinorPosting(day, 0) {
		r.postings[day] |= minorDay
	}
}

// markDay records that an amount left or entered day.
func (p postings) markDay(day cell.Day, isMinor bool) {
	switch {
	case !isMinor:
		p[day] = p[day]&^minorDay | postedDay | uncountedDay
	case p[day]&postedDay == 0:
		p[day] |= postedDay | minorDay
	}
}

// add records that an amount of ownDay is booked on bookedDay.
func (p postings) add(ownDay, bookedDay cell.Day, isMinor bool) {
	p.markDay(ownDay, isMinor)
	p.markDay(bookedDay, isMinor)
	for day := min(ownDay, bookedDay); day < max(ownDay, bookedDay); day++ {
		p[day] |= crossedDayEnd
	}
}

// addRange records that an amount that may belong to any of days is booked on the last, which it returns.
func (p postings) addRange(days cell.DayRange) cell.Day {
	for day := days.First; day < days.Last; day++ {
		p.add(day, day+1, false)
	}
	return days.Last
}

// listJoinedDays returns, ascending, the posted days that postings connect with day. Only their sum is exact.
func (p postings) listJoinedDays(day cell.Day) (days []cell.Day) {
	if p[day]&postedDay == 0 {
		return nil
	}
	for p[day-1]&crossedDayEnd != 0 {
		day--
	}
	for ; ; day++ {
		if p[day]&postedDay != 0 {
			days = append(days, day)
		}
		if p[day]&crossedDayEnd == 0 {
			return days
		}
	}
}

// encode returns the wire form, which is nil for no postings. It adds the sales of awaitingDays, which will cross the
// end of every closed day on their way to an open one. minorDays has those of them with few such sales.
func (p postings) encode(awaitingDays, minorDays []cell.Day, closed closedDays) *wire.PostedLate {
	p = maps.Clone(p)
	encoded := &wire.PostedLate{}
	for _, ownDay := range awaitingDays {
		encoded.AwaitingDays = append(encoded.AwaitingDays, int32(ownDay))
		p.markDay(ownDay, slices.Contains(minorDays, ownDay))
		for day := ownDay; closed.contains(day); day++ {
			p[day] |= crossedDayEnd
		}
	}
	if len(p) == 0 {
		return nil
	}
	days := slices.Collect(maps.Keys(p))
	firstDay := slices.Min(days)
	buildBitmap := func(flag postingFlags) []byte {
		bitmap := make([]byte, (slices.Max(days)-firstDay)/8+1)
		for day, flags := range p {
			if flags&flag != 0 {
				bitmap[(day-firstDay)/8] |= 1 << ((day - firstDay) % 8)
			}
		}
		return bitmap
	}
	encoded.FirstDay, encoded.MinorDays = int32(firstDay), buildBitmap(minorDay)
	encoded.Days, encoded.CrossedDayEnds = buildBitmap(postedDay), buildBitmap(crossedDayEnd)
	return encoded
}

// AddPostedLate adds the postings of an adopted version, whose cells this Buffer did not release. posted may be nil.
func (b *Buffer) AddPostedLate(posted *wire.PostedLate) { b.postings.addEncoded(posted) }

// AddPostedRanges returns posted, which may be nil, with a posting across each of ranges.
func AddPostedRanges(posted *wire.PostedLate, ranges []cell.DayRange) *wire.PostedLate {
	if len(ranges) == 0 {
		return posted
	}
	p := postings{}
	p.addEncoded(posted)
	for _, days := range ranges {
		p.add(days.First, days.Last, false)
	}
	encoded := p.encode(nil, nil, closedDays{})
	encoded.AwaitingDays = posted.GetAwaitingDays()
	return encoded
}

// ListPostedRanges is Buffer.ListPostedRanges for the postings of a version.
func ListPostedRanges(posted *wire.PostedLate) []cell.DayRange {
	p := postings{}
	p.addEncoded(posted)
	return p.listRanges()
}

func (p postings) addEncoded(posted *wire.PostedLate) {
	hasBit := func(bitmap []byte, bit int) bool { return bit/8 < len(bitmap) && bitmap[bit/8]>>(bit%8)&1 == 1 }
	for bit := range 8 * max(len(posted.GetDays()), len(posted.GetCrossedDayEnds())) {
		day := cell.Day(posted.FirstDay) + cell.Day(bit)
		if day < 0 || day > cell.MaxDay {
			continue
		}
		if hasBit(posted.Days, bit) {
			p.markDay(day, hasBit(posted.MinorDays, bit))
		}
		if hasBit(posted.CrossedDayEnds, bit) {
			p[day] |= crossedDayEnd
		}
	}
}

// ListPostedRanges returns, ascending, each pair of successive posted days that an amount has moved between or across.
func (b *Buffer) ListPostedRanges() []cell.DayRange { return b.postings.listRanges() }

// ListPostedDays returns, ascending, the days that an amount has left or entered.
func (b *Buffer) ListPostedDays() []cell.Day {
	isUnposted := func(day cell.Day) bool { return b.postings[day]&postedDay == 0 }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.postings)), isUnposted)
}

// ListJoinedDays returns, ascending, day and the days that postings connect with it.
func (b *Buffer) ListJoinedDays(day cell.Day) []cell.Day {
	if days := b.postings.listJoinedDays(day); len(days) > 0 {
		return days
	}
	return []cell.Day{day}
}

func (p postings) listRanges() (ranges []cell.DayRange) {
	var previous cell.Day
	for _, day := range slices.Sorted(maps.Keys(p)) {
		if p[day]&postedDay == 0 {
			continue
		}
		if p[day-1]&crossedDayEnd != 0 {
			ranges = append(ranges, cell.DayRange{First: previous, Last: day})
		}
		previous = day
	}
	return ranges
}
