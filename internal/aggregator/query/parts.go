package query

import (
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/reader/cohort"
	"github.com/storesum/storesum/internal/aggregator/reader/image"
)

// maxPartCount bounds the result of newReaderParts.
const maxPartCount = 4

// readerPart is a reader.Part, and the scan code that reads it.
type readerPart struct {
	reader.Part
	// getSums converts a result of Part.Pin, without an allocation.
	getSums func(view any) scan.ReaderSums
}

// newReaderParts returns the Parts in the order of a frame's sections, which is also that in which they are offered
// each group of queries.
func (c *Coordinator) newReaderParts() []readerPart {
	stores := image.New(image.Options{
		GetTime: c.getTime, GetChainTime: c.readMaintenanceTime, ListPresets: layout.ListPresetComparisons,
		OnFailure: func(err error) { c.logger.Warn("cannot load the store image", "error", err) },
	})
	return []readerPart{
		{c.newCohortPart(), func(view any) scan.ReaderSums { return (*scan.CohortSums)(view.(*cohort.View)) }},
		{stores, func(view any) scan.ReaderSums { return scan.ImageSums{View: view.(*image.View)} }},
	}
}

// pinParts runs under the node's mutex.
func (r *batchRun) pinParts() {
	for index, part := range r.parts {
		r.partViews[index] = part.Pin()
	}
}

func (r *batchRun) unpinParts() {
	for index, part := range r.parts {
		if view := r.partViews[index]; view != nil {
			part.Unpin(view)
			r.partViews[index] = nil
		}
	}
}

// getReaderInput describes the batch's cuts to the Parts.
func (r *batchRun) getReaderInput() *scan.ReaderInput {
	input := &r.readerInput
	if input.Cuts == nil {
		input.Cuts, input.Unavailable, input.ReleasedThrough = r.cuts.IDs, r.cuts.Unavailable, r.cuts.Status.ReleasedThrough
		for index, part := range r.parts {
			if view := r.partViews[index]; view != nil {
				input.Sums = append(input.Sums, part.getSums(view))
			}
		}
	}
	return input
}
