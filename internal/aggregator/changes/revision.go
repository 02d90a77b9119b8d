package changes

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/memo"
)

// revision holds what pages derive from one catalog. It shares no cache with queries, so it evicts nothing of theirs.
type revision struct {
	layout *layout.Layout
	// trackers has one for each shard, whose index then holds only that shard's gaps.
	trackers       []*coverage.Tracker
	states         []atomic.Pointer[cachedState] // By store code.
	calendarHashes memo.Cache[uint64]
	dimensions     memo.Cache[hashedDimensions]
}

type hashedDimensions struct {
	*model.Dimensions
	hash uint64
}

func (s *Service) getRevision() *revision {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if catalog := s.Node.GetCatalog(); s.revision == nil || s.revision.layout.Catalog != catalog {
		s.revision = &revision{layout: layout.New(catalog), states: make([]atomic.Pointer[cachedState], len(catalog.Stores))}
		for range s.revision.layout.Shards {
			s.revision.trackers = append(s.revision.trackers, coverage.NewTracker(s.revision.layout))
		}
	}
	return s.revision
}

// hashCalendar implements history.hashCalendar.
func (r *revision) hashCalendar(calendar *layout.Calendar, first, end cell.Day) uint64 {
	return r.calendarHashes.GetValue(fmt.Append(nil, calendar.Index, int(first), int(end)), func() (uint64, int) {
		var input []byte
		for day := first; day < end; day++ {
			start, end := calendar.Rules.GetDayBounds(day)
			input = binary.AppendVarint(binary.AppendVarint(input, start.Unix()), end.Unix())
			input = append(input, byte(calendar.GetStartHour(day)))
		}
		return xxh3.Hash(input), 0
	})
}

// getDimensions returns the dimensions of the visible stores, with the calendar of whole years.
func (r *revision) getDimensions(visible model.StoreSet, firstYear, lastYear int) hashedDimensions {
	return r.dimensions.GetValue(fmt.Append(nil, []uint64(visible), firstYear, lastYear), func() (hashedDimensions, int) {
		catalog := r.layout.Catalog
		dimensions := &model.Dimensions{
			Currency: catalog.Currency, CurrencyDecimals: catalog.GetCurrencyDecimals(),
			Stores: listStores(catalog, visible), Categories: r.listCategories(),
			Calendar: listCalendarDays(catalog, firstYear, lastYear),
		}
		encoded, _ := json.Marshal(dimensions) // Strings and integers always encode, and maps in order of their keys.
		return hashedDimensions{dimensions, xxh3.Hash(encoded)}, 2 * len(encoded)
	})
}

func getDisplayName(named chain.Named) string { return cmp.Or(named.Name, named.ID) }

func listStores(catalog *chain.Catalog, visible model.StoreSet) (stores []model.StoreDimension) {
	groups := make([]map[string]string, len(catalog.Stores))
	for _, group := range catalog.StoreGroups {
		for _, code := range group.Stores {
			if groups[code] == nil {
				groups[code] = map[string]string{}
			}
			groups[code][group.ID] = getDisplayName(group.Named)
		}
	}
	formatDay := func(day *cell.Day) string {
		if day == nil {
			return ""
		}
		return day.String()
	}
	for code := range visible.IterateCodes() {
		store := &catalog.Stores[code]
		region := catalog.Regions[store.Region]
		stores = append(stores, model.StoreDimension{
			Store: store.ID, Name: getDisplayName(store.Named), Region: region.ID, RegionName: getDisplayName(region),
			Opened: formatDay(store.Opened), Closed: formatDay(store.Closed), Attributes: store.Attributes, Groups: groups[code],
		})
	}
	return stores
}

func (r *revision) listCategories() (categories []model.CategoryDimension) {
	catalog := r.layout.Catalog
	for code, product := range catalog.Products {
		entry := model.CategoryDimension{CategoryKey: uint16(code), Category: product.ID, Name: getDisplayName(product.Named)}
		if column := r.layout.Columns.Products[code].Department; column != sums.AllProducts {
			department := catalog.Departments[column-sums.GetDepartmentColumn(0)]
			entry.Department, entry.DepartmentName = department.ID, getDisplayName(department.Named)
		}
		categories = append(categories, entry)
	}
	return categories
}

func listCalendarDays(catalog *chain.Catalog, firstYear, lastYear int) (days []model.CalendarDay) {
	day := cell.GetDay(time.Date(firstYear, time.January, 1, 0, 0, 0, 0, time.UTC))
	formatLabel := func(dimension string) string {
		label, _ := layout.FormatDayLabel(catalog, dimension, day) // Each is a dimension of whole days.
		return label
	}
	for ; day.Time().Year() <= lastYear; day++ {
		days = append(days, model.CalendarDay{
			Day: day.String(), Week: formatLabel(model.DimensionWeek), Month: formatLabel(model.DimensionMonth),
			DayOfWeek: formatLabel(model.DimensionDayOfWeek), FiscalWeek: formatLabel(model.DimensionFiscalWeek),
			FiscalPeriod: formatLabel(model.DimensionFiscalPeriod), FiscalQuarter: formatLabel(model.DimensionFiscalQuarter),
			FiscalYear: formatLabel(model.DimensionFiscalYear),
		})
	}
	return days
}
