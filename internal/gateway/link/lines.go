package link

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

func haveEqualSums(a, b []basket.Line) bool { return maps.Equal(SumByCategory(a), SumByCategory(b)) }

func negateLines(lines []basket.Line) (negated []basket.Line) {
	for _, line := range lines {
		negated = append(negated, basket.Line{Category: line.Category, Units: -line.Units, AmountCents: -line.AmountCents})
	}
	return negated
}

func SumByCategory(lines []basket.Line) map[cell.Product]basket.Amount {
	sums := map[cell.Product]basket.Amount{}
	for _, line := range lines {
		sums[line.Category] = sums[line.Category].Add(basket.Amount{Cents: line.AmountCents, Units: line.Units})
	}
	return sums
}

// subtractReturned returns what is left of the lines sold. Each returned line is taken from its own category first, and
// then from any, because a till may book a return under another one. A total that was not negative does not become so.
func subtractReturned(sold, returned []basket.Line) []basket.Line {
	if len(returned) == 0 {
		return sold
	}
	rest := slices.Clone(sold)
	subtractMeasure(rest, returned, func(line *basket.Line) *int64 { return &line.AmountCents })
	subtractMeasure(rest, returned, func(line *basket.Line) *int64 { return &line.Units })
	return slices.DeleteFunc(rest, func(line basket.Line) bool { return line.AmountCents == 0 && line.Units == 0 })
}

func subtractMeasure(rest, returned []basket.Line, selectMeasure func(*basket.Line) *int64) {
	var soldSum, returnedSum int64
	returnedByCategory := map[cell.Product]int64{}
	for index := range rest {
		soldSum += *selectMeasure(&rest[index])
	}
	for _, line := range returned {
		returnedSum += *selectMeasure(&line)
		returnedByCategory[line.Category] += *selectMeasure(&line)
	}
	remaining := min(soldSum, returnedSum)
	takeUpTo := func(line *basket.Line, limit int64) int64 {
		taken := max(min(*selectMeasure(line), limit, remaining), 0)
		*selectMeasure(line) -= taken
		remaining -= taken
		return taken
	}
	for index, line := range rest {
		returnedByCategory[line.Category] -= takeUpTo(&rest[index], returnedByCategory[line.Category])
	}
	for index := range rest {
		takeUpTo(&rest[index], remaining)
	}
}
