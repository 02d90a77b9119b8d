package client

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/encoding"
)

// This file decodes the members of format=packed. See docs/internals/formats/batch.md.

// maxGapDay is 9999-12-31, in days since 1970.
const maxGapDay = 2_932_896

type packedDimension struct {
	Labels []string
	Codes  []byte
}

// unpackShared returns the versions and the coverage that all queries share.
func (r *batchReply) unpackShared(directory *revisionDirectory) (Result, error) {
	d, storeIDs := encoding.NewDecoder(r.PackedStores), directory.GetStoreIDs()
	var stores StoreSet
	var c Coverage
	for _, set := range []*StoreSet{&stores, &c.Behind, &c.Withholding, &c.PostedLate, &c.Unavailable} {
		*set = unpackStoreSet(&d, len(storeIDs))
	}
	pooled := versionBufferPool.Get().(*[]int64)
	defer versionBufferPool.Put(pooled)
	*pooled = slices.Grow((*pooled)[:0], len(storeIDs))
	versions := (*pooled)[:min(stores.Count(), len(storeIDs))] // Only a malformed set has more stores.
	if r.base == nil || d.Err() != nil {
		d.ReadIntegers(versions, nil)
	} else {
		versions = versions[:0]
		for code := range stores.IterateCodes() {
			versions = append(versions, r.base.versions[code])
		}
		d.ReadIncreases(versions)
	}
	c.BehindSince = append(c.BehindSince, make([]int64, c.Behind.Count())...)
	d.ReadIntegers(c.BehindSince, nil)
	list := directory.getGapList(d.ReadFixed(d.Len()), r.GapReasons)
	if err := cmp.Or(d.Err(), list.err); err != nil {
		return Result{}, fmt.Errorf("packed_stores is malformed: %w", err)
	}
	c.Gaps, c.UnverifiedDays = list.gaps, r.Coverage.UnverifiedDays
	if r.PackedCaveats != nil {
		d = encoding.NewDecoder(r.PackedCaveats)
		for _, set := range c.IterateCaveatSets() {
			*set = unpackStoreSet(&d, len(storeIDs))
		}
		if d.Err() != nil {
			return Result{}, fmt.Errorf("packed_caveats is malformed: %w", d.Err())
		}
	}
	return Result{Versions: directory.packVersions(stores, versions), Coverage: c}, nil
}

var versionBufferPool = sync.Pool{New: func() any { return new([]int64) }}

// gapList is the outcome of decoding the gaps of packed_stores.
type gapList struct {
	gaps []Gap
	err  error
}

func (d *revisionDirectory) getGapList(packed []byte, reasons []string) gapList {
	const gapBytes = 64
	return d.gapLists.GetValue(append(fmt.Appendf(nil, "%q", reasons), packed...), func() (gapList, int) {
		decoder := encoding.NewDecoder(packed)
		groups := unpackGaps(&decoder, reasons, len(d.GetStoreIDs()))
		if decoder.Err() != nil {
			return gapList{err: decoder.Err()}, 0
		}
		gaps := expandGaps(groups, d.GetStoreIDs())
		return gapList{gaps: gaps}, gapBytes * len(gaps)
	})
}

func unpackStoreSet(d *encoding.Decoder, storeCount int) (stores StoreSet) {
	stores = append(stores, make([]uint64, d.ReadCount(d.Len()/8))...)
	for index := range stores {
		stores[index] = d.ReadUint64()
		d.Check(stores[index]>>max(0, storeCount-64*index) == 0, "a store code is not in store_ids")
	}
	return stores
}

func formatDay(day int) string { return time.Unix(int64(day)*24*60*60, 0).UTC().Format(time.DateOnly) }

func unpackGaps(d *encoding.Decoder, reasons []string, storeCount int) (groups []gapGroup) {
	codes := make([]uint32, 0, d.Len()) // A code takes at least one byte.
	first, from := 0, formatDay(0)
	for d.HasMore() {
		if dayCount := d.ReadCount(maxGapDay - first); dayCount > 0 {
			first += dayCount
			from = formatDay(first)
		}
		gap := Gap{From: from, To: from}
		if dayCount := d.ReadCount(maxGapDay - first); dayCount > 0 {
			gap.To = formatDay(first + dayCount)
		}
		if reasonIndex := d.ReadCount(len(reasons) - 1); d.Err() == nil {
			gap.Reason = reasons[reasonIndex]
		}
		start, nextCode := len(codes), 0
		for range d.ReadCount(d.Len()) {
			nextCode += d.ReadCount(storeCount-1-nextCode) + 1
			codes = append(codes, uint32(nextCode-1))
		}
		groups = append(groups, gapGroup{gap, codes[start:]})
	}
	return groups
}

func (e *batchEntry) unpackColumns(result *Result) error {
	// A run takes a few bytes whatever its length, so the size of the reply does not bound that of the columns.
	columnCount := len(e.PackedMeasures) + 1
	if e.RowCount < 0 || e.RowCount > defaultMaxResultBytes/8/(columnCount+len(e.PackedDimensions)) {
		return fmt.Errorf("row_count %d is negative, or its columns exceed %d bytes",
			e.RowCount, int64(defaultMaxResultBytes))
	}
	storage := make([]int64, columnCount*e.RowCount)
	codes := storage[:e.RowCount]
	for _, member := range e.PackedDimensions {
		d := encoding.NewDecoder(member.value.Codes)
		d.ReadIntegers(codes, nil)
		column := DimensionColumn{Name: member.name, Labels: member.value.Labels, Codes: make([]uint32, e.RowCount)}
		for rowIndex, code := range codes {
			d.Check(-1 <= code && code < int64(len(column.Labels)), "a code has no label")
			column.Codes[rowIndex] = uint32(code) // -1 becomes NullCode.
		}
		if !d.IsComplete() {
			return fmt.Errorf("packed dimension %q does not have row_count (%d) valid codes", member.name, e.RowCount)
		}
		result.Dimensions = append(result.Dimensions, column)
	}
	result.Measures = make([]MeasureColumn, len(e.PackedMeasures))
	for index, member := range e.PackedMeasures {
		d, values := encoding.NewDecoder(member.value), slices.Clip(storage[(index+1)*e.RowCount:][:e.RowCount])
		var base []int64
		if distance := d.ReadCount(index); distance > 0 {
			base = result.Measures[index-distance].Values
		}
		var sums [2]int64
		d.ReadIntegers(sums[:], []int64{0, 0})
		d.ReadIntegers(values, base)
		if !d.IsComplete() {
			return fmt.Errorf("packed measure %q does not have row_count (%d) values", member.name, e.RowCount)
		}
		result.Measures[index] = MeasureColumn{Name: member.name, Values: values, Total: sums[0], Unallocated: sums[1]}
	}
	return nil
}
