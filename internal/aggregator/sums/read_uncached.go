package sums

import (
	"iter"

	"github.com/storesum/storesum/internal/vfs"
)

// A disk serves sixteen reads in the time of two single ones. So from a read's first page that may be uncached on, its
// requests are deferred. Their entries of the directories are then loaded in one batch, and their pages in another.

// maxDeferredCount bounds the memory of the requests, and the page cache that one batch needs, to a few megabytes.
const maxDeferredCount = 2048

// Blocker lets other work have the core of a read that waits for the disk.
type Blocker interface {
	RunBlocking(wait func())
}

// diskReader holds the deferred requests, which follow those of the pipeline.
type diskReader struct {
	// Blocker may be nil.
	Blocker  Blocker
	deferred []pageRequest
	batch    vfs.ReadBatch
}

// entryLocation names an entry of a base's section.
type entryLocation struct {
	pages  *pageArray
	period *period
	index  int
}

func (a *pageArray) mayBeUncached() bool { return a.isEvictable != nil && a.isEvictable.Load() }

func (r *Reader) deferRequest() *pageRequest {
	if len(r.deferred) == maxDeferredCount {
		r.queueDeferred()
	}
	r.deferred = append(r.deferred, pageRequest{})
	return &r.deferred[len(r.deferred)-1]
}

// queueDeferred loads the deferred pages, and moves their requests to the pipeline in order.
func (r *Reader) queueDeferred() {
	r.loadEntries(func(yield func(entryLocation) bool) {
		for index := 0; index < len(r.deferred) && yield(r.deferred[index].entryLocation); index++ {
		}
	})
	for index := range r.deferred {
		*r.advancePipeline() = r.deferred[index]
	}
	r.dropDeferred()
}

func (d *diskReader) dropDeferred() {
	clear(d.deferred)
	d.deferred = d.deferred[:0]
}

// loadEntries brings the uncached ones of entries into the page cache.
func (r *Reader) loadEntries(entries iter.Seq[entryLocation]) {
	for entry := range entries {
		if entry.pages.mayBeUncached() {
			r.batch.Add(entry.pages.data[4*entry.index:][:8])
		}
	}
	r.readBatch()
	for entry := range entries {
		if entry.pages.mayBeUncached() {
			r.touched = entry.period
			r.batch.Add(entry.pages.findEntry(entry.index, len(entry.pages.data)))
		}
	}
	r.readBatch()
}

func (d *diskReader) readBatch() {
	switch {
	case !d.batch.Start():
	case d.Blocker != nil:
		d.Blocker.RunBlocking(d.batch.Wait)
	default:
		d.batch.Wait()
	}
}
