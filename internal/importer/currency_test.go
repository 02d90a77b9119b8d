package importer

import (
	"fmt"
	"testing"
)

func TestInputInAnotherCurrencyThanTheChainsIsRejected(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	_, err := s.importFiles(mapping+"currency: CAD", expandRows("H|A:milk,1,3.00,sale|"))
	checkOutcome(t, "mapping", "", fmt.Sprint(err), "", "currency is CAD, and the chain file's is USD")
	_, err = s.withTotals("2027-01-04,€300,0,1").importFiles(mapping)
	checkOutcome(t, "totals", "", fmt.Sprint(err), "", "the import's currency is USD")
	for _, amount := range []string{"3.00 CAD", "CA$3.00", "€3.00"} {
		s.checkImport("200 2027-01-04", "the import's currency is USD", mapping,
			expandRows("H|A:milk,1,$2.00,sale|B:milk,1,"+amount+",sale|"))
	}
}

func TestNamedCurrencyIsRefusedInAChainWithoutOne(t *testing.T) {
	const remedy = "add a line such as currency: USD to the chain file"
	catalog := *testCatalog
	catalog.Currency = ""
	for mappingLine, amount := range map[string]string{"currency: CAD": "3.00", "": "$3.00"} {
		s, mapping := newTestStore(t, &catalog), readSample("cases/till.yaml")+mappingLine
		content := expandRows("H|A:milk,1," + amount + ",sale|")
		line := `{"id":"1","type":"sale","time":"2027-01-04T10:00:00Z","currency":"usd",` +
			`"lines":[{"category":"milk","units":1,"amount_cents":300}]}`
		for _, store := range []*testStore{s, s.withTrust(), s.withTotals("2027-01-04,300,0,1")} {
			_, err := store.importFiles(mapping, content)
			checkOutcome(t, mappingLine, describeGateway(t, s.gateway), fmt.Sprint(err), noTotals, remedy)
			_, err = store.importFiles("shopper_id: none", line)
			checkOutcome(t, "JSON Lines", describeGateway(t, s.gateway), fmt.Sprint(err), noTotals, remedy)
		}
	}
}
