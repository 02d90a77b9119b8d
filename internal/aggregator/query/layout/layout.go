package layout

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/memo"
)

// Layout holds everything that queries derive from one catalog, so that no query repeats work for each store.
type Layout struct {
	Catalog   *chain.Catalog
	Index     *chain.Index
	Directory *model.Directory

	regions, Stores, StoreGroups, Departments, Categories Dictionary
	// Attributes has the values of each store attribute, with ranks by store code.
	Attributes map[string]Dictionary
	// storesByValue lists, for each attribute and rank, the stores that may have that value.
	storesByValue map[string][][]chain.StoreCode

	StoreLayouts []Store // By store code.
	Shards       []Shard // By shard code.
	// FirstClosedDay is the earliest Store.Closed.
	FirstClosedDay cell.Day
	// CategoryOrder lists the categories by id.
	CategoryOrder []cell.Product
	Columns       *sums.Columns
	Measures      []measures.Definition
	// Cohorts caches what package cohort derives from the layout.
	Cohorts atomic.Value

	sharedSelections, listSelections memo.Cache[*Selection]
}

// TimeRange is a half-open range of Unix times.
type TimeRange struct{ Start, End int64 }

// Dictionary holds a dimension's ids in ascending order, so that comparing ranks compares ids.
type Dictionary struct {
	Labels []string
	Ranks  []uint32 // By catalog code: an index into Labels, or model.NullCode for an entry without an id.
}

// Store holds the position and the trading days of one store.
type Store struct {
	IndexInShard int32
	Shard        chain.ShardCode
	region       uint32
	// Opened and Closed bound the days on which the store is expected to trade.
	Opened, Closed cell.Day
	// OpenedAt and ClosedAt are the Unix times at which those days start and end.
	OpenedAt, ClosedAt int64
	// Calendar gives the store's hours in UTC. localCalendar gives the same local labels, and is shared across time zones.
	Calendar, localCalendar *Calendar
}

// New returns the layout of catalog.
func New(catalog *chain.Catalog) *Layout {
	l := &Layout{
		Catalog:     catalog,
		Index:       chain.NewIndex(catalog),
		regions:     newDictionary(catalog.Regions, func(region *chain.Named) string { return region.ID }),
		Stores:      newDictionary(catalog.Stores, func(store *chain.Store) string { return store.ID }),
		Departments: newDictionary(catalog.Departments, func(department *chain.Department) string { return department.ID }),
		Categories:  newDictionary(catalog.Products, func(product *chain.Product) string { return product.ID }),
	}
	l.StoreGroups = newDictionary(catalog.StoreGroups, func(group *chain.StoreGroup) string { return group.ID })
	l.Columns, l.Measures = sums.NewColumns(catalog), catalog.ListMeasures()
	for _, id := range l.Categories.Labels {
		l.CategoryOrder = append(l.CategoryOrder, l.Index.Categories[id])
	}
	l.addAttributes()
	l.addStores()
	for shard := range l.Shards {
		l.Shards[shard].Schema = l.buildSchema(l.Shards[shard].Stores)
	}
	return l
}

func newDictionary[T any](entries []T, getID func(*T) string) Dictionary {
	d := Dictionary{Ranks: make([]uint32, len(entries))}
	for index := range entries {
		if id := getID(&entries[index]); id != "" {
			d.Labels = append(d.Labels, id)
		}
	}
	slices.Sort(d.Labels)
	d.Labels = slices.Compact(d.Labels)
	for index := range entries {
		d.Ranks[index] = model.NullCode
		if rank, found := slices.BinarySearch(d.Labels, getID(&entries[index])); found {
			d.Ranks[index] = uint32(rank)
		}
	}
	return d
}

// FindRank returns the index of label in Labels, or false.
func (d Dictionary) FindRank(label string) (int, bool) { return slices.BinarySearch(d.Labels, label) }

