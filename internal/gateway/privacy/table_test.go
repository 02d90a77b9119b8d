package privacy

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestStepLimitFoldsMore(t *testing.T) {
	file := simulate.NewChain(simulate.Options{}).BuildFile()
	file.Aggregators = []chainfile.FileAggregator{
		{ID: "unused", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"},
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	buffer, rows := NewBuffer(catalog, 0), make([]foldedRow, 12)
	for index := range rows {
		for product := range cell.Product(len(catalog.Products)) {
			if buffer.isCategory(product) {
				rows[index].lines = append(rows[index].lines, foldedLine{
					shopper: basket.Shopper(1000*index + int(product)), product: product, Amount: basket.Amount{Cents: 1},
				})
			}
		}
	}
	for stepsPerLine, expected := range map[int]string{stepLimitPerLine: "category", 13: "department", 0: "none"} {
		hidden := newTable(buffer, rows, nil)
		hidden.protectCuts(stepsPerLine * len(hidden.lines))
		actual := "none"
		switch {
		case slices.ContainsFunc(hidden.lines, func(l *tableLine) bool { return buffer.isCategory(l.column) }):
			actual = "category"
		case slices.ContainsFunc(hidden.lines, isRefined):
			actual = "department"
		}
		if actual != expected {
			t.Errorf("with %d steps a line, the finest column is %s, expected %s", stepsPerLine, actual, expected)
		}
	}
}
