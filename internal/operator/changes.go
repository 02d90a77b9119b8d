package operator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// Each kind of change is named by what it does, above all to history.
const (
	storeAdded            = "New stores. Each gets a bundle, and is behind from its opened date until its gateway connects"
	storeAddedWithoutDate = "New stores without an opened date. EVERY PAST TOTAL BECOMES PARTIAL until you set one"
	storeRemoved          = "Removed stores. They close by today, and answers still expect their earlier days. For " +
		"a mistyped id, also run storesum cluster purge-store"
	storeRestored      = "Stores that are listed again. They continue their history"
	storeRegrouped     = "Regrouped stores. Their whole history is reported under the new values"
	tradingDaysChanged = "Trading days. No amount changes, but past days can become partial or complete, and " +
		"like-for-like comparisons can change"
	calendarChanged = "Business days and time zones, from a future date. History keeps its meaning"
	hostsChanged    = "Gateway hosts. A self-renewing gateway renews its certificate; any other needs its new node.pem"
	categoryAdded   = "New categories. New sales count under them; earlier ones stay under unknown"
	categoryRemoved = "Removed categories. Their history stays; new sales count under unknown, permanently"
	categoryMoved   = "Categories in another department. Their own history follows them. Cells that were folded with " +
		"the old department are then reported under no department"
	zoneRulesChanged = "Time zone rules. Past hours keep their meaning. Gateways must connect before the first difference"
	periodsChanged   = "Weeks and fiscal periods. All history is regrouped; daily totals stay"
	retentionReduced = "Shorter retention. Older detail is DELETED PERMANENTLY; daily totals stay"
	settingChanged   = "Settings for new sales. Released cells stay as they are"
	placementChanged = "Aggregators and placement. No shard moves before a membership command or a rebalance"
	addressChanged   = "Aggregator addresses. Copy each one's bundle again and restart it, one at a time"
	currencyChanged  = "Currency. The dashboard and readable exports rescale all history; stored amounts stay"
	labelChanged     = "Names, regions and departments. Only labels change"
	issuerChanged    = "New issuers. Copy each issuer.pem into its aggregator's bundle (no restart is needed)"
	signInChanged    = "Sign-in. A change of groups also applies to current sessions"
	recipientChanged = "Destinations of alerts and reports. A change also applies to pending notifications"
	formatChanged    = "Catalog format. No aggregator can return to an earlier release"
)

// maxListedMembers bounds the ids on one line, such as that of a chain-wide closure.
const maxListedMembers = 20

func truncateList(members []string) []string {
	if len(members) <= maxListedMembers {
		return members
	}
	return append(members[:maxListedMembers:maxListedMembers], fmt.Sprint("and ", len(members)-maxListedMembers, " more"))
}

// changeList describes how one catalog differs from its predecessor.
type changeList struct {
	before, after *chain.Catalog
	// kinds has the keys of details, in order of first use.
	kinds                               []string
	details                             map[string][]string
	removedStoreIDs, removedCategoryIDs []string
}

func listChanges(before, after *chain.Catalog) *changeList {
	c := &changeList{before: before, after: after, details: map[string][]string{}}
	for _, store := range after.Stores {
		c.compareStore(before.GetStore(store.Code), &store)
	}
	c.compareNamedSets(storeRegrouped, listGroupMembers)
	c.compareNamedSets(tradingDaysChanged, listClosedStores)
	c.compareProducts()
	c.compareLabels()
	c.compareTimeZones()
	c.compareSettings()
	c.compareSignIn()
	c.compareValue(recipientChanged, "notifications", c.before.Notifications, c.after.Notifications)
	c.compareAggregators()
	return c
}

func (c *changeList) addChange(kind, format string, arguments ...any) {
	if c.details[kind] == nil {
		c.kinds = append(c.kinds, kind)
	}
	c.details[kind] = append(c.details[kind], fmt.Sprintf(format, arguments...))
}

func (c *changeList) compareValue(kind, subject string, before, after any) {
	if !reflect.DeepEqual(before, after) && formatValue(before) != formatValue(after) {
		c.addChange(kind, "%s: %s -> %s", subject, formatValue(before), formatValue(after))
	}
}

func formatValue(value any) string {
	var output strings.Builder
	encoder := json.NewEncoder(&output)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // Every part of a catalog encodes.
	encoded := strings.TrimSpace(output.String())
	if slices.Contains([]string{"null", `""`, "[]", "{}"}, encoded) {
		return "none"
	}
	return encoded
}

