package chainfile

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the golden catalog")

const exampleFile = `regions: [{id: north, name: North}, {id: south}]
stores:
  - {id: S1, region: north, time_zone: America/Chicago}
  - {id: S2, region: south, time_zone: Asia/Kolkata, opened: 2020-02-01, weight: 2.5}
departments: [{id: dairy}, {id: bakery}]
categories:
  - {id: milk, department: dairy}
  - {id: eggs, department: dairy}
  - {id: bread, department: bakery}
aggregators:
  - {id: agg-0, sync_address: "127.0.0.1:7400", http_address: "127.0.0.1:7500"}
  - {id: agg-1, sync_address: "127.0.0.1:7401", http_address: "127.0.0.1:7501"}
`

var testNow = time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)

// editExample applies (old, new) replacement pairs to exampleFile.
func editExample(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(exampleFile) }

func compileText(text string, previous *chain.Catalog) (*chain.Catalog, error) {
	file, err := ParseFile([]byte(text))
	if err != nil {
		return nil, err
	}
	return compileAt(file, previous, testNow)
}

func mustCompile(t testing.TB, text string, previous *chain.Catalog) *chain.Catalog {
	t.Helper()
	catalog, err := compileText(text, previous)
	if err == nil && previous != nil {
		err = previous.CheckSuccessor(catalog)
	}
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected it to contain %q", err, expected)
	}
}

