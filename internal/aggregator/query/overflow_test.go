package query

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

func TestLargeSumsAreExactOrRefused(t *testing.T) {
	const day, storeCount, salesCents = "2027-01-07", 300, cell.MaxStoreMagnitude - 1
	c := newSmallCluster(t, 1, func(file *chainfile.File) {
		for index := len(file.Stores); index < storeCount; index++ {
			file.Stores = append(file.Stores, chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC"})
		}
	})
	for code := range chain.StoreCode(storeCount) {
		c.publish(code, buildSummary(t, "2027-01-09T00:00:00Z"), map[cell.Key]cell.Values{
			c.buildKey(day, 9, "milk"): buildSale(salesCents),
		})
	}
	assertEqual(t, c.db.Checkpoint(), nil)
	query := model.Query{From: day, To: day, Measures: salesOnly, GroupBy: []string{"hour", "category"}}
	_, err := c.nodes[0].Execute(t.Context(), &query)
	assertRefusal(t, err, 400, "invalid", "overflow")
	query.Filter.Store = []string{"S0", "S1", "S2"}
	assertEqual(t, fmt.Sprint(c.execute(0, &query).Measures[0].Values), fmt.Sprint([]int64{3 * salesCents}))
}
