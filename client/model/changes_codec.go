package model

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"

	"github.com/storesum/storesum/internal/encoding"
)

const (
	changesFormat = 1
	// These are the smallest encodings, which bound the memory that a count can claim.
	minStoreDayBytes, minHourBytes, minCategoryRowBytes = 15, 8, 3
	// A category row starts with its key above these two bits.
	mayLackFoldedBit, hasRefundsBit, categoryKeyShift = 1, 2, 2
)

// AppendChangesHeader appends page without its StoreDays. storeDayCount results of AppendStoreDay must follow.
func AppendChangesHeader(output []byte, page Changes, storeDayCount int) []byte {
	page.StoreDays = nil
	header, _ := json.Marshal(&page) // Strings and integers always encode.
	return binary.AppendUvarint(encoding.AppendBytes(append(output, changesFormat), header), uint64(storeDayCount))
}

func (d *StoreDay) listFlags() [5]*bool {
	return [...]*bool{&d.IsDeleted, &d.IsComplete, &d.IsExact, &d.AreHoursExact, &d.AreCategoriesExact}
}

// AppendStoreDay appends the binary encoding of d.
func AppendStoreDay(output []byte, d *StoreDay) []byte {
	output = binary.AppendUvarint(encoding.AppendBytes(encoding.AppendBytes(output, d.Store), d.Day), d.Version)
	var flags byte
	for index, isSet := range d.listFlags() {
		if *isSet {
			flags |= 1 << index
		}
	}
	output = binary.AppendUvarint(append(output, flags), uint64(len(d.Signals)))
	for _, signal := range d.Signals {
		output = encoding.AppendBytes(output, signal)
	}
	output = appendMeasures(output, &d.Amounts, d.Footfall, d.RefundPaidCents, d.RefundPaidUnits)
	output = binary.AppendUvarint(output, uint64(len(d.Hours)))
	for index := range d.Hours {
		hour := &d.Hours[index]
		output = encoding.AppendBytes(encoding.AppendBytes(output, hour.Hour), hour.UTCHour)
		output = appendCategoryRows(appendMeasures(output, &hour.Amounts, hour.Footfall), hour.Categories)
	}
	return appendCategoryRows(appendCategoryRows(output, d.Categories), d.WeekAdjustments)
}

func appendMeasures(output []byte, a *Amounts, others ...int64) []byte {
	for _, value := range append([]int64{a.SalesCents, a.Units, a.RefundCents, a.RefundUnits}, others...) {
		output = binary.AppendVarint(output, value)
	}
	return output
}

func appendCategoryRows(output []byte, rows []CategoryRow) []byte {
	output = binary.AppendUvarint(output, uint64(len(rows)))
	var previousKey uint16
	for index := range rows {
		row := &rows[index]
		head := uint64(row.CategoryKey-previousKey) << categoryKeyShift
		if row.MayLackFolded {
			head |= mayLackFoldedBit
		}
		if row.RefundCents|row.RefundUnits != 0 {
			head |= hasRefundsBit
		}
		output = binary.AppendVarint(binary.AppendVarint(binary.AppendUvarint(output, head), row.SalesCents), row.Units)
		if head&hasRefundsBit != 0 {
			output = binary.AppendVarint(binary.AppendVarint(output, row.RefundCents), row.RefundUnits)
		}
		previousKey = row.CategoryKey
	}
	return output
}

// DecodeChanges parses a body of ChangesMediaType.
func DecodeChanges(data []byte) (*Changes, error) {
	decoder, page := encoding.NewDecoder(data), &Changes{}
	decoder.Check(decoder.ReadUvarint() == changesFormat, "unknown format version")
	decoder.Check(json.Unmarshal(decoder.ReadBytes(), page) == nil, "the header is not the expected JSON")
	page.StoreDays = makeList[StoreDay](&decoder, minStoreDayBytes)
	for index := range page.StoreDays {
		decodeStoreDay(&decoder, &page.StoreDays[index])
	}
	decoder.Check(!decoder.HasMore(), "trailing bytes")
	if decoder.Err() != nil {
		return nil, fmt.Errorf("malformed page of changes: %w", decoder.Err())
	}
	return page, nil
}

// makeList reads a count, and returns that many zero elements, or nil.
func makeList[T any](decoder *encoding.Decoder, minElementBytes int) []T {
	if count := decoder.ReadCount(decoder.Len() / minElementBytes); count > 0 {
		return make([]T, count)
	}
	return nil
}

func decodeStoreDay(decoder *encoding.Decoder, d *StoreDay) {
	d.Store, d.Day, d.Version = decoder.ReadString(), decoder.ReadString(), decoder.ReadUvarint()
	flags := decoder.ReadUvarint()
	for index, isSet := range d.listFlags() {
		*isSet = flags>>index&1 != 0
	}
	d.Signals = makeList[string](decoder, 1)
	for index := range d.Signals {
		d.Signals[index] = decoder.ReadString()
	}
	d.Amounts, d.Footfall = decodeAmounts(decoder), decoder.ReadVarint()
	d.RefundPaidCents, d.RefundPaidUnits = decoder.ReadVarint(), decoder.ReadVarint()
	d.Hours = makeList[StoreHour](decoder, minHourBytes)
	for index := range d.Hours {
		d.Hours[index] = StoreHour{
			decoder.ReadString(), decoder.ReadString(), decodeAmounts(decoder), decoder.ReadVarint(),
			decodeCategoryRows(decoder),
		}
	}
	d.Categories, d.WeekAdjustments = decodeCategoryRows(decoder), decodeCategoryRows(decoder)
}

func decodeAmounts(decoder *encoding.Decoder) Amounts {
	return Amounts{decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint(), decoder.ReadVarint()}
}

func decodeCategoryRows(decoder *encoding.Decoder) []CategoryRow {
	rows := makeList[CategoryRow](decoder, minCategoryRowBytes)
	var key uint64
	for index := range rows {
		row, head := &rows[index], decoder.ReadUvarint()
		step := head >> categoryKeyShift
		key += step
		if key > math.MaxUint16 || step == 0 && index > 0 {
			decoder.Check(false, "category keys do not ascend within 16 bits")
			return nil
		}
		row.CategoryKey, row.MayLackFolded = uint16(key), head&mayLackFoldedBit != 0
		row.SalesCents, row.Units = decoder.ReadVarint(), decoder.ReadVarint()
		if head&hasRefundsBit != 0 {
			row.RefundCents, row.RefundUnits = decoder.ReadVarint(), decoder.ReadVarint()
		}
	}
	return rows
}
