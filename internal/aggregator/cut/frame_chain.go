package cut

import (
	"slices"
	"time"
)

const (
	maxStagedCount = 64
	// A reader fetches a frame that is fetchDelay late for a floor. The delay doubles with each fetch, up to
	// maxFetchDoublings times, until the reader has caught up. So a slow reader soon waits for the frames under way.
	fetchDelay        = 40 * time.Millisecond
	maxFetchDoublings = 4
	// A full frame costs as much as a start, so maxChangeFetchCount replicas are first asked for the changes alone.
	maxChangeFetchCount = 3
	// longFetchDelay applies to the frame of an offer, for which no read waits, and after a fetch of a full frame.
	longFetchDelay = time.Second
)

// frameChain is a reader's state for one shard: the cut of its data, and the frames that may follow it.
//
// Invariant D1: a frame is applied only to its base, and only once its cut is confirmed. So the data is that of a
// confirmed cut, from which the next sealer can continue.
type frameChain struct {
	applied *Cut
	staged  []*Frame // In the order of arrival.

	// missing runs while the reader lacks a frame, from the last fetch or applied frame.
	missing timer
	// fetchCount counts the fetches since the reader last lacked nothing, and stallCount those since the last frame.
	fetchCount, stallCount int
	awaitsFullFrame        bool
}

// stageFrame drops the oldest frames beyond maxBytes, which a fetch then replaces. One frame may pass that limit.
func (c *frameChain) stageFrame(frame *Frame, maxBytes int) {
	isDuplicate := func(other *Frame) bool { return other.Cut.ID == frame.Cut.ID && other.Base == frame.Base }
	if c.applied.Covers(frame.Cut.ID) || slices.ContainsFunc(c.staged, isDuplicate) {
		return
	}
	c.staged = append(c.staged, frame)
	size := 0
	for _, staged := range c.staged {
		size += staged.Size
	}
	for len(c.staged) > maxStagedCount || len(c.staged) > 1 && size > maxBytes {
		size -= c.staged[0].Size
		c.staged = slices.Delete(c.staged, 0, 1)
	}
}

func (c *frameChain) isApplicable(frame *Frame) bool {
	return frame.Base == c.applied.ID || frame.Base == ID{}
}

// hasFrame reports whether the reader needs no further frame for the cut id.
func (c *frameChain) hasFrame(id ID) bool {
	return c.applied.Covers(id) ||
		slices.ContainsFunc(c.staged, func(frame *Frame) bool { return frame.Cut.ID == id && c.isApplicable(frame) })
}

// isProgress reports whether the reader should apply the confirmed cut next. A fetched cut may not list the applied
// one, and the floors may have passed it while it was loading. It is then the only start for the later frames.
func (c *frameChain) isProgress(next *Cut, view *shardView) bool {
	return view.isSuccessor(next, c.applied) ||
		c.stallCount > 0 && !c.applied.Covers(next.ID) && !view.isQuorum(view.selectCovered(&c.applied.Stamp))
}

// takeNextFrame makes the cut of a staged frame the applied one and returns that frame, or returns nil.
func (c *frameChain) takeNextFrame(view *shardView) *Frame {
	index := slices.IndexFunc(c.staged, func(frame *Frame) bool {
		return c.isApplicable(frame) && view.isConfirmed(frame.Cut.ID) && c.isProgress(frame.Cut, view)
	})
	if index < 0 {
		return nil
	}
	frame := c.staged[index]
	c.applied, c.stallCount, c.awaitsFullFrame, c.missing = frame.Cut, 0, false, timer{}
	c.staged = slices.DeleteFunc(c.staged, func(other *Frame) bool { return c.applied.Covers(other.Cut.ID) })
	return frame
}

// findMissingCut returns a cut of status for which the reader has no frame, and whether that frame is late.
func (c *frameChain) findMissingCut(status ShardStatus) (id ID, isLate bool) {
	switch {
	case !c.hasFrame(getID(status.Confirmed)) && status.HasBase:
		return status.Confirmed.ID, true
	case status.Floor != nil && status.Floor.isCut() && !c.hasFrame(status.Floor.ID):
		return status.Floor.ID, true
	case !c.hasFrame(getID(status.Offer)):
		hasOtherBase := func(frame *Frame) bool { return frame.Cut.ID == status.Offer.ID }
		return status.Offer.ID, slices.ContainsFunc(c.staged, hasOtherBase)
	}
	return ID{}, false
}

// getFetchDelay returns the time for which a frame must be missing before the next fetch.
func (c *frameChain) getFetchDelay(hasLateFrame bool, roundTrip time.Duration) time.Duration {
	switch {
	case !hasLateFrame || c.awaitsFullFrame:
		return longFetchDelay
	case c.stallCount > 0:
		return 2*fetchDelay + roundTrip
	}
	return fetchDelay << min(c.fetchCount, maxFetchDoublings)
}

// planFetch returns the index of a replica and the fetch that is due for it, or -1.
func (c *frameChain) planFetch(
	view *shardView, isResponsive func(nodeID string) bool, roundTrip, now time.Duration,
) (int, Fetch) {
	var sources []int
	hasLateFrame := false
	for index, status := range view.statuses {
		if id, isLate := c.findMissingCut(status); id != (ID{}) && isResponsive(view.replicaIDs[index]) {
			sources, hasLateFrame = append(sources, index), hasLateFrame || isLate
		}
	}
	if !hasLateFrame {
		c.fetchCount = 0
	}
	c.missing.update(len(sources) > 0, now)
	if !c.missing.hasLasted(c.getFetchDelay(hasLateFrame, roundTrip), now) {
		return -1, Fetch{}
	}
	source := sources[c.stallCount%len(sources)]
	target, _ := c.findMissingCut(view.statuses[source])
	c.awaitsFullFrame = c.applied == noCut || c.stallCount >= min(len(sources), maxChangeFetchCount)
	c.fetchCount, c.stallCount, c.missing.startedAt = c.fetchCount+1, c.stallCount+1, now
	return source, Fetch{Shard: view.code, Base: c.applied.ID, Target: target, AllowsFull: c.awaitsFullFrame}
}
