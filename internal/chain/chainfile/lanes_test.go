package chainfile

import (
	"encoding/json"
	"strings"
	"testing"
)

func parseFileWithLanes(lanes string) (*File, error) {
	return ParseFile([]byte(`regions: [{id: north}]
stores: [{id: S1, region: north, time_zone: UTC, lanes: ` + lanes + `}]
aggregators: [{id: agg-0, sync_address: "127.0.0.1:7400", http_address: "127.0.0.1:7500"}]`))
}

func TestLanesAreIDsOrMappings(t *testing.T) {
	file, err := parseFileWithLanes("[a, 03, {id: kiosk, from: 2027-11-01, to: 2027-12-24}]")
	if err != nil {
		t.Fatal(err)
	}
	catalog, err := Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	const expected = `[{"id":"a"},{"id":"03"},{"id":"kiosk","from":"2027-11-01","to":"2027-12-24"}]`
	if encoded, _ := json.Marshal(catalog.ForStore(0).Stores[0].Lanes); string(encoded) != expected {
		t.Errorf("the gateway's lanes are %s, expected %s", encoded, expected)
	}
}

func TestInvalidLanesNameTheirCause(t *testing.T) {
	for lanes, expected := range map[string]string{
		"[a, a]":                    `id "a" is listed twice`,
		"[till 1]":                  `id is "till 1"`,
		"[{from: 2027-01-01}]":      `id is ""`,
		"[{id: a, since: 1}]":       `unknown key "since"`,
		"[{id: a, from: tomorrow}]": "tomorrow",
		"20":                        "expected a list",

		"[{id: a, from: 2027-01-02, to: 2027-01-01}]": "is before from",
	} {
		if _, err := parseFileWithLanes(lanes); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("lanes: %s gives %v, expected an error with %q", lanes, err, expected)
		}
	}
}
