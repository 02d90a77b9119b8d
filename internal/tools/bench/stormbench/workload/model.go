package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// SizeClassCount is the number of store sizes for which templates exist.
const SizeClassCount = 16

// maxPriceShift bounds StoreDay.PriceShift, in cents.
const maxPriceShift = 32

// The independent random streams of one seed.
const (
	streamStoreDay = iota + 1
	streamReturns
	streamTemplate
	streamQueries
	streamProfiles
	streamExploreChain
	streamVersions
	streamTickets
	streamViewers
)

// Template is one day of cells, ascending, with Day 0.
type Template struct {
	Cells []cell.Cell
	// hourEnds[h] is the number of cells released once h hours have closed. Whole-day cells leave with the last hour.
	hourEnds [hoursPerDay + 1]int
	// hourlyCount is the number of cells that have a slot. They precede the others.
	hourlyCount int
}

func newTemplate(cells []cell.Cell) *Template {
	template := &Template{Cells: cells}
	for hour := 1; hour <= hoursPerDay; hour++ {
		firstCell := cell.Cell{Key: cell.Key{Slot: cell.Slot(hour)}}
		template.hourEnds[hour], _ = slices.BinarySearchFunc(cells, firstCell, cell.Compare)
	}
	template.hourlyCount, template.hourEnds[hoursPerDay] = template.hourEnds[hoursPerDay], len(cells)
	return template
}

// ListReleased returns the cells released once hourCount hours have closed.
func (t *Template) ListReleased(hourCount int) []cell.Cell { return t.Cells[:t.hourEnds[hourCount]] }

// StoreDay defines one store's cells on one day, before late returns: the sum of its templates, with PriceShift
// cents added to the sales for each unit. The definition is linear, so a sum over many store-days needs only
// the number of uses of each template.
type StoreDay struct {
	// Templates[:TemplateCount] index Model.Templates. Two templates of one StoreDay have the same keys.
	Templates     [2]int
	TemplateCount int
	PriceShift    int64
}

// Model generates the cells of a Shape. It is immutable and safe for concurrent use.
type Model struct {
	Shape
	Catalog *chain.Catalog
	// Categories lists the products that are sold. The first 500 are in descending order of popularity.
	Categories []cell.Product
	// Templates holds variantCount consecutive templates for each size class.
	Templates []*Template
	// Profiles is indexed by store code.
	Profiles []Profile

	variantCount int
	// sizeRanks[store] is the store's rank by size, scaled to [0, 2*SizeClassCount).
	sizeRanks []uint8
	// recallVersion is 0 except in a result of WithRecall.
	recallVersion      uint64
	getWeeklyTemplates func() []*Template
}

// NewModel builds the templates of shape. catalog must be compiled from the chain file of BuildChainFile.
func NewModel(shape Shape, catalog *chain.Catalog) (*Model, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	simulated := shape.newSimulatedChain()
	categories, err := mapCategories(shape.History, simulated, catalog)
	if err != nil {
		return nil, err
	}
	if shape.Mix == ManagerMix && catalog.Stores[0].Attributes[districtAttribute] == "" {
		return nil, fmt.Errorf("the chain has no attribute %q, which mix=%s needs", districtAttribute, ManagerMix)
	}
	if groupCount := len(catalog.StoreGroups); shape.Mix == ExploreMix && groupCount != exploreGroupCount {
		return nil, fmt.Errorf("the chain has %d store groups, but mix=%s needs the %d of chain --mix %[2]s",
			groupCount, shape.Mix, exploreGroupCount)
	}
	model := &Model{Shape: shape, Catalog: catalog, Categories: slices.Concat(categories...)}
	model.Profiles = shape.buildProfiles()
	for code, store := range catalog.Stores {
		// The oracle would otherwise report the answers under the catalog's dates as wrong.
		if days := model.Profiles[code].TradingDays; store.Opened != nil && *store.Opened != days.First ||
			store.Closed != nil && *store.Closed != days.Last {
			return nil, fmt.Errorf("the chain's dates of store %s are not those of days=%d and seed=%d; "+
				"use the same data flags for every step", store.ID, shape.Days, shape.Seed)
		}
	}
	var classSizes [SizeClassCount]float64
	model.sizeRanks, classSizes = classifyStores(simulated.Stores, shape.BasketsPerStore)
	if shape.Cells == DenseCells {
		model.Templates, err = buildDenseTemplates(shape.History, categories, classSizes)
	} else {
		model.Templates, err = buildFoldedTemplates(shape.History, catalog, categories, classSizes)
	}
	model.variantCount = len(model.Templates) / SizeClassCount
	model.getWeeklyTemplates = sync.OnceValue(func() []*Template {
		return model.buildWeeklyTemplates(categories, classSizes)
	})
	return model, err
}

