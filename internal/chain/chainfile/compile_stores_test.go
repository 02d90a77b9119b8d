package chainfile

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestAttributesGroupsAndClosures(t *testing.T) {
	catalog := mustCompile(t, editExample("id: S1,", "id: S1, attributes: {format: express, floors: 02},")+`
store_groups: [{id: test, stores: [S2, S1, S2]}]
closures:
  - {from: 2026-12-26, to: 2026-12-27, regions: [north]}
  - {from: 2026-12-25, name: Christmas}
  - {from: 2026-11-08, stores: [S2]}
`, nil)
	actual := fmt.Sprint(catalog.Stores[0].Attributes, catalog.StoreGroups[0].Stores,
		catalog.Stores[0].Closures, catalog.Stores[1].Closures)
	expected := "map[floors:02 format:express] [0 1] [{2026-12-25 2026-12-27}] " +
		"[{2026-11-08 2026-11-08} {2026-12-25 2026-12-25}]"
	if actual != expected {
		t.Errorf("catalog has %s, expected %s", actual, expected)
	}
	for text, expected := range map[string]string{
		"store_groups: [{id: a, stores: [S9]}]":          `line 13: store_groups[0].stores[0]: "S9" is not listed`,
		"closures: [{from: 2027-01-02, to: 2027-01-01}]": "is before from",
		"closures: [{weekdays: [sun]}]":                  `"sun" is not a weekday name`,
		"currency: dollars":                              "is not an ISO 4217 code",
		"tills_retry: always":                            "expected true or false",
		"late_window_hours: 200":                         "expected 0 to 168",
		"privacy: {refund_detail: hour}":                 "expected cell or day",
	} {
		_, err := compileText(exampleFile+text, nil)
		expectError(t, err, expected)
	}
}

func TestWeeklyClosureSurvivesEncoding(t *testing.T) {
	compiled := mustCompile(t, exampleFile+"closures: [{weekdays: [Sunday, monday], from: 2027-01-04, stores: [S2]}]", nil)
	encoded, _ := chain.EncodeCatalog(compiled)
	catalog, err := chain.DecodeCatalog(encoded)
	if err != nil {
		t.Fatal(err)
	}
	var actual string
	for _, date := range []string{"2027-01-03", "2027-01-04", "2027-01-05", "2040-01-01"} {
		actual += fmt.Sprint(" ", catalog.Stores[1].IsTradingDay(*parseOptionalDay(date)))
	}
	if expected := " true false true false"; actual != expected {
		t.Errorf("trading days are %s, expected %s", actual, expected)
	}
}

func TestTillsRetryAndCurrencyReachTheGateway(t *testing.T) {
	text := editExample("id: S1,", "id: S1, tills_retry: false,")
	compiled := mustCompile(t, text+"tills_retry: true\ncurrency: eur", nil)
	for code, expected := range []bool{false, true} {
		encoded, _ := chain.EncodeCatalog(compiled.ForStore(chain.StoreCode(code)))
		catalog, err := chain.DecodeCatalog(encoded)
		if err != nil {
			t.Fatal(err)
		}
		if actual := catalog.Stores[0].TillsRetry; actual != expected || catalog.Currency != "EUR" {
			t.Errorf("store %d has tills_retry %t and currency %q, expected %t and EUR",
				code, actual, catalog.Currency, expected)
		}
	}
}

func TestStoreCountPastItsLimitIsRefused(t *testing.T) {
	file, err := ParseFile([]byte(exampleFile))
	if err != nil {
		t.Fatal(err)
	}
	for index := len(file.Stores); index <= chain.MaxStores; index++ {
		file.Stores = append(file.Stores, file.Stores[0])
		file.Stores[index].ID = fmt.Sprint("extra-", index)
	}
	_, err = Compile(file, nil)
	expectError(t, err, "has 131072 entries; expected 1 to 131071")
}