// compareStore takes a nil before for a new store.
func (c *changeList) compareStore(before, after *chain.Store) {
	id := after.ID
	switch {
	case after.Removed:
		if before != nil && !before.Removed {
			c.addChange(storeRemoved, "%s", id)
			c.removedStoreIDs = append(c.removedStoreIDs, id)
		}
	case before == nil && after.Opened == nil:
		c.addChange(storeAddedWithoutDate, "%s", id)
	case before == nil:
		c.addChange(storeAdded, "%s, opened %s", id, after.Opened)
	default:
		if before.Removed {
			c.addChange(storeRestored, "%s", id)
		}
		c.compareValue(storeRegrouped, id+" region", c.before.Regions[before.Region].ID, c.after.Regions[after.Region].ID)
		c.compareValue(storeRegrouped, id+" attributes", before.Attributes, after.Attributes)
		c.compareValue(tradingDaysChanged, id+" opened", before.Opened, after.Opened)
		c.compareValue(tradingDaysChanged, id+" closed", before.Closed, after.Closed)
		if !before.Calendar.Equal(after.Calendar) { // reflect.DeepEqual would walk the rules of each time zone.
			c.compareValue(calendarChanged, id, before.Calendar, after.Calendar)
		}
		c.compareValue(settingChanged, id+" tills_retry", before.TillsRetry, after.TillsRetry)
		c.compareValue(settingChanged, id+" lanes", before.Lanes, after.Lanes)
		c.compareValue(hostsChanged, id, before.GatewayHosts, after.GatewayHosts)
		c.compareValue(placementChanged, id+" weight", cmp.Or(before.Weight, 1), cmp.Or(after.Weight, 1))
		c.compareValue(labelChanged, "store "+id, before.Name, after.Name)
	}
}

func (c *changeList) compareSets(kind, subject string, before, after []string) {
	addDifference := func(verb string, members, others []string) {
		others = slices.Sorted(slices.Values(others))
		members = slices.DeleteFunc(slices.Clone(members), func(member string) bool {
			_, found := slices.BinarySearch(others, member)
			return found
		})
		if len(members) > 0 {
			c.addChange(kind, "%s: %s %s", subject, verb, strings.Join(truncateList(members), ", "))
		}
	}
	addDifference("add", after, before)
	addDifference("remove", before, after)
}

// compareNamedSets is compareSets for each set that listSets returns for either catalog.
func (c *changeList) compareNamedSets(kind string, listSets func(*chain.Catalog) map[string][]string) {
	before, after := listSets(c.before), listSets(c.after)
	union := maps.Clone(before)
	maps.Copy(union, after)
	for _, name := range slices.Sorted(maps.Keys(union)) {
		c.compareSets(kind, name, before[name], after[name])
	}
}

func listGroupMembers(catalog *chain.Catalog) map[string][]string {
	members := map[string][]string{}
	for _, group := range catalog.StoreGroups {
		name := "store group " + group.ID
		for _, code := range group.Stores {
			members[name] = append(members[name], catalog.Stores[code].ID)
		}
	}
	return members
}

func listClosedStores(catalog *chain.Catalog) map[string][]string {
	stores := map[string][]string{}
	for _, store := range catalog.Stores {
		for _, days := range store.Closures {
			name := fmt.Sprintf("closure %s to %s", days.First, days.Last)
			stores[name] = append(stores[name], store.ID)
		}
		for _, closure := range store.WeeklyClosures {
			name := fmt.Sprintf("closure each %s, %s to %s", closure.Weekday, closure.First, closure.Last)
			stores[name] = append(stores[name], store.ID)
		}
	}
	return stores
}

func (c *changeList) compareProducts() {
	for code, after := range c.after.Products {
		if !after.IsCategory() {
			continue
		}
		before := after
		before.Retired = true
		if code < len(c.before.Products) {
			before = c.before.Products[code]
		}
		switch {
		case before.Retired && !after.Retired:
			c.addChange(categoryAdded, "%s", after.ID)
		case after.Retired && !before.Retired:
			c.addChange(categoryRemoved, "%s", after.ID)
			c.removedCategoryIDs = append(c.removedCategoryIDs, after.ID)
		}
		departments := c.after.Departments
		c.compareValue(categoryMoved, after.ID, departments[before.Department].ID, departments[after.Department].ID)
		c.compareValue(labelChanged, "category "+after.ID, before.Name, after.Name)
	}
}

