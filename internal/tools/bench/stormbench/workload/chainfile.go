package workload

import (
	"fmt"
	"math"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	maxRegionCount = 12
	// FormatAttribute is an attribute of every store. Its values, StoreFormats, follow their size and so span all shards.
	FormatAttribute = "format"
	// storeGroupStride separates the members of a store group.
	storeGroupStride = 20
	testGroupID      = "test"
	controlGroupID   = "control"
)

var (
	StoreFormats  = []string{"express", "market", "hyper"}
	storeGroupIDs = []string{testGroupID, controlGroupID}
)

// hourlyRetentionDays keeps all of the history, whose dates are fixed, at hourly grain.
const hourlyRetentionDays = int(cell.MaxDay)

func (h History) newSimulatedChain() *simulate.Chain {
	return simulate.NewChain(simulate.Options{Seed: h.Seed, StoreCount: h.Stores, BasketsPerDay: h.BasketsPerStore})
}

// BuildChainFile returns the benchmark's chain, without aggregators. Regions hold consecutive stores.
func (s Shape) BuildChainFile() *chainfile.File {
	file := s.buildBaseChainFile()
	switch s.Mix {
	case ExploreMix:
		s.addExploreDimensions(file)
	case ManagerMix:
		addDistricts(file)
	}
	return file
}

// buildBaseChainFile returns all of the chain that the history depends on.
func (h History) buildBaseChainFile() *chainfile.File {
	simulated := h.newSimulatedChain()
	file := &chainfile.File{HourlyRetentionDays: hourlyRetentionDays}
	for index := range min(maxRegionCount, h.Stores) {
		file.Regions = append(file.Regions, chain.Named{ID: fmt.Sprintf("region-%02d", index)})
	}
	for index, profile := range h.buildProfiles() {
		weight := math.Ceil(100*simulated.Stores[index].BasketsPerDay/float64(h.BasketsPerStore)) / 100
		addStore(file, h.getRegionIndex(index), weight, profile)
	}
	for index, id := range storeGroupIDs[:min(len(storeGroupIDs), h.Stores)] {
		group := chainfile.FileStoreGroup{ID: id}
		for storeIndex := index; storeIndex < h.Stores; storeIndex += storeGroupStride {
			group.Stores = append(group.Stores, file.Stores[storeIndex].ID)
		}
		file.StoreGroups = append(file.StoreGroups, group)
	}
	for copyIndex := range h.CellMultiplier {
		for _, department := range simulated.Departments {
			file.Departments = append(file.Departments, chain.Named{ID: formatCopyID(department.ID, copyIndex)})
		}
		for _, category := range simulated.Categories {
			file.Categories = append(file.Categories, chainfile.FileCategory{
				ID: formatCopyID(category.ID, copyIndex), Department: formatCopyID(category.Department, copyIndex),
			})
		}
	}
	return file
}

func addStore(file *chainfile.File, regionIndex int, weight float64, profile Profile) {
	format := StoreFormats[min(int(weight*1.5), len(StoreFormats)-1)]
	store := chainfile.FileStore{
		ID: fmt.Sprintf("S%05d", len(file.Stores)), Region: file.Regions[regionIndex].ID, TimeZone: profile.timeZone,
		Weight: weight, Attributes: map[string]string{FormatAttribute: format},
	}
	if profile.TradingDays.First > 0 {
		store.Opened = profile.TradingDays.First.String()
	}
	if profile.TradingDays.Last < cell.MaxDay {
		store.Closed = profile.TradingDays.Last.String()
	}
	if profile.hasClosure {
		if file.Closures == nil {
			file.Closures = []chainfile.FileClosure{{From: closureDay.String()}}
		}
		file.Closures[0].Stores = append(file.Closures[0].Stores, store.ID)
	}
	file.Stores = append(file.Stores, store)
}

// CompileCatalog returns the first revision of the benchmark's chain, with a fixed ChainID and with placeholder
// addresses for aggregators agg-0, agg-1, ...
func (s Shape) CompileCatalog(aggregatorCount int) (*chain.Catalog, error) {
	aggregators := make([]chainfile.FileAggregator, aggregatorCount)
	for index := range aggregators {
		aggregators[index].ID = FormatAggregatorID(index)
	}
	return s.CompileCatalogFor(aggregators)
}

// CompileCatalogFor is CompileCatalog with the ids and zones of aggregators.
func (s Shape) CompileCatalogFor(aggregators []chainfile.FileAggregator) (*chain.Catalog, error) {
	file := s.BuildChainFile()
	for _, entry := range aggregators {
		entry.SyncAddress, entry.HTTPAddress = entry.ID+".invalid:1", entry.ID+".invalid:2"
		file.Aggregators = append(file.Aggregators, entry)
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		return nil, err
	}
	catalog.ChainID = "STORMHOURBENCHMARK"
	return catalog, nil
}

// FormatAggregatorID returns the id of the aggregator at index.
func FormatAggregatorID(index int) string { return fmt.Sprintf("agg-%d", index) }

// formatCopyID names a category or department in one of the CellMultiplier copies of the assortment.
func formatCopyID(id string, copyIndex int) string {
	if copyIndex == 0 {
		return id
	}
	return fmt.Sprintf("%s-%d", id, copyIndex)
}

// mapCategories returns the products of each copy of the assortment, in descending order of popularity.
func mapCategories(history History, simulated *simulate.Chain, catalog *chain.Catalog) ([][]cell.Product, error) {
	if len(catalog.Stores) != history.Stores {
		return nil, fmt.Errorf("the chain has %d stores, expected stores=%d", len(catalog.Stores), history.Stores)
	}
	index := chain.NewIndex(catalog)
	categories := make([][]cell.Product, history.CellMultiplier)
	for copyIndex := range categories {
		for _, category := range simulated.Categories {
			id := formatCopyID(category.ID, copyIndex)
			product, found := index.Categories[id]
			if !found {
				return nil, fmt.Errorf("the chain has no category %q, which cell_multiplier=%d needs", id, history.CellMultiplier)
			}
			categories[copyIndex] = append(categories[copyIndex], product)
		}
	}
	return categories, nil
}
