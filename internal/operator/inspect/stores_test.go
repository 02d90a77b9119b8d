package inspect

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestUnverifiedDaysAreCountedAndListedWithAllStores(t *testing.T) {
	days := []client.DateRange{{From: "2027-01-02", To: "2027-01-03"}}
	report := StatusReport{StoreList: &client.StoreList{Stores: []client.StoreHealth{{Store: "S1", Unverified: days}, {}}}}
	for _, includeAll := range []bool{false, true} {
		var output strings.Builder
		report.WriteStores(&output, includeAll)
		text := output.String()
		if !strings.Contains(text, "stores with unverified days: 1") || !strings.Contains(text, "problems: none") ||
			strings.Contains(text, "2027-01-02 to 2027-01-03 unverified") != includeAll {
			t.Errorf("includeAll %t gives:\n%s", includeAll, text)
		}
	}
}