// NewStandaloneModel is NewModel with a catalog compiled in memory, whose codes equal those of any chain initialized
// from shape.
func NewStandaloneModel(shape Shape) (*Model, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	catalog, err := shape.CompileCatalog(1)
	if err != nil {
		return nil, err
	}
	return NewModel(shape, catalog)
}

// classifyStores splits stores into size classes of equal count, and returns each class's mean size relative to
// meanBaskets.
func classifyStores(stores []simulate.Store, meanBaskets int) (sizeRanks []uint8, classSizes [SizeClassCount]float64) {
	order := make([]int, len(stores))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(stores[a].BasketsPerDay, stores[b].BasketsPerDay) })
	sizeRanks = make([]uint8, len(stores))
	var storeCounts [SizeClassCount]float64
	for rank, store := range order {
		sizeRanks[store] = uint8(rank * 2 * SizeClassCount / len(stores))
		classSizes[sizeRanks[store]/2] += stores[store].BasketsPerDay / float64(meanBaskets)
		storeCounts[sizeRanks[store]/2]++
	}
	for class := range classSizes {
		classSizes[class] /= max(storeCounts[class], 1)
	}
	return sizeRanks, classSizes
}

// hashKey returns 64 uniform bits for two keys of one stream (the SplitMix64 finalizer).
func (h History) hashKey(stream, first, second uint64) uint64 {
	state := (h.Seed+stream)*0x9e3779b97f4a7c15 + (first<<32|second)*0xd1b54a32d192ed03
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return state ^ state>>31
}

func (h History) newRandom(stream, first, second uint64) *rand.Rand {
	return rand.New(rand.NewPCG(h.Seed, h.hashKey(stream, first, second)))
}

// GetStoreDay returns the definition of store's cells on day.
func (m *Model) GetStoreDay(store chain.StoreCode, day cell.Day) StoreDay {
	bits := m.hashKey(streamStoreDay, uint64(store), uint64(day))
	rank := int(m.sizeRanks[store])
	firstVariant := int(bits&0xffff) * m.variantCount >> 16
	storeDay := StoreDay{
		Templates:     [2]int{rank/2*m.variantCount + firstVariant},
		TemplateCount: 1,
		PriceShift:    int64(bits >> 32 % maxPriceShift),
	}
	if m.Cells == DenseCells {
		// The variants differ, because a doubled template would have only even values.
		secondVariant := (firstVariant + 1 + int(bits>>16&0xffff)*(m.variantCount-1)>>16) % m.variantCount
		storeDay.Templates[1], storeDay.TemplateCount = min((rank+1)/2, SizeClassCount-1)*m.variantCount+secondVariant, 2
	}
	return storeDay
}

// AppendHours appends the cells that store releases for hours [fromHour, toHour) of day, ascending, without late
// returns.
func (m *Model) AppendHours(cells []cell.Cell, store chain.StoreCode, day cell.Day, fromHour, toHour int) []cell.Cell {
	storeDay := m.GetStoreDay(store, day)
	hourEnds := &m.Templates[storeDay.Templates[0]].hourEnds
	return m.appendRange(cells, storeDay, day, hourEnds[fromHour], hourEnds[toHour])
}

// AppendHistory appends the cells that the history has for store on day, ascending.
func (m *Model) AppendHistory(cells []cell.Cell, store chain.StoreCode, day cell.Day) []cell.Cell {
	return m.AppendHours(cells, store, day, 0, m.CountReleasedHours(store, day, m.GetVersion()))
}

// appendRange appends the cells of storeDay with template indexes [start, end).
func (m *Model) appendRange(cells []cell.Cell, storeDay StoreDay, day cell.Day, start, end int) []cell.Cell {
	cells = append(cells, m.Templates[storeDay.Templates[0]].Cells[start:end]...)
	added := cells[len(cells)-(end-start):]
	if storeDay.TemplateCount == 2 {
		second := m.Templates[storeDay.Templates[1]].Cells[start:end]
		for index := range added {
			added[index].Values.Add(&second[index].Values)
		}
	}
	for index := range added {
		added[index].Day = day
		values := &added[index].Values
		values[cell.SalesCents] += storeDay.PriceShift * values[cell.Units]
		if values[cell.ExclusiveSales] != 0 && !m.Catalog.Products[added[index].Product].IsCategory() {
			values[cell.ExclusiveSales] = values[cell.SalesCents]
		}
	}
	return cells
}

// CountCells returns the number of cells, in all views, that the history has on days [first, last].
func (m *Model) CountCells(first, last cell.Day) (cellCount int64) {
	for store := range chain.StoreCode(m.Stores) {
		for day := first; day <= last; day++ {
			template := m.Templates[m.GetStoreDay(store, day).Templates[0]]
			cellCount += int64(template.hourEnds[m.CountReleasedHours(store, day, m.GetVersion())])
		}
	}
	return cellCount
}
