package balance

import (
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/internal/gateway/basket"
)

func TestPaidSubsetOfAnySizeIsFound(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		var start Amounts
		terms := make([]Amounts, 17+random.IntN(30))
		for index := range terms {
			terms[index].Paid = basket.Amount{Cents: -2 * (1 + random.Int64N(40)), Units: -1}
			if index < 3 {
				terms[index] = Amounts{}.Subtract(terms[index])
			}
			if index < 2 || random.IntN(8) > 0 {
				start = start.Subtract(terms[index])
			}
		}
		indexes, found, _ := findPaidSubset(start, terms)
		sum := start
		for _, index := range indexes {
			sum = sum.Add(terms[index])
		}
		if !found || sum != (Amounts{}) {
			t.Errorf("seed %d: found=%t and the sum is %+v, expected a subset with a sum of zero", seed, found, sum)
		}
		start.Paid.Cents++ // Each term is even.
		if _, found, isExhaustive := findPaidSubset(start, terms); found || !isExhaustive {
			t.Errorf("seed %d: found=%t and isExhaustive=%t for odd cents, expected false and true", seed, found, isExhaustive)
		}
	}
}
