package privacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/basket"
)

const snapshotVersion = 6

// ErrMalformedSnapshot reports input that AppendSnapshot cannot have produced under the catalog.
var ErrMalformedSnapshot = errors.New("malformed fold snapshot")

// AppendSnapshot appends the whole state of the Buffer (docs/internals/formats/fold-snapshot.md). The result holds
// shopper hashes and withheld amounts, and has no checksum of its own.
func (b *Buffer) AppendSnapshot(output []byte) []byte {
	b.removeCancelledSales()
	c := &snapshotCodec{Buffer: b, version: snapshotVersion, output: append(output, snapshotVersion)}
	c.codeBuffer()
	return c.output
}

// DecodeSnapshot restores a Buffer from a snapshot of any version. catalog is the revision that the snapshot was taken
// under, or a later one.
func DecodeSnapshot(input []byte, catalog *chain.Catalog, store chain.StoreCode) (*Buffer, error) {
	decoder := encoding.NewDecoder(input)
	c := &snapshotCodec{Buffer: NewBuffer(catalog, store), version: decoder.ReadUvarint(), decoder: &decoder}
	if c.version < 1 || c.version > snapshotVersion {
		return nil, fmt.Errorf("%w: format version is %d, and this build reads 1 to %d",
			ErrMalformedSnapshot, c.version, snapshotVersion)
	}
	c.codeBuffer()
	decoder.Check(!decoder.HasMore(), "trailing bytes")
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformedSnapshot, err)
	}
	return c.Buffer, nil
}

// snapshotCodec writes or reads each field through a pointer, so that one function defines both directions.
type snapshotCodec struct {
	*Buffer
	version uint64
	output  []byte
	decoder *encoding.Decoder // Nil when writing.
}

func (c *snapshotCodec) require(condition bool, problem string) {
	if c.decoder != nil {
		c.decoder.Check(condition, problem)
	}
}

func codeUnsigned[T ~uint8 | ~uint16 | ~int32 | ~uint64](c *snapshotCodec, value *T, maximum uint64) {
	if c.decoder == nil {
		c.output = binary.AppendUvarint(c.output, uint64(*value))
		return
	}
	decoded := c.decoder.ReadUvarint()
	if c.decoder.Check(decoded <= maximum, "value exceeds its limit") {
		*value = T(decoded)
	}
}

// codeList codes a length and the elements. A decoded list grows only as input is consumed.
func codeList[E any](c *snapshotCodec, list *[]E, codeElement func(*E)) {
	if c.decoder == nil {
		c.output = binary.AppendUvarint(c.output, uint64(len(*list)))
		for index := range *list {
			codeElement(&(*list)[index])
		}
		return
	}
	count := c.decoder.ReadCount(c.decoder.Len())
	for index := 0; index < count && c.decoder.Err() == nil; index++ {
		*list = append(*list, *new(E))
		codeElement(&(*list)[index])
	}
}

func (c *snapshotCodec) codeSigned(values ...*int64) {
	for _, value := range values {
		if c.decoder == nil {
			c.output = binary.AppendVarint(c.output, *value)
		} else {
			*value = c.decoder.ReadVarint()
		}
	}
}

func (c *snapshotCodec) codeFlags(flags ...*bool) {
	var mask uint8
	for bit, flag := range flags {
		if *flag {
			mask |= 1 << bit
		}
	}
	codeUnsigned(c, &mask, 1<<len(flags)-1)
	for bit, flag := range flags {
		*flag = mask>>bit&1 == 1
	}
}

func (c *snapshotCodec) codeShopper(shopper *basket.Shopper) {
	if c.decoder == nil {
		c.output = binary.LittleEndian.AppendUint64(c.output, uint64(*shopper))
	} else {
		*shopper = basket.Shopper(c.decoder.ReadUint64())
	}
}

func (c *snapshotCodec) codeSequence(sequence *uint64) { codeUnsigned(c, sequence, math.MaxUint64) }

func (c *snapshotCodec) codeDay(day *cell.Day) { codeUnsigned(c, day, uint64(cell.MaxDay)) }

// readSpanEnd reads the span of a version 1 record that starts on day, and returns its last day.
func (c *snapshotCodec) readSpanEnd(day cell.Day) cell.Day {
	return day + cell.Day(c.decoder.ReadCount(int(cell.MaxDay-day)))
}

func (c *snapshotCodec) codeProduct(product *cell.Product) {
	codeUnsigned(c, product, uint64(len(c.catalog.Products)-1))
}

func (c *snapshotCodec) codeHour(h *hour) {
	c.codeDay(&h.day)
	codeUnsigned(c, &h.slot, uint64(cell.NoSlot))
}

// codeKey codes the key of an hourly cell, a day cell or a column of a breakdown.
func (c *snapshotCodec) codeKey(key *cell.Key) {
	c.codeDay(&key.Day)
	codeUnsigned(c, &key.Slot, uint64(cell.NoSlot))
	switch {
	case key.Slot != cell.NoSlot:
	case c.version == 1:
		key.Day = c.readSpanEnd(key.Day)
	default:
		codeUnsigned(c, &key.View, uint64(cell.ViewBreakdownIn))
	}
	if key.Slot != cell.NoSlot || key.View == cell.ViewBreakdownIn {
		c.codeProduct(&key.Product)
	}
}

func (c *snapshotCodec) codeLine(l *line) {
	c.codeProduct(&l.product)
	c.codeSigned(&l.Cents, &l.Units)
}

