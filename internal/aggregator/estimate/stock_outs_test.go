package estimate

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

func TestChanceBelowIsThePoissonDistribution(t *testing.T) {
	for mean, expected := range map[float64]float64{10: 0.45793, 20: 0.0049954} {
		if actual := computeChanceBelow(10, mean); math.Abs(actual/expected-1) > 1e-4 {
			t.Errorf("with a mean of %g, the chance of under 10 is %g, expected %g", mean, actual, expected)
		}
	}
}

// Each case lists the categories with a cell in each hour from 10:00. Milk usually has 80 baskets an hour, eggs 44, and
// tea 20, which is about the threshold.
func TestStockOutNeedsMoreThanChance(t *testing.T) {
	for hours, expected := range map[string]string{
		"milk eggs tea,eggs tea jam":              "[{ milk 2027-01-07T11 8000}]",
		"eggs tea,eggs tea,milk eggs tea":         "[]",
		"milk eggs tea,milk tea jam":              "[]",
		"milk eggs tea,milk tea jam,milk tea jam": "[{ eggs 2027-01-07T11 8800}]",
		"milk eggs,milk eggs,milk eggs,milk eggs": "[]",
		"milk eggs tea,milk,milk,milk":            "[]", // The store is quiet, or has few identified shoppers.
	} {
		cells := &storeCells{current: map[string]*hourCells{}}
		for index, categories := range strings.Split(hours, ",") {
			current := &hourCells{basketCounts: map[string]int64{}, otherCents: 100_000}
			for category := range strings.FieldsSeq(categories) {
				current.basketCounts[category] = 20
			}
			cells.current[fmt.Sprint("2027-01-07T", 10+index)] = current
			cells.usual[10+index] = []usualSales{
				{"jam", 2000, 20, 1}, {"tea", 10_000, 100, 5}, {"milk", 56_000, 560, 7}, {"eggs", 30_800, 308, 7},
			}
		}
		if actual := fmt.Sprint(cells.findStockOuts(10)); actual != expected {
			t.Errorf("the cells %q give %s, expected %s", hours, actual, expected)
		}
	}
}
