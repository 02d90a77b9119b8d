package cohort

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// The days after a store's closed date are known only up to the chain's time (sums.Snapshot.CopyAtTime), which moves
// without any cut. Frames are therefore free of that time, and a layer holds the difference that one time makes. It
// depends only on the recent pairs of closed stores, so it outlives every frame of an ordinary storm.

const (
	// Layers are loaded for each layerStep from one before the chain's time until layerLeadTime after it. Every time
	// zone's hours end on a multiple of the step.
	layerStep     = 15 * time.Minute
	layerLeadTime = 2 * time.Hour
	// maxLayerCount bounds the times of one request.
	maxLayerCount = 16
)

// clock describes a Unix time in the calendars of the closed stores.
type clock struct {
	// digest is equal for times that give the same sums.
	digest uint64
	// firstDay is the first day that the time can change.
	firstDay cell.Day
}

func (c *catalog) readClock(now int64) clock {
	var key [binary.MaxVarintLen64]byte
	return c.clocks.GetValue(binary.AppendVarint(key[:0], now), func() (clock, int) {
		result, encoded := clock{firstDay: cell.MaxDay + 1}, []byte{}
		for _, calendar := range c.listClosedCalendars() {
			day := sums.FindCurrentDay(calendar, now)
			encoded = appendUints(appendDays(encoded, day), uint64(calendar.ListSlots(day, now)))
			result.firstDay = min(result.firstDay, day)
		}
		result.digest = xxh3.Hash(encoded)
		return result, 0
	})
}

// layer holds the sums at one clock minus those of the frames. It is immutable.
type layer struct {
	clock
	sources []changedSums
}

// findLayer returns nil if the view has no layer of c.
func (v *View) findLayer(c clock) *layer {
	for _, l := range v.layers {
		if l.clock == c {
			return l
		}
	}
	return nil
}

// listLayerTimes returns a time for each clock of which the view should have a layer.
func (v *View) listLayerTimes(c *catalog, now int64) (times []int64) {
	const step = int64(layerStep / time.Second)
	for instant := now - step; instant <= now+int64(layerLeadTime/time.Second); instant += step {
		next := c.readClock(instant)
		isRecent := v.scope.FirstRecentDay <= next.firstDay && next.firstDay <= v.sources[0].days.Last
		if isRecent && !slices.ContainsFunc(times, func(other int64) bool { return c.readClock(other) == next }) {
			times = append(times, instant)
		}
	}
	return times
}

// loadLayers gives the view in slot those of its layers that it lacks, and drops the others.
func (p *Part) loadLayers(ctx context.Context, owners reader.Owners, slot int) error {
	v, c := p.views[slot].Load(), p.getCatalog()
	now := p.getTime().now
	var layers []*layer
	missingTimes := slices.DeleteFunc(v.listLayerTimes(c, now), func(instant int64) bool {
		kept := v.findLayer(c.readClock(instant))
		if kept != nil {
			layers = append(layers, kept)
		}
		return kept != nil
	})
	if len(missingTimes) == 0 || !v.hasCompleteShards(c) {
		return nil
	}
	request := appendUints(appendScope([]byte{layersRequest}, &v.scope), len(missingTimes))
	for _, instant := range missingTimes {
		request = binary.AppendVarint(request, instant)
	}
	replies, err := loadFromGroups(ctx, owners, c, v.cuts, request)
	if err != nil {
		return err
	}
	sections := make([][]*section, len(missingTimes))
	for _, reply := range replies {
		for index := range sections {
			added, err := reply.readSections(c)
			if err != nil {
				return err
			}
			if slices.ContainsFunc(added, func(s *section) bool { return !c.hasStores(s.shard, s.stores) }) {
				return errOtherShape
			}
			sections[index] = append(sections[index], added...)
		}
	}
	for index, instant := range missingTimes {
		layers = append(layers, v.buildLayer(c.readClock(instant), sections[index]))
	}
	p.editView(slot, func(current *View) {
		if current.generation == v.generation && current.layerEpoch == v.layerEpoch {
			current.layers = layers
			for _, s := range slices.Concat(sections...) {
				current.adoptSection(s) // The view gets their columns, and loses the cohorts that they divide.
			}
		}
	})
	return nil
}

func (v *View) buildLayer(c clock, sections []*section) *layer {
	l, scratch := &layer{clock: c, sources: make([]changedSums, len(v.sources))}, *v
	var moves []*move
	columnCount := 0
	for _, s := range sections {
		if m := scratch.adoptSection(s); m != nil {
			moves, columnCount = append(moves, m), max(columnCount, m.columnCount)
		}
	}
	merger := rowMergerPool.Get().(*rowMerger)
	for index := range v.sources {
		for _, m := range moves {
			merger.addMove(&v.sources[index], m)
		}
		merger.flushRows(&l.sources[index], &v.sources[index], v.members.cohorts, columnCount)
	}
	rowMergerPool.Put(merger)
	return l
}

// serveLayers answers a layersRequest with a section for each of its times and of states.
func serveLayers(ctx context.Context, states []*shardState, d *decoder) (reply []byte, err error) {
	scope, times := d.readScope(), make([]int64, d.readIndex(maxLayerCount+1))
	for index := range times {
		times[index] = d.readInt()
		d.requireValid(0 <= times[index] && times[index] < int64(cell.MaxDay)*cell.SecondsPerDay)
	}
	if err := d.finish(); err != nil {
		return nil, err
	}
	for _, instant := range times {
		for _, state := range states {
			atTime := *state
			atTime.Snapshot = state.CopyAtTime(instant)
			encoded, err := appendSection(nil, state, &atTime, &scope)
			if err != nil {
				return nil, err
			}
			reply = appendBytes(reply, encoded)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return reply, nil
}
