package importer

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

// addFlag gives each parent element in content a flag, as an attribute and as a child element.
func addFlag(content, parent, name, value string) []string {
	startTag := regexp.MustCompile("(<" + parent + `\b[^>]*)>`)
	return []string{
		startTag.ReplaceAllString(content, fmt.Sprintf("$1 %s=%q>", name, value)),
		startTag.ReplaceAllString(content, fmt.Sprintf("$1><%s>%s</%[1]s>", name, value)),
	}
}

func TestPOSLogFlagsAcceptYesAndNo(t *testing.T) {
	sale := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))
	for _, parent := range []string{"Transaction", "RetailTransaction", "LineItem"} {
		for _, name := range []string{"CancelFlag", "DeleteFlag", "SuspendFlag", "VoidFlag"} {
			for value, expectedTotals := range map[string]string{
				"N": "{500 1 0 0 1}", "": "{500 1 0 0 1}", "Y": noTotals, " yes ": noTotals,
			} {
				for _, content := range addFlag(sale, parent, name, value) {
					checkFiles(t, expectedTotals, "", "shopper_id: none", content)
				}
			}
		}
	}
}

func TestUnknownPOSLogFlagValueRejectsOnlyItsTransaction(t *testing.T) {
	first := formatTransaction(1, "", "", formatItem("Sale", "milk", "3.00", ""))
	second := formatTransaction(2, "", "", formatItem("Sale", "milk", "5.00", ""))
	for _, parent := range []string{"Transaction", "RetailTransaction", "LineItem"} {
		for name := range strings.FieldsSeq("CancelFlag DeleteFlag SuspendFlag VoidFlag TrainingModeFlag OverringFlag") {
			for _, content := range addFlag(second, parent, name, "2") {
				checkFiles(t, "{300 1 0 0 1}", name+` has "2"`, "shopper_id: none", first+content)
			}
		}
	}
	s := newTestStore(t, testCatalog)
	s.checkImport("300 2027-01-04", "VoidFlag", "shopper_id: none",
		first+addFlag(second, "Transaction", "VoidFlag", "2")[0])
	s.checkImport("800", "", "shopper_id: none", first+addFlag(second, "Transaction", "VoidFlag", "N")[0])
}

func TestPOSLogTaxAndWeightFlagsAcceptYesAndNo(t *testing.T) {
	const tax = "<Tax><Amount>2.00</Amount>"
	for _, test := range []struct{ name, lineFormat, totalsIfSet, totalsIfUnset string }{
		{"TaxIncludedInPriceFlag", formatItem("Sale", "milk", "12.00",
			tax+"</Tax><TaxIncludedInPriceFlag>%s</TaxIncludedInPriceFlag>"), "{1000 1 0 0 1}", "{1200 1 0 0 1}"},
		{"TaxIncludedInTaxableAmountFlag", formatItem("Sale", "milk", "12.00",
			tax+"<TaxableAmount TaxIncludedInTaxableAmountFlag=%q/></Tax>"), "{1000 1 0 0 1}", "{1200 1 0 0 1}"},
		{"weightItem", strings.Replace(formatItem("Sale", "milk", "12.00", "<Quantity>2</Quantity>"),
			"<LineItem", "<LineItem weightItem=%q", 1), "{1200 1 0 0 1}", "{1200 2 0 0 1}"},
	} {
		content := formatTransaction(1, "", "", test.lineFormat)
		checkFiles(t, test.totalsIfSet, "", "shopper_id: none", fmt.Sprintf(content, "Y"))
		checkFiles(t, test.totalsIfUnset, "", "shopper_id: none", fmt.Sprintf(content, "N"))
		checkFiles(t, noTotals, test.name+` has "2"`, "shopper_id: none", fmt.Sprintf(content, "2"))
	}
}
