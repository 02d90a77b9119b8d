package importer

import (
	"strings"
	"testing"
)

// formatSquareExport returns 4 sales in the hour, which sum to 46.00.
func formatSquareExport(hour string) string {
	return squareHeader + repeatRow("2027-01-04,"+hour+":%[1]d:07,milk,Milk,1,%[1]d.00,k%[1]d,Main Street,,Payment", 10, 4)
}

func TestFilesOfOneImportThatRepeatReceiptsUnderOtherIDsAreRejected(t *testing.T) {
	exact := toastHeader +
		repeatRow("Main Street,3000000123456%[1]d123,%[1]d,1/4/27 9:%[1]d AM,milk,1,%[1]d.00,false,false", 10, 4)
	for name, contents := range map[string][2]string{
		"square": {formatSquareExport("10"), formatSquareExport("11")},
		"toast":  {exact, strings.ReplaceAll(exact, "123,", "000,")},
	} {
		t.Run(name, func(t *testing.T) {
			mapping := readReadyMapping(name)
			for index := range contents {
				s := newTestStore(t, testCatalog)
				s.checkImport("0 2027-01-04", "under another id", mapping, contents[index], contents[1-index])
				s.checkCorrection("4600", mapping, contents[index])
				s.checkImport("4600 2027-01-04", "under another id", mapping, contents[:]...)
				s.checkCorrection("4600", mapping, contents[index])
			}
			s := newTestStore(t, testCatalog)
			must(must(s.readFiles(mapping, contents[:]...)).Send(t.Context(), s.gateway,
				SendOptions{SkipsIDCheck: true, OnProgress: func(int) {}}))
			s.checkImport("9200", "", mapping, contents[:]...)
		})
	}
}

func TestFilesWithOtherLanesDaysOrFewEqualAmountsAreNoCopies(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "receipt_scope: time"
	content := tillHeader + repeatRow("1,%[1]d,2027-01-04 10:%[1]d:07,,milk,1,%[1]d.00,sale", 10, 4)
	onePrice := tillHeader + repeatRow("1,%[1]d,2027-01-04 10:%[1]d:07,,milk,1,11.50,sale", 10, 4)
	for _, contents := range [][]string{
		{content, strings.ReplaceAll(content, "\n1,", "\n2,")},
		{content, strings.ReplaceAll(content, "01-04", "01-03")},
		{onePrice, strings.ReplaceAll(onePrice, " 10:", " 16:")},
	} {
		newTestStore(t, testCatalog).checkImport("9200", "", mapping, contents...)
	}
}