func (c *snapshotCodec) codeEntry(e *entry) {
	c.codeHour(&e.hour)
	if c.version == 1 {
		e.day = c.postings.addRange(cell.DayRange{First: e.day, Last: c.readSpanEnd(e.day)})
	}
	c.codeFlags(&e.isReturn, &e.isPartlyReleased, &e.isWithheld, &e.awaitsPosting, &e.hidesSigns, &e.followsEarlyClose)
	c.codeSequence(&e.sequence)
	c.codeShopper(&e.shopper)
	c.codeSigned(&e.receivedAt, &e.footfall)
	codeList(c, &e.lines, c.codeLine)
	c.require(len(e.lines) > 0, "entry has no lines")
}

func (c *snapshotCodec) codeLinkedRefund(refund *linkedRefund) {
	c.codeLine(&refund.line)
	c.codeHour(&refund.paid)
	c.codeHour(&refund.sold)
	c.codeSequence(&refund.sequence)
	c.codeSequence(&refund.saleSequence)
	c.codeShopper(&refund.shopper)
	c.codeSigned(&refund.receivedAt)
	if c.version == 1 {
		refund.isTotalOnly = true // It may be a line of a void.
	} else {
		c.codeFlags(&refund.isTotalOnly)
	}
}

func (c *snapshotCodec) codeUnbookedRefund(day *cell.Day) {
	c.codeDay(day)
	if c.version == 1 {
		days := cell.DayRange{First: *day}
		c.codeDay(&days.Last)
		*day = c.postings.addRange(days)
	}
	refunded := c.unbookedRefunds[*day]
	c.codeSigned(&refunded.Cents, &refunded.Units)
	if c.decoder != nil {
		c.AddUnbookedRefund(*day, refunded)
	}
}

func (c *snapshotCodec) codeFoldedRow(row *foldedRow) {
	c.codeKey(&row.key)
	if c.version > 1 {
		c.codeSequence(&row.lastSequence)
	}
	codeList(c, &row.lines, func(l *foldedLine) {
		c.codeShopper(&l.shopper)
		c.codeProduct(&l.product)
		c.codeSigned(&l.Cents, &l.Units)
		if c.version > 1 {
			codeUnsigned(c, &l.slot, uint64(cell.NoSlot))
		} else {
			l.slot = cell.NoSlot // The line's route is unknown, so its refunds keep to the partition.
		}
	})
}

func (c *snapshotCodec) codeWeeklyRow(row *foldedRow) {
	c.codeFoldedRow(row)
	lacksCategory := func(l foldedLine) bool { return !c.isCategory(l.product) }
	c.require(len(c.catalog.Products[row.key.Product].Members) > 0 && !slices.ContainsFunc(row.lines, lacksCategory),
		"weekly row is not a rest of department")
}

func (c *snapshotCodec) codeRoute(r *route) {
	c.codeSequence(&r.lastSequence)
	codeList(c, &r.keys, c.codeKey)
	var previous cell.Product
	codeList(c, &r.targets, func(target *routeTarget) {
		gap := target.category - previous
		codeUnsigned(c, &gap, uint64(len(c.catalog.Products)-1-int(previous)))
		codeUnsigned(c, &target.keyNumber, uint64(min(len(r.keys), math.MaxUint16)))
		previous += gap
		target.category = previous
	})
}

func (c *snapshotCodec) codeReserveBuyers(day *cell.Day) {
	c.codeDay(day)
	if c.decoder != nil {
		c.reserveBuyers[*day] = map[basket.Shopper]int64{}
	}
	buyers := c.reserveBuyers[*day]
	codeList(c, new(slices.Sorted(maps.Keys(buyers))), func(buyer *basket.Shopper) {
		c.codeShopper(buyer)
		cents := buyers[*buyer]
		c.codeSigned(&cents)
		if c.decoder != nil {
			buyers[*buyer] = cents
		}
	})
}

func (c *snapshotCodec) codeBuffer() {
	c.codeSequence(&c.lastSequence)
	c.codeSigned(&c.lastReceivedAt, &c.lastRunAt)
	if c.version == 1 {
		c.decoder.ReadUvarint() // The latest day with a sale.
		c.decoder.ReadUvarint() // The longest released span.
	}
	c.codeFlags(&c.lacksIDs, &c.isSettled)
	codeList(c, &c.sales, c.codeEntry)
	codeList(c, &c.others, c.codeEntry)
	codeList(c, &c.linkedRefunds, c.codeLinkedRefund)
	codeList(c, new(slices.Sorted(maps.Keys(c.unbookedRefunds))), c.codeUnbookedRefund)
	codeList(c, &c.foldedRows, c.codeFoldedRow)
	codeList(c, new(slices.SortedFunc(maps.Keys(c.routes), compareHours)), func(h *hour) {
		c.codeHour(h)
		routes := c.routes[*h]
		c.require(routes == nil, "hour of routes is repeated")
		codeList(c, &routes, c.codeRoute)
		c.routes[*h] = routes
	})
	if c.version == 1 {
		return
	}
	codeList(c, &c.earlyClosedDays, c.codeDay)
	codeList(c, new(slices.Sorted(maps.Keys(c.postings))), func(day *cell.Day) {
		c.codeDay(day)
		flags, count := c.postings[*day], c.postedCounts[*day]
		codeUnsigned(c, &flags, uint64(postedDay|crossedDayEnd|minorDay|uncountedDay))
		if c.version > 3 {
			c.codeSigned(&count)
		} else if flags&(postedDay|minorDay) == postedDay {
			flags |= uncountedDay
		}
		if c.decoder != nil {
			c.postings[*day], c.postedCounts[*day] = flags, count
		}
	})
	if c.version > 4 {
		codeList(c, &c.weeklyRows, c.codeWeeklyRow)
	}
	if c.version > 5 {
		codeList(c, new(slices.Sorted(maps.Keys(c.reserveBuyers))), c.codeReserveBuyers)
	}
}