func TestCatalogEncodingIsPinned(t *testing.T) {
	const path = "../testdata/catalog-v6.json"
	catalog := mustCompile(t, exampleFile+"business_day_start_hour_changes: [{from: 2027-03-01, hour: 4}]", nil)
	catalog.ChainID = "GOLDEN"
	encoded, _ := chain.EncodeCatalog(catalog)
	if *shouldUpdate {
		if err := os.WriteFile(path, encoded, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	golden, _ := os.ReadFile(path)
	if decoded, err := chain.DecodeCatalog(
		golden,
	); err != nil || string(encoded) != string(golden) ||
		!decoded.Equal(catalog) {
		t.Fatalf("encoding %s differs from %s (decode error %v)", encoded, path, err)
	}
}

// Peers compare unsigned catalogs by their bytes, so one must not change until the operator compiles it.
func TestEarlierFormatKeepsItsBytesAndUpgrades(t *testing.T) {
	for _, path := range []string{"../testdata/catalog-v1.json", "../testdata/catalog-v2.json"} {
		released, _ := os.ReadFile(path)
		catalog, err := chain.DecodeCatalog(released)
		if err != nil {
			t.Fatal(err)
		}
		if encoded, _ := chain.EncodeCatalog(catalog); string(encoded) != string(released) {
			t.Errorf("encoding is %s, expected %s", encoded, released)
		}
		next := mustCompile(t, exampleFile+"business_day_start_hour_changes: [{from: 2027-03-01, hour: 4}]", catalog)
		if next.Format != chain.SignedFormat || next.Revision != catalog.Revision+1 {
			t.Errorf("format %d, revision %d; expected the next revision in the current format", next.Format, next.Revision)
		}
	}
}

func TestCurrencyDecimalsDefaultToTwoAndCanBeZero(t *testing.T) {
	for setting, expected := range map[string]int{"": 2, "currency_decimals: 0": 0, "currency_decimals: 3": 3} {
		if actual := mustCompile(t, exampleFile+"\n"+setting, nil).GetCurrencyDecimals(); actual != expected {
			t.Errorf("setting %q gives %d decimals, expected %d", setting, actual, expected)
		}
	}
	_, err := compileText(exampleFile+"\ncurrency_decimals: 4", nil)
	expectError(t, err, "currency_decimals")
}

// The codes are those of ISO 4217 whose minor unit has 0 or 3 digits.
func TestCurrencyWithoutTwoDecimalsRequiresCurrencyDecimals(t *testing.T) {
	for code := range strings.FieldsSeq("BIF CLP DJF GNF ISK jpy KMF KRW PYG RWF UGX VND VUV XAF XOF XPF " +
		"BHD IQD JOD KWD LYD OMR TND") {
		_, err := compileText(exampleFile+"\ncurrency: "+code, nil)
		expectError(t, err, "currency_decimals is required")
	}
	earlier := mustCompile(t, exampleFile+"\ncurrency: EUR", nil)
	earlier.Currency = "JPY" // As 0.6.0 compiled it without the key.
	_, err := compileText(exampleFile+"\ncurrency: JPY", earlier)
	expectError(t, err, "currency_decimals is required")
	for _, expected := range []int{0, 2} {
		next := mustCompile(t, fmt.Sprintf("%s\ncurrency: JPY\ncurrency_decimals: %d", exampleFile, expected), earlier)
		if next.GetCurrencyDecimals() != expected || next.Revision != earlier.Revision+1 {
			t.Errorf("revision %d has %d decimals, expected a new one with %d",
				next.Revision, next.GetCurrencyDecimals(), expected)
		}
	}
}

func TestReorderedFileKeepsRevision(t *testing.T) {
	first := mustCompile(t, exampleFile, nil)
	lines := strings.Split(exampleFile, "\n")
	slices.Reverse(lines[2:4])
	slices.Reverse(lines[6:9])
	slices.Reverse(lines[10:12])
	if second := mustCompile(t, strings.Join(lines, "\n"), first); first.Revision != 1 || !second.Equal(first) {
		t.Errorf("catalog changed: %+v, expected %+v", second, first)
	}
}

func TestRemovedEntriesKeepTheirCodes(t *testing.T) {
	first := mustCompile(t, exampleFile, nil)
	text := editExample("id: S1", "id: S0", "id: milk", "id: cream", "id: agg-0", "id: agg-9")
	second := mustCompile(t, text, first)
	before, after := chain.NewIndex(first), chain.NewIndex(second)
	if second.Revision != 2 || after.Stores["S1"] != 0 || after.Stores["S0"] != 2 ||
		second.Stores[0].Closed.String() != "2027-01-07" {
		t.Errorf("revision %d has stores %+v", second.Revision, second.Stores)
	}
	if after.Categories["milk"] != before.Categories["milk"] || after.ResolveCategory("milk") != after.UnknownCategory {
		t.Error("a removed category must keep its code and take no new sales")
	}
	if !second.GetAggregator("agg-0").Leaving ||
		!slices.Equal(second.Placement.Shards[0].Replicas, first.Placement.Shards[0].Replicas) {
		t.Errorf("editing the node list changed the placement to %+v", second.Placement)
	}
	if !mustCompile(t, text, second).Equal(second) {
		t.Error("a second compilation changed the catalog")
	}
	third := mustCompile(t, exampleFile, second)
	if third.Stores[0].Closed != nil || chain.NewIndex(third).ResolveCategory("milk") != before.Categories["milk"] {
		t.Error("listing the entries again did not restore them")
	}
}

func TestMovedCategoryAllocatesRestProduct(t *testing.T) {
	first := mustCompile(t, exampleFile, nil)
	second := mustCompile(t, editExample("eggs, department: dairy", "eggs, department: bakery"), first)
	index := chain.NewIndex(second)
	milk, eggs, bread := index.Categories["milk"], index.Categories["eggs"], index.Categories["bread"]
	dairy, bakery := index.Departments["dairy"], index.Departments["bakery"]
	for rest, expected := range map[cell.Product][]cell.Product{
		first.Departments[dairy].Rest:   {milk, eggs},
		second.Departments[dairy].Rest:  {milk},
		first.Departments[bakery].Rest:  {bread},
		second.Departments[bakery].Rest: {eggs, bread},
	} {
		if members := second.Products[rest].Members; !slices.Equal(members, expected) {
			t.Errorf("product %d has members %v, expected %v", rest, members, expected)
		}
	}
	if len(second.Products) != len(first.Products)+2 || len(first.Products[first.Departments[bakery].Rest].Members) != 1 {
		t.Error("expected exactly two new products, and an unmodified previous catalog")
	}
}

func TestRaisedThresholdAdmitsEarlierCells(t *testing.T) {
	var catalog *chain.Catalog
	for _, step := range []struct {
		minShoppers string
		expected    int64
	}{{"15", 15}, {"20", 15}, {"30", 15}, {"12", 12}, {"20", 12}} {
		catalog = mustCompile(t, exampleFile+"privacy: {min_shoppers: "+step.minShoppers+"}", catalog)
		if actual := catalog.GetCellRules().MinShoppers; actual != step.expected {
			t.Errorf("after min_shoppers %s cells need %d shoppers, expected %d", step.minShoppers, actual, step.expected)
		}
	}
}

func TestCalendarChangesNeedFutureDate(t *testing.T) {
	first := mustCompile(t, exampleFile, nil)
	addChange := func(date string) string {
		return editExample("America/Chicago",
			"America/Chicago, time_zone_changes: [{from: "+date+", time_zone: America/Denver}]")
	}
	for _, text := range []string{
		editExample("Chicago", "Denver"), addChange("2027-01-07"), exampleFile + "business_day_start_hour: 4",
	} {
		_, err := compileText(text, first)
		expectError(t, err, "days that have begun")
	}
	hourChange := "business_day_start_hour_changes: [{from: 2027-01-08, hour: 4}]"
	second := mustCompile(t, addChange("2027-01-08")+hourChange, first)
	calendar := second.Stores[0].Calendar
	if len(calendar) != 2 || calendar[1].TimeZone != "America/Denver" || calendar[1].StartHour != 4 {
		t.Errorf("calendar = %+v", calendar)
	}
	mustCompile(t, exampleFile, second) // A change can be withdrawn before its date.
	unopened := mustCompile(t, editExample("2020-02-01", "2027-06-01"), nil)
	mustCompile(t, editExample("2020-02-01", "2027-06-01", "Kolkata", "Tokyo"), unopened)
}

func TestInvalidFilesNameLineAndValue(t *testing.T) {
	const dateLineChange = "Pacific/Pago_Pago, time_zone_changes: [{from: 2028-01-01, time_zone: Pacific/Kiritimati}]"
	for text, expected := range map[string]string{
		"# comment only": "empty",
		editExample("time_zone: Asia", "timezone: Asia"):  `line 4: unknown key "timezone"`,
		editExample("Chicago", "Chicagoo"):                `line 3: stores[0].time_zone: "America/Chicagoo"`,
		editExample("America/Chicago", "Local"):           `line 3: stores[0].time_zone: "Local"`,
		editExample("id: S2", "id: S1"):                   `line 4: stores[1].id: "S1" is listed twice`,
		editExample("id: S2", "id: ../S2"):                `line 4: stores[1].id: "../S2"`,
		editExample("region: south", "region: west"):      `line 4: stores[1].region: "west" is not listed`,
		editExample("2020-02-01", "01/02/2020"):           `line 4: stores[1].opened: "01/02/2020"`,
		editExample("weight: 2.5", "closed: 2020-01-31"):  "line 4: stores[1].closed: 2020-01-31 is before",
		editExample("2.5", ".nan"):                        "line 4: stores[1].weight: is NaN",
		editExample("bread, department: bakery", "bread"): "line 9: categories[2].department: is required",
		editExample("id: bread", "id: unknown"):           `line 9: categories[2].department: is "bakery"`,
		editExample(":7401", ":7400"): `line 12: aggregators[1].sync_address: ` +
			`"127.0.0.1:7400" is used twice`,
		editExample(":7501", ""):                            `line 12: aggregators[1].http_address: "127.0.0.1"`,
		exampleFile + "privacy: {min_shoppers: 9}":          "line 13: privacy.min_shoppers: is 9",
		exampleFile + "privacy: {min_shoppers: 0}":          "line 13: privacy.min_shoppers: is 0",
		exampleFile + "privacy: {anonymous_baskets: count}": `line 13: privacy.anonymous_baskets: is "count"`,
		exampleFile + "correction_window_days: 030":         "line 13: correction_window_days: is 030",
		exampleFile + "business_day_start_hour: 4.5":        "4.5",
		exampleFile + "replication_factor: 3":               "line 13: replication_factor: is 3; expected 1 to 2",
		exampleFile + "hourly_retention_days: 7":            "line 13: hourly_retention_days: is 7",
		exampleFile + "replication_factor: '2'":             "line 13: found str `2`; expected a number",
		editExample("{id: south}", "south"):                 "line 1: found str `south`; expected a mapping",
		exampleFile + "privacy:\n\tmin_shoppers: 12":        "indent with spaces",
		exampleFile + "week_start: sun":                     `line 13: week_start: "sun"`,
		exampleFile + "---\nweek_start: monday":             "second YAML document",
		editExample("America/Chicago", dateLineChange):      "previous business day last -1h",
	} {
		_, err := compileText(text, nil)
		expectError(t, err, expected)
	}
}

func TestSavedVariantsGiveSameCatalog(t *testing.T) {
	first := mustCompile(t, exampleFile, nil)
	for _, text := range []string{
		"\ufeff" + editExample("\n", "\r\n"), "---\n" + exampleFile + "---\n", editExample("stores:\n", "stores:\n  -\n"),
		exampleFile + "week_start: Sunday\nprivacy:\nreplication_factor:\nbusiness_day_start_hour: 00",
	} {
		if !mustCompile(t, text, first).Equal(first) {
			t.Errorf("%q gives another catalog", text)
		}
	}
	if id := mustCompile(t, editExample("id: S1", "id: 0010"), nil).Stores[0].ID; id != "0010" {
		t.Errorf("numeric id = %q, expected 0010", id)
	}
}

func TestCheckSuccessorRefusesChangedCodes(t *testing.T) {
	first := mustCompile(t, exampleFile, nil)
	first.RevokedSerials = []string{"ab"}
	for expected, edit := range map[string]func(*chain.Catalog){
		"belongs to chain":       func(c *chain.Catalog) { c.ChainID = "other" },
		"is older":               func(c *chain.Catalog) { c.Revision = 0 },
		"two different catalogs": func(c *chain.Catalog) { c.Revision, c.WeekStart = 1, 1 },
		`region "north"`:         func(c *chain.Catalog) { slices.Reverse(c.Regions) },
		`department "bakery"`:    func(c *chain.Catalog) { c.Departments = c.Departments[:2] },
		"product 2":              func(c *chain.Catalog) { c.Products[2].Members = nil },
		`store "S2"`:             func(c *chain.Catalog) { c.Stores[1].Shard++ },
		"no longer revoked":      func(c *chain.Catalog) { c.RevokedSerials = nil },
		"changed replicas":       func(c *chain.Catalog) { c.Placement.Shards[0].Next = []string{"agg-0"} },
	} {
		next := first.Clone()
		next.Revision++
		edit(next)
		expectError(t, first.CheckSuccessor(next), expected)
	}
	second := mustCompile(t, exampleFile+"week_start: monday", first)
	if err := first.ForStore(1).CheckSuccessor(second.ForStore(1)); err != nil {
		t.Error(err)
	}
	expectError(t, first.ForStore(1).CheckSuccessor(second.ForStore(0)), `store "S2"`)
}

func FuzzParseFile(f *testing.F) {
	f.Add(exampleFile + "business_day_start_hour_changes: [{from: 2027-03-01, hour: 4}]\nprivacy: {min_shoppers: 12}")
	f.Fuzz(func(t *testing.T, text string) {
		if first, err := compileText(text, nil); err == nil && !mustCompile(t, text, first).Equal(first) {
			t.Error("a second compilation changed the catalog")
		}
	})
}

func FuzzDecodeCatalog(f *testing.F) {
	catalog := mustCompile(f, exampleFile, nil)
	for _, seed := range []*chain.Catalog{catalog, catalog.ForStore(1)} {
		data, _ := chain.EncodeCatalog(seed)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := chain.DecodeCatalog(data)
		if err != nil {
			return
		}
		index := chain.NewIndex(decoded)
		rest := decoded.Departments[decoded.Products[index.UnknownCategory].Department].Rest
		if decoded.Products[rest].IsCategory() || decoded.CheckSuccessor(decoded) != nil {
			t.Error("an accepted catalog is inconsistent")
		}
		for _, store := range decoded.Stores {
			store.Calendar.GetSlot(testNow)
		}
	})
}
