package explain

import (
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/client/model"
)

func TestSplitCategory(t *testing.T) {
	base := side{allBaskets: 1000, baskets: 100, units: 200, salesCents: 60_000}
	for name, c := range map[string]struct {
		previous, current side
		expected          model.ChangeParts
	}{
		"baskets":     {base, side{700, 70, 140, 42_000}, model.ChangeParts{BasketsCents: -18_000}},
		"penetration": {base, side{1000, 150, 300, 90_000}, model.ChangeParts{PenetrationCents: 30_000}},
		"units":       {base, side{1000, 100, 100, 30_000}, model.ChangeParts{UnitsCents: -30_000}},
		"price":       {base, side{1000, 100, 200, 72_001}, model.ChangeParts{PriceCents: 12_001}},
		"equal ratios": {
			base, side{2000, 200, 400, 240_000}, model.ChangeParts{BasketsCents: 90_000, PriceCents: 90_000},
		},
		"offsetting factors": { // 60,000 times ln 2.
			base, side{1000, 50, 100, 60_000}, model.ChangeParts{PenetrationCents: -41_589, PriceCents: 41_589},
		},
		"new category":   {side{allBaskets: 900}, base, model.ChangeParts{PenetrationCents: 60_000}},
		"closed store":   {base, side{}, model.ChangeParts{BasketsCents: -60_000}},
		"larger coupons": {side{1000, 10, 10, -500}, side{1000, 10, 10, -800}, model.ChangeParts{PriceCents: -300}},
		"changed sign":   {base, side{1000, 100, 200, -1}, model.ChangeParts{UnsplitCents: -60_001}},
		"no units":       {base, side{1000, 100, 0, 50_000}, model.ChangeParts{UnsplitCents: -10_000}},
		"null baskets": {
			base, side{2000, model.Null, 400, 240_000}, model.ChangeParts{BasketsCents: 90_000, UnsplitCents: 90_000},
		},
	} {
		if actual := splitCategory(c.previous, c.current); actual != c.expected {
			t.Errorf("%s: got %+v, expected %+v", name, actual, c.expected)
		}
	}
}

func TestPartsSumToTheChangeAndAreBounded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sampleCount := func() int64 {
		if random.IntN(20) == 0 {
			return model.Null
		}
		return random.Int64N(1 << random.IntN(40))
	}
	sampleSide := func() side {
		return side{sampleCount(), sampleCount(), sampleCount(), random.Int64N(1<<random.IntN(54)) - random.Int64N(100)}
	}
	for range 100_000 {
		previous, current := sampleSide(), sampleSide()
		parts := splitCategory(previous, current)
		// No logarithm of a ratio of these factors exceeds 70, so a larger part has overflowed.
		maxCents := 70*max(previous.salesCents, -previous.salesCents, current.salesCents, -current.salesCents) + 4
		var sum int64
		for _, cents := range []int64{
			parts.BasketsCents, parts.PenetrationCents, parts.UnitsCents, parts.PriceCents, parts.UnsplitCents,
		} {
			sum += cents
			if cents > maxCents || cents < -maxCents {
				t.Fatalf("%+v to %+v has the parts %+v, expected magnitudes up to %d", previous, current, parts, maxCents)
			}
		}
		if sum != current.salesCents-previous.salesCents {
			t.Fatalf("%+v to %+v has the parts %+v, whose sum %d is not the change", previous, current, parts, sum)
		}
	}
}
