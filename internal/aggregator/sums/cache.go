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

// KeepCached reads up to maxBytes of the snapshots' files into the page cache and the page tables, and returns the size
// of all of them. Unless isForced is set, it does nothing if it has read the same sections before.
//
// The kernel evicts what was read longest ago, so it reads the most valuable sections last, and all of them whenever a
// build has displaced some. It must be forced from time to time, or other files displace those that pages seldom read.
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
	fittingCount := 0
	for _, c := range sections {
		byteCount += c.base.SectionSizes[c.section]
		if c.section == rowsSection {
			c.base.hasUncachedRows.Store(byteCount > maxBytes)
		}
		if byteCount <= maxBytes {
			fittingCount++
			isForced = c.section == mainSection && !c.base.isCached.Swap(true) || isForced
		}
	}
	for _, c := range sections {
		c.base.isEvictable.Store(fittingCount < len(sections))
	}
	for index := len(sections) - 1; index >= 0 && isForced; index-- {
		b := sections[index].base
		data := b.sections[sections[index].section].data
		start := cap(b.mapping) - cap(data)
		// While some sections do not fit, their reads evict pages of all, and readahead would multiply each miss.
		if fittingCount == len(sections) {
			vfs.KeepCached(b.mapping, start, start+len(data))
		} else {
			vfs.DisableReadahead(b.mapping, start, start+len(data))
			if index < fittingCount {
				vfs.Load(b.mapping, start, start+len(data))
			}
		}
		runtime.KeepAlive(b)
	}
	return byteCount
}
