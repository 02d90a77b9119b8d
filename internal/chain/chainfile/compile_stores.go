package chainfile

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

func (c *compiler) compileStores() {
	catalog := c.catalog
	for _, region := range c.file.Regions {
		code := allocateCode(&catalog.Regions, c.index.Regions, region.ID)
		catalog.Regions[code] = region
	}
	isListed, isRenamed := map[chain.StoreCode]bool{}, c.listRenamedRegions()
	idCounts := map[string]int{}
	for _, entry := range c.file.Stores {
		idCounts[simplifyID(entry.ID)]++
	}
	for _, entry := range c.file.Stores {
		code := allocateCode(&catalog.Stores, c.index.Stores, entry.ID)
		store := &catalog.Stores[code]
		formerRegions := store.FormerRegions
		if !isRenamed[entry.Region] {
			formerRegions = c.listFormerRegions(store, c.index.Regions[entry.Region])
		}
		lanes := compileLanes(entry.Lanes)
		if store.ID != "" { // A new store has had no gateway.
			store.EditLanes(lanes, catalog.Revision)
		}
		*store = chain.Store{
			Named: chain.Named{
				ID:   entry.ID,
				Name: entry.Name,
			},
			Code:            code,
			Region:          c.index.Regions[entry.Region],
			Shard:           store.Shard,
			Opened:          parseOptionalDay(entry.Opened),
			Closed:          parseOptionalDay(entry.Closed),
			Weight:          entry.Weight,
			Calendar:        buildCalendar(c.file, &entry),
			GatewayHosts:    entry.GatewayHosts,
			Attributes:      entry.Attributes,
			Clearings:       store.Clearings,
			AcceptedEpoch:   store.AcceptedEpoch,
			FormerRegions:   formerRegions,
			HasUnsyncedLoss: store.HasUnsyncedLoss,
			Retirement:      chain.Retirement{Revision: store.Retirement.Revision}, // A listed store is not purged.
			TillsRetry:      *cmp.Or(entry.TillsRetry, &c.file.TillsRetry),
			Lanes:           lanes,
			LaneEdits:       store.LaneEdits,
			HasSimilarID:    idCounts[simplifyID(entry.ID)] > 1,
		}
		isListed[code] = true
	}
	// A store that is no longer listed closes today. Otherwise every later answer would list it as behind.
	for code := range catalog.Stores {
		store := &catalog.Stores[code]
		if !isListed[store.Code] && !store.Removed && !store.HasPlaceholderID() {
			store.Removed, store.HasHistory, store.IsMissing = true, true, false
			store.OwnClosures = store.ListExpandedClosures()
		}
		if store.Removed && store.Closed == nil {
			today, _ := store.Calendar.GetSlot(c.now)
			store.Closed = &today
		}
		// A zone that only removed stores use keeps its rules.
		for _, rule := range store.Calendar {
			if c.locations[rule.TimeZone] == nil {
				c.locations[rule.TimeZone] = rule.GetLocation()
			}
		}
	}
}

// simplifyID removes at least what an import ignores when it compares the store values of a file with id.
func simplifyID(id string) string {
	isSeparator := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	return strings.TrimLeft(strings.Join(strings.FieldsFunc(strings.ToLower(id), isSeparator), " "), "0 ")
}

// parseOptionalDay takes a validated date, and returns nil for the empty string.
func parseOptionalDay(text string) *cell.Day {
	day, err := cell.ParseDay(text)
	if err != nil {
		return nil
	}
	return &day
}

