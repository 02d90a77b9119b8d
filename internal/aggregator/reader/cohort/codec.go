package cohort

import (
	"encoding/binary"
	"errors"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

var errMalformed = errors.New("malformed message of the cohorts' sums")

// maxEncodedDay bounds the magnitude of a day in a message.
const maxEncodedDay = 2 * int64(cell.MaxDay)

// decoder reads the fields of a message. After a failure it returns zeros.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) requireValid(isValid bool) {
	if !isValid {
		d.data, d.err = nil, errMalformed
	}
}

// finish returns an error unless all of the message was read, and was valid.
func (d *decoder) finish() error {
	d.requireValid(len(d.data) == 0)
	return d.err
}

func (d *decoder) readUint() uint64 {
	if len(d.data) > 0 && d.data[0] < 0x80 {
		value := d.data[0]
		d.data = d.data[1:]
		return uint64(value)
	}
	value, size := binary.Uvarint(d.data)
	d.data = d.data[max(size, 0):]
	d.requireValid(size > 0)
	return value
}

func (d *decoder) readInt() int64 {
	value := d.readUint()
	return int64(value>>1) ^ -int64(value&1)
}

// readIndex reads a number below end.
func (d *decoder) readIndex(end int) int {
	value := d.readUint()
	d.requireValid(value < uint64(end))
	if d.err != nil {
		return 0
	}
	return int(value)
}

// readCount reads the number of some elements that follow, each of which takes at least a byte.
func (d *decoder) readCount() int { return d.readIndex(len(d.data)) }

func (d *decoder) readBool() bool { return d.readIndex(2) == 1 }

// readLength reads a number of 4 bytes, which the encoder could fill in afterward.
func (d *decoder) readLength() int {
	if field := d.takeBytes(4); field != nil {
		return int(binary.LittleEndian.Uint32(field))
	}
	return 0
}

func (d *decoder) readBytes() []byte { return d.takeBytes(d.readCount()) }

func (d *decoder) takeBytes(size int) []byte {
	d.requireValid(size <= len(d.data))
	if d.err != nil {
		return nil
	}
	result := d.data[:size:size]
	d.data = d.data[size:]
	return result
}

func (d *decoder) readDay() cell.Day {
	value := d.readInt()
	d.requireValid(-maxEncodedDay <= value && value <= maxEncodedDay)
	if d.err != nil {
		return 0
	}
	return cell.Day(value)
}

func (d *decoder) readDays() cell.DayRange {
	return cell.DayRange{First: d.readDay(), Last: d.readDay()}
}

func (d *decoder) readStores() []chain.StoreCode {
	stores, next := make([]chain.StoreCode, d.readCount()), 0
	for index := range stores {
		next += d.readIndex(max(0, chain.MaxStores-next))
		stores[index] = chain.StoreCode(next)
	}
	return stores
}

func (d *decoder) readStoreDigest() storeDigest {
	return storeDigest{d.readIndex(chain.MaxStores + 1), d.readUint()}
}

// readShape returns the shape that the reader expects, if c gives the same.
func (d *decoder) readShape(c *catalog) (*shape, error) {
	today, digest := d.readDay(), d.readUint()
	d.requireValid(0 <= today && today < cell.MaxDay)
	if d.err != nil {
		return nil, d.err
	}
	if s := newShape(c, today); s.digest == digest && len(s.sources) > 0 {
		return s, nil
	}
	return nil, errOtherShape
}

func (d *decoder) readScope() (scope sums.Scope) {
	scope.WeekStart, scope.FirstRecentDay = d.readDay(), d.readDay()
	for range d.readCount() {
		o := sums.OffsetDays{Offset: d.readDay(), Days: d.readDays(), FirstHourlyDay: d.readDay()}
		d.requireValid((o.Offset == 0) == (len(scope.Offsets) == 0) && 0 <= o.Offset && o.Offset <= o.Days.First)
		scope.Offsets = append(scope.Offsets, o)
	}
	d.requireValid(len(scope.Offsets) > 0)
	return scope
}

func appendUints[T int | uint32 | uint64](output []byte, values ...T) []byte {
	for _, value := range values {
		output = binary.AppendUvarint(output, uint64(value))
	}
	return output
}

func appendDays(output []byte, days ...cell.Day) []byte {
	for _, day := range days {
		output = binary.AppendVarint(output, int64(day))
	}
	return output
}

func appendBytes(output, data []byte) []byte { return append(appendUints(output, len(data)), data...) }

// appendStores takes ascending codes.
func appendStores(output []byte, stores []chain.StoreCode) []byte {
	output = appendUints(output, len(stores))
	var previous chain.StoreCode
	for _, code := range stores {
		output, previous = appendUints(output, code-previous), code
	}
	return output
}

func appendStoreDigests(output []byte, digests ...storeDigest) []byte {
	for _, d := range digests {
		output = appendUints(output, uint64(d.storeCount), d.hash)
	}
	return output
}

func appendShape(output []byte, s *shape) []byte {
	return appendUints(appendDays(output, s.today), s.digest)
}

func appendScope(output []byte, scope *sums.Scope) []byte {
	output = appendUints(appendDays(output, scope.WeekStart, scope.FirstRecentDay), len(scope.Offsets))
	for _, o := range scope.Offsets {
		output = appendDays(output, o.Offset, o.Days.First, o.Days.Last, o.FirstHourlyDay)
	}
	return output
}
