package scan

import (
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/reader/image"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// imageShard is one shard of a scan of the store image.
type imageShard struct {
	image.Shard
	// stores has the selected ones that are available.
	stores *layout.ShardSelection
	// comparisons is aligned with Plan.offsets, and is nil for those that the scan has not used.
	comparisons [maxComparisons]*sums.Comparison
}

// imagePart is some stores of a shard.
type imagePart struct {
	shard  *imageShard
	stores sums.Bitmap
}

// imageSource is the Source of parts of the store image, for the days and the times of one plan.
type imageSource struct {
	plan *Plan
	// days is the part of the plan's range on which a shard has cells, or is compared with cells.
	days   cell.DayRange
	shards []imageShard
	parts  []imagePart
	reader *sums.Reader
}

// maxImageComparedDays bounds the time and the memory of a comparison.
const maxImageComparedDays = 800

// compareImage returns a comparison of days at the times of p. It returns ErrDeclined if that is too long, or if the
// replicas may lack the hours of a pair, and so leave it out.
func compareImage(shard *image.Shard, p *Plan, days cell.DayRange, offset cell.Day) (*sums.Comparison, error) {
	if days.CountDays() > maxImageComparedDays {
		return nil, ErrDeclined
	}
	c := shard.Compare(days, offset, p.Spec.ChainTime, p.Spec.OverdueThrough)
	if c.HasUnfinishedPairs(cell.DayRange{First: days.First, Last: min(days.Last, shard.FirstHourlyDay-1+offset)}) {
		return nil, ErrDeclined
	}
	return c, nil
}

func (s *imageSource) getComparison(shard *imageShard, offset cell.Day) (_ *sums.Comparison, err error) {
	index := max(0, slices.Index(s.plan.offsets, offset))
	if c := shard.comparisons[index]; c == nil || c.Offset != offset {
		shard.comparisons[index], err = compareImage(&shard.Shard, s.plan, s.days, offset)
	}
	return shard.comparisons[index], err
}

// AddSums implements Source.
func (s *imageSource) AddSums(output *sums.Vector, read Read) (err error) {
	source := sums.Source{Kind: read.Kind, IsEarlier: read.IsEarlier, Days: read.Days, Sign: read.Sign}
	for index := 0; index < len(s.parts) && err == nil; index++ {
		part := &s.parts[index]
		if read.isCompared() {
			source.Comparison, err = s.getComparison(part.shard, read.Offset)
		}
		switch {
		case err != nil:
		case read.Kind == sums.CountedPairs:
			err = part.shard.AddPairCounts(s.reader, output, source, part.stores, read.Axis)
		default:
			err = part.shard.AddSums(output, source, part.stores, read.Columns, read.Axis)
		}
	}
	if errors.Is(err, image.ErrNoHours) {
		return ErrDeclined
	}
	return err
}

// AddWeeks implements Source. Weekly breakdowns change only the columns of products.
func (*imageSource) AddWeeks(*sums.Vector, Read, int) error { return nil }

// MayHaveCells implements Source, for the kinds that only unfinished pairs have.
func (s *imageSource) MayHaveCells(read Read) bool {
	for _, part := range s.parts {
		c, err := s.getComparison(part.shard, read.Offset)
		if err != nil || read.Kind != sums.Undated && read.Kind != sums.PairedUndated || c.HasUnfinishedPairs(read.Days) {
			return true // The read reports the error.
		}
	}
	return false
}

func (s *imageSource) selectStores(position int, stores sums.Bitmap) Source {
	s.parts = append(s.parts[:0], imagePart{&s.shards[position], stores})
	return s
}
