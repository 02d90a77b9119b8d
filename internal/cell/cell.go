// Package cell defines the unit of data that leaves a store: keys, measures, validation and the row codec.
package cell

import (
	"cmp"
	"fmt"
	"math/bits"
	"time"
)

// Day is a store-local business date, as days since 1970-01-01.
type Day int32

// MaxDay is 2149-06-06, the last Day that a cell can cover.
const MaxDay Day = 1<<16 - 1

// The lengths of a day without a change of clocks, and of a week.
const (
	SecondsPerHour = 3600
	HoursPerDay    = 24
	SecondsPerDay  = HoursPerDay * SecondsPerHour
	DaysPerWeek    = 7
)

// GetDay returns the calendar date of instant in its own location.
func GetDay(instant time.Time) Day {
	year, month, day := instant.Date()
	return Day(time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / SecondsPerDay)
}

// ParseDay parses a YYYY-MM-DD date.
func ParseDay(text string) (Day, error) {
	date, err := time.Parse(time.DateOnly, text)
	if err != nil || GetDay(date) < 0 || GetDay(date) > MaxDay {
		return 0, fmt.Errorf("%.40q is not a YYYY-MM-DD date from %s to %s", text, Day(0), MaxDay)
	}
	return GetDay(date), nil
}

// Time returns midnight UTC of the date.
func (d Day) Time() time.Time { return time.Unix(int64(d)*SecondsPerDay, 0).UTC() }

func (d Day) String() string { return d.Time().Format(time.DateOnly) }

// MarshalText formats the date as YYYY-MM-DD.
func (d Day) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText parses a YYYY-MM-DD date.
func (d *Day) UnmarshalText(text []byte) (err error) {
	*d, err = ParseDay(string(text))
	return err
}

// Slot is a store-local clock hour. Slots 0 to 23 are the hour of day. Slot 24+h is the second
// occurrence of hour h on a day when clocks go back.
type Slot uint8

// NoSlot marks a cell that covers whole days.
const NoSlot Slot = 48

// HourOfDay returns the clock hour, 0 to 23. It is undefined for NoSlot.
func (s Slot) HourOfDay() int { return int(s % 24) }

// Product is an index into chain.Catalog.Products: one category, or a set of categories that were folded together.
type Product uint16

// RestOfStore is the Product of a cell that may contain any category.
const RestOfStore Product = 0

// View separates the cells that partition a store's sales from the views derived from them.
type View uint8

const (
	// ViewPartition cells hold each released line exactly once. They are hourly cells, or span cells
	// (NoSlot and RestOfStore).
	ViewPartition View = iota
	// ViewBreakdownIn cells hold a day's folded sales, and their refunds, by category or coarser group.
	ViewBreakdownIn
	// ViewBreakdownOut cells hold the same amounts, negated, under the folded Product that they came from.
	// A day's two breakdown views sum to zero in sales and refunds.
	ViewBreakdownOut
	// ViewRefundsPaid cells hold refunds under the day or span on which they were paid (RestOfStore).
	ViewRefundsPaid
	// ViewWeeklyIn cells hold, by category or rest of department, sales that ViewBreakdownIn has in rests of department
	// on the days of GetWeek(Key.Day). They have no refunds, and apply only to sums over all of those days.
	ViewWeeklyIn
	// ViewWeeklyOut cells hold the same amounts, negated, under those rests. That of a category has ExclusionChange.
	ViewWeeklyOut
)

// IsWeekly reports whether v is one of the two views of a weekly breakdown.
func (v View) IsWeekly() bool { return v == ViewWeeklyIn || v == ViewWeeklyOut }

// Key identifies a cell within one store.
type Key struct {
	Day     Day
	Span    uint16 // Number of days covered after Day.
	Product Product
	Slot    Slot
	View    View
}

// LastDay returns the last business date that the cell covers.
func (k Key) LastDay() Day { return k.Day + Day(k.Span) }

// Pack returns an integer that orders keys by Day, View, Span, Slot and Product.
func (k Key) Pack() uint64 { return k.pack() }

// pack is Pack without the copy of the key, which stalls on store forwarding in loops over cells.
func (k *Key) pack() uint64 {
	return uint64(k.Day)<<48 | uint64(k.View)<<40 | uint64(k.Span)<<24 | uint64(k.Slot)<<16 | uint64(k.Product)
}

// UnpackKey is the inverse of Key.Pack.
func UnpackKey(packed uint64) (k Key) {
	k.unpack(packed)
	return k
}

// unpack is UnpackKey without the copy of the key.
func (k *Key) unpack(packed uint64) {
	k.Day, k.View, k.Span = Day(packed>>48), View(packed>>40), uint16(packed>>24)
	k.Slot, k.Product = Slot(packed>>16), Product(packed)
}

// Measure is an index into Values.
type Measure = int

// The measures of a cell.
const (
	SalesCents Measure = iota
	Units
	// Baskets counts the sale transactions that contain the cell's category. A folded cell has ExclusiveSales there.
	Baskets
	// Shoppers is a lower bound on the distinct identified shoppers in the cell.
	Shoppers
	RefundCents
	RefundUnits
	// Footfall counts the sale transactions credited to the cell. Each is credited to exactly one
	// ViewPartition cell of its hour or span, so only sums over all products are meaningful.
	Footfall
	MeasureCount
)

// ExclusiveSales replaces Baskets in a folded cell. It is 0, or in ViewBreakdownIn it repeats SalesCents, to say that
// none of those sales belong to a category that has a ViewBreakdownIn cell on that day.
const ExclusiveSales = Baskets

// ExclusionChange replaces Baskets in a category's ViewWeeklyOut cell. It is the amount by which the weekly breakdown
// changes the week's folded sales that are known not to belong to the category.
const ExclusionChange = Baskets

// Values holds the absolute measures of a cell. The zero value is an absent or retracted cell.
type Values [MeasureCount]int64

// IsEmpty reports whether every measure is zero.
func (v *Values) IsEmpty() bool { return v[0]|v[1]|v[2]|v[3]|v[4]|v[5]|v[6] == 0 }

// Add adds other to v, measure by measure.
func (v *Values) Add(other *Values) {
	for measure := range v {
		v[measure] += other[measure]
	}
}

// Cell is a key with its absolute values.
type Cell struct {
	Key
	Values Values
}

// Compare orders cells by Key.Pack.
func Compare(a, b Cell) int { return cmp.Compare(a.Pack(), b.Pack()) }

// Hash returns the cell's term of a digest, which is the sum of Hash over cells modulo 2^64. An empty cell's
// term is 0. It detects damage and forks; it is not cryptographic.
func (c *Cell) Hash() uint64 {
	v := &c.Values
	if v.IsEmpty() {
		return 0
	}
	first := mixWords(c.pack()^0x9e3779b97f4a7c15, uint64(v[0])^0xbf58476d1ce4e5b9) +
		mixWords(uint64(v[1])^0x94d049bb133111eb, uint64(v[2])^0xd6e8feb86659fd93)
	second := mixWords(uint64(v[3])^0xa0761d6478bd642f, uint64(v[4])^0xe7037ed1a0b428db) +
		mixWords(uint64(v[5])^0x8ebc6af09c88c6e3, uint64(v[6])^0x589965cc75374cc3)
	return mixWords(first, second)
}

func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// SumHashes returns the digest of cells.
func SumHashes(cells []Cell) (digest uint64) {
	for index := range cells {
		digest += cells[index].Hash()
	}
	return digest
}
