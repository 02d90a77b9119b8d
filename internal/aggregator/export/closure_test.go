package export_test

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

func TestAbsentMemberIsNotZeroWhileAStoreIsBehindOnAClosureDay(t *testing.T) {
	e := buildReadableExample()
	e.query.GroupBy, e.query.Bounds, e.result.Dimensions = []string{"category"}, true, e.result.Dimensions[:1]
	e.result.Coverage = model.Coverage{HasEnded: true, Behind: model.StoreSet{1}, BehindSince: []int64{0}}
	trading := e.catalog.Stores[0]
	trading.Named = chain.Named{ID: "S3"}
	e.catalog.Stores[0].Closures = []cell.DayRange{{Last: cell.MaxDay}}
	e.catalog.Stores = append(e.catalog.Stores, trading)
	e.requireCSV(t, "Kefir,kefir,,,partial,Not received")
}