// buildCalendar merges the store's time zone changes with the chain's start hour changes.
func buildCalendar(file *File, store *FileStore) calendar.Calendar {
	timeZones, startHours := store.TimeZoneChanges, file.BusinessDayStartHourChanges
	calendar := calendar.Calendar{{TimeZone: store.TimeZone, StartHour: file.BusinessDayStartHour}}
	for len(timeZones)+len(startHours) > 0 {
		rule := calendar[len(calendar)-1]
		if len(startHours) == 0 || len(timeZones) > 0 && timeZones[0].From <= startHours[0].From {
			rule.From, rule.TimeZone, timeZones = *parseOptionalDay(timeZones[0].From), timeZones[0].TimeZone, timeZones[1:]
		} else {
			rule.From, rule.StartHour, startHours = *parseOptionalDay(startHours[0].From), startHours[0].Hour, startHours[1:]
		}
		if calendar[len(calendar)-1].From == rule.From {
			calendar = calendar[:len(calendar)-1]
		}
		calendar = append(calendar, rule)
	}
	return calendar
}

func (c *compiler) compileStoreGroups() {
	c.catalog.StoreGroups = nil
	for _, entry := range c.file.StoreGroups {
		var codes []chain.StoreCode
		for _, id := range entry.Stores {
			codes = append(codes, c.index.Stores[id])
		}
		slices.Sort(codes)
		c.catalog.StoreGroups = append(
			c.catalog.StoreGroups,
			chain.StoreGroup{Named: chain.Named{ID: entry.ID, Name: entry.Name}, Stores: slices.Compact(codes)},
		)
	}
	slices.SortFunc(c.catalog.StoreGroups, func(a, b chain.StoreGroup) int { return strings.Compare(a.ID, b.ID) })
}

// compileTimeZones copies the database's rules into the catalog. A zone that the catalog already has keeps its
// offsets until the next local midnight that is at least an hour away, so that no released cell changes its meaning.
func (c *compiler) compileTimeZones() error {
	catalog := c.catalog
	for _, name := range slices.Sorted(maps.Keys(c.locations)) {
		index := slices.IndexFunc(catalog.TimeZones, func(zone calendar.TimeZone) bool { return zone.Name == name })
		if index < 0 {
			catalog.TimeZones = append(catalog.TimeZones, calendar.TimeZone{Name: name}.ReplaceOffsets(0, c.locations[name]))
			continue
		}
		location, err := catalog.TimeZones[index].BuildLocation()
		if err != nil {
			return err
		}
		tomorrow := cell.GetDay(c.now.Add(time.Hour).In(location)) + 1
		midnight := calendar.FindFirstInstant(location, int64(tomorrow)*cell.SecondsPerDay)
		catalog.TimeZones[index] = catalog.TimeZones[index].ReplaceOffsets(midnight, c.locations[name])
	}
	return catalog.BindTimeZones()
}

func (c *compiler) checkCalendars(previous *chain.Catalog) {
	for fileIndex, entry := range c.file.Stores {
		code := c.index.Stores[entry.ID]
		calendar := c.catalog.Stores[code].Calendar
		if err := calendar.CheckDayLengths(); err != nil {
			c.reportProblem(keyPath{"stores", fileIndex, "time_zone_changes"}, "%v", err)
		}
		if store := previous.GetStore(code); store != nil {
			c.checkPastDays(fileIndex, store, calendar)
		}
	}
}

// checkPastDays refuses a calendar that would reinterpret a business day that may already have cells.
func (c *compiler) checkPastDays(fileIndex int, store *chain.Store, calendar calendar.Calendar) {
	day, isChanged := store.Calendar.FindChangedDay(calendar, *cmp.Or(store.Opened, new(cell.Day)), c.now)
	if isChanged && !store.IsAfterRemoval(day) {
		before, after := store.Calendar.GetRule(day), calendar.GetRule(day)
		c.reportProblem(keyPath{"stores", fileIndex, "time_zone"},
			"store %q would change from %s, start hour %d, to %s, start hour %d, for days that have begun (from %s); "+
				"keep the old values and add an entry with a future date to time_zone_changes or business_day_start_hour_changes",
			store.ID, before.TimeZone, before.StartHour, after.TimeZone, after.StartHour, day)
	}
}
