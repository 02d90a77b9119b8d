package importer

import (
	"strings"
	"testing"
)

func TestPOSLogRefundedTaxLineOfAnExchange(t *testing.T) {
	formatTax := func(attribute, amount string) string {
		return `<Tax TaxType="VAT"` + attribute + "><Amount>" + amount + "</Amount></Tax>"
	}
	items := formatItem("Sale", "milk", "120.00", formatTax("", "20.00")) +
		formatItem("Return", "milk", "6.00", formatTax("", "1.00")) + formatTotal("Grand", "114.00")
	for _, attribute := range []string{` TypeCode="Refund"`, ""} {
		taxLines := "<LineItem>" + formatTax("", "20.00") + "</LineItem><LineItem>" + formatTax(attribute, "1.00") +
			"</LineItem>"
		checkFiles(t, "{10000 1 500 1 1}", "", "shopper_id: none", formatTransaction(1, "", "", items+taxLines))
	}
}

func TestPOSLogVoidLinkWithoutAReason(t *testing.T) {
	milk, link := formatItem("Sale", "milk", "5.00", ""), formatLink("", 1, "2027-01-04")
	sale := formatTransaction(1, "", "", milk)
	for _, status := range []string{"PostVoided", "Voided"} {
		checkFiles(t, noTotals, "", "shopper_id: none", sale+formatTransaction(2, "", status, link))
		checkFiles(t, "{500 1 0 0 1}", "ReasonCode", "shopper_id: none", sale+formatTransaction(2, "", status, link+milk))
	}
}

func TestPOSLogReturnWithLinksToTwoSalesIsRejected(t *testing.T) {
	body := formatItem("Return", "milk", "1.00", "") + formatLink("Return", 1, "2027-01-02")
	s := newTestStore(t, testCatalog)
	s.checkImport("0 2027-01-04", "several receipts", "shopper_id: none",
		formatTransaction(2, "", "", body+formatLink("Return", 1, "2027-01-03")))
	sale := formatTransaction(1, "", "", formatItem("Sale", "milk", "1.00", ""))
	s.checkImport("200 2027-01-02 2027-01-03 2027-01-04", "stays a gap", "shopper_id: none",
		strings.Replace(sale, "01-04", "01-02", 1)+strings.Replace(sale, "01-04", "01-03", 1))
	checkFiles(t, "{0 0 100 1 0}", "", "shopper_id: none",
		formatTransaction(2, "", "", body+formatLink("Return", 1, "2027-01-02")))
}

func TestPOSLogLinkIsDatedByItsTime(t *testing.T) {
	for reason, body := range map[string]string{"Return": formatItem("Return", "milk", "1.00", ""), "PostVoid": ""} {
		link := strings.ReplaceAll(formatLink(reason, 5, "2027-01-03T15:00:00"), "BusinessDayDate", "BeginDateTime")
		for header, expected := range map[string]string{
			"": "1-20270103-5", "<BusinessDayDate>2027-01-04</BusinessDayDate>": "1-20270103-5",
		} {
			result := must(newTestStore(t, caseCatalog).readFiles("shopper_id: none",
				formatTransaction(6, header, "", body+link)))
			if id := result.entries[0].Parts[0].OriginalID; id != expected {
				t.Errorf("%s with %q: original_id is %q, expected %s", reason, header, id, expected)
			}
		}
	}
}

func TestPOSLogItemWithACountAndAWeight(t *testing.T) {
	const count = `<Quantity UnitOfMeasureCode="EA">6</Quantity>`
	const weight = `<Quantity UnitOfMeasureCode="Kg">0.7</Quantity>`
	for quantities, expected := range map[string][2]string{
		count + weight: {"{1200 6 0 0 1}"}, weight + count: {"{1200 6 0 0 1}"},
		count + "<Quantity>2</Quantity>": {noTotals, "two counts"},
	} {
		checkFiles(t, expected[0], expected[1], "shopper_id: none",
			formatTransaction(1, "", "", formatItem("Sale", "milk", "12.00", quantities)))
	}
}

func TestPOSLogTaxLevelIsNoCategory(t *testing.T) {
	item := formatItem("Sale", "milk", "12.00", `<MerchandiseHierarchy ID="Tax">20.00</MerchandiseHierarchy>`)
	checkDescription(t, "item", "shopper_id: none\ncategories: {20: bread}", formatTransaction(1, "", "", item), "{milk,")
}

func TestPOSLogSuspendFlagIsSkipped(t *testing.T) {
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))
	for _, element := range []string{"<Transaction", "<RetailTransaction"} {
		checkFiles(t, noTotals, "", "shopper_id: none", strings.Replace(content, element, element+` SuspendFlag="true"`, 1))
	}
}

func TestPOSLogIncludedTaxWithOnlyARateIsRejected(t *testing.T) {
	formatSale := func(number int, tax string) string {
		return formatTransaction(number, "", "", formatItem("Sale", "milk", "12.00", `<Tax TaxType="VAT">`+tax+"</Tax>"))
	}
	content := formatSale(1, "<Amount>2.00</Amount>") + formatSale(2, "<Percent>20</Percent>") +
		formatSale(3, "<Percent>0.0</Percent>")
	checkFiles(t, "{2200 2 0 0 2}", "only a Percent", "shopper_id: none\nprices_include_tax: true", content)
	checkFiles(t, "{3600 3 0 0 3}", "", "shopper_id: none\nprices_include_tax: false", content)
}
