package chainfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

const fileWithSpare = `
regions: [{id: north}]
stores: [{id: S1, region: north, time_zone: UTC}]
aggregators:
  - {id: a, sync_address: "a:1", http_address: "a:2"}
  - {id: b, sync_address: "b:1", http_address: "b:2"}
  - {id: c, sync_address: "c:1", http_address: "c:2"}
  - {id: d, sync_address: "d:1", http_address: "d:2", spare: true}
`

func compileWithSpare(settings string) (*chain.Catalog, error) {
	file, err := ParseFile([]byte(fileWithSpare + settings))
	if err != nil {
		return nil, err
	}
	return Compile(file, nil)
}

func TestReplaceAfter(t *testing.T) {
	for text, expected := range map[string]string{"": "30m0s", "90s": "1m30s", "1H 30M": "1h30m0s", "Never": "never"} {
		if catalog, err := compileWithSpare("replace_after: " + text); err != nil {
			t.Errorf("%q: %v", text, err)
		} else if actual := catalog.FormatReplaceAfter(); actual != expected {
			t.Errorf("%q is %s, expected %s", text, actual, expected)
		}
	}
	for _, text := range []string{"30", "0", "1s", "-1h", "5500ms", "1d", "false"} {
		if _, err := compileWithSpare("replace_after: " + text); err == nil || !strings.Contains(err.Error(), "such as 90s") {
			t.Errorf("%q gives error %v, expected one with examples", text, err)
		}
	}
}

func TestRebalanceUsesASpareOnlyInPlaceOfAReplacedNode(t *testing.T) {
	catalog, err := compileWithSpare("")
	if err != nil {
		t.Fatal(err)
	}
	requirePlan := func(expected string) {
		t.Helper()
		if actual := fmt.Sprint(catalog.PlanRebalance()); actual != expected {
			t.Errorf("placement %+v is rebalanced to %s, expected %s", catalog.Placement, actual, expected)
		}
	}
	requirePlan("[[a b c]]")
	catalog.Placement.Shards[0].Next, catalog.Placement.Replaced = []string{"a", "b", "d"}, []string{"c"}
	requirePlan("[[a b d]]")
	catalog.Placement.Replaced = nil
	requirePlan("[[a b c]]")
}
