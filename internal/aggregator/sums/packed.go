package sums

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// PackedLanes is the number of lanes that one Packed by column holds.
const PackedLanes = pageLanes

// maxPackColumns is the number of columns whose lanes are read at once. It bounds a Packer's vector to 16 MiB.
const maxPackColumns = 4096

var errMalformedPages = errors.New("malformed pages of sums")

// Packed holds sums on the heap, in the pages of a base: either one row, or some lanes of each column. It is immutable.
// The zero value has only zeros.
type Packed struct{ pages pageArray }

// GetBytes returns the argument of ParsePacked. The caller must not modify it.
func (p *Packed) GetBytes() []byte { return p.pages.data }

// ParsePacked returns the sums in data, which it retains. They are a row of columns, or else lanes of each.
func ParsePacked(data []byte, columns *ColumnList, isRow bool) (Packed, error) {
	if len(data) == 0 {
		return Packed{}, nil
	}
	p, pageCount := Packed{pageArray{data: data, isTrusted: true}}, len(columns.columns)
	if isRow {
		pageCount = countPages(pageCount)
	}
	if len(data) < 4*(pageCount+1)+pagePadding || p.countPages() != pageCount {
		return Packed{}, errMalformedPages
	}
	for index := range pageCount {
		if data := p.pages.findPage(index); data == nil || !page(data[checksumSize:]).hasAllFields() {
			return Packed{}, errMalformedPages
		}
	}
	return p, nil
}

func (p *Packed) countPages() int { return int(binary.LittleEndian.Uint32(p.pages.data))/4 - 1 }

// hasAllFields reports whether p has the length that its header implies. pagePadding bytes follow it.
func (p page) hasAllFields() bool {
	if len(p) < pageHeaderSize || p[0] == 0 || p[0] > pageLanes/8 {
		return len(p) == 0
	}
	size, octetCount := pageHeaderSize, int(p[0])
	for _, code := range p[1:pageHeaderSize] {
		lanes := uint64(1)<<(8*octetCount) - 1
		if code&sparseFlag != 0 && size <= len(p) {
			lanes, size = lanes&binary.LittleEndian.Uint64(p[size:size+8]), size+octetCount
		}
		width, _ := decodeWidth(code)
		if width > maxNarrowWidth && width < 64 {
			return false
		}
		size += (width*bits.OnesCount64(lanes) + 7) / 8
	}
	return size == len(p)
}

// ListPackedColumns returns the columns in which id has sums, with or without those of products.
func (c *Columns) ListPackedColumns(id SourceID, hasProducts bool) *ColumnList {
	switch {
	case id.Kind == CountedPairs:
		return c.GetCountColumns()
	case hasProducts && id.HasProducts():
		return c.listAll()
	}
	return c.listFirst(c.FirstProduct)
}

// Packer builds Packed sums, and keeps its buffers between them.
type Packer struct {
	vector  Vector
	encoder pageEncoder
}

// PackRow packs vector, which has one lane of columns and every measure.
func (p *Packer) PackRow(vector *Vector, columns *ColumnList) Packed {
	if vector.IsRangeZero(0, columns.Width) {
		return Packed{}
	}
	p.encoder.addPages(vector, columns.Width)
	return Packed{p.encoder.takeTrustedArray()}
}

// PackLanes packs up to PackedLanes lanes of axis, which is ByDay or BySlot. addSums adds some of columns to a vector.
func (p *Packer) PackLanes(columns *ColumnList, axis Axis, laneCount int, addSums func(*Vector, *ColumnList)) Packed {
	isZero := true
	for _, part := range columns.splitColumns(maxPackColumns) {
		p.vector.Reset(block.AllMeasures, laneCount*part.Width)
		addSums(&p.vector, part)
		isZero = !p.addColumnPages(part, laneCount, getLanePositions(axis)) && isZero
	}
	if isZero {
		p.encoder.reset(0)
		return Packed{}
	}
	return Packed{p.encoder.takeTrustedArray()}
}

