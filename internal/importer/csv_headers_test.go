package importer

import (
	"strings"
	"testing"
)

func TestJoinedExportWithARenamedColumnIsRefused(t *testing.T) {
	const intact = toastHeader + "Main Street,1,10,1/4/27 9:00 AM,milk,1,3.00,false,false\n"
	renamed := strings.Replace(toastHeader, "Qty,Net Price", "Net Amount,Qty", 1) +
		"Main Street,2,20,1/4/27 9:05 AM,milk,50.00,1,false,false\n"
	mapping := readReadyMapping("toast")
	checkFiles(t, "refused", `line 3 is a header without the columns ["Net Price"]`, mapping, intact+renamed)
	checkFiles(t, "refused", `line 1 is a header without the columns ["Net Price"]`, mapping, renamed+intact)
	checkFiles(t, "{5300 2 0 0 2}", "", mapping, intact+strings.Replace(renamed, "Net Amount", "Net Price", 1))
}

func TestTitleWithColumnNamesIsNoHeader(t *testing.T) {
	content, mapping := expandRows("H|A:milk,1,3.00,sale|"), readSample("cases/till.yaml")
	for _, title := range []string{
		strings.Replace(tillHeader, "Qty", "Quantity", 1),
		"Sorted by,Lane,Receipt,Time,Category,Type\nPrinted,at,2027-01-05 08:00\n",
	} {
		checkFiles(t, "{300 1 0 0 1}", "", mapping, title+content)
	}
}

func TestJoinedExportWithSpacesAfterAnotherDelimiterIsRefused(t *testing.T) {
	content, mapping := expandRows("H|LA:milk,1,3.00,sale|"), readSample("cases/till.yaml")
	checkFiles(t, "refused", "is a whole row", mapping, content+strings.ReplaceAll(content, ",", "; "))
	checkFiles(t, "{300 1 0 0 1}", "", mapping, content+"Printed at 10:00; lanes 1; 2; 3\n")
}
