package gateway

import (
	"math/rand/v2"
	"testing"
)

// drawCopyKeys returns count keys within spanSeconds, with priceCount different amounts.
func drawCopyKeys(random *rand.Rand, count int, spanSeconds, priceCount int64) []copyKey {
	keys := make([]copyKey, count)
	for index := range keys {
		keys[index].UnixTime, keys[index].AmountCents = 86400+random.Int64N(spanSeconds), random.Int64N(priceCount)
	}
	return keys
}

func TestPairsOfARushHourAreCopiesOnlyIfBothSourcesHaveTheSameReceipts(t *testing.T) {
	for _, c := range []struct {
		count                   int
		spanMinutes, priceCount int64
	}{{300, 45, 3}, {300, 15, 10}, {1000, 120, 5}, {2520, 840, 1}, {2520, 840, 50}} {
		for seed := range uint64(10) {
			random := rand.New(rand.NewPCG(seed, 0))
			watched := drawCopyKeys(random, c.count, 60*c.spanMinutes, c.priceCount)
			posted := drawCopyKeys(random, c.count, 60*c.spanMinutes, c.priceCount)
			if count := countEvidentPairs(watched, posted, secondsPerMinute); count != 0 {
				t.Errorf("independent lanes of %+v have %d pairs with seed %d, expected 0", c, count, seed)
			}
			if count := countEvidentPairs(watched, watched, secondsPerMinute); count != c.count && c.count >= 1000 {
				t.Errorf("equal lanes of %+v have %d pairs with seed %d, expected all", c, count, seed)
			}
		}
	}
}
