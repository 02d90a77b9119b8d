package importer

import (
	"testing"
)

func TestPOSLogIncludedTaxAgreesWithTheNetTotal(t *testing.T) {
	const taxLine = "<LineItem><Tax><Amount>26.00</Amount></Tax></LineItem>"
	const rounding = "<LineItem><Rounding><Amount>0.02</Amount></Rounding></LineItem>"
	const netSale = "{20000 1 0 0 1}"
	grand, net := formatTotal("Grand", "226.00"), formatTotal("Net", "200.00")
	sale, taxTotal := formatItem("Sale", "milk", "226.00", "")+grand, formatTotal("Tax", "26.00")
	rates := formatTotal("Tax", "19.00") + formatTotal("Tax", "7.00")
	for name, test := range map[string]struct{ body, totals, message string }{
		"total for each rate":        {sale + net + rates, netSale, ""},
		"zero rate first":            {sale + net + formatTotal("Tax", "0.00") + rates, netSale, ""},
		"tax total before the rates": {sale + taxTotal + rates, netSale, ""},
		"repeated tax total":         {sale + net + taxTotal + taxTotal, netSale, ""},
		"rates without a net total":  {sale + rates, noTotals, "several TransactionTaxAmount"},
		"tax line":                   {sale + net + taxLine, netSale, ""},
		"repeated tax line":          {sale + net + taxLine + taxLine, noTotals, "the tax lines sum to 5200"},
		"net total includes tax":     {sale + formatTotal("Net", "226.00") + taxLine, netSale, ""},
		"net total omits a fee":      {sale + formatTotal("Net", "195.00") + taxTotal, netSale, ""},
		"cash rounding":              {formatItem("Sale", "milk", "226.02", "") + rounding + grand + net, netSale, ""},
		"rounded refund": {formatItem("Return", "milk", "226.02", "") + rounding + grand + net,
			"{0 0 20000 1 0}", ""},
	} {
		t.Run(name, func(t *testing.T) {
			checkFiles(t, test.totals, test.message, "shopper_id: none", formatTransaction(1, "", "", test.body))
		})
	}
}

func TestPOSLogTaxIncludedFlagNeedsAStatedTax(t *testing.T) {
	content := formatTransaction(1, "", "",
		formatItem("Sale", "milk", "12.00", "<TaxIncludedInPriceFlag>true</TaxIncludedInPriceFlag>"))
	checkFiles(t, "refused", "no valid receipt states a tax", "shopper_id: none", content)
	checkFiles(t, "{1200 1 0 0 1}", "", "shopper_id: none\nprices_include_tax: false", content)
}

func TestPOSLogFileOfZeroRatedItemsImportsBesideATaxedOne(t *testing.T) {
	const flag = "<TaxIncludedInPriceFlag>true</TaxIncludedInPriceFlag>"
	newTestStore(t, testCatalog).checkImport("1500", "", "shopper_id: none",
		formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", flag)),
		formatTransaction(2, "", "", formatItem("Sale", "milk", "12.00", flag+"<Tax><Amount>2.00</Amount></Tax>")))
}
