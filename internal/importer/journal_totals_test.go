package importer

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/importer/mapping"
)

func FuzzReadJournalTotals(f *testing.F) {
	f.Add("date,till,sales,refunds,footfall\n2027-01-04,1,\"4,210.50\",12.00,143\n2027-01-04,Total,1,1,1\n,2,x\n")
	f.Add("\ufeffZ\r\nLane;Date;Sales_Cents;Refund_Cents;Footfall;Store\r\n01;14.01.2027;300;;3;S1")
	settings := must(mapping.NewSettings(testCatalog, nil))
	f.Fuzz(func(t *testing.T, content string) {
		rows, _ := ReadJournalTotals(t.Context(), strings.NewReader(content), settings, "totals")
		for _, row := range rows {
			if (row.Totals == nil) == (row.Err == nil) || row.Line < 2 {
				t.Errorf("%q has the row %+v, expected either totals or an error, below a header", content, row)
			}
		}
	})
}
