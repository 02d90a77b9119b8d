package importer

import (
	"fmt"
	"strings"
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

func TestNamedCurrencyIsNeverExactInAChainWithoutOne(t *testing.T) {
	const remedy = "add a line such as currency: USD to the chain file"
	catalog, till := *testCatalog, readSample("cases/till.yaml")
	catalog.Currency = ""
	for _, input := range []struct{ mapping, content string }{
		{till + "currency: CAD", expandRows("H|A:milk,1,3.00,sale|")},
		{till, expandRows("H|A:milk,1,$3.00,sale|")},
		{"shopper_id: none", `{"id":"1","type":"sale","time":"2027-01-04T10:00:00Z","currency":"usd",` +
			`"lines":[{"category":"milk","units":1,"amount_cents":300}]}`},
	} {
		s := newTestStore(t, &catalog)
		withTotals := s.withTotals("2027-01-04,300,0,1")
		for _, withEvidence := range []*testStore{s.withTrust(), withTotals} {
			_, err := withEvidence.importFiles(input.mapping, input.content)
			checkOutcome(t, input.content, describeGateway(t, s.gateway), fmt.Sprint(err), noTotals, remedy)
		}
		s.checkImport("300", remedy, input.mapping, input.content)
		s.checkExactness("2027-01-04", false)
		withTotals.checkImport("300", "a currency that the chain file does not name", till)
		s.checkExactness("2027-01-04", false)
	}
}

func TestMajorUnitsNeedStatedDecimalsOfAYenChain(t *testing.T) {
	catalog, mapping := *testCatalog, readSample("cases/till.yaml")
	catalog.Currency = "JPY" // As 0.6.0 compiled it without currency_decimals.
	checkRead := func(expectedTotals, expectedMessage, mappingText, content string) {
		t.Helper()
		s := &testStore{T: t, catalog: &catalog, directory: t.TempDir()}
		result, err := s.readFiles(mappingText, content)
		totals, messages := runDryRun(t, result, err)
		checkOutcome(t, mappingText, totals, messages, expectedTotals, expectedMessage)
	}
	content := expandRows("H|A:milk,1,250,sale|")
	checkRead("refused", "currency_decimals", mapping, content)
	checkRead("refused", "currency_decimals", mapping, formatTransaction(1, "", "", formatItem("Sale", "milk", "250", "")))
	checkRead("{250 1 0 0 1}", "", strings.Replace(mapping, "amount:", "amount_cents:", 1), content)
	checkRead("{25000 1 0 0 1}", "", mapping+"currency_decimals: 2", content)
	catalog.CurrencyDecimals = new(0)
	checkRead("{250 1 0 0 1}", "", mapping, content)
}
