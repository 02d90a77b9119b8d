package gateway

// A till can post the receipts that a relay also reads from its journal, under other ids. Both then count, and no
// control totals need follow. Two lanes also sell equal amounts in one second by chance, so no line is rejected for
// that. Its day is unverified if it has more such pairs than its neighboring seconds predict.

import (
	"math"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

const (
	// chanceShiftCount is the number of shifts in time, in each direction, that measure the pairs that chance gives.
	chanceShiftCount = 50
	// nearShiftCount is the number of shifts by minutes that stay within a rush hour.
	nearShiftCount = 3
	// chanceDeviationCount is the number of standard deviations by which the pairs must exceed those.
	chanceDeviationCount = 4
)

// copyKey is equal for a watched receipt and its copy. Either can lack the shopper, and the till's id the number.
type copyKey struct {
	amountsKey
	shopper basket.Shopper
	number  string
}

// getLastNumber returns the last digits of id without leading zeros. Most ids of one receipt end in its number.
func getLastNumber(id string) string {
	prefix := id[:strings.LastIndexAny(id, decimalDigits)+1]
	return strings.Clone(strings.TrimLeft(prefix[len(strings.TrimRight(prefix, decimalDigits)):], "0"))
}

// countKeys returns the number of each of keys, whose times are divided by stepSeconds.
func countKeys(keys []copyKey, stepSeconds int64) map[copyKey]int {
	counts := make(map[copyKey]int, len(keys))
	for _, key := range keys {
		key.UnixTime /= stepSeconds
		counts[key]++
	}
	return counts
}

// countEvidentPairs returns how many of watched each have the key of another one of posted, in steps of stepSeconds, or
// 0 if chance explains them. Many shifts measure the rare pairs of a quiet store. Shifts by minutes leave a rush hour,
// so the nearest ones, towards the side with more posted receipts, give a second estimate.
func countEvidentPairs(watched, posted []copyKey, stepSeconds int64) int {
	const firstShift = 2 // A rounded time is one step away.
	postedCounts, stepCounts := countKeys(posted, stepSeconds), map[int64]int{}
	for key, count := range postedCounts {
		stepCounts[key.UnixTime] += count
	}
	var count, wideCount, nearCount int
	for key, watchedCount := range countKeys(watched, stepSeconds) {
		countPairs := func(shift int64) int {
			shifted := key
			shifted.UnixTime += shift
			return min(watchedCount, postedCounts[shifted])
		}
		count += countPairs(0)
		for shift := int64(firstShift); shift < firstShift+chanceShiftCount; shift++ {
			wideCount += countPairs(shift) + countPairs(-shift)
		}
		var earlierCount, laterCount, laterSurplus int
		for shift := int64(firstShift); stepSeconds > 1 && shift < firstShift+nearShiftCount; shift++ {
			earlierCount, laterCount = earlierCount+countPairs(-shift), laterCount+countPairs(shift)
			laterSurplus += stepCounts[key.UnixTime+shift] - stepCounts[key.UnixTime-shift]
		}
		if laterSurplus > 0 {
			nearCount += laterCount
		} else {
			nearCount += earlierCount
		}
	}
	chanceCount := max(float64(wideCount)/(2*chanceShiftCount), float64(nearCount)/nearShiftCount)
	if chanceCount > 0 && float64(count) <= chanceCount+1+chanceDeviationCount*math.Sqrt(chanceCount) {
		return 0
	}
	return count
}

// lacksSeconds reports whether far more of keys have a whole minute than one in 60.
func lacksSeconds(keys []copyKey) bool {
	count := 0
	for _, key := range keys {
		if key.UnixTime%secondsPerMinute == 0 {
			count++
		}
	}
	return 4*count > len(keys)
}

// countWatchedCopies returns how many watched sales and returns of day evidently have a copy.
func (e *engine) countWatchedCopies(day cell.Day) (int, error) {
	noted := e.state.Origins[day]
	if noted.copyCount != nil {
		return *noted.copyCount, nil
	}
	// These are by IsWatched. Chance explains fewer pairs that also have one shopper or one number.
	keys, identifiedKeys, numberedKeys := map[bool][]copyKey{}, map[bool][]copyKey{}, map[bool][]copyKey{}
	isWhole, err := e.scanDay(day, noted.recordSpan, func(r *link.Record) error {
		if r.HasDerivedID || r.Kind != link.KindSale && r.Kind != link.KindReturn {
			return nil
		}
		amounts, isWatched := getAmountsKey(r), r.IsWatched
		keys[isWatched] = append(keys[isWatched], copyKey{amountsKey: amounts})
		numberedKeys[isWatched] = append(numberedKeys[isWatched], copyKey{amountsKey: amounts, number: getLastNumber(r.ID)})
		if e.shoppers.isCurrent(r.Shopper) {
			identifiedKeys[isWatched] = append(identifiedKeys[isWatched], copyKey{amountsKey: amounts, shopper: r.Shopper})
		}
		return nil
	})
	stepSeconds := int64(1)
	if lacksSeconds(keys[true]) || lacksSeconds(keys[false]) {
		stepSeconds = secondsPerMinute
	}
	count := max(countEvidentPairs(keys[true], keys[false], stepSeconds),
		countEvidentPairs(identifiedKeys[true], identifiedKeys[false], stepSeconds),
		countEvidentPairs(numberedKeys[true], numberedKeys[false], stepSeconds))
	if isWhole {
		noted.copyCount = &count
		e.state.Origins[day] = noted
	}
	return count, err
}

// checkWatchedCopies updates state.DoubledDays for day. While the day lasts, later sales can show that its pairs are
// chance, and a single pair would give the hour of a basket.
func (e *engine) checkWatchedCopies(day cell.Day) error {
	origins := e.state.Origins[day].Origins
	if origins&originWatcher == 0 || origins&(originTill|originUnmarked|originOldOutbox) == 0 {
		return nil
	}
	count, err := e.countWatchedCopies(day)
	hasEnded, isListed := day < e.getDay(e.builder.releasedThrough), e.state.DoubledDays.contains(day)
	switch {
	case err != nil:
	case !isListed && (count > 1 || count == 1 && hasEnded):
		e.state.DoubledDays.add(day, day)
		e.needsCheckpoint = true
	case isListed && count == 0 && !hasEnded:
		e.state.DoubledDays.remove(day, day)
		e.needsCheckpoint = true
	}
	return err
}
