package importer

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"

	"github.com/storesum/storesum/internal/importer/receipt"
)

func formatItem(element, category, amount, children string) string {
	return fmt.Sprintf("<LineItem><SequenceNumber>%[2]s</SequenceNumber><%[1]s><MerchandiseHierarchy>%[2]s"+
		"</MerchandiseHierarchy><ExtendedAmount>%[3]s</ExtendedAmount>%[4]s</%[1]s></LineItem>",
		element, category, amount, children)
}

func formatTotal(totalType, amount string) string {
	return fmt.Sprintf(`<Total TotalType="Transaction%sAmount">%s</Total>`, totalType, amount)
}

func formatTransaction(number int, header, status, body string) string {
	return fmt.Sprintf("<Transaction><WorkstationID>1</WorkstationID><SequenceNumber>%d</SequenceNumber>%s"+
		"<EndDateTime>2027-01-04T10:00:00</EndDateTime><RetailTransaction TransactionStatus=%q>%s"+
		"</RetailTransaction></Transaction>", number, header, status, body)
}

func TestPOSLogDialects(t *testing.T) {
	const vat = `<Tax TaxType="VAT"><Amount>1.8999</Amount></Tax>`
	const discount = "<LineItem><Discount><Amount>1.00</Amount></Discount></LineItem>"
	milk, taxedMilk := formatItem("Sale", "milk", "5.00", ""), formatItem("Sale", "milk", "11.90", vat)
	bread, returnedBread := formatItem("Sale", "bread", "2.00", ""), formatItem("Return", "bread", "8.00", "")
	rental := formatItem("Rental", "bread", "7.00", "")
	discountedMilk := formatItem("Sale", "milk", "5.00", "<ExtendedDiscountAmount>1.00</ExtendedDiscountAmount>")
	thirds := strings.Repeat(formatItem("Sale", "milk", "3.3333", ""), 3)
	const rounding = `<LineItem><Rounding RoundingDirection="Down"><Amount>0.02</Amount></Rounding></LineItem>`
	const account = "<LoyaltyAccount><CustomerID>club</CustomerID>" +
		"<LoyaltyProgram><LoyaltyAccountID>A1</LoyaltyAccountID></LoyaltyProgram></LoyaltyAccount>"
	for _, test := range []struct{ name, mappingLine, body, expected string }{
		{"included tax at two rates", "", taxedMilk + bread + formatTotal("Grand", "13.90"),
			"[{milk,1,1000},{bread,1,200}]"},
		{"tax repeated as a line", "", taxedMilk + "<LineItem>" + vat + "</LineItem>" + formatTotal("Grand", "13.80"),
			"[{milk,1,1190}]"},
		{"included tax by the net total", "", taxedMilk + formatTotal("Net", "10.00"), "[{milk,1,1000}]"},
		{"included tax on a return", "", formatItem("Return", "milk", "11.90", vat) + formatTotal("Grand", "11.90"),
			"type:return,time:2027-01-04T10:00:00-05:00,lines:[{milk,1,1000}]"},
		{"included tax by a flag", "",
			formatItem("Sale", "milk", "11.90", vat+"<TaxIncludedInPriceFlag>true</TaxIncludedInPriceFlag>"),
			"[{milk,1,1000}]"},
		{"VAT without totals", "", taxedMilk, "set prices_include_tax"},
		{"included tax by the mapping", "prices_include_tax: true", taxedMilk, "[{milk,1,1000}]"},
		{"cancelled line", "", milk + `<LineItem CancelFlag="true"` + bread[len("<LineItem"):], "[{milk,1,500}]"},
		{"line voided by reference", "",
			milk + bread + "<LineItem><Voids><ItemLink>bread</ItemLink></Voids></LineItem>",
			"[{milk,1,500}]"},
		{"unknown line without totals", "", milk + rental, "<Rental> has an amount"},
		{"unknown line in the net total", "", milk + rental + formatTotal("Net", "12.00"),
			"TransactionNetAmount is 1200"},
		{"discount of the sold item", "", milk + returnedBread + discount + formatTotal("Grand", "-4.00"),
			"{milk,1,400}"},
		{"discount of the returned item", "", milk + returnedBread + discount + formatTotal("Grand", "-2.00"),
			"{bread,1,700}"},
		{"summary of the items' discounts", "", milk + discount + formatTotal("Grand", "5.00"), "[{milk,1,500}]"},
		{"discount offset by an unknown line", "", milk + discount + formatItem("Rental", "bread", "1.00", "") +
			formatTotal("Grand", "5.00"), "the lines sum to 400"},
		{"amount before its discount", "", discountedMilk + formatTotal("Grand", "4.00"), "[{milk,1,400}]"},
		{"amount after its discount", "", discountedMilk + formatTotal("Grand", "5.00"), "[{milk,1,500}]"},
		{"sum rounded once", "", thirds + formatTotal("Grand", "10.00"), "[{milk,1,334},{milk,1,333},{milk,1,333}]"},
		{"each amount rounded", "", thirds + formatTotal("Grand", "9.99"), "[{milk,1,333},{milk,1,333},{milk,1,333}]"},
		{"more decimals without totals", "", thirds, "no total confirms its rounding"},
		{"cash rounding in the total", "", milk + rounding + formatTotal("Grand", "4.98"), "[{milk,1,500}]"},
		{"cash rounding after the total", "", milk + rounding + formatTotal("Grand", "5.00"), "[{milk,1,500}]"},
		{"difference other than the rounding", "", milk + rounding + formatTotal("Grand", "4.97"), "the lines sum to 500"},
		{"empty total without a tender", "", milk + formatTotal("Grand", ""), "may not have ended"},
		{"loyalty account", "", milk + account, "shopper:A1,"},
		{"selected loyalty element", "loyalty_element: customerid", milk + account, "shopper:club,"},
		{"time zone", "time_zone: UTC", milk, "T05:00:00-05:00"},
	} {
		content := "<POSLog>" + formatTransaction(1, "", "", test.body) + "</POSLog>"
		checkDescription(t, test.name, "shopper_id: loyalty\n"+test.mappingLine, content, test.expected)
	}
}

