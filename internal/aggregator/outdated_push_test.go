package aggregator

import (
	"testing"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

func TestOnlyAnEditOfProductsOrCalendarsOutdatesAPush(t *testing.T) {
	for name, c := range map[string]struct {
		edit     func(*chain.Catalog)
		expected uint64
	}{
		"added category":   {func(c *chain.Catalog) { c.Products = append(c.Products, chain.Product{}) }, 7},
		"retired category": {func(c *chain.Catalog) { c.Products[0].Retired = true }, 7},
		"start hour":       {func(c *chain.Catalog) { c.Stores[0].Calendar[0].StartHour = 4 }, 7},
		"time zone rules":  {func(c *chain.Catalog) { c.TimeZones = []calendar.TimeZone{{Name: "UTC"}} }, 7},
		"skipped revision": {func(c *chain.Catalog) { c.Revision++ }, 8},
		"added store":      {func(c *chain.Catalog) { c.Stores = append(c.Stores, chain.Store{}) }, 3},
		"placement":        {func(c *chain.Catalog) { c.Placement.Number++ }, 3},
	} {
		newCatalog := func(revision uint64) *chain.Catalog {
			return &chain.Catalog{
				Revision: revision, Products: []chain.Product{{}}, Stores: []chain.Store{{Calendar: calendar.Calendar{{}}}},
			}
		}
		previous, next := &activeCatalog{catalog: newCatalog(6), minPushRevision: 3}, newCatalog(7)
		c.edit(next)
		if actual := findMinPushRevision(previous, &activeCatalog{catalog: next}); actual != c.expected {
			t.Errorf("%s: the minimum revision is %d, expected %d", name, actual, c.expected)
		}
	}
}
