package importer

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestTotalsOfAMissingImportedReturnFlagItsSalesDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `isExact\(2027-01-01\) is true`) {
		return
	}
	s := newTestStore(t, testCatalog)
	s.withTotals("2027-01-01,700,0,1").checkImport("700", "", linkMapping, linkedSale)
	must(s.withTotals("2027-01-04,200,700,1").importFiles(linkMapping, laterSale))
	s.checkExactness("2027-01-04", false)
	s.checkExactness("2027-01-01", false)
}

func TestManyRefusedReturnsFlagTheirSalesDayInAnyOrderOfImports(t *testing.T) {
	if knownbug.ExpectFailure(t, `isExact\(2027-01-01\) is true`) {
		return
	}
	const count = maxReportCount + 1
	sales, returns := linkedSale, linkHeader
	for number := 2; number <= count; number++ {
		sales += fmt.Sprintf("1,%d,2027-01-01 10:00:07,,milk,1,7.00,sale,,,\n", number)
		returns += fmt.Sprintf("2,%d,2027-01-04 11:00:07,,milk,1,7.00,return,%[1]d,1,2027-01-01\n", number)
	}
	const firstReturn = linkHeader + "2,1,2027-01-03 11:00:07,,milk,1,7.00,return,1,1,2027-01-01\n"
	s := newTestStore(t, testCatalog)
	must(s.withTotals("2027-01-01,1,0,1\n2027-01-03,0,1,0\n2027-01-04,0,1,0").
		importFiles(linkMapping, sales, firstReturn, returns))
	must(s.withTotals(fmt.Sprintf("2027-01-01,%d,0,%d", 700*count, count)).importFiles(linkMapping, sales))
	must(s.withTotals(fmt.Sprintf("2027-01-04,0,%d,0", 700*(count-1))).importFiles(linkMapping, returns))
	s.checkExactness("2027-01-03", false)
	s.checkExactness("2027-01-01", false)
}

func TestAmountsEndTheReportsOfManyRefusedVoids(t *testing.T) {
	if knownbug.ExpectFailure(t, `isExact\(2027-01-01\) is false`) {
		return
	}
	const count = maxReportCount + 1
	rows := linkHeader
	for number := 1; number <= count; number++ {
		rows += fmt.Sprintf("1,%d,2027-01-01 10:00:07,,milk,1,7.00,sale,,,\n", number)
		rows += fmt.Sprintf("2,%d,2027-01-04 11:00:07,,milk,1,7.00,void,%[1]d,1,2027-01-01\n", number)
	}
	s := newTestStore(t, testCatalog).
		withTotals(fmt.Sprintf("2027-01-01,%d,0,%d\n2027-01-04,100,%d,1", 700*count+100, count+1, 700*count))
	must(s.importFiles(linkMapping, rows))
	s.checkExactness("2027-01-04", false)
	must(s.importFiles(linkMapping, rows+"3,1,2027-01-01 12:00:07,,milk,1,1.00,sale,,,\n"+
		"3,1,2027-01-04 12:00:07,,milk,1,1.00,sale,,,\n"))
	s.checkExactness("2027-01-01", true)
}
