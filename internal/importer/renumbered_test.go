package importer

import (
	"fmt"
	"strings"
	"testing"
)

// formatNumberedExport returns 5 sales of one lane, which sum to 15.00. The first is at a whole minute.
func formatNumberedExport(firstNumber int) string {
	rows := []string{tillHeader}
	for index := range 5 {
		rows = append(rows, fmt.Sprintf("1,%d,2027-01-04 10:1%[2]d:0%[2]d,,milk,1,%d.00,sale\n",
			firstNumber+index, index, index+1))
	}
	return strings.Join(rows, "")
}

func TestRenumberedReceiptAtAWholeMinuteCountsOnce(t *testing.T) {
	mapping, first, second := readSample("cases/till.yaml"), formatNumberedExport(1), formatNumberedExport(101)
	s := newTestStore(t, testCatalog)
	s.checkImport("0 2027-01-04", "under another id", mapping, first, second)
	s.checkCorrection("1500", mapping, first)
	s.checkImport("1500 2027-01-04", "already recorded", mapping, second)
	s.checkCorrection("1500", mapping, first)
}
