//go:build !purego

package sums

import (
	"golang.org/x/sys/cpu"

	"github.com/storesum/storesum/internal/aggregator/block"
)

// octetLayout locates the 8 fields of an octet of one width. The assembly kernel depends on the offsets of its fields.
type octetLayout struct {
	// shuffles selects the 8 bytes of each field from the 16 that are loaded for its pair of lanes.
	shuffles [8][8]byte
	shifts   [8]uint64
	// pairOffsets holds the byte at which each pair's load starts.
	pairOffsets [4]uint64
	mask, width uint64
}

var octetLayouts = func() (layouts [65]octetLayout) {
	for width := range uint64(len(layouts)) {
		layout := &layouts[width]
		layout.mask, layout.width = 1<<width-1, width
		for lane := range uint64(8) {
			layout.shifts[lane], layout.pairOffsets[lane/2] = lane*width%8, lane/2*2*width/8
			for index := range uint64(8) {
				layout.shuffles[lane][index] = byte(lane*width/8 - layout.pairOffsets[lane/2] + index)
			}
		}
	}
	return layouts
}()

// addFields is addFieldsPortably for a multiple of 8 sums. It loads up to pagePadding bytes past the fields.
func addFields(sums []int64, fields []byte, width int, bias, sign int64) {
	if !cpu.X86.HasAVX2 {
		addFieldsPortably(sums, fields, width, bias, sign)
		return
	}
	flip := sign >> 1 // -x equals (x ^ -1) + 1.
	addFieldsAVX2(&sums[0], &fields[0], len(sums)/8, &octetLayouts[width], flip, -flip-sign*bias)
}

// addFieldsAVX2 adds (field ^ flip) + constant to each sum.
//
//go:noescape
func addFieldsAVX2(sums *int64, fields *byte, octetCount int, layout *octetLayout, flip, constant int64)

// addColumnChanges is addColumnChangesPortably.
func addColumnChanges(sums []block.Values, changed Bitmap, entries RowChange, sign int64) {
	if !cpu.X86.HasAVX2 {
		addColumnChangesPortably(sums, changed, entries, sign)
		return
	}
	addColumnChangesAVX2(sums, changed[:countWords(len(sums))], entries, sign>>1)
}

// addColumnChangesAVX2 adds (value ^ flip) - flip for each value of entries.
//
//go:noescape
func addColumnChangesAVX2(sums []block.Values, changed Bitmap, entries RowChange, flip int64)

// prefetchLines starts to load data into the cache. It cannot fault.
//
//go:noescape
func prefetchLines(data []byte)
