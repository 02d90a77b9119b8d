package deviation

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	modelFirstDay   = cell.Day(20_000)
	plantedShare    = 0.7
	identifiedShare = 0.6
)

type modelOptions struct {
	seed                                    uint64
	storeCount, offlineCount, categoryCount int
	// isStressed adds assumed shocks to the chain and its regions, weekly promotions of 40% in a tenth of the categories,
	// and heavy-tailed noise of 8% to each store's categories.
	isStressed bool
}

// modelDay has the counts that have arrived.
type modelDay struct {
	basketCounts []float64
	// categoryCounts is indexed by store and then category. A count of under 10 identified shoppers is folded, and so 0.
	categoryCounts [][]uint16
	isOffline      []bool
}

// modelChain draws basket counts from the sizes and the assortment of the simulator's grocery chain. Each day, other
// stores go offline for good at a random time.
type modelChain struct {
	modelOptions
	catalog *chain.Catalog
	index   *chain.Index
	random  *rand.Rand
	sizes   []float64
	// shares has each category's share of each store's baskets.
	shares     [][]float64
	promotions []float64
	days       map[cell.Day]*modelDay
}

func newModelChain(options modelOptions) *modelChain {
	source := simulate.NewChain(simulate.Options{
		Seed: options.seed, Profile: simulate.Grocery, StoreCount: options.storeCount,
	})
	m := &modelChain{
		modelOptions: options, catalog: &chain.Catalog{}, random: rand.New(rand.NewPCG(options.seed, 1)),
		days: map[cell.Day]*modelDay{}, promotions: make([]float64, options.categoryCount),
	}
	const sampledStoreCount, sampledBasketCount = 8, 2000
	usualShares := map[string]float64{}
	for store := range sampledStoreCount {
		for _, sale := range source.GenerateExactSales(store, modelFirstDay, sampledBasketCount) {
			isCounted := map[string]bool{}
			for _, line := range sale.Lines {
				if !isCounted[line.Category] {
					isCounted[line.Category] = true
					usualShares[line.Category] += 1.0 / (sampledStoreCount * sampledBasketCount)
				}
			}
		}
	}
	for _, region := range source.Regions {
		m.catalog.Regions = append(m.catalog.Regions, chain.Named{ID: region.ID})
	}
	for _, category := range source.Categories[:options.categoryCount] {
		m.catalog.Products = append(m.catalog.Products, chain.Product{Named: chain.Named{ID: category.ID}})
	}
	for code, store := range source.Stores {
		// The simulator's sizes and regions have periods with a common factor, which would make the regions unequal.
		region := code * len(source.Regions) / len(source.Stores)
		m.catalog.Stores = append(m.catalog.Stores,
			chain.Store{Named: chain.Named{ID: store.ID}, Code: uint32(code), Region: region})
		shares := make([]float64, options.categoryCount)
		for category := range shares {
			shares[category] = usualShares[source.Categories[category].ID] * math.Exp(0.3*m.random.NormFloat64()-0.045)
		}
		m.sizes, m.shares = append(m.sizes, store.BasketsPerDay), append(m.shares, shares)
	}
	m.index = chain.NewIndex(m.catalog)
	return m
}

func (m *modelChain) samplePoisson(mean float64) (count float64) {
	if mean > 30 {
		return max(0, math.Round(mean+math.Sqrt(mean)*m.random.NormFloat64()))
	}
	for product, limit := m.random.Float64(), math.Exp(-mean); product > limit; product *= m.random.Float64() {
		count++
	}
	return count
}

// sampleShock returns a factor whose logarithm is scale times Student's t with 5 degrees of freedom, or 1.
func (m *modelChain) sampleShock(scale float64) float64 {
	if !m.isStressed {
		return 1
	}
	normal := m.random.NormFloat64()
	chiSquare := 2*(m.random.ExpFloat64()+m.random.ExpFloat64()) + normal*normal
	return math.Exp(scale * m.random.NormFloat64() / math.Sqrt(chiSquare/5))
}

