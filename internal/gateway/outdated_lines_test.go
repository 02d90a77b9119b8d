package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
)

func TestUnknownLineOfAnotherCatalogGivesItsDayACaveat(t *testing.T) {
	ownHash := getTestCatalog().HashCategories()
	for _, c := range []struct {
		category, hash string
		hasCaveat      bool
	}{
		{"Fresh Bread", "0123", true}, {"Fresh Bread", ownHash, false}, {"Fresh Bread", "", false},
		{getCategory(0), "0123", false},
	} {
		s := newTestStore(t)
		var body strings.Builder
		for index, sale := range newSales("sale", 12, 0) {
			fmt.Fprintf(&body, `{"category_hash":%q,"id":"%d","type":"sale","time":%q,"shopper":"%[2]d",`+
				`"lines":[{"category":%[4]q,"units":1,"amount_cents":100}]}`+"\n",
				c.hash, index, sale.Time.Format(time.RFC3339), c.category)
		}
		lines, err := pos.ParseBatch([]byte(body.String()))
		s.requireNoError(err)
		_, err = s.Ingest(lines, false)
		s.requireNoError(err)
		if caveats := s.GetSummary().Caveats; len(caveats) > 0 {
			t.Errorf("%+v: the caveats %v precede the release", c, caveats)
		}
		s.replaceDisk(s.disk.CopyFiles())
		s.advanceTo(32 * time.Hour)
		s.closeWithTotals(0, 1200, 0, 12)
		caveats := s.GetSummary().Caveats
		if hasCaveat := len(caveats) == 1 && caveats[0].Kind == wire.Caveat_OUTDATED_CATALOG; hasCaveat != c.hasCaveat {
			t.Errorf("%+v: the caveats are %v", c, caveats)
		}
	}
}
