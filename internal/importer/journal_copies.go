package importer

// A watcher drops the receipts that it takes for copies, and has no operator to ask. A busy store with few prices has
// many equal totals in each minute, so each match counts only by how unlikely it is between distinct sales.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/storesum/storesum/internal/importer/mapping"
)

const (
	// MinJournalCopyCount is the least number of receipts in which FindJournalCopies finds any.
	MinJournalCopyCount = minCoincidentAmountCount
	// JournalCopyRadius is the distance in time within which other receipts show how busy a lane is.
	JournalCopyRadius = 2 * time.Minute
	// minCopyOdds is the likelihood ratio of a repeated export to distinct sales from which receipts are copies.
	minCopyOdds = 1e7
	// newReceiptShare is the assumed share of new receipts among those of a repeated export.
	newReceiptShare = 0.1
	// priceRadius is the number of receipts on each side that give the frequency of totals, which varies during a day.
	priceRadius = 32
)

// HashedReceipt describes a receipt by hashes. Lane is 0 if it is unknown.
type HashedReceipt struct {
	Time                 time.Time
	Lane, Number, Totals uint64
}

// indexedReceipt has the index of a receipt in an argument of FindJournalCopies.
type indexedReceipt struct {
	HashedReceipt
	index int
}

// receiptSeries is ordered by time.
type receiptSeries []indexedReceipt

func newReceiptSeries(receipts []HashedReceipt) (series receiptSeries) {
	for index, h := range receipts {
		series = append(series, indexedReceipt{h, index})
	}
	slices.SortStableFunc(series, func(a, b indexedReceipt) int { return a.Time.Compare(b.Time) })
	return series
}

func (h HashedReceipt) canHaveLane(lane uint64) bool {
	return h.Lane == 0 || lane == 0 || h.Lane == lane
}

// receiptBuckets is ordered by time. A bucket has the receipts of one time and lane, ordered by totals, so the work for
// a receipt does not grow with the number that share its time.
type receiptBuckets []receiptSeries

func (s receiptSeries) buildBuckets() (buckets receiptBuckets) {
	sorted := slices.Clone(s)
	slices.SortStableFunc(sorted, func(a, b indexedReceipt) int {
		return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Lane, b.Lane), cmp.Compare(a.Totals, b.Totals))
	})
	start := 0
	for end := 1; end <= len(sorted); end++ {
		if end == len(sorted) || !sorted[end].Time.Equal(sorted[start].Time) || sorted[end].Lane != sorted[start].Lane {
			buckets, start = append(buckets, sorted[start:end]), end
		}
	}
	return buckets
}

// selectTotals returns the receipts of a bucket that have totals.
func (s receiptSeries) selectTotals(totals uint64) receiptSeries {
	start := sort.Search(len(s), func(index int) bool { return s[index].Totals >= totals })
	return s[start:sort.Search(len(s), func(index int) bool { return s[index].Totals > totals })]
}

// listNear returns the buckets within radius of h that can be of its lane.
func (b receiptBuckets) listNear(h HashedReceipt, radius time.Duration) (near receiptBuckets) {
	start := sort.Search(len(b), func(index int) bool { return h.Time.Sub(b[index][0].Time) <= radius })
	for _, bucket := range b[start:] {
		if bucket[0].Time.Sub(h.Time) > radius {
			break
		} else if bucket[0].canHaveLane(h.Lane) {
			near = append(near, bucket)
		}
	}
	return near
}

func (b receiptBuckets) countReceipts() (count int) {
	for _, bucket := range b {
		count += len(bucket)
	}
	return count
}

// countNear returns the numbers of distinct times and of receipts within JournalCopyRadius of h.
func (b receiptBuckets) countNear(h HashedReceipt) (timeCount, receiptCount float64) {
	near := b.listNear(h, JournalCopyRadius)
	receiptCount = float64(near.countReceipts())
	near = slices.CompactFunc(near, func(a, b receiptSeries) bool { return a[0].Time.Equal(b[0].Time) })
	return float64(len(near)), receiptCount
}

func (s receiptSeries) listAround(position int) receiptSeries {
	return s[max(0, position-priceRadius):min(len(s), position+priceRadius+1)]
}

