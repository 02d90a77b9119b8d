package query

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// addAndDeleteKefir compiles two revisions. The gateway receives only the second.
func (f *gatewayFixture) addAndDeleteKefir() {
	f.file.Aggregators = buildAggregators(len(f.nodes))
	f.file.Categories = append(f.file.Categories, chainfile.FileCategory{ID: "kefir", Department: "dairy"})
	listed := compileFile(f.t, f.file, f.catalog)
	f.file.Categories = f.file.Categories[:len(f.file.Categories)-1]
	catalog := compileFile(f.t, f.file, listed)
	placeShards(catalog, len(f.nodes), len(f.gateways), func(code int) int { return code })
	f.installCatalog(catalog)
	f.requireNoError(f.gateways[0].SetCatalog(catalog.ForStore(0)))
}

func (f *gatewayFixture) requireTemporaryKefirIsNotExact() {
	f.advanceClock("01 10:10")
	f.sendTransactions(0, f.buildSales(20, "01 10:10", buildLine("kefir", 100)))
	f.addAndDeleteKefir()
	f.advanceClock("02 07:10")
	query := buildDayQuery(1, "sales_cents")
	query.Filter.Category = []string{"kefir"}
	if f.execute(0, query).IsExact {
		f.t.Error("is_exact is true, although the sales of kefir are in unknown")
	}
}

func TestCategoryAddedAndDeletedDuringAnOutageIsNotExact(t *testing.T) {
	newGatewayFixture(t, 1).requireTemporaryKefirIsNotExact()
}

func TestCategoryListedAgainAndDeletedDuringAnOutageIsNotExact(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.addAndDeleteKefir()
	f.requireTemporaryKefirIsNotExact()
}

func TestDeletedCategoryKeepsItsSalesUntilTheGatewayHasTheCatalog(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.file.Aggregators = buildAggregators(len(f.nodes))
	f.file.Categories = slices.DeleteFunc(f.file.Categories, func(c chainfile.FileCategory) bool { return c.ID == "milk" })
	catalog := compileFile(t, f.file, f.catalog)
	placeShards(catalog, len(f.nodes), len(f.gateways), func(code int) int { return code })
	f.installCatalog(catalog)
	f.advanceClock("01 10:10")
	f.sendMilkSales(20, "01 10:10")
	f.requireNoError(f.gateways[0].SetCatalog(catalog.ForStore(0)))
	f.sendMilkSales(30, "01 10:10")
	f.advanceClock("02 07:10")
	for category, expected := range map[string]string{"milk": "[2000 2000]", chain.UnknownID: "[3000 3000]"} {
		query := buildDayQuery(1, "sales_cents_low", "sales_cents_high")
		query.Filter.Category = []string{category}
		assertRows(t, f.execute(0, query), expected)
	}
	assertRows(t, f.execute(0, buildDayQuery(1, "sales_cents")), "[5000]")
}
