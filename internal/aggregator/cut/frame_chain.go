package cut

import (
	"slices"
	"time"
)

const (
	maxStagedCount = 64
	// A reader fetches a frame that is fetchDelay late for a floor, or offerTimeout for an offer. The delay doubles with
	// each retry, up to maxFetchDoublings times.
	fetchDelay        = 40 * time.Millisecond
	maxFetchDoublings = 5
)

// frameChain is a reader's state for one shard: the cut of its data, and the frames that may follow it.
//
// Invariant D1: a frame is applied only to its base, and only once its cut is confirmed. So the data is that of a
// confirmed cut, from which the next sealer can continue.
type frameChain struct {
	applied *Cut
	staged  []*Frame // In the order of arrival.

	missing    timer // Runs from the last fetch, or the start of a lack.
	fetchCount int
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

// takeNextFrame makes the cut of a staged frame the applied one and returns that frame, or returns nil.
func (c *frameChain) takeNextFrame(view *shardView) *Frame {
	index := slices.IndexFunc(c.staged, func(frame *Frame) bool {
		return c.isApplicable(frame) && view.isConfirmed(frame.Cut.ID) && view.isSuccessor(frame.Cut, c.applied)
	})
	if index < 0 {
		return nil
	}
	frame := c.staged[index]
	c.applied, c.fetchCount, c.missing = frame.Cut, 0, timer{}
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

// planFetch returns the index of a replica and the fetch that is due for it, or -1. A full frame costs as much as a
// start, so each replica is first asked for the changes.
func (c *frameChain) planFetch(view *shardView, isResponsive func(nodeID string) bool, now time.Duration) (int, Fetch) {
	var sources []int
	delay := offerTimeout
	for index, status := range view.statuses {
		if id, isLate := c.findMissingCut(status); id != (ID{}) && isResponsive(view.replicaIDs[index]) {
			sources = append(sources, index)
			if isLate {
				delay = fetchDelay << min(c.fetchCount, maxFetchDoublings)
			}
		}
	}
	c.missing.update(len(sources) > 0, now)
	if !c.missing.hasLasted(delay, now) {
		return -1, Fetch{}
	}
	source := sources[c.fetchCount%len(sources)]
	target, _ := c.findMissingCut(view.statuses[source])
	allowsFull := c.fetchCount >= len(sources)
	c.fetchCount, c.missing.startedAt = c.fetchCount+1, now
	return source, Fetch{Shard: view.code, Base: c.applied.ID, Target: target, AllowsFull: allowsFull}
}
