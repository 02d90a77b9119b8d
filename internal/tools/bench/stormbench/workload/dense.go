package workload

import (
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/cell"
)

// A dense store-day is the sum of two templates. A sum of Poisson variates is a Poisson variate, so each template
// has half of every mean and half of the shopper floor.
const (
	denseMeanBaskets  = 10.0 / 2
	denseMinShoppers  = 10 / 2
	denseReturnRate   = 0.03 / 2
	denseVariantCount = 16
	// categoriesPerBasket converts an hour's category baskets into its footfall.
	categoriesPerBasket = 8
)

// denseHourWeights scales the mean basket count in each hour of the day.
var denseHourWeights = [hoursPerDay]float64{
	.1, .05, .05, .05, .05, .15, .4, .7, 1, 1.2, 1.4, 1.6,
	1.8, 1.7, 1.5, 1.6, 1.9, 2.2, 2.1, 1.6, 1.2, .8, .55, .3,
}

// buildTemplates calls build for each variant of each size class, in parallel.
func buildTemplates(variantCount int, build func(class, variant int) ([]cell.Cell, error)) ([]*Template, error) {
	templates := make([]*Template, SizeClassCount*variantCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range slices.Backward(templates) { // The largest classes start first.
		group.Go(func() error {
			cells, err := build(index/variantCount, index%variantCount)
			templates[index] = newTemplate(cells)
			return err
		})
	}
	return templates, group.Wait()
}

// buildDenseTemplates draws every category's hourly baskets from a Poisson distribution, with Zipf popularity and
// log-normal prices.
func buildDenseTemplates(
	history History, categories [][]cell.Product, classSizes [SizeClassCount]float64,
) ([]*Template, error) {
	popularity, prices := make([]float64, len(categories[0])), make([]float64, len(categories[0]))
	priceRandom := history.newRandom(streamTemplate, SizeClassCount, 0)
	var harmonicSum float64
	for rank := range popularity {
		harmonicSum += 1 / float64(rank+1)
	}
	for rank := range popularity {
		popularity[rank] = float64(len(popularity)) / harmonicSum / float64(rank+1)
		prices[rank] = 400 * math.Exp(0.6*priceRandom.NormFloat64())
	}
	return buildTemplates(max(denseVariantCount/history.CellMultiplier, 4), func(class, variant int) ([]cell.Cell, error) {
		random := history.newRandom(streamTemplate, uint64(class), uint64(variant))
		cells := make([]cell.Cell, 0, hoursPerDay*len(categories)*len(popularity))
		for hour, hourWeight := range denseHourWeights {
			hourStart := len(cells)
			var hourBaskets int64
			for _, products := range categories {
				for rank, product := range products {
					values := sampleDenseValues(random, denseMeanBaskets*classSizes[class]*popularity[rank]*hourWeight, prices[rank])
					cells = append(cells, cell.Cell{Key: cell.Key{Slot: cell.Slot(hour), Product: product}, Values: values})
					hourBaskets += values[cell.Baskets]
				}
			}
			cells[hourStart].Values[cell.Footfall] = hourBaskets / categoriesPerBasket
		}
		slices.SortFunc(cells, cell.Compare)
		return cells, nil
	})
}

func sampleDenseValues(random *rand.Rand, meanBaskets, price float64) (values cell.Values) {
	variableBaskets := samplePoisson(random, meanBaskets)
	values[cell.Baskets] = denseMinShoppers + variableBaskets
	repeatVisitCount := samplePoisson(random, 0.03*float64(variableBaskets))
	values[cell.Shoppers] = max(denseMinShoppers, values[cell.Baskets]-repeatVisitCount)
	values[cell.Units] = values[cell.Baskets] + samplePoisson(random, 0.5*float64(values[cell.Baskets]))
	units := float64(values[cell.Units])
	values[cell.SalesCents] = max(1, int64(price*(units+0.35*math.Sqrt(units)*random.NormFloat64())))
	if random.Float64() < denseReturnRate {
		values[cell.RefundUnits] = 1 + samplePoisson(random, 0.3)
		values[cell.RefundCents] = int64(float64(values[cell.RefundUnits]) * price * math.Exp(0.35*random.NormFloat64()))
	}
	return values
}

// samplePoisson multiplies uniform variates for a small mean, and uses the normal approximation otherwise.
func samplePoisson(random *rand.Rand, mean float64) (count int64) {
	if mean > 12 {
		return max(0, int64(math.Round(mean+math.Sqrt(mean)*random.NormFloat64())))
	}
	for threshold, product := math.Exp(-mean), random.Float64(); product > threshold; product *= random.Float64() {
		count++
	}
	return count
}
