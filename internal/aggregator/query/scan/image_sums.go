package scan

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/reader/image"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// maxImageLanes bounds the lanes that a scan of the image reads of single stores, unless it is a ranking. Each takes
	// about 100 ns. Owners divide larger scans into tasks, and have sums of classes.
	maxImageLanes = 30_000
	// maxImageComparedDays bounds the time and the memory of a comparison.
	maxImageComparedDays = 800
)

// ImageSums is the ReaderSums of the store image. It serves the plans without products.
type ImageSums struct{ *image.View }

var imageSourcePool = sync.Pool{New: func() any { return new(imageSource) }}

// openSource returns the source of the shards of p, without parts, or nil if the image lacks one. The caller must
// release it.
func (m ImageSums) openSource(p *Plan, input *ReaderInput) *imageSource {
	s := imageSourcePool.Get().(*imageSource)
	s.plan, s.days = p, cell.DayRange{First: cell.MaxDay, Last: -1}
	for _, stores := range p.Selection.Shards {
		stores = p.layout.RemoveStores(stores, input.Unavailable)
		if len(stores.Members) == 0 {
			continue
		}
		shard, isOpen := m.OpenShard(stores.Code, input.Cuts[stores.Code], p.layout.Shards[stores.Code].Schema)
		if !isOpen {
			s.release()
			return nil
		}
		s.shards = append(s.shards, imageShard{Shard: shard, stores: stores})
		s.days = cell.DayRange{First: min(s.days.First, shard.Days.First), Last: max(s.days.Last, shard.Days.Last)}
	}
	s.days.Last += cell.Day(max(p.Spec.CompareDays, p.Spec.AlsoCompareDays))
	s.days = cell.DayRange{First: max(s.days.First, p.First), Last: min(s.days.Last, p.Last)}
	if len(p.offsets) > 0 && s.days.CountDays() > maxImageComparedDays {
		s.release()
		return nil
	}
	return s
}

func (s *imageSource) release() {
	clear(s.shards)
	clear(s.parts[:cap(s.parts)])
	*s = imageSource{shards: s.shards[:0], parts: s.parts[:0]}
	imageSourcePool.Put(s)
}

// CanScanGroup implements ReaderSums. ScanGroup checks the cuts.
func (m ImageSums) CanScanGroup(g *Group, _ *ReaderInput) bool {
	return g.measures&^image.Measures == 0 && !slices.ContainsFunc(g.plans, func(p *Plan) bool { return p.hasProducts })
}

// ScanGroup implements ReaderSums.
func (m ImageSums) ScanGroup(s *Scanner, input *ReaderInput) error {
	p := s.plans[0]
	source := m.openSource(s.counted, input)
	if source == nil {
		return ErrDeclined
	}
	defer source.release()
	if p.isHourly && !m.hasRetainedHours(p, source.shards) {
		return ErrDeclined
	}
	if source.days.First > source.days.Last {
		return nil
	}
	source.reader = sums.NewReader(s.checkLimits)
	defer source.reader.Close()
	if r := s.findRanking(p.Selection.StoreCount); r != nil {
		return source.scanRanking(s, r, input)
	}
	if source.countLanes(s.Group) > maxImageLanes {
		return ErrDeclined
	}
	return source.scanClasses(s)
}

// hasRetainedHours reports whether no replica can fail Plan.CheckRetention.
func (m ImageSums) hasRetainedHours(p *Plan, shards []imageShard) bool {
	firstDay := m.FindFirstRetainedDay(p.layout.Catalog)
	for index := range shards {
		firstDay = max(firstDay, shards[index].FirstHourlyDay)
	}
	return !slices.ContainsFunc(p.Ranges, func(days cell.DayRange) bool { return days.First < firstDay })
}

// countLanes estimates the cost of scanClasses, as maxImageLanes does.
func (s *imageSource) countLanes(g *Group) (count int) {
	// A comparison leaves out about one store-day in a hundred, and cuts the last day.
	const daysPerLeftOutRun = 50
	p, dayCount := g.plans[0], s.days.CountDays()
	for index := range s.shards {
		stores := s.shards[index].stores
		axis, classes := p.chooseAxis(stores, s.days)
		for _, class := range classes {
			stepCount, laneCount := p.countSteps(axis, s.days, &scanPartition{input: &ShardInput{Stores: stores}})
			storeCount := class.Stores.Count()
			switch axis {
			case sums.BySlot, sums.ByDayAndSlot:
				count += storeCount * dayCount * (1 + 4*len(g.counted.offsets))
			case sums.ByStore:
				count += storeCount * stepCount * (1 + 4*len(g.counted.offsets))
			default:
				count += (1 + min(storeCount, stores.StoreCount-storeCount)/8) * stepCount * laneCount
			}
			count += 4 * len(g.counted.offsets) * storeCount * (1 + dayCount/daysPerLeftOutRun)
		}
	}
	return count
}

// scanClasses reads each class of each shard.
func (s *imageSource) scanClasses(scanner *Scanner) error {
	g := scanner.Group
	for position := range s.shards {
		stores := s.shards[position].stores
		axis, classes := g.plans[0].chooseAxis(stores, s.days)
		for _, class := range classes {
			scanner.classes = append(scanner.classes[:0], class.StoreClass)
			for _, p := range g.plans[1:] { // None of those divides a shard.
				scanner.classes = append(scanner.classes, p.Selection.FindShard(stores.Code).Classes[0].StoreClass)
			}
			target := Target{Axis: axis, Days: s.days, Classes: scanner.classes, Shard: stores, Stores: class.Stores}
			if err := scanner.ScanSource(s.selectStores(position, class.Stores), target); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *imageSource) scanRanking(scanner *Scanner, r *ranking, input *ReaderInput) error {
	f := newCandidateFinder(r, s.days, s.selectStores)
	defer f.release()
	for index := range s.shards {
		f.shards = append(f.shards, s.shards[index].stores)
	}
	if err := scanner.scanTopStores(f); err != nil {
		return err
	}
	scanner.writers[0].table.subtractRecordsFromTotals()
	if total := findTotalSource(scanner, input); total != nil {
		return scanner.scanTotal(total, cell.DayRange{First: s.plan.First, Last: s.plan.Last})
	}
	s.parts = s.parts[:0]
	for index := range s.shards {
		s.parts = append(s.parts, imagePart{&s.shards[index], s.shards[index].stores.All})
	}
	return scanner.scanTotal(s, s.days)
}

// scanTotal adds all of source to prunedRecord.
func (s *Scanner) scanTotal(source Source, days cell.DayRange) error {
	s.classes = append(s.classes[:0], layout.StoreClass{})
	return s.ScanSource(source, Target{Axis: sums.NoAxis, Days: days, Classes: s.classes, isPruned: true})
}

// AddLeftOutStores implements ReaderSums.
func (m ImageSums) AddLeftOutStores(p *Plan, input *ReaderInput, leftOut *[2]model.LeftOutStores) bool {
	s := m.openSource(p, input)
	if s == nil {
		return false
	}
	defer s.release()
	var found [2]model.LeftOutStores
	dueBefore := p.FindFirstDayNotDue()
	for position := 0; position < len(s.shards) && s.days.First <= s.days.Last; position++ {
		shard := &s.shards[position]
		for index, offset := range p.offsets {
			c, err := s.getComparison(shard, offset)
			if err != nil {
				return false
			}
			p.addLeftOutOfShard(&found[index], c, s.days, shard.stores, input.ReleasedThrough[shard.stores.Code], dueBefore)
		}
	}
	for index := range found {
		leftOut[index].AddAll(found[index])
	}
	return true
}
