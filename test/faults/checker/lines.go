package checker

import (
	"errors"
	"fmt"
	"math/bits"
	"time"
)

// maxCandidateCount bounds the subset search to 2^22 sums for each half.
const maxCandidateCount = 44

// errUndecided says that a subset may exist, but that there are too many candidates to search.
var errUndecided = errors.New("too many candidates for the subset search")

// lineGroup is one linked refund, or else the sale lines or the unlinked returns of one request, hour and category.
// Folding has no finer bucket, so the lines stay together.
type lineGroup struct {
	batch               *batch
	day, hour, category int // hour is a slot.
	hourEnd             time.Time
	isRefund, isTotal   bool
	sale                *lineGroup // Of a linked refund: the group with the returned line, or for a total the first line.
	totals              measures   // A basket's footfall is in the group of its first line.
	negativeCents       int64      // The sum of the negative lines in totals.
	shoppers            uint64     // Bit set of the identified shoppers.
	// cells has, for each view, the cell that releaseTracker has found to hold the group.
	cells [viewWeeklyOut + 1]*cellKey
}

func (g *lineGroup) isSale() bool { return !g.isRefund }

func (g *lineGroup) isUnlinkedReturn() bool { return g.isRefund && g.sale == nil }

// getMaxTotals returns the most that any subset of the group's lines sums to.
func (g *lineGroup) getMaxTotals() measures {
	totals := g.totals
	totals.SalesCents -= g.negativeCents
	return totals
}

func (g *lineGroup) isLate() bool { return !g.batch.GatewayClock.Before(g.hourEnd) }

func (g *lineGroup) String() string {
	return fmt.Sprintf("{%sT%02d, category %d, sent at %s with gateway clock %s, %+v}", formatDay(g.day), g.hour,
		g.category, formatTimestamp(g.batch.SentAt), g.batch.GatewayClock.Format(time.RFC3339), g.totals)
}

// groupLines returns the line groups of each day. A return is under the day on which it was paid.
func groupLines(chain *catalog, store *catalogStore, batches []*batch) map[int]lineSet {
	type groupKey struct {
		batch               *batch
		day, hour, category int
		isRefund            bool
		linkedReturnID      string
	}
	categories := map[string]int{}
	for code, product := range chain.Products {
		categories[product.ID] = code
	}
	groupsByDay, groups := map[int]lineSet{}, map[groupKey]*lineGroup{}
	saleGroups := map[[2]string]*lineGroup{} // By transaction id and category. The first line also has category "".
	effects := newLedger()
	shopperBits := map[string]uint64{"": 0}
	for _, sent := range batches {
		for _, entry := range effects.applyBatch(sent.Transactions) {
			if _, exists := shopperBits[entry.Shopper]; !exists {
				shopperBits[entry.Shopper] = 1 << len(shopperBits)
			}
			day, _ := store.getDayHour(entry.Time)
			slot, hourEnd := store.getSlot(entry.Time)
			for index, line := range entry.Lines {
				if entry.isTotal {
					line.Category = ""
				}
				key := groupKey{sent, day, slot, categories[line.Category], entry.isReturn(), ""}
				if entry.OriginalID != "" {
					key.linkedReturnID = entry.ID
				}
				group := groups[key]
				if group == nil {
					group = &lineGroup{
						batch: sent, day: day, hour: slot, category: key.category, hourEnd: hourEnd,
						isRefund: key.isRefund, isTotal: entry.isTotal, sale: saleGroups[[2]string{entry.OriginalID, line.Category}],
					}
					groups[key], groupsByDay[day] = group, append(groupsByDay[day], group)
				}
				group.shoppers |= shopperBits[entry.Shopper]
				group.totals.add(entry.getLineAmounts(line))
				group.negativeCents += min(0, line.AmountCents)
				saleGroups[[2]string{entry.ID, line.Category}] = group
				if index == 0 {
					saleGroups[[2]string{entry.ID, ""}] = group
					group.totals.Footfall += entry.sumTotals().Footfall
				}
			}
		}
	}
	return groupsByDay
}

type lineSet []*lineGroup

func (s lineSet) sumTotals() (sum measures) {
	for _, group := range s {
		sum.add(group.totals)
	}
	return sum
}

func (s lineSet) countShoppers() int {
	var shoppers uint64
	for _, group := range s {
		shoppers |= group.shoppers
	}
	return bits.OnesCount64(shoppers)
}

func (s lineSet) selectGroups(isSelected func(*lineGroup) bool) (selected lineSet) {
	for _, group := range s {
		if isSelected(group) {
			selected = append(selected, group)
		}
	}
	return selected
}

// splitGroups returns one set for each value of getKey.
func (s lineSet) splitGroups(getKey func(*lineGroup) any) (sets []lineSet) {
	indexes := map[any]int{}
	for _, group := range s {
		key := getKey(group)
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(sets)
			sets = append(sets, nil)
		}
		sets[indexes[key]] = append(sets[indexes[key]], group)
	}
	return sets
}

// amount is the cents and units of either sales or refunds.
type amount struct{ cents, units int64 }

// findSubset returns the candidates, all sales or all returns, that sum to target. It first tries whole days, the lines
// of the daily breakdown and whole hours of a request, which cells usually take together. Only the last, full search
// can rule a subset out.
func findSubset(candidates lineSet, target amount) (lineSet, error) {
	for _, getKey := range []func(*lineGroup) any{
		func(group *lineGroup) any { return group.day },
		func(group *lineGroup) any { return group.cells[viewBreakdownIn] != nil },
		func(group *lineGroup) any { return [3]any{group.batch, group.day, group.hour} },
		func(group *lineGroup) any { return group },
	} {
		sets := candidates.splitGroups(getKey)
		if len(sets) > maxCandidateCount {
			return nil, fmt.Errorf("%w: %d, above the limit of %d", errUndecided, len(sets), maxCandidateCount)
		}
		if subset, isFound := searchSubsets(sets, target); isFound {
			return subset, nil
		}
	}
	return nil, fmt.Errorf("no subset of the %d line groups that fit the cell sums to %+v", len(candidates), target)
}

// searchSubsets is a meet-in-the-middle search.
func searchSubsets(sets []lineSet, target amount) (subset lineSet, isFound bool) {
	half := len(sets) / 2
	lowMasks := map[amount]int{}
	for mask, sum := range listSubsetSums(sets[:half]) {
		lowMasks[sum] = mask
	}
	for highMask, sum := range listSubsetSums(sets[half:]) {
		lowMask, isFound := lowMasks[amount{target.cents - sum.cents, target.units - sum.units}]
		if !isFound {
			continue
		}
		for index, set := range sets {
			if (highMask<<half|lowMask)>>index&1 == 1 {
				subset = append(subset, set...)
			}
		}
		return subset, true
	}
	return nil, false
}

// listSubsetSums is indexed by the subset's bit mask.
func listSubsetSums(sets []lineSet) []amount {
	sums := make([]amount, 1, 1<<len(sets))
	for _, set := range sets {
		totals := set.sumTotals()
		cents, units := totals.SalesCents+totals.RefundCents, totals.Units+totals.RefundUnits
		for _, sum := range sums {
			sums = append(sums, amount{sum.cents + cents, sum.units + units})
		}
	}
	return sums
}
