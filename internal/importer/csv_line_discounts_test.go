package importer

import "testing"

func TestLineDiscountWithTheOtherSignIsASurcharge(t *testing.T) {
	const positive, negative = "A:milk,1,10.00,,1.00|", "B:milk,1,10.00,,-5.00|"
	const negatedReturn, unsignedReturn = "C:milk,-1,-10.00,return,-1.00|", "C:milk,-1,-10.00,return,1.00|"
	for _, test := range []struct{ key, rows, totals, message string }{
		{"", positive, "{900 1 0 0 1}", ""},
		{"", negative, "{500 1 0 0 1}", ""},
		{"", positive + negative + "C:milk,1,2.00,,0.00|", "{200 1 0 0 1}", "set line_discount_sign"},
		{"discount_sign: positive", positive + negative, "{2400 2 0 0 2}", ""},
		{"discount_sign: positive", negative, noTotals, "set line_discount_sign"},
		{"line_discount_sign: positive", negative, "{1500 1 0 0 1}", ""},
		{"line_discount_sign: negative\ndiscount_sign: positive", positive + negative, "{1600 2 0 0 2}", ""},
		{"", unsignedReturn, "{0 0 900 1 0}", ""},
		{"", positive + negatedReturn, "{900 1 900 1 1}", ""},
		{"", positive + unsignedReturn, "{900 1 900 1 1}", ""},
		{"line_discount_sign: positive", negative + negatedReturn, "{1500 1 900 1 1}", ""},
		{"line_discount_sign: positive", negative + unsignedReturn, "{1500 1 0 0 1}", "map columns.amount"},
	} {
		t.Run(test.key+" "+test.rows, func(t *testing.T) {
			checkFiles(t, test.totals, test.message, readSample("cases/till.yaml")+"  discount: Extra\n"+test.key,
				flagHeader+expandRows(test.rows))
		})
	}
}