// addColumnPages appends a page for each column of p.vector, and reports whether any has sums. Most lanes or most
// columns are zero, so it gathers only the others.
func (p *Packer) addColumnPages(list *ColumnList, laneCount int, positions *lanePositions) (hasSums bool) {
	var lanes uint64
	unions := make([]int64, len(list.columns))
	for lane, position := range positions {
		if first := int(position) * list.Width; int(position) < laneCount && !p.vector.IsRangeZero(first, len(unions)) {
			lanes |= 1 << lane
			for _, sums := range &p.vector.Sums {
				for column, value := range sums[first:][:len(unions)] {
					unions[column] |= value
				}
			}
		}
	}
	for column, union := range unions {
		present, count := uint64(0), 0
		for remaining := lanes; remaining != 0 && union != 0; remaining &= remaining - 1 {
			values, index := &p.encoder.gathered[count], int(positions[bits.TrailingZeros64(remaining)])*list.Width+column
			for measure := range values {
				values[measure] = p.vector.Sums[measure][index]
			}
			if !values.IsEmpty() {
				present, count = present|remaining&-remaining, count+1
			}
		}
		p.encoder.addLanes(present, p.encoder.gathered[:count])
	}
	return lanes != 0
}

func getLanePositions(axis Axis) *lanePositions {
	if axis == BySlot {
		return hourPositions
	}
	return ascendingPositions
}

// PackSum returns the sum of terms, which have one shape. It shares no memory with them, and reorders them.
func (p *Packer) PackSum(terms []Packed) Packed {
	terms = slices.DeleteFunc(terms, func(term Packed) bool { return term.pages.data == nil })
	switch len(terms) {
	case 0:
		return Packed{}
	case 1:
		return Packed{pageArray{data: slices.Clone(terms[0].pages.data), isTrusted: true}}
	}
	for index := range terms[0].countPages() {
		p.vector.Reset(block.AllMeasures, pageLanes)
		hasSums := false
		for position := range terms {
			content := page(terms[position].pages.findPage(index)[checksumSize:])
			content.addLanes(&p.vector, block.AllMeasures, 0, 1)
			hasSums = hasSums || len(content) > 0
		}
		if hasSums {
			p.encoder.addPage(&p.vector, 0)
		} else {
			p.encoder.addLanes(0, nil)
		}
	}
	return Packed{p.encoder.takeTrustedArray()}
}

// StartPacked begins a read of columns into output, from sums that were packed under stored. FinishPacked ends it.
func (r *Reader) StartPacked(output *Vector, columns *ColumnList, stored *Columns) {
	r.setOutput(output, columns, NoAxis)
	r.getPlan(stored)
}

// AddPackedRow adds a row to the lane that starts at firstIndex.
func (r *Reader) AddPackedRow(row *Packed, firstIndex int, sign int64) {
	if row.pages.data != nil {
		r.queueRow(&row.pages, 0, r.plan, firstIndex, sign)
	}
}

// AddPackedLanes adds the selected lanes of a result of PackLanes. Lane i goes to the index firstIndex + i*stride.
func (r *Reader) AddPackedLanes(lanes *Packed, axis Axis, selected uint64, firstIndex, stride int, sign int64) {
	if lanes.pages.data != nil {
		targets := laneTargets{added: selected, first: firstIndex, stride: stride, positions: getLanePositions(axis)}
		r.queueColumns(&lanes.pages, []signedPage{{0, sign}}, r.plan, &targets)
	}
}

// FinishPacked completes the output.
func (r *Reader) FinishPacked() { r.drainPipeline() }

// MayHaveSums is false if Reader.Add, or AddWeeks if isWeekly, would add nothing of source. It reads nothing.
func (s *Snapshot) MayHaveSums(source *Source, isWeekly bool) bool {
	hasPeriod := func(shift cell.Day) bool { return len(s.listPeriods(source.Days.Shift(-shift))) > 0 }
	switch {
	case isWeekly:
		return s.CountWeeks(source.Days.Shift(-source.getShift())) > 0
	case source.Kind == CountedPairs:
		return hasPeriod(0) || hasPeriod(source.Comparison.Offset)
	}
	return hasPeriod(source.getShift()) && source.HasCells()
}
