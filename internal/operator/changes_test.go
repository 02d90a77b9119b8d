package operator

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

const changesChain = `regions: [{id: north}, {id: south}]
departments: [{id: dairy}, {id: bakery}]
categories: [{id: milk, department: dairy}, {id: bread, department: bakery}]
stores:
  - {id: S1, region: north, time_zone: UTC}
  - {id: S2, region: south, time_zone: UTC}
store_groups: [{id: test, stores: [S1]}]
aggregators: [{id: a, sync_address: "a.example:1", http_address: "a.example:2"}]
week_start: sunday
`

func compileText(t *testing.T, text string, previous *chain.Catalog) *chain.Catalog {
	t.Helper()
	path := filepath.Join(t.TempDir(), "chain.yaml")
	requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	file, err := chainfile.ReadFile(path)
	requireNoError(t, err)
	catalog, err := chainfile.Compile(file, previous)
	requireNoError(t, err)
	return catalog
}

func expectOneChange(t *testing.T, before, after *chain.Catalog, kind, detail string) {
	t.Helper()
	changes := listChanges(before, after).details
	if len(changes) != 1 || len(changes[kind]) != 1 || !strings.Contains(changes[kind][0], detail) {
		t.Errorf("changes = %q; expected %q under %q", changes, detail, kind)
	}
}

func TestEachEditIsListedWithItsEffect(t *testing.T) {
	const setting, store = "week_start: sunday", "id: S1,"
	before := compileText(t, changesChain, nil)
	for _, edit := range []struct{ from, to, kind, detail string }{
		{"stores:\n", "stores:\n  - {id: S3, region: north, time_zone: UTC, opened: 2030-01-01}\n", storeAdded, "S3"},
		{"  - {id: S2", "#", storeRemoved, "S2"},
		{"region: north", "region: south", storeRegrouped, `S1 region: "north" -> "south"`},
		{store, store + " attributes: {format: express},", storeRegrouped, `none -> {"format":"express"}`},
		{"[S1]", "[S1, S2]", storeRegrouped, "store group test: add S2"},
		{store, store + " closed: 2030-01-01,", tradingDaysChanged, `S1 closed: none -> "2030-01-01"`},
		{setting, "closures: [{from: 2030-12-25}]", tradingDaysChanged, "closure 2030-12-25 to 2030-12-25: add S1, S2"},
		{store, store + " time_zone_changes: [{from: 2100-01-01, time_zone: Europe/Paris}],", calendarChanged, "Paris"},
		{store, store + " gateway_hosts: [10.0.0.1],", hostsChanged, "10.0.0.1"},
		{store, store + " name: Oak & Elm,", labelChanged, "Oak & Elm"},
		{"{id: north}", "{id: north}, {id: east}", labelChanged, "region east: new"},
		{"{id: milk,", "{id: kefir, department: dairy}, {id: milk,", categoryAdded, "kefir"},
		{"{id: milk, department: dairy},", "", categoryRemoved, "milk"},
		{"department: dairy", "department: bakery", categoryMoved, `milk: "dairy" -> "bakery"`},
		{setting, "week_start: monday", periodsChanged, "Monday"},
		{setting, "fiscal_calendar: {pattern: 4-4-5}", periodsChanged, "4-4-5"},
		{setting, "hourly_retention_days: 60", retentionReduced, "400 -> 60"},
		{setting, "hourly_retention_days: 600", settingChanged, "400 -> 600"},
		{setting, "currency: eur", settingChanged, `currency: none -> "EUR"`},
		{store, store + " tills_retry: true,", settingChanged, "S1 tills_retry: false -> true"},
		{setting, "late_window_hours: 9", settingChanged, "6 -> 9"},
		{setting, "privacy: {min_shoppers: 20}", settingChanged, "20"},
		{"a.example:2", "a.example:3", addressChanged, "a http_address"},
		{"id: a,", "id: a, zone: east,", placementChanged, "a zone"},
	} {
		after := compileText(t, strings.Replace(changesChain, edit.from, edit.to, 1), before)
		expectOneChange(t, before, after, edit.kind, edit.detail)
	}
}

func TestTimeZoneRuleUpdateIsListed(t *testing.T) {
	before := compileText(t, changesChain, nil)
	zone := &before.TimeZones[0]
	zone.Offsets = append(slices.Clone(zone.Offsets), calendar.ZoneOffset{From: 4102444800, Seconds: 3600})
	expectOneChange(t, before, compileText(t, changesChain, before),
		zoneRulesChanged, "UTC: the UTC offset first differs at 2100-01-01T00:00:00Z")
}
