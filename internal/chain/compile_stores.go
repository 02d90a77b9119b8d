package chain

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func (c *compiler) compileStores() {
	catalog := c.catalog
	for _, region := range c.file.Regions {
		code := allocateCode(&catalog.Regions, c.index.Regions, region.ID)
		catalog.Regions[code] = region
	}
	isListed, isRenamed := map[StoreCode]bool{}, c.listRenamedRegions()
	for _, entry := range c.file.Stores {
		code := allocateCode(&catalog.Stores, c.index.Stores, entry.ID)
		store := &catalog.Stores[code]
		formerRegions := store.FormerRegions
		if !isRenamed[entry.Region] {
			formerRegions = c.listFormerRegions(store, c.index.Regions[entry.Region])
		}
		*store = Store{
			Named: Named{entry.ID, entry.Name}, Code: code, Region: c.index.Regions[entry.Region], Shard: store.Shard,
			Opened: parseOptionalDay(entry.Opened), Closed: parseOptionalDay(entry.Closed), Weight: entry.Weight,
			Calendar: buildCalendar(c.file, &entry), GatewayHosts: entry.GatewayHosts, Attributes: entry.Attributes,
			Clearings: store.Clearings, AcceptedEpoch: store.AcceptedEpoch, FormerRegions: formerRegions,
			HasUnsyncedLoss: store.HasUnsyncedLoss, TillsRetry: *cmp.Or(entry.TillsRetry, &c.file.TillsRetry),
			Lanes: compileLanes(entry.Lanes),
		}
		isListed[code] = true
	}
	// A store that is no longer listed closes today. Otherwise every later answer would list it as behind.
	for code := range catalog.Stores {
		store := &catalog.Stores[code]
		if !isListed[store.Code] && !store.Removed && !store.HasPlaceholderID() {
			store.Removed, store.HasHistory, store.IsMissing = true, true, false
			store.OwnClosures = store.listExpandedClosures()
		}
		if store.Removed && store.Closed == nil {
			today, _ := store.Calendar.GetSlot(c.now)
			store.Closed = &today
		}
		// A zone that only removed stores use keeps its rules.
		for _, rule := range store.Calendar {
			if c.locations[rule.TimeZone] == nil {
				c.locations[rule.TimeZone] = rule.getLocation()
			}
		}
	}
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
func buildCalendar(file *File, store *FileStore) Calendar {
	timeZones, startHours := store.TimeZoneChanges, file.BusinessDayStartHourChanges
	calendar := Calendar{{TimeZone: store.TimeZone, StartHour: file.BusinessDayStartHour}}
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
		var codes []StoreCode
		for _, id := range entry.Stores {
			codes = append(codes, c.index.Stores[id])
		}
		slices.Sort(codes)
		c.catalog.StoreGroups = append(c.catalog.StoreGroups, StoreGroup{Named{entry.ID, entry.Name}, slices.Compact(codes)})
	}
	slices.SortFunc(c.catalog.StoreGroups, func(a, b StoreGroup) int { return strings.Compare(a.ID, b.ID) })
}

// compileTimeZones copies the database's rules into the catalog. A zone that the catalog already has keeps its
// offsets until the next local midnight that is at least an hour away, so that no released cell changes its meaning.
func (c *compiler) compileTimeZones() error {
	catalog := c.catalog
	for _, name := range slices.Sorted(maps.Keys(c.locations)) {
		index := slices.IndexFunc(catalog.TimeZones, func(zone TimeZone) bool { return zone.Name == name })
		if index < 0 {
			catalog.TimeZones = append(catalog.TimeZones, TimeZone{Name: name}.replaceOffsets(0, c.locations[name]))
			continue
		}
		location, err := catalog.TimeZones[index].buildLocation()
		if err != nil {
			return err
		}
		tomorrow := cell.GetDay(c.now.Add(time.Hour).In(location)) + 1
		midnight := findFirstInstant(location, int64(tomorrow)*cell.SecondsPerDay)
		catalog.TimeZones[index] = catalog.TimeZones[index].replaceOffsets(midnight, c.locations[name])
	}
	return catalog.bindTimeZones()
}

func (c *compiler) checkCalendars(previous *Catalog) {
	for fileIndex, entry := range c.file.Stores {
		code := c.index.Stores[entry.ID]
		calendar := c.catalog.Stores[code].Calendar
		if err := calendar.checkDayLengths(); err != nil {
			c.reportProblem(keyPath{"stores", fileIndex, "time_zone_changes"}, "%v", err)
		}
		if store := previous.GetStore(code); store != nil {
			c.checkPastDays(fileIndex, store, calendar)
		}
	}
}

// checkPastDays refuses a calendar that would reinterpret a business day that may already have cells.
func (c *compiler) checkPastDays(fileIndex int, store *Store, calendar Calendar) {
	day, isChanged := store.Calendar.FindChangedDay(calendar, *cmp.Or(store.Opened, new(cell.Day)), c.now)
	if isChanged && !store.IsAfterRemoval(day) {
		before, after := store.Calendar.getRule(day), calendar.getRule(day)
		c.reportProblem(keyPath{"stores", fileIndex, "time_zone"},
			"store %q would change from %s, start hour %d, to %s, start hour %d, for days that have begun (from %s); "+
				"keep the old values and add an entry with a future date to time_zone_changes or business_day_start_hour_changes",
			store.ID, before.TimeZone, before.StartHour, after.TimeZone, after.StartHour, day)
	}
}

// IsAfterRemoval reports whether day follows the store's last one, and the chain file no longer lists it. Its calendar
// has then missed the chain's changes.
func (s *Store) IsAfterRemoval(day cell.Day) bool {
	return s.Removed && s.Closed != nil && day > *s.Closed
}

// FindChangedDay returns a day from firstDay on that has begun by now, and to which next gives another time zone or
// start hour.
func (c Calendar) FindChangedDay(next Calendar, firstDay cell.Day, now time.Time) (day cell.Day, found bool) {
	for _, rule := range slices.Concat(c, next) {
		day := max(rule.From, firstDay)
		before, after := c.getRule(day), next.getRule(day)
		isChanged := before.TimeZone != after.TimeZone || before.StartHour != after.StartHour
		if isChanged && min(c.getDayStart(day), next.getDayStart(day)) <= now.Unix() {
			return day, true
		}
	}
	return 0, false
}
