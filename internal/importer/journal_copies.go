package importer

// A watcher drops the receipts that it takes for copies, and has no operator to ask. A busy store with few prices has
// many equal totals in each minute, so each match counts only by how unlikely it is between distinct sales.

import (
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

// listNear returns the receipts within JournalCopyRadius of h that can be of its lane.
func (s receiptSeries) listNear(h HashedReceipt) (near receiptSeries) {
	start := sort.Search(len(s), func(index int) bool { return h.Time.Sub(s[index].Time) <= JournalCopyRadius })
	for _, other := range s[start:] {
		if other.Time.Sub(h.Time) > JournalCopyRadius {
			break
		} else if other.canHaveLane(h.Lane) {
			near = append(near, other)
		}
	}
	return near
}

// countNearSeconds returns the number of distinct times of listNear.
func (s receiptSeries) countNearSeconds(h HashedReceipt) int {
	return len(slices.CompactFunc(s.listNear(h), func(a, b indexedReceipt) bool { return a.Time.Equal(b.Time) }))
}

// estimateFrequency returns the share of the receipts around s[position] that have its totals.
func (s receiptSeries) estimateFrequency(position int) float64 {
	around, count := s[max(0, position-priceRadius):min(len(s), position+priceRadius+1)], 0
	for _, other := range around {
		if other.Totals == s[position].Totals {
			count++
		}
	}
	return float64(count) / float64(len(around))
}

// copyCandidates maps a position in a series to the saved receipts that it can repeat under one shift of its time.
type copyCandidates map[int]receiptSeries

// listCandidates returns the candidates of s by shift: those of any number for 0, and else those of the same number.
func (s receiptSeries) listCandidates(
	saved receiptSeries, savedByNumber map[uint64]receiptSeries,
) map[time.Duration]copyCandidates {
	byShift := map[time.Duration]copyCandidates{}
	for position, h := range s {
		addCandidate := func(other indexedReceipt, shift time.Duration) {
			if other.canHaveLane(h.Lane) && mapping.CanBeSameTime(other.Time, h.Time.Add(shift)) {
				if byShift[shift] == nil {
					byShift[shift] = copyCandidates{}
				}
				byShift[shift][position] = append(byShift[shift][position], other)
			}
		}
		for _, other := range saved.listNear(h.HashedReceipt) {
			addCandidate(other, 0)
		}
		for _, other := range savedByNumber[h.Number] {
			if shift := other.Time.Sub(h.Time).Round(zoneStep); shift != 0 && shift.Abs() <= maxZoneShift {
				addCandidate(other, shift)
			}
		}
	}
	return byShift
}

// isRepeat reports whether some successive receipts of s reach minCopyOdds, with several distinct totals. A saved
// receipt matches once. An equal number adds nothing, since cyclic numbers align in long runs.
func (s receiptSeries) isRepeat(saved receiptSeries, candidates copyCandidates, shift time.Duration) bool {
	odds, nextPosition, isMatched, totals := 1.0, 0, map[int]bool{}, map[uint64]bool{}
	for _, position := range slices.Sorted(maps.Keys(candidates)) {
		h, others := s[position], candidates[position]
		exact := slices.DeleteFunc(slices.Clone(others), func(other indexedReceipt) bool {
			return mapping.IsWholeMinute(h.Time) || other.Time.Unix() != h.Time.Add(shift).Unix()
		})
		if len(exact) > 0 {
			others = exact
		}
		found := slices.IndexFunc(others, func(other indexedReceipt) bool {
			return other.Totals == h.Totals && !isMatched[other.index]
		})
		if found < 0 {
			continue
		}
		odds *= math.Pow(newReceiptShare, float64(position-nextPosition))
		if odds <= 1 {
			odds = 1
			clear(totals)
		}
		chance := 1 - math.Pow(1-s.estimateFrequency(position), float64(len(others)))
		if len(exact) > 0 {
			nearCount := max(s.countNearSeconds(h.HashedReceipt), saved.countNearSeconds(others[found].HashedReceipt))
			chance *= min(1, float64(nearCount)/(2*JournalCopyRadius).Seconds())
		}
		odds *= newReceiptShare + (1-newReceiptShare)/chance
		nextPosition, isMatched[others[found].index], totals[h.Totals] = position+1, true, true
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
	byLane, savedByNumber := map[uint64]receiptSeries{}, map[uint64]receiptSeries{}
	for _, h := range readSeries {
		byLane[h.Lane] = append(byLane[h.Lane], h)
	}
	for _, h := range savedSeries {
		savedByNumber[h.Number] = append(savedByNumber[h.Number], h)
	}
	groups := slices.Collect(maps.Values(byLane))
	if len(groups) > 1 {
		groups = append(groups, readSeries)
	}
	for _, group := range groups {
		byShift := group.listCandidates(savedSeries, savedByNumber)
		for _, shift := range slices.Sorted(maps.Keys(byShift)) {
			if !group.isRepeat(savedSeries, byShift[shift], shift) {
				continue
			}
			for position, others := range byShift[shift] {
				for _, other := range others {
					if shift != 0 || other.Totals == group[position].Totals { // Its number identifies an edited copy.
						copies[group[position].index] = other.index
					}
				}
			}
		}
	}
	return copies
}