// getOrZero returns list[index], or the zero value past the end.
func getOrZero[T any](list []T, index int) (element T) {
	if index < len(list) {
		return list[index]
	}
	return element
}

func (c *changeList) compareLabels() {
	compareNamed := func(noun string, before, after chain.Named) {
		if before.ID == "" {
			c.addChange(labelChanged, "%s %s: new", noun, after.ID)
		} else {
			c.compareValue(labelChanged, noun+" "+after.ID, before.Name, after.Name)
		}
	}
	for code, region := range c.after.Regions {
		compareNamed("region", getOrZero(c.before.Regions, code), region)
	}
	for code, department := range c.after.Departments {
		compareNamed("department", getOrZero(c.before.Departments, code).Named, department.Named)
	}
	for _, before := range c.before.StoreGroups {
		for _, after := range c.after.StoreGroups {
			if before.ID == after.ID {
				compareNamed("store group", before.Named, after.Named)
			}
		}
	}
}

func (c *changeList) compareTimeZones() {
	for zoneIndex, before := range c.before.TimeZones {
		after := c.after.TimeZones[zoneIndex]
		for index := range max(len(before.Offsets), len(after.Offsets)) {
			previous, next := getOrZero(before.Offsets, index), getOrZero(after.Offsets, index)
			if previous != next {
				from := time.Unix(min(cmp.Or(previous.From, next.From), cmp.Or(next.From, previous.From)), 0)
				c.addChange(zoneRulesChanged, "%s: the UTC offset first differs at %s", after.Name, from.UTC().Format(time.RFC3339))
				break
			}
		}
	}
}

func (c *changeList) compareSettings() {
	before, after := c.before, c.after
	compareRetention := func(key string, beforeDays, afterDays int) {
		kind := settingChanged
		if afterDays < beforeDays {
			kind = retentionReduced
		}
		c.compareValue(kind, key, beforeDays, afterDays)
	}
	compareRetention("hourly_retention_days", before.HourlyRetentionDays, after.HourlyRetentionDays)
	compareRetention("correction_window_days", before.CorrectionWindowDays, after.CorrectionWindowDays)
	c.compareValue(settingChanged, "currency", before.Currency, after.Currency)
	c.compareValue(currencyChanged, "currency_decimals", before.GetCurrencyDecimals(), after.GetCurrencyDecimals())
	c.compareValue(settingChanged, "late_window_hours", before.GetLateWindow().Hours(), after.GetLateWindow().Hours())
	c.compareValue(settingChanged, "bounds_from", before.BoundsFrom.String(), after.BoundsFrom.String())
	c.compareValue(settingChanged, "privacy", before.Privacy, after.Privacy)
	c.compareValue(periodsChanged, "week_start",
		time.Weekday(before.WeekStart).String(), time.Weekday(after.WeekStart).String())
	c.compareValue(periodsChanged, "fiscal_calendar", before.Fiscal, after.Fiscal)
	c.compareValue(placementChanged, "replication_factor", before.ReplicationFactor, after.ReplicationFactor)
	c.compareValue(placementChanged, "replace_after", before.FormatReplaceAfter(), after.FormatReplaceAfter())
	c.compareValue(formatChanged, "format", before.Format, after.Format)
}

func (c *changeList) compareAggregators() {
	listIDs := func(catalog *chain.Catalog) (ids []string) {
		for _, aggregator := range catalog.Aggregators {
			if !aggregator.Leaving {
				ids = append(ids, aggregator.ID)
			}
		}
		return ids
	}
	c.compareSets(placementChanged, "aggregators", listIDs(c.before), listIDs(c.after))
	for _, after := range c.after.Aggregators {
		if before := c.before.GetAggregator(after.ID); before != nil {
			c.compareValue(addressChanged, after.ID+" sync_address", before.SyncAddress, after.SyncAddress)
			c.compareValue(addressChanged, after.ID+" http_address", before.HTTPAddress, after.HTTPAddress)
			c.compareValue(placementChanged, after.ID+" zone", before.Zone, after.Zone)
			c.compareValue(placementChanged, after.ID+" spare", before.Spare, after.Spare)
		}
	}
}
