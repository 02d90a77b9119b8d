package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

const (
	// exploreGroupCount includes the test and control groups.
	exploreGroupCount = 50
	// bannerAttribute is the second attribute. Its values are independent of a store's region, size and shard.
	bannerAttribute = "banner"
	bannerCount     = 5
	// A list or a group has from minListLength to maxListLength stores, but at most half of the chain.
	minListLength = 2
	maxListLength = 1200
	// listPlaceholder is a template's store id that stands for a whole list.
	listPlaceholder = "list"
)

// addExploreDimensions adds the attribute and the overlapping store groups that only ExploreMix has.
func (h History) addExploreDimensions(file *chainfile.File) {
	random := h.newRandom(streamExploreChain, 0, 0)
	for _, store := range file.Stores {
		store.Attributes[bannerAttribute] = fmt.Sprintf("banner-%d", random.IntN(bannerCount))
	}
	for index := len(file.StoreGroups); index < exploreGroupCount; index++ {
		group := chainfile.FileStoreGroup{ID: fmt.Sprintf("group-%02d", index)}
		for _, store := range h.sampleStoreList(random) {
			group.Stores = append(group.Stores, file.Stores[store].ID)
		}
		file.StoreGroups = append(file.StoreGroups, group)
	}
}

// sampleStoreList returns a uniform sample of store codes, whose length is log-uniform.
func (h History) sampleStoreList(random *rand.Rand) []int {
	length := h.sampleListLength(random)
	return random.Perm(h.Stores)[:length]
}

func (h History) sampleListLength(random *rand.Rand) int {
	maxLength := max(min(maxListLength, h.Stores/2), minListLength)
	return min(int(minListLength*math.Pow(float64(maxLength+1)/minListLength, random.Float64())), h.Stores)
}

// buildExplorePage draws a template whose range fits in the history, a uniform position for that range, a store list
// and two store groups.
func (s *Schedule) buildExplorePage() *Query {
	templates, catalog := getTemplates(ExploreMix), s.model.Catalog
	var template pageTemplate
	var days cell.DayRange
	positionCount := 0
	for positionCount < 1 {
		template = templates[s.random.IntN(len(templates))]
		days = ParseRange(template.queries[0])
		positionCount = cell.DayRange{First: s.model.GetFirstDay(), Last: s.today}.CountDays() - days.CountDays() + 1
	}
	parameters, _ := s.samplePageParameters()
	parameters.dayShift = s.today - cell.Day(s.random.IntN(positionCount)) - days.Last
	groups := s.random.Perm(len(catalog.StoreGroups))
	parameters.groupIDs[testGroupID] = catalog.StoreGroups[groups[0]].ID
	parameters.groupIDs[controlGroupID] = catalog.StoreGroups[groups[1]].ID
	var storeIDs []string
	for _, store := range s.model.sampleStoreList(s.random) {
		storeIDs = append(storeIDs, catalog.Stores[store].ID)
	}
	parameters.listStoreIDs = func(placeholders []string) []string {
		switch {
		case placeholders == nil:
			return nil
		case slices.Contains(placeholders, listPlaceholder):
			return storeIDs
		}
		return storeIDs[:min(len(placeholders), len(storeIDs))]
	}
	return s.model.buildPage(template, parameters)
}