func findCommonDivisor(a, b time.Duration) time.Duration {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// estimateTick returns the resolution of the clock: the greatest divisor of the intervals around s[position]. One of a
// minute or more also divides a day.
func (s receiptSeries) estimateTick(position int) (tick time.Duration) {
	for _, other := range s.listAround(position) {
		tick = findCommonDivisor(tick, other.Time.Sub(s[position].Time).Abs())
	}
	if tick == 0 || tick >= time.Minute {
		return findCommonDivisor(24*time.Hour, tick)
	}
	return tick
}

// estimateFrequency returns the share of the receipts around s[position] that have its totals.
func (s receiptSeries) estimateFrequency(position int) float64 {
	around, count := s.listAround(position), 0
	for _, other := range around {
		if other.Totals == s[position].Totals {
			count++
		}
	}
	return float64(count) / float64(len(around))
}

// copyCandidates maps a position in a series to the saved receipts that it can repeat under one shift of its time.
type copyCandidates map[int]receiptBuckets

// listCandidates returns the candidates of s by shift: those of any number for 0, and else those of the same number.
func (s receiptSeries) listCandidates(
	saved receiptBuckets, savedByNumber map[uint64]receiptBuckets,
) map[time.Duration]copyCandidates {
	byShift := map[time.Duration]copyCandidates{}
	for position, h := range s {
		addCandidate := func(bucket receiptSeries, shift time.Duration) {
			if mapping.CanBeSameTime(bucket[0].Time, h.Time.Add(shift)) {
				if byShift[shift] == nil {
					byShift[shift] = copyCandidates{}
				}
				byShift[shift][position] = append(byShift[shift][position], bucket)
			}
		}
		for _, bucket := range saved.listNear(h.HashedReceipt, JournalCopyRadius) {
			addCandidate(bucket, 0)
		}
		for _, bucket := range savedByNumber[h.Number].listNear(h.HashedReceipt, maxZoneShift+zoneStep) {
			if shift := bucket[0].Time.Sub(h.Time).Round(zoneStep); shift != 0 && shift.Abs() <= maxZoneShift {
				addCandidate(bucket, shift)
			}
		}
	}
	return byShift
}

// isRepeat reports whether some successive receipts of s reach minCopyOdds, with several distinct totals. A saved
// receipt matches once. An equal number adds nothing, since cyclic numbers align in long runs.
func (s receiptSeries) isRepeat(read, saved receiptBuckets, candidates copyCandidates, shift time.Duration) bool {
	odds, nextPosition, totals := 1.0, 0, map[uint64]bool{}
	matchCounts := map[int]int{} // Its key is the index of the first receipt of a bucket that has some totals.
	for _, position := range slices.Sorted(maps.Keys(candidates)) {
		h, others := s[position], candidates[position]
		exact := slices.DeleteFunc(slices.Clone(others), func(bucket receiptSeries) bool {
			return mapping.IsWholeMinute(h.Time) || bucket[0].Time.Unix() != h.Time.Add(shift).Unix()
		})
		if len(exact) > 0 {
			others = exact
		}
		found := slices.IndexFunc(others, func(bucket receiptSeries) bool {
			equal := bucket.selectTotals(h.Totals)
			return len(equal) > 0 && matchCounts[equal[0].index] < len(equal)
		})
		if found < 0 {
			continue
		}
		match := others[found].selectTotals(h.Totals)[0]
		matchCounts[match.index]++
		odds *= math.Pow(newReceiptShare, float64(position-nextPosition))
		if odds <= 1 {
			odds = 1
			clear(totals)
		}
		chance := 1 - math.Pow(1-s.estimateFrequency(position), float64(others.countReceipts()))
		if len(exact) > 0 {
			readTimeCount, readCount := read.countNear(h.HashedReceipt)
			savedTimeCount, _ := saved.countNear(match.HashedReceipt)
			tickCount := (2 * JournalCopyRadius).Seconds() / s.estimateTick(position).Seconds()
			// Ticks can be irregular, so an equal time is at least as likely as within the read.
			chance *= min(1, max(max(readTimeCount, savedTimeCount)/tickCount, 1-readTimeCount/readCount))
		}
		odds *= newReceiptShare + (1-newReceiptShare)/chance
		nextPosition, totals[h.Totals] = position+1, true
		if odds >= minCopyOdds && len(totals) >= minCoincidentAmountCount {
			return true
		}
	}
	return false
}

// FindJournalCopies maps the index of each receipt of read to that of the one of saved which it probably repeats under
// another time zone or number. saved needs only the receipts that have the number of one of read, or a time within
// JournalCopyRadius of it. read has no receipt that is saved under its own number and time, and saved none that the
// file has. The receipts are judged all together, and by lane.
func FindJournalCopies(read, saved []HashedReceipt) map[int]int {
	readSeries, savedSeries, copies := newReceiptSeries(read), newReceiptSeries(saved), map[int]int{}
	byLane, seriesByNumber := map[uint64]receiptSeries{}, map[uint64]receiptSeries{}
	for _, h := range readSeries {
		byLane[h.Lane] = append(byLane[h.Lane], h)
	}
	for _, h := range savedSeries {
		seriesByNumber[h.Number] = append(seriesByNumber[h.Number], h)
	}
	savedBuckets, savedByNumber := savedSeries.buildBuckets(), map[uint64]receiptBuckets{}
	for number, series := range seriesByNumber {
		savedByNumber[number] = series.buildBuckets()
	}
	groups := slices.Collect(maps.Values(byLane))
	if len(groups) > 1 {
		groups = append(groups, readSeries)
	}
	for _, group := range groups {
		readBuckets, byShift := group.buildBuckets(), group.listCandidates(savedBuckets, savedByNumber)
		for _, shift := range slices.Sorted(maps.Keys(byShift)) {
			if !group.isRepeat(readBuckets, savedBuckets, byShift[shift], shift) {
				continue
			}
			for position, others := range byShift[shift] {
				for _, bucket := range others {
					if shift == 0 { // Under a shift, its number identifies an edited copy.
						bucket = bucket.selectTotals(group[position].Totals)
					}
					if len(bucket) > 0 {
						copies[group[position].index] = bucket[len(bucket)-1].index
					}
				}
			}
		}
	}
	return copies
}
