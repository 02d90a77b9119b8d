package importer

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/dayreport"
)

const cleanTotals = "date,sales_cents,refund_cents,footfall\n2026-12-20,123450,600,1200\n2026-12-21,900,0,3\n"

func readTotalsContent(t *testing.T, content string) (map[cell.Day]dayreport.Totals, error) {
	s := &testStore{T: t, catalog: caseCatalog, directory: t.TempDir(), totalsFile: content}
	result, err := s.readFiles("shopper_id: none")
	if err != nil {
		return nil, err
	}
	return result.statedTotals, nil
}

func TestSpellingsOfATotalsFile(t *testing.T) {
	const expected = "map[2026-12-20:map[footfall:1200 refund_cents:600 sales_cents:123450] " +
		"2026-12-21:map[footfall:3 refund_cents:0 sales_cents:900]]"
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanTotals) }
	for name, content := range map[string]string{
		"clean":           cleanTotals,
		"Windows":         "\ufeff" + replace("\n", "\r\n", ",", ";", "date", "Date", "sales_cents", "Sales Cents"),
		"UTF-16":          must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replace(",", "\t"))),
		"title and total": "Z reports, December\n\n" + cleanTotals + ",,,\n2026-12-22,,,\nTotal,124350,600,1203\nEnd",
		"day first":       replace("2026-12-20", "20.12.2026", "2026-12-21", "21 Dec 2026"),
		"with midnight":   replace("2026-12-20", "12/20/2026 0:00", "2026-12-21", "12/21/2026 0:00"),
		"grouped":         replace("123450", `"123,450"`, "1200", "1.200", "600", "(600)", ",0,", ",-,", "900", "900.0"),
		"major units":     "Footfall;Date;Sales;Refunds\n1200;2026-12-20;$1.234,50;-6,00\n3;2026-12-21;9;\n",
		"exponent":        replace("123450", "1.23450E+05"),
		"several stores":  "store," + replace("\n2026", "\nS0001,2026") + "S0002,2026-12-20,5,0,1\n",
	} {
		if totals, err := readTotalsContent(t, content); fmt.Sprint(totals) != expected {
			t.Errorf("%s: got %v and %v, expected %s", name, totals, err, expected)
		}
	}
}

func TestInvalidTotalsFileNamesItsCause(t *testing.T) {
	for content, expected := range map[string]string{
		"day,total\n2026-12-20,5\n":                      "has the columns date, sales_cents",
		totalsHeader:                                     "no row has a date",
		"PK\x03\x04":                                     "save it as CSV",
		cleanTotals + "2026-12-20,1,0,1\n":               "line 4: 2026-12-20 has a second row",
		cleanTotals + ",124350,600,1203\n":               "line 4",
		totalsHeader + "01/02/2026,1,0,1\n":              "is ambiguous",
		totalsHeader + "2026-12-20,12.50,0,1\n":          "the headers sales and refunds",
		totalsHeader + "2026-12-20,,0,1\n":               `column "sales_cents"`,
		totalsHeader + "2026-12-20,1,#N/A,1\n":           `column "refund_cents"`,
		cleanTotals + "2026-12-22,1,250,0,1\n":           "quote a value",
		totalsHeader + "1999-12-20,1,0,1\n":              "before the store opened",
		"store," + totalsHeader + "7,2026-12-20,1,0,1\n": "no row belongs to store S0001",
	} {
		_, err := readTotalsContent(t, content)
		checkOutcome(t, content, "", fmt.Sprint(err), "", expected)
	}
}

// Whatever is accepted must be read alike from its clean form.
func FuzzReadTotals(f *testing.F) {
	f.Add(cleanTotals)
	f.Add("Title\nStore;Date;Sales;Refunds;Footfall;Transaction Count\n" +
		"S0001;20.12.26;$1.234,50;(6,00);1.200;7\nSumme;;1\n")
	f.Fuzz(func(t *testing.T, content string) {
		totals, err := readTotalsContent(t, content)
		if err != nil || content == "" {
			return
		}
		clean := totalsHeader
		for day, row := range totals {
			clean += day.String()
			for _, key := range strings.Split(strings.TrimSpace(totalsHeader), ",")[1:] {
				clean += ","
				if value, isStated := row[key]; isStated {
					clean += fmt.Sprint(value)
				}
			}
			clean += "\n"
		}
		reread, err := readTotalsContent(t, clean)
		if !reflect.DeepEqual(reread, totals) && !strings.Contains(fmt.Sprint(err), "digits") {
			t.Errorf("%q gives %v, and its clean form %v and %v", content, totals, reread, err)
		}
	})
}
