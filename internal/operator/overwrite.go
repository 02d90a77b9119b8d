package operator

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/chain"
)

var errUnconfirmedOverwrite = errors.New("bring the chain file up to date, or pass --confirm-overwrite")

// checkOverwrites is a three-way comparison. It refuses a chain file that changes a value which the cluster has changed
// since this output directory last applied one, because the file's author may not have seen that edit.
func checkOverwrites(applied, current, next *chain.Catalog) error {
	appliedValues, currentValues, nextValues := listFileValues(applied), listFileValues(current), listFileValues(next)
	names := maps.Clone(currentValues)
	maps.Copy(names, nextValues)
	for _, store := range current.Stores { // A lost entry has no values to keep, and only the chain file restores it.
		if store.IsMissing {
			maps.DeleteFunc(names, func(name, _ string) bool { return strings.HasPrefix(name, "store "+store.ID+" ") })
		}
	}
	var overwrites []string
	for _, name := range slices.Sorted(maps.Keys(names)) {
		if value := currentValues[name]; value != appliedValues[name] && value != nextValues[name] {
			overwrites = append(overwrites, fmt.Sprintf("%s (now %s)", name, cmp.Or(value, "none")))
		}
	}
	if len(overwrites) == 0 {
		return nil
	}
	return fmt.Errorf("the chain file would overwrite edits that followed this output directory's revision %d: %s; %w",
		applied.Revision, strings.Join(truncateList(overwrites), ", "), errUnconfirmedOverwrite)
}

// fileValues maps a name such as "store S1 opened" to a value in JSON. It omits empty values.
type fileValues map[string]string

// addFields adds each field of a struct under its JSON name.
func (v fileValues) addFields(prefix string, object any) {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal([]byte(formatValue(object)), &fields) // It fails only for an empty struct.
	for name, value := range fields {
		if text := formatValue(value); text != "none" {
			v[strings.TrimSpace(prefix+" "+name)] = text
		}
	}
}

// listFileValues returns the values that the chain file sets. It clears the others, so a new key counts by default.
func listFileValues(catalog *chain.Catalog) fileValues {
	values := fileValues{}
	for _, store := range catalog.Stores {
		if prefix := "store " + store.ID; !store.Removed {
			store.Code, store.Shard, store.AcceptedEpoch = 0, 0, 0
			store.OwnClosures, store.FormerRegions, store.Clearings, store.HasUnsyncedLoss = nil, nil, nil, false
			store.Retirement, store.LaneEdits = chain.Retirement{}, nil
			values.addFields(prefix, store)
			values[prefix+" region"] = formatValue(catalog.Regions[store.Region].ID) // It replaces the field's index.
		}
	}
	for _, product := range catalog.Products {
		if prefix := "category " + product.ID; product.IsCategory() && !product.Retired {
			values[prefix+" department"] = catalog.Departments[product.Department].ID
			values.addFields(prefix, product.Named)
		}
	}
	for _, region := range catalog.Regions {
		values.addFields("region "+region.ID, region)
	}
	for _, department := range catalog.Departments {
		values.addFields("department "+department.ID, department.Named)
	}
	for _, group := range catalog.StoreGroups {
		values.addFields("store group "+group.ID, group)
	}
	for _, aggregator := range catalog.Aggregators {
		if !aggregator.Leaving {
			values.addFields("aggregator "+aggregator.ID, aggregator)
		}
	}
	for _, zone := range catalog.TimeZones { // The rules come from the command's time zone database.
		values["database rules of time zone "+zone.Name] = fmt.Sprintf("checksum %08x",
			crc32.ChecksumIEEE([]byte(formatValue(zone.Offsets))))
	}
	values["replace_after"] = catalog.FormatReplaceAfter()
	settings := *catalog
	settings.RevokedUserDigests = nil
	settings.Format, settings.Revision, settings.Format6Sections = 0, 0, chain.Format6Sections{}
	settings.Stores, settings.Products, settings.Regions, settings.Departments = nil, nil, nil, nil
	settings.StoreGroups, settings.Aggregators, settings.TimeZones, settings.Placement = nil, nil, nil, chain.Placement{}
	settings.RevokedSerials, settings.AnalystTokens, settings.SharedTokenRevoked = nil, nil, false
	settings.EarlierHourlyRetentionDays, settings.FirstRetainedDay, settings.Privacy.EarlierMinShoppers = 0, 0, 0
	values.addFields("sign_in", catalog.SignIn)
	values.addFields("notifications", catalog.Notifications)
	settings.UserSections = chain.UserSections{}
	values.addFields("", settings)
	return values
}
