package sums

import (
	"cmp"
	"runtime"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/vfs"
)

// cachedSection is one section of a mapped base.
type cachedSection struct {
	base    *base
	section section
	first   cell.Day
}

// getRank orders the sections by how many pages read them. The dashboard's presets seldom read the rows or the hours of
// a base that is far from every detail day.
func (c cachedSection) getRank() int {
	switch {
	case c.section == mainSection:
		return 0
	case c.base.HasClassHours:
		return 1
	}
	return 1 + int(c.section)
}

// KeepCached reads the snapshots' files into the page cache and the page tables if they fit in maxBytes, and returns
// their size. Unless isForced is set, it does nothing if it has read the same files before. It must be forced from time
// to time, or other files displace the parts that pages seldom read.
//
// If they do not fit, reads load what they need in batches (read_uncached.go), and the kernel keeps the most used.
func KeepCached(snapshots []*Snapshot, maxBytes int, isForced bool) (byteCount int) {
	var sections []cachedSection
	for _, s := range snapshots {
		for _, p := range s.periods {
			b := p.base.getIfBuilt()
			for index := mainSection; b != nil && b.mapping != nil && index < sectionCount; index++ {
				sections = append(sections, cachedSection{b, index, p.first})
			}
		}
	}
	slices.SortFunc(sections, func(a, b cachedSection) int {
		return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), cmp.Compare(b.first, a.first))
	})
	for _, c := range sections {
		byteCount += c.base.SectionSizes[c.section]
		if c.section == rowsSection {
			c.base.hasUncachedRows.Store(byteCount > maxBytes)
		}
	}
	isEvictable := byteCount > maxBytes
	for _, c := range sections {
		isNew, hasChanged := !c.base.isAdvised.Swap(true), c.base.isEvictable.Swap(isEvictable) != isEvictable
		isForced = isForced || isNew || hasChanged
	}
	// The kernel evicts what was read longest ago, so the most valuable sections come last.
	for index := len(sections) - 1; index >= 0 && isForced; index-- {
		b := sections[index].base
		data := b.sections[sections[index].section].data
		if start := cap(b.mapping) - cap(data); isEvictable {
			vfs.AllowEviction(b.mapping, start, start+len(data))
		} else {
			vfs.KeepCached(b.mapping, start, start+len(data))
		}
		runtime.KeepAlive(b)
	}
	return byteCount
}
