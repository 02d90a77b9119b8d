package scan

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/reader/cohort"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// maxCohortValues bounds the lanes times the columns of a scan of cohorts, and so its time to a few milliseconds. A
// larger one is left to the owners, which run it in parallel and as bulk work.
const maxCohortValues = 1 << 18

// CohortSums implements ReaderSums for the stores that are unions of cohorts.
type CohortSums cohort.View

// findSums returns the sums of the plan at position in g, or false.
func (c *CohortSums) findSums(g *Group, position int, input *ReaderInput, isTotal bool) (cohort.Sums, bool) {
	p, view := g.plans[position], (*cohort.View)(c)
	if !input.HasCuts(p, view.GetCuts()) {
		return cohort.Sums{}, false
	}
	days := cell.DayRange{First: p.First, Last: p.Last}
	return view.FindSums(&cohort.Query{
		Layout: p.layout, Selection: p.Selection, IsTotal: isTotal, Unavailable: input.Unavailable, Days: days,
		Offsets: p.offsets, Columns: g.columns, Axis: p.chooseTimeAxis(days), IsDivided: len(p.periodStarts) > 1,
		HasUTCHours: p.dimensions.Has(layout.DimensionUTCHour), ChainTime: p.Spec.ChainTime,
		RetentionTime: p.Spec.OverdueThrough + sums.RetentionClockMargin,
	})
}

// CanScanGroup implements ReaderSums.
func (c *CohortSums) CanScanGroup(g *Group, input *ReaderInput) bool {
	p := g.plans[0]
	if len(p.Selection.GroupStores) > layout.MaxCohorts {
		return false
	}
	first, isFound := c.findSums(g, 0, input, false)
	for position := 1; position < len(g.plans) && isFound; position++ {
		if g.plans[position].Selection != p.Selection {
			other, isOtherFound := c.findSums(g, position, input, false)
			isFound = isOtherFound && slices.EqualFunc(first.Sets, other.Sets, cohort.Set.HasSameStores)
		}
	}
	days := cell.DayRange{First: p.First, Last: p.Last}
	stepCount, laneCount := p.countSteps(p.chooseTimeAxis(days), days, nil)
	return isFound && len(first.Sets)*stepCount*laneCount*g.columns.Width <= maxCohortValues
}

// ScanGroup implements ReaderSums.
func (c *CohortSums) ScanGroup(s *Scanner, input *ReaderInput) error {
	p, source := s.plans[0], &s.cohorts
	source.reader = s.shards.reader
	source.sums, _ = c.findSums(s.Group, 0, input, false)
	target := Target{Days: cell.DayRange{First: p.First, Last: p.Last}}
	target.Axis = p.chooseTimeAxis(target.Days)
	for index, set := range source.sums.Sets {
		source.set, s.classes = set, s.classes[:0]
		for position, other := range s.plans {
			otherSums := source.sums
			if other.Selection != p.Selection {
				otherSums, _ = c.findSums(s.Group, position, input, false)
			}
			s.classes = append(s.classes, otherSums.Sets[index].Class)
		}
		target.Classes = s.classes
		if err := s.ScanSource(source, target); err != nil {
			return err
		}
	}
	return nil
}

// findTotalSource returns the cohorts' Source of all selected stores of the scanner's first plan together, or nil.
func findTotalSource(s *Scanner, input *ReaderInput) Source {
	for _, part := range input.Sums {
		if c, isCohorts := part.(*CohortSums); isCohorts {
			if total, isFound := c.findSums(s.Group, 0, input, true); isFound {
				s.cohorts = cohortSource{total, total.Sets[0], s.shards.reader}
				return &s.cohorts
			}
		}
	}
	return nil
}

// AddLeftOutStores implements ReaderSums. No cohort has single stores.
func (c *CohortSums) AddLeftOutStores(*Plan, *ReaderInput, *[2]model.LeftOutStores) bool {
	return false
}

// cohortSource is the Source of one set of cohorts.
type cohortSource struct {
	sums   cohort.Sums
	set    cohort.Set
	reader *sums.Reader
}

func (r *Read) toCohortRead() cohort.Read {
	id := sums.SourceID{Offset: r.Offset, Kind: r.Kind, IsEarlier: r.IsEarlier}
	return cohort.Read{Source: id, Days: r.Days, Sign: r.Sign, Columns: r.Columns, Axis: r.Axis}
}

// AddSums implements Source.
func (s *cohortSource) AddSums(output *sums.Vector, read Read) error {
	s.sums.AddSums(s.reader, output, s.set, read.toCohortRead())
	return nil
}

// AddWeeks implements Source.
func (s *cohortSource) AddWeeks(output *sums.Vector, read Read, lane int) error {
	weeks := read.toCohortRead()
	weeks.Source.IsWeekly, weeks.FirstLane = true, lane
	s.sums.AddSums(s.reader, output, s.set, weeks)
	return nil
}

// MayHaveCells implements Source.
func (s *cohortSource) MayHaveCells(Read) bool { return true }
