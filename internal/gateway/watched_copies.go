package gateway

// A till can post the receipts that a relay also reads from its journal, under other ids. Both then count, and no
// control totals need follow. Two lanes also sell equal amounts in one second by chance, so no line is rejected for
// that. Its day is unverified if it has more such pairs than its neighboring seconds predict.

import (
	"math"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

const (
	// chanceShiftCount is the number of shifts in time, in each direction, that measure the pairs that chance gives.
	chanceShiftCount = 50
	// chanceDeviationCount is the number of standard deviations by which the pairs must exceed those.
	chanceDeviationCount = 4
)

// copyKey is equal for a watched receipt and its copy. Either can lack the shopper.
type copyKey struct {
	amountsKey
	shopper basket.Shopper
}

// countEvidentPairs returns how many of watched have the key of one of posted, in steps of stepSeconds, or 0 if chance
// explains them.
func countEvidentPairs(watched, posted []copyKey, stepSeconds int64) int {
	isPosted := make(map[copyKey]bool, len(posted))
	for _, key := range posted {
		key.UnixTime /= stepSeconds
		isPosted[key] = true
	}
	countPairs := func(shift int64) (count int) {
		for _, key := range watched {
			key.UnixTime = key.UnixTime/stepSeconds + shift
			if isPosted[key] {
				count++
			}
		}
		return count
	}
	count, chanceCount := countPairs(0), 0.0
	for shift := int64(2); count > 0 && shift < 2+chanceShiftCount; shift++ { // A rounded time is one step away.
		chanceCount += float64(countPairs(shift)+countPairs(-shift)) / (2 * chanceShiftCount)
	}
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
	keys, identifiedKeys := map[bool][]copyKey{}, map[bool][]copyKey{} // By IsWatched.
	isWhole, err := e.scanDay(day, noted.First, noted.Last, func(r *link.Record) error {
		if r.HasDerivedID || r.Kind != link.KindSale && r.Kind != link.KindReturn {
			return nil
		}
		keys[r.IsWatched] = append(keys[r.IsWatched], copyKey{amountsKey: getAmountsKey(r)})
		if e.shoppers.isCurrent(r.Shopper) {
			identifiedKeys[r.IsWatched] = append(identifiedKeys[r.IsWatched], copyKey{getAmountsKey(r), r.Shopper})
		}
		return nil
	})
	stepSeconds := int64(1)
	if lacksSeconds(keys[true]) || lacksSeconds(keys[false]) {
		stepSeconds = secondsPerMinute
	}
	count := max(countEvidentPairs(keys[true], keys[false], stepSeconds),
		countEvidentPairs(identifiedKeys[true], identifiedKeys[false], stepSeconds))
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
	if origins&originWatcher == 0 || origins&(originTill|originUnmarked) == 0 {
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
