package workload

import (
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/chain/chainfile"
)

const (
	// districtAttribute puts districtStoreCount consecutive stores of one region in each district.
	districtAttribute  = "district"
	districtStoreCount = 15
	// PollInterval is the dashboard's REFRESH_INTERVAL_MS.
	PollInterval = 5 * time.Second
	// navigationShare is the fraction of the requests in which a manager replaces the open page with another view.
	navigationShare = 0.1
)

// addDistricts adds the attribute that only ManagerMix has.
func addDistricts(file *chainfile.File) {
	storeCounts := map[string]int{}
	for _, store := range file.Stores {
		store.Attributes[districtAttribute] = fmt.Sprintf("%s-%03d", store.Region,
			storeCounts[store.Region]/districtStoreCount)
		storeCounts[store.Region]++
	}
}

// ListOpenPages returns the pages that the schedule polls in turn. There are as many as make its rate at one poll per
// PollInterval. Only ManagerMix has any.
func (s *Schedule) ListOpenPages() []*Query {
	if s.mix == ManagerMix && s.openPages == nil {
		for queryCount := 0; float64(queryCount) < s.dashboardRate*PollInterval.Seconds(); {
			page := s.buildManagerPage()
			s.openPages, queryCount = append(s.openPages, page), queryCount+page.CountQueries()
		}
	}
	return s.openPages
}

// selectOpenPage returns the page whose poll is due, or the one that replaces it.
func (s *Schedule) selectOpenPage() *Query {
	pages := s.ListOpenPages()
	index := s.pollCount % len(pages)
	s.pollCount++
	if s.random.Float64() < navigationShare {
		pages[index] = s.buildManagerPage()
	}
	return pages[index]
}

// buildManagerPage draws a view of a uniformly distributed store, or of its district.
func (s *Schedule) buildManagerPage() *Query {
	templates, store := getTemplates(ManagerMix), &s.model.Catalog.Stores[s.random.IntN(s.model.Stores)]
	parameters, _ := s.samplePageParameters()
	parameters.attributes = store.Attributes
	parameters.listStoreIDs = func(placeholders []string) []string {
		return replaceIDs(placeholders[:min(1, len(placeholders))], func(int) string { return store.ID })
	}
	page := s.model.buildPage(templates[s.random.IntN(len(templates))], parameters)
	page.IsPolled = true
	return page
}
