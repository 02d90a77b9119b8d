package importer

import (
	"strings"
	"testing"
)

func TestQuantitiesAndAmountsProveTheirOwnSeparators(t *testing.T) {
	for _, test := range []struct{ key, rows, totals, message string }{
		{"", "A:milk;1.000;10,00;|", noTotals, "set quantity_separator"},
		{`decimal_separator: ","`, "A:milk;1.000;10,00;|", noTotals, "set quantity_separator"},
		{"", "A:milk;1,000;10.00;|", noTotals, "set quantity_separator"},
		{`quantity_separator: "."`, "A:milk;2.000;10,00;|", "{1000 2 0 0 1}", ""},
		{`quantity_separator: ","`, "A:milk;2.000;10,00;|", "{1000 2000 0 0 1}", ""},
		{"", "A:milk;2,000;10,00;|", "{1000 2 0 0 1}", ""},
		{"", "A:milk;2.000;10,00;|B:milk;0.500;1,00;|", "{1100 3 0 0 2}", ""},
		{"", "A:milk;2.000;10,00;|B:milk;0,500;1,00;|", "{1100 2001 0 0 2}", ""},
		{"", "A:milk;1;1.250;|B:milk;0.500;3;|", "{300 1 0 0 1}", "set decimal_separator"},
	} {
		t.Run(test.key+" "+test.rows, func(t *testing.T) {
			content := strings.NewReplacer("H|", strings.ReplaceAll(tillHeader, ",", ";"), "|", "\n",
				"A:", "1;1;2027-01-04 10:00;;", "B:", "1;2;2027-01-04 11:00;;").Replace("H|" + test.rows)
			checkFiles(t, test.totals, test.message, readSample("cases/till.yaml")+test.key, content)
		})
	}
}

func TestNumberWithAnExponentIsReadUnlessItCanBeRounded(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	checkFiles(t, "{1584 13 0 0 1}", "", mapping, expandRows("H|A:milk,1.0E+00,3.49E+00,|A:bread,1.2e1,1.235e+001,|"))
	checkFiles(t, "{349 2 0 0 1}", "", mapping, expandRows("H|A:milk,1,3.49E+00,|A:bread,1,0E+00,|"))
	checkFiles(t, noTotals, "plain numbers", mapping, expandRows("H|A:milk,1,1.23E+03,|B:milk,1.2E+02,1.00,|"))
}

func TestUnitsAndFlagsInOtherSpellings(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  weighed: Extra\n"
	content := flagHeader + expandRows("A:milk,2,1.00,,pcs|A:milk,3,1.00,,Stk.|A:milk,2,1.00,,L|B:bread,4,1.00,,Bund|")
	checkFiles(t, "{300 6 0 0 1}", "the mapping's flags", mapping, content)
	checkFiles(t, "{400 10 0 0 2}", "", mapping+"flags: {bund: false}", content)
}

func TestDottedTimeBesideADateColumn(t *testing.T) {
	content := flagHeader + "1,1,09.00.01,,milk,1,3.00,,2027-01-04\nTotal,,,,,1,3.00,,\n"
	checkDescription(t, "time", readSample("cases/till.yaml")+"  date: Extra", content,
		"time:2027-01-04T09:00:01-05:00,lines:[{milk,1,300}]}")
}