func TestPOSLogStatuses(t *testing.T) {
	milk := formatItem("Sale", "milk", "20.00", "")
	formatLink := func(reason string) string {
		return `<TransactionLink ReasonCode="` + reason + `"><WorkstationID>1</WorkstationID>` +
			"<SequenceNumber>1</SequenceNumber></TransactionLink>"
	}
	const zero, one, skipped = "{0 0 0 0 0}", "{2000 1 0 0 1}", "cancelled or suspended transactions: 1, with 2000"
	for _, test := range []struct{ name, mappingLine, second, totals, text string }{
		{"post-void with the sale's lines", "", formatTransaction(2, "", "PostVoided", milk+formatLink("Voided")), zero, ""},
		{"void with a link", "", formatTransaction(2, "", "Voided", milk+formatLink("Voided")), zero, ""},
		{"link outside the retail part", "", formatTransaction(2, formatLink("PostVoid"), "", ""), zero, ""},
		{"sale repeated as post-voided", "", formatTransaction(1, "", "PostVoided", milk), zero, "Void of"},
		{"sale with a link to itself", "", formatTransaction(1, "", "Voided", milk+formatLink("Voided")), zero, ""},
		{"cancelled void", "", formatTransaction(2, "", "Canceled", milk+formatLink("PostVoid")), one, skipped},
		{"void or new sale", "", formatTransaction(2, "", "", milk+formatLink("Voided")), one, "can be the void"},
		{"voided before its end", "", formatTransaction(2, "", "Voided", milk), one, skipped},
		{"cancel type", "", formatTransaction(2, "<TransactionType>Cancel</TransactionType>", "", milk), one, skipped},
		{"training element", "", formatTransaction(2, "<TrainingModeFlag>true</TrainingModeFlag>", "", milk), one,
			"training transactions: 1, with 2000"},
		{"unknown status", "", formatTransaction(2, "", "Quote", milk), one, `"Quote" is unknown`},
		{"status mapped to ignore", "types: {quote: ignore}", formatTransaction(2, "", "Quote", milk), one, skipped},
		{"status mapped to sale", "types: {ok: sale}", formatTransaction(2, "", "OK", milk), "{4000 2 0 0 2}", ""},
		{"other currency", "currency: usd", formatTransaction(2, "<CurrencyCode>MXN</CurrencyCode>", "", milk), one,
			"rejected records: 2000"},
	} {
		// The files have no <POSLog> around their transactions.
		result := must(readContent(t, "shopper_id: none\n"+test.mappingLine, formatTransaction(1, "", "", milk), test.second))
		store := startGateway(t, testCatalog)
		checkReport(t, test.name, sendImport(t, store, result), test.totals, test.text)
		if actual := formatTotals(must(store.GetTotals(t.Context())).Recorded); actual != test.totals {
			t.Errorf("%s: the gateway has %s, expected %s", test.name, actual, test.totals)
		}
	}
}

func TestTransactionBoundaries(t *testing.T) {
	const mapping = "shopper_id: loyalty"
	sample := strings.ReplaceAll(readSample("till.xml"), "Fruit", "Crème fraîche")
	expected := describeImport(t, mapping, sample)
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sample) }
	for name, content := range map[string]string{
		"prefix":  replace("<Transaction>", "<acs:Transaction\n>", "</Transaction>", "</acs:Transaction >"),
		"comment": replace("<Transaction>", "<!-- <Transaction> --><Transaction><!-- </Transaction> -->"),
		"CDATA":   replace("<Transaction>", "<Transaction><Note><![CDATA[> </Transaction>]]></Note>"),
		"nested":  replace("<Transaction>", "<Transaction><Source><Transaction></Transaction><Transaction/></Source>"),
		"batches": replace("<Transaction>", "<Header/><Batch><Transaction/><Transaction>", "</Transaction>",
			"</Transaction></Batch>"),
		"Latin-1": must(charmap.ISO8859_1.NewEncoder().String(replace("UTF-8", "ISO-8859-1", "<Transaction>",
			"<Header/><Transaction>"))),
		"joined": sample + sample,
	} {
		if actual := describeImport(t, mapping, content); actual != expected || !strings.Contains(actual, "{creme,") {
			t.Errorf("%s: got\n%s\nexpected\n%s", name, actual, expected)
		}
	}
	checkDescription(t, "syntax error", mapping, replace("</Tender>", ""), "line 8: XML syntax error on line 19")
	checkDescription(t, "wrapper", mapping,
		replace("<Transaction>", "<Day><Transaction>", "</Transaction>",
			"</Transaction></Day>"), "<Day> contains transactions")
	checkDescription(t, "oversized", mapping, "<POSLog><Transaction>"+strings.Repeat("<a/>", receipt.MaxRecordBytes),
		"exceeds the limit")
}