// generateDay multiplies demand by getFactor, in which category -1 is the store's baskets.
func (m *modelChain) generateDay(day cell.Day, getFactor func(store *chain.Store, category int) float64) {
	d := &modelDay{isOffline: make([]bool, m.storeCount)}
	m.days[day] = d
	for _, code := range m.random.Perm(m.storeCount)[:m.offlineCount] {
		d.isOffline[code] = true
	}
	chainFactor := []float64{1.24, 1, 0.9, 0.89, 0.89, 0.94, 1.14}[day.Time().Weekday()] * m.sampleShock(0.03)
	regionFactors, categoryFactors := make([]float64, len(m.catalog.Regions)), make([][]float64, len(m.catalog.Regions))
	for region := range regionFactors {
		regionFactors[region] = chainFactor * m.sampleShock(0.03)
	}
	for _, promotion := range m.promotions {
		factor := (1 + promotion) * m.sampleShock(0.02)
		for region := range categoryFactors {
			categoryFactors[region] = append(categoryFactors[region], factor*m.sampleShock(0.02))
		}
	}
	for code := range m.catalog.Stores {
		store, counts := &m.catalog.Stores[code], make([]uint16, m.categoryCount)
		mean := m.sizes[code] * regionFactors[store.Region] * math.Exp(0.04*m.random.NormFloat64()) * getFactor(store, -1)
		if d.isOffline[code] {
			mean *= m.random.Float64()
		}
		basketCount := m.samplePoisson(mean)
		for category, share := range m.shares[code] {
			mean := basketCount * share * categoryFactors[store.Region][category] * m.sampleShock(0.062)
			mean *= getFactor(store, category)
			if identifiedCount := m.samplePoisson(identifiedShare * mean); identifiedCount >= chain.MinShoppersFloor {
				counts[category] = uint16(min(identifiedCount+m.samplePoisson((1-identifiedShare)*mean), math.MaxUint16))
			}
		}
		d.basketCounts, d.categoryCounts = append(d.basketCounts, basketCount), append(d.categoryCounts, counts)
	}
}

// addUsualDay generates day without a fall, and forgets the day that no later test reads.
func (m *modelChain) addUsualDay(day cell.Day) {
	for category := range m.promotions {
		if m.isStressed && day%cell.DaysPerWeek == 0 {
			m.promotions[category] = []float64{0.4, 0}[min(1, m.random.IntN(10))]
		}
	}
	m.generateDay(day, func(*chain.Store, int) float64 { return 1 })
	delete(m.days, day-baselineDays-seriesDays)
}

// executeQuery answers the two forms of query that the package sends.
func (m *modelChain) executeQuery(query *model.Query, use func(*model.Result) error) error {
	codes := m.listCodes()
	if query.Filter.Store != nil {
		codes = nil
		for _, id := range query.Filter.Store {
			codes = append(codes, m.index.Stores[id])
		}
	}
	result := &model.Result{
		Dimensions: make([]model.DimensionColumn, len(query.GroupBy)), Measures: []model.MeasureColumn{{}},
	}
	addRow := func(basketCount float64, isIncomplete bool, labels ...string) {
		for index, label := range labels {
			column := &result.Dimensions[index]
			if len(column.Labels) == 0 || column.Labels[len(column.Labels)-1] != label {
				column.Labels = append(column.Labels, label)
			}
			column.Codes = append(column.Codes, uint32(len(column.Labels)-1))
		}
		if isIncomplete {
			result.IncompleteRows = append(result.IncompleteRows, result.RowCount)
		}
		result.Measures[0].Values = append(result.Measures[0].Values, int64(basketCount))
		result.RowCount++
	}
	first, _ := cell.ParseDay(query.From)
	last, _ := cell.ParseDay(query.To)
	for day := max(first, modelFirstDay); day <= last; day++ {
		d, date := m.days[day], day.String()
		if query.GroupBy[0] == model.DimensionStore {
			for _, code := range codes {
				addRow(d.basketCounts[code], d.isOffline[code], m.catalog.Stores[code].ID, date)
			}
			continue
		}
		sums := make([]uint32, len(m.catalog.Regions)*m.categoryCount)
		for _, code := range codes {
			regionSums := sums[m.catalog.Stores[code].Region*m.categoryCount:]
			for category, count := range d.categoryCounts[code] {
				regionSums[category] += uint32(count)
			}
		}
		isIncomplete := slices.ContainsFunc(codes, func(code uint32) bool { return d.isOffline[code] })
		for index, sum := range sums {
			if sum > 0 {
				addRow(float64(sum), isIncomplete,
					m.catalog.Regions[index/m.categoryCount].ID, m.catalog.Products[index%m.categoryCount].ID, date)
			}
		}
	}
	return use(result)
}

func (m *modelChain) listCodes() (codes []uint32) {
	for code := range uint32(m.storeCount) {
		codes = append(codes, code)
	}
	return codes
}
