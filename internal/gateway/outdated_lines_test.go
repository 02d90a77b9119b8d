package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
)

func TestUnknownLineOfAnotherCatalogGivesItsDayACaveat(t *testing.T) {
	ownHash := chain.NewIndex(getTestCatalog()).GetCategoryHash()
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

func TestRebuildWithANewerBundleKeepsTheCaveatOfANewCategory(t *testing.T) {
	for _, c := range []struct{ isDamaged, hasNewBundle bool }{
		{false, true}, {true, true}, {false, false}, {true, false},
	} {
		s := newTestStore(t)
		sales := newSales("sale", 12, 9*time.Hour)
		for index := range sales {
			sales[index].Lines[0].Category = "added-category"
		}
		s.send(sales...)
		s.advanceTo(32 * time.Hour)
		s.advanceTo(33 * time.Hour)
		files := s.disk.CopyFiles()
		if c.hasNewBundle {
			s.addCategory("added-category") // The copy has not seen it.
		}
		if c.isDamaged {
			files[checkpointName][20] ^= 1
			delete(files, releasedCopyName)
		}
		s.config.Rebuild = !c.isDamaged
		s.replaceDisk(files)
		s.syncCentral()
		s.advanceTo(3 * oneDay)
		hasCaveat := slices.ContainsFunc(s.GetSummary().Caveats,
			func(caveat *wire.Caveat) bool { return caveat.Kind == wire.Caveat_OUTDATED_CATALOG })
		if hasCaveat != c.hasNewBundle {
			t.Errorf("%+v: the caveats are %v", c, s.GetSummary().Caveats)
		}
	}
}

func TestReplayUnderOtherCategoriesGivesOnlyUnreleasedDaysACaveat(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		s := newTestStore(t)
		sales := newSales("sale", 12, 0)
		for index := range sales {
			sales[index].Lines[0].Category = "Fresh Bread"
		}
		sendSales := func() {
			lines := encodeLines(t, sales)
			for index := range lines {
				lines[index].CategoryHash = chain.NewIndex(getTestCatalog()).GetCategoryHash()
			}
			_, err := s.Ingest(lines, false)
			s.requireNoError(err)
			s.advanceTo(32 * time.Hour)
			s.closeWithTotals(0, 1200, 0, 12)
		}
		if isReleased {
			sendSales()
		}
		s.syncCentral()
		s.config.Catalog = getTestCatalog().Clone()
		s.config.Catalog.Revision++
		s.config.Catalog.Products = append(s.config.Catalog.Products,
			chain.Product{Named: chain.Named{ID: "bread", Name: "Fresh Bread"}})
		s.replaceDisk(nil)
		s.syncCentral()
		sendSales()
		s.settle()
		if days := s.engine.listCaveatDays(wire.Caveat_OUTDATED_CATALOG); (len(days) == 0) != isReleased {
			t.Errorf("isReleased=%t: the days of the caveat are %v", isReleased, days)
		}
	}
}
