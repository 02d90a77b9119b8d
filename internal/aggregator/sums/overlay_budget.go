package sums

import (
	"unsafe"
)

// All overlays of a node share one budget in bytes. Each quarter past the first half takes a stronger measure, so that
// only the last one costs queries anything. See journal/decisions/overlay-budget.md.
const (
	// From rebuildQuarters on, every overlay is due for a new base, the largest first.
	rebuildQuarters = 2
	// From delayQuarters on, backlog pushes wait for those builds.
	delayQuarters = 3
	// From dropQuarters on, the largest overlays are dropped at once, and reads of their periods wait for a build. Only
	// this bounds what peers forward.
	dropQuarters = 4
	// maxOverlayBudgetBytes is several times the overlays of a storm at 12,000 stores a node.
	maxOverlayBudgetBytes = 1 << 30
)

// countArrayBytes returns the size of the array behind elements.
func countArrayBytes[T any](elements []T) int {
	var element T
	return cap(elements) * int(unsafe.Sizeof(element))
}

// CountOverlayBytes returns the heap that the overlays of the shards' current snapshots take.
func (d *Directory) CountOverlayBytes() (byteCount int) {
	for _, shard := range d.shards.Range {
		if snapshot := shard.(*Shard).GetSnapshot(); snapshot != nil {
			byteCount += snapshot.overlayBytes
		}
	}
	return byteCount
}

func (d *Directory) exceedsQuarters(quarterCount int) bool {
	return d.CountOverlayBytes() > d.overlayBudgetBytes/4*quarterCount
}

// IsOverlayFull reports whether backlog pushes should wait until new bases have replaced some overlays.
func (d *Directory) IsOverlayFull() bool { return d.exceedsQuarters(delayQuarters) }

// dropExcessOverlays resets the periods with the largest overlays until the rest fit the budget. The cells and the
// change log stay the same, so groups remain valid. The caller holds no shard's mutex.
func (d *Directory) dropExcessOverlays() {
	for d.exceedsQuarters(dropQuarters) {
		var owner *Shard
		largest := &period{}
		for _, shard := range d.shards.Range {
			snapshot := shard.(*Shard).GetSnapshot()
			for index := 0; snapshot != nil && index < len(snapshot.periods); index++ {
				if p := snapshot.periods[index]; p.overlayBytes > largest.overlayBytes {
					owner, largest = snapshot.shard, p
				}
			}
		}
		if owner == nil { // Builds have replaced them meanwhile.
			return
		}
		owner.editPeriod(largest, func(next *Snapshot) {
			d.dropCount.Inc()
			next.resetPeriod(largest.first)
		})
	}
}
