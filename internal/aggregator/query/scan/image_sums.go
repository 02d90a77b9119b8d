package scan

import (
	"errors"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/reader/image"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// maxImageLanes bounds the lanes that a scan of the image reads of single stores, unless it is a ranking. Each takes
	// about 100 ns. Owners divide larger scans into tasks, and have sums of classes.
	maxImageLanes = 30_000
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
	s.days = p.clampDays(s.days, cell.Day(max(p.Spec.CompareDays, p.Spec.AlsoCompareDays)))
	return s
}

// clampDays returns the days of the range that are among cellDays, or are compared with those by up to offset.
func (p *Plan) clampDays(cellDays cell.DayRange, offset cell.Day) cell.DayRange {
	return cell.DayRange{First: max(cellDays.First, p.First), Last: min(cellDays.Last+offset, p.Last)}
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
	if r := s.findRanking(p.Selection.StoreCount, true); r != nil {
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
	scanner.writers[0].table.CancelTotal()
	if err := scanner.ScanRankingTotal(input); !errors.Is(err, ErrDeclined) {
		return err
	}
	s.parts = s.parts[:0]
	for index := range s.shards {
		s.parts = append(s.parts, imagePart{&s.shards[index], s.shards[index].stores.All})
	}
	return scanner.scanTotal(s, s.days)
}
