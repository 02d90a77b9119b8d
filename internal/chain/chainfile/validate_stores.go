package chainfile

import (
	"maps"
	"math"
	"os"
	"regexp"
	"slices"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

func (v *validator) checkStores(regions map[string]bool) (storeIDs map[string]bool) {
	if count := len(v.file.Stores); count == 0 || count > chain.MaxStores {
		v.reportProblem(keyPath{"stores"}, "has %d entries; expected 1 to %d", count, chain.MaxStores)
	}
	seen := map[string]bool{}
	for index, store := range v.file.Stores {
		path := keyPath{"stores", index}
		v.checkNode(path, chain.Named{ID: store.ID, Name: store.Name}, seen)
		v.checkReference(path.extend("region"), store.Region, "regions", regions)
		v.checkTimeZone(path.extend("time_zone"), store.TimeZone)
		var dates []string
		for changeIndex, change := range store.TimeZoneChanges {
			v.checkTimeZone(path.extend("time_zone_changes", changeIndex, "time_zone"), change.TimeZone)
			dates = append(dates, change.From)
		}
		v.checkChangeDates(path.extend("time_zone_changes"), dates)
		hasOpened := store.Opened != "" && v.checkDate(path.extend("opened"), store.Opened)
		hasClosed := store.Closed != "" && v.checkDate(path.extend("closed"), store.Closed)
		if hasOpened && hasClosed && store.Closed < store.Opened {
			v.reportProblem(path.extend("closed"), "%s is before opened, %s", store.Closed, store.Opened)
		}
		for hostIndex, host := range store.GatewayHosts {
			if !isHost(host) {
				v.reportProblem(path.extend("gateway_hosts", hostIndex), "%q is not a host name or IP address without a port", host)
			}
		}
		if store.Weight < 0 || store.Weight > chain.MaxWeight || math.IsNaN(store.Weight) {
			v.reportProblem(path.extend("weight"), "is %v; expected a positive number up to %g", store.Weight, chain.MaxWeight)
		}
		v.checkLanes(path.extend("lanes"), store.Lanes)
		v.checkAttributes(path.extend("attributes"), store.Attributes)
	}
	return seen
}

func (v *validator) checkTimeZone(path keyPath, name string) {
	if v.locations[name] != nil {
		return
	}
	database, source := calendar.GetBuiltInZones(), ""
	if directory := v.file.TimeZoneDatabase; directory != "" {
		database, source = os.DirFS(directory), ", in time_zone_database "+directory
	}
	location, err := calendar.ReadLocation(database, name)
	if err != nil {
		v.reportProblem(path, "%v%s", err, source)
	}
	v.locations[name] = location
}

const maxAttributeNameBytes = 64

// A counted repetition would compile to 64 copies, at the start of every command.
var attributeNamePattern = regexp.MustCompile(`^[a-z][a-z0-9_]*$`)

func (v *validator) checkAttributes(path keyPath, attributes map[string]string) {
	if len(attributes) > maxAttributes {
		v.reportProblem(path, "has %d entries; the limit is %d", len(attributes), maxAttributes)
	}
	for _, name := range slices.Sorted(maps.Keys(attributes)) {
		if len(name) > maxAttributeNameBytes || !attributeNamePattern.MatchString(name) {
			v.reportProblem(path.extend(name), "is not a name of lowercase letters, digits and underscores, such as format")
		} else if err := chain.CheckID(attributes[name]); err != nil {
			v.reportProblem(path.extend(name), "the value %v", err)
		}
	}
}

func (v *validator) checkReferences(path keyPath, listName string, references []string, ids map[string]bool) {
	for index, id := range references {
		v.checkReference(path.extend(listName, index), id, listName, ids)
	}
}

func (v *validator) checkStoreGroups(stores map[string]bool) {
	seen := map[string]bool{}
	for index, group := range v.file.StoreGroups {
		path := keyPath{"store_groups", index}
		v.checkNamed(path, chain.Named{ID: group.ID, Name: group.Name}, seen)
		v.checkReferences(path, "stores", group.Stores, stores)
		if len(group.Stores) == 0 {
			v.reportProblem(path.extend("stores"), "is required")
		}
	}
}

func (v *validator) checkClosures(regions, stores map[string]bool) {
	for index, closure := range v.file.Closures {
		path := keyPath{"closures", index}
		hasFrom := (closure.From != "" || len(closure.Weekdays) == 0) && v.checkDate(path.extend("from"), closure.From)
		for weekdayIndex, name := range closure.Weekdays {
			if _, isValid := parseWeekday(name); !isValid || name == "" {
				v.reportProblem(path.extend("weekdays", weekdayIndex), "%q is not a weekday name, such as sunday", name)
			}
		}
		hasTo := closure.To != "" && v.checkDate(path.extend("to"), closure.To)
		if hasFrom && hasTo && closure.To < closure.From {
			v.reportProblem(path.extend("to"), "%s is before from, %s", closure.To, closure.From)
		}
		v.checkValuesPresent(path, "regions", "stores", "weekdays")
		v.checkReferences(path, "regions", closure.Regions, regions)
		v.checkReferences(path, "stores", closure.Stores, stores)
	}
}

// checkValuesPresent refuses each of keys that the mapping at path has with a null value, as after the deletion of a
// list's last item. The decoder takes that for an absent key, which selects everything.
func (v *validator) checkValuesPresent(path keyPath, keys ...string) {
	node, isExact := v.file.findNode(path)
	for index := 0; isExact && index+1 < len(node.Content); index += 2 {
		if key := node.Content[index].Value; slices.Contains(keys, key) && node.Content[index+1].Tag == "!!null" {
			v.reportProblem(path.extend(key), "has no value; list at least one, or delete the key or the whole entry")
		}
	}
}
