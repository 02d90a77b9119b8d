package importer

import (
	"fmt"
	"testing"
)

func TestPOSLogTaxIsRemovedOrTheReceiptRejected(t *testing.T) {
	const (
		vat, included     = `<Tax TaxType="VAT"><Amount>2.00</Amount></Tax>`, "prices_include_tax: true"
		trueFlag          = "<TaxIncludedInPriceFlag>true</TaxIncludedInPriceFlag>"
		falseFlag         = "<TaxIncludedInPriceFlag>false</TaxIncludedInPriceFlag>"
		netSale, fullSale = "{1000 1 0 0 1}", "{1200 1 0 0 1}"
	)
	formatSale := func(children string) string { return formatItem("Sale", "milk", "12.00", children) }
	formatOther := func(totalType, amount string) string {
		return fmt.Sprintf("<Total TotalType=%q>%s</Total>", totalType, amount)
	}
	net := formatTotal("Net", "12.00")
	equalTotals := formatSale("") + net + formatTotal("Grand", "12.00")
	for _, test := range []struct{ name, mappingLine, body, totals, message string }{
		{"net total with VAT, by flag", "", formatSale(vat+trueFlag) + net, netSale, ""},
		{"net total with VAT, by mapping", included, formatSale(vat) + net, netSale, ""},
		{"net total of a return", included, formatItem("Return", "milk", "12.00", vat) + net, "{0 0 1000 1 0}", ""},
		{"net total with a tax total", included, formatSale("") + net + formatTotal("Tax", "2.00"), netSale, ""},
		{"net total without VAT", "", formatSale(vat) + formatTotal("Net", "10.00"), netSale, ""},
		{"net total of net prices", "", formatSale(vat+falseFlag) + net, fullSale, ""},
		{"ambiguous net total", "", formatSale(vat) + net, noTotals, "set prices_include_tax"},
		{"total against flag", "", formatSale(vat+trueFlag) + formatTotal("Grand", "14.00"), noTotals, "totals imply"},
		{"total against mapping", included, formatSale(vat) + formatTotal("Grand", "14.00"), noTotals, "totals imply"},
		{"total and mapping against flag", "prices_include_tax: false",
			formatSale(vat+trueFlag) + formatTotal("Grand", "14.00"), fullSale, ""},
		{"flag against mapping", included, formatSale(vat+falseFlag) + net, noTotals, "contradicts"},
		{"mixed flags", "", formatSale(vat+falseFlag) + formatSale(vat+trueFlag), noTotals, "only some prices"},
		{"flag of an untaxed item", "", formatSale(vat+trueFlag) + formatSale(falseFlag), "{2200 2 0 0 1}", ""},
		{"included tax total", "", equalTotals + formatOther("TransactionTaxIncluded", "2.00"), netSale, ""},
		{"prefixed total beside no added tax", "",
			equalTotals + formatTotal("Tax", "0.00") + formatOther("X:TransactionTaxIncluded", "2.00"), netSale, ""},
		{"included and added tax", "",
			equalTotals + formatTotal("Tax", "3.00") + formatOther("TransactionTaxIncluded", "2.00"), noTotals, "only part"},
		{"equal totals state no tax", included, equalTotals, "refused", "states a tax"},
		{"unknown tax total", "", equalTotals + formatOther("VATAmount", "2.00"), noTotals, "VATAmount"},
		{"ignored tax total", "types: {VATAmount: ignore}", equalTotals + formatOther("VATAmount", "2.00"), fullSale, ""},
		{"exempt sales", "", equalTotals + formatTotal("TaxExempt", "12.00"), fullSale, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			checkFiles(t, test.totals, test.message, "shopper_id: none\n"+test.mappingLine,
				formatTransaction(1, "", "", test.body))
		})
	}
}
