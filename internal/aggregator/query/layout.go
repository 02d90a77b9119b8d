package query

import (
	"encoding/json"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// layout holds everything that queries derive from one catalog, so that no query repeats work for each store.
type layout struct {
	catalog   *chain.Catalog
	index     *chain.Index
	directory *model.Directory

	regions, stores, storeGroups, departments, categories dictionary
	// attributes has the values of each store attribute, with ranks by store code.
	attributes map[string]dictionary

	storeLayouts       []storeLayout // By store code.
	shards             []shardLayout // By shard code.
	scheduleClassCount int
	// categoryOrder lists the categories by id.
	categoryOrder []cell.Product
	columns       *sums.Columns

	regionSelections, customSelections selectionCache
}

// timeRange is a half-open range of Unix times.
type timeRange struct{ start, end int64 }

// dictionary holds a dimension's ids in ascending order, so that comparing ranks compares ids.
type dictionary struct {
	labels []string
	ranks  []uint32 // By catalog code: an index into labels, or model.NullCode for an entry without an id.
}

type storeLayout struct {
	indexInShard int32
	shard        chain.ShardCode
	region       uint32
	// opened and closed bound the days on which the store is expected to trade.
	opened, closed cell.Day
	// openedAt and closedAt are the Unix times at which those days start and end.
	openedAt, closedAt int64
	// closureTimes holds the catalog's closures of the store, ascending.
	closureTimes      []timeRange
	hasWeeklyClosures bool
	// calendar gives the store's hours in UTC. localCalendar gives the same local labels, and is shared across time zones.
	calendar, localCalendar *calendar
}

// storeSchedule is equal for stores that trade on the same days.
type storeSchedule struct {
	opened cell.Day
	// class numbers the distinct combinations of closing day and closures, from 0 to layout.scheduleClassCount.
	class int32
}

type shardLayout struct {
	schedules []storeSchedule // By store index.
	storeSet  model.StoreSet
	stores    []chain.StoreCode
	schema    *sums.Schema
}

func newLayout(catalog *chain.Catalog) *layout {
	l := &layout{
		catalog:     catalog,
		index:       chain.NewIndex(catalog),
		regions:     newDictionary(catalog.Regions, func(region *chain.Named) string { return region.ID }),
		stores:      newDictionary(catalog.Stores, func(store *chain.Store) string { return store.ID }),
		departments: newDictionary(catalog.Departments, func(department *chain.Department) string { return department.ID }),
		categories:  newDictionary(catalog.Products, func(product *chain.Product) string { return product.ID }),
	}
	l.storeGroups = newDictionary(catalog.StoreGroups, func(group *chain.StoreGroup) string { return group.ID })
	l.columns = sums.NewColumns(catalog)
	for _, id := range l.categories.labels {
		l.categoryOrder = append(l.categoryOrder, l.index.Categories[id])
	}
	l.addAttributes()
	l.addStores()
	for shard := range l.shards {
		l.shards[shard].schema = l.buildSchema(l.shards[shard].stores)
	}
	return l
}

func newDictionary[T any](entries []T, getID func(*T) string) dictionary {
	d := dictionary{ranks: make([]uint32, len(entries))}
	for index := range entries {
		if id := getID(&entries[index]); id != "" {
			d.labels = append(d.labels, id)
		}
	}
	slices.Sort(d.labels)
	d.labels = slices.Compact(d.labels)
	for index := range entries {
		d.ranks[index] = model.NullCode
		if rank, found := slices.BinarySearch(d.labels, getID(&entries[index])); found {
			d.ranks[index] = uint32(rank)
		}
	}
	return d
}

func (d dictionary) findRank(label string) (int, bool) { return slices.BinarySearch(d.labels, label) }

func (l *layout) addAttributes() {
	l.attributes = map[string]dictionary{}
	for code := range l.catalog.Stores {
		for name := range l.catalog.Stores[code].Attributes {
			if !l.hasAttribute(name) {
				getValue := func(store *chain.Store) string { return store.Attributes[name] }
				l.attributes[name] = newDictionary(l.catalog.Stores, getValue)
			}
		}
	}
}

func (l *layout) addStores() {
	stores := l.catalog.Stores
	l.storeLayouts = make([]storeLayout, len(stores))
	l.shards = make([]shardLayout, len(l.catalog.Placement.Shards))
	calendarsByFirstRule, calendarCount := map[chain.CalendarRule][]*calendar{}, 0
	internCalendar := func(rules chain.Calendar) *calendar {
		for _, c := range calendarsByFirstRule[rules[0]] {
			if slices.Equal(c.rules, rules) {
				return c
			}
		}
		calendarCount++
		c := &calendar{rules: rules, index: calendarCount}
		calendarsByFirstRule[rules[0]] = append(calendarsByFirstRule[rules[0]], c)
		return c
	}
	localCalendars := map[*calendar]*calendar{}
	scheduleClasses := map[string]int32{}
	storeIDs, storeShards := make([]string, len(stores)), make([]uint32, len(stores))
	for code := range stores {
		store, shard := &stores[code], &l.shards[stores[code].Shard]
		entry := storeLayout{
			indexInShard: int32(len(shard.stores)),
			shard:        store.Shard,
			region:       uint32(store.Region),
			closed:       cell.MaxDay,
			closedAt:     math.MaxInt64,
			calendar:     internCalendar(store.Calendar),
		}
		if localCalendars[entry.calendar] == nil {
			localCalendars[entry.calendar] = internCalendar(removeTimeZone(store.Calendar))
		}
		entry.localCalendar = localCalendars[entry.calendar]
		if store.Opened != nil {
			entry.opened, entry.openedAt = *store.Opened, entry.calendar.getDayEnd(*store.Opened-1)
		}
		if store.Closed != nil {
			entry.closed, entry.closedAt = *store.Closed, entry.calendar.getDayEnd(*store.Closed)
		}
		for _, days := range store.Closures {
			start, end := entry.calendar.getDayEnd(days.First-1), entry.calendar.getDayEnd(days.Last)
			entry.closureTimes = append(entry.closureTimes, timeRange{start, end})
		}
		entry.hasWeeklyClosures = len(store.WeeklyClosures) > 0
		closures, _ := json.Marshal([]any{entry.closed, store.Closures, store.WeeklyClosures}) // The catalog is JSON.
		if _, found := scheduleClasses[string(closures)]; !found {
			scheduleClasses[string(closures)] = int32(len(scheduleClasses))
		}
		shard.schedules = append(shard.schedules, storeSchedule{entry.opened, scheduleClasses[string(closures)]})
		shard.stores = append(shard.stores, store.Code)
		shard.storeSet.Add(store.Code)
		l.storeLayouts[code], storeIDs[code], storeShards[code] = entry, store.ID, store.Shard
	}
	l.directory, l.scheduleClassCount = model.NewDirectory(storeIDs, storeShards), len(scheduleClasses)
}

func (l *layout) hasAttribute(name string) bool { return l.attributes[name].ranks != nil }

// getDay returns the store's business date at a Unix time.
func (s *storeLayout) getDay(instant int64) cell.Day {
	day, _ := s.calendar.rules.GetSlot(time.Unix(instant, 0))
	return day
}

// isValidStoreSet reports whether stores is empty, or its last word has a store of the catalog as its highest bit.
func (l *layout) isValidStoreSet(stores model.StoreSet) bool {
	last := len(stores) - 1
	return last < 0 || stores[last] != 0 && 64*last+bits.Len64(stores[last]) <= len(l.catalog.Stores)
}