func (l *Layout) addAttributes() {
	l.Attributes, l.storesByValue = map[string]Dictionary{}, map[string][][]chain.StoreCode{}
	for code := range l.Catalog.Stores {
		for name := range l.Catalog.Stores[code].Attributes {
			if !l.HasAttribute(name) {
				getValue := func(store *chain.Store) string { return store.Attributes[name] }
				l.Attributes[name] = newDictionary(l.Catalog.Stores, getValue)
				l.storesByValue[name] = l.listStoresByValue(l.Attributes[name])
			}
		}
	}
}

func (l *Layout) listStoresByValue(values Dictionary) [][]chain.StoreCode {
	lists := make([][]chain.StoreCode, len(values.Labels))
	for code, rank := range values.Ranks {
		if l.Catalog.Stores[code].IsMissing {
			for rank := range lists {
				lists[rank] = append(lists[rank], chain.StoreCode(code))
			}
		} else if rank != model.NullCode {
			lists[rank] = append(lists[rank], chain.StoreCode(code))
		}
	}
	return lists
}

func (l *Layout) addStores() {
	stores := l.Catalog.Stores
	l.StoreLayouts, l.FirstClosedDay = make([]Store, len(stores)), cell.MaxDay
	l.Shards = make([]Shard, len(l.Catalog.Placement.Shards))
	calendarsByFirstRule, cache := map[calendar.CalendarRule][]*Calendar{}, &calendarCache{}
	internCalendar := func(rules calendar.Calendar) *Calendar {
		for _, c := range calendarsByFirstRule[rules[0]] {
			if slices.Equal(c.Rules, rules) {
				return c
			}
		}
		c := &Calendar{Rules: rules, Index: len(cache.calendars) + 1, cache: cache}
		c.hasFallBackAcrossDayStart = rules.HasFallBackAcrossDayStart()
		cache.calendars = append(cache.calendars, c)
		calendarsByFirstRule[rules[0]] = append(calendarsByFirstRule[rules[0]], c)
		return c
	}
	localCalendars := map[*Calendar]*Calendar{}
	storeIDs, storeShards := make([]string, len(stores)), make([]uint32, len(stores))
	for code := range stores {
		store, shard := &stores[code], &l.Shards[stores[code].Shard]
		entry := Store{
			IndexInShard: int32(len(shard.Stores)),
			Shard:        store.Shard,
			region:       uint32(store.Region),
			Closed:       cell.MaxDay,
			ClosedAt:     math.MaxInt64,
			Calendar:     internCalendar(store.Calendar),
		}
		if localCalendars[entry.Calendar] == nil {
			localCalendars[entry.Calendar] = internCalendar(entry.Calendar.removeTimeZone())
		}
		entry.localCalendar = localCalendars[entry.Calendar]
		if store.Opened != nil {
			entry.Opened, entry.OpenedAt = *store.Opened, entry.Calendar.ComputeDayEnd(*store.Opened-1)
		}
		if store.Closed != nil {
			entry.Closed, entry.ClosedAt = *store.Closed, entry.Calendar.ComputeDayEnd(*store.Closed)
			l.FirstClosedDay = min(l.FirstClosedDay, entry.Closed)
		}
		shard.ClosedAt = append(shard.ClosedAt, entry.ClosedAt)
		shard.Stores = append(shard.Stores, store.Code)
		shard.StoreSet.Add(store.Code)
		shard.chainWordCount = (len(stores) + 63) / 64
		l.StoreLayouts[code], storeIDs[code], storeShards[code] = entry, store.ID, store.Shard
	}
	l.Directory = model.NewDirectory(storeIDs, storeShards)
}

func (l *Layout) HasAttribute(name string) bool { return l.Attributes[name].Ranks != nil }

// GetDay returns the store's business date at a Unix time.
func (s *Store) GetDay(instant int64) cell.Day {
	day, _ := s.Calendar.Rules.GetSlot(time.Unix(instant, 0))
	return day
}

// IsValidStoreSet reports whether stores is empty, or its last word has a store of the catalog as its highest bit.
func (l *Layout) IsValidStoreSet(stores model.StoreSet) bool {
	last := len(stores) - 1
	return last < 0 || stores[last] != 0 && 64*last+bits.Len64(stores[last]) <= len(l.Catalog.Stores)
}
