package importer

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/importer/mapping"
)

// caseCatalog has store S0001, which opened on 2026-01-01 in America/Chicago and starts its days at 04:00.
var caseCatalog = must(chainfile.Compile(must(chainfile.ReadFile("testdata/cases/chain.yaml")), nil)).ForStore(0)

// caseInput names a mapping and files in testdata/cases, separated by spaces. mappingEdit is a line to append to the
// mapping, or OLD=>NEW.
type caseInput struct{ names, mappingEdit string }

func readCase(t *testing.T, input caseInput) (*Import, error) {
	names := strings.Fields(input.names)
	mappingText := readSample("cases/"+names[0]) + input.mappingEdit
	if old, replacement, isReplacement := strings.Cut(input.mappingEdit, "=>"); isReplacement {
		mappingText = strings.Replace(readSample("cases/"+names[0]), old, replacement, 1)
	}
	for index, name := range names {
		names[index] = filepath.Join("testdata/cases", name)
	}
	mapping := must(mapping.Parse(strings.NewReader(mappingText)))
	catalog := *caseCatalog
	catalog.CurrencyDecimals = mapping.CurrencyDecimals
	return Read(t.Context(), names[1:], Options{Catalog: &catalog, Mapping: mapping})
}

// formatTotals writes sales_cents, units, refund_cents, refund_units and footfall.
func formatTotals(totals client.Totals) string { return fmt.Sprint(totals) }

// runDryRun returns the totals of a dry run, and its error or its rejections and warnings.
func runDryRun(t *testing.T, result *Import, err error) (totals, messages string) {
	if err != nil {
		return "refused", err.Error()
	}
	report := must(result.DryRun(t.Context(), func(int) {}))
	return formatTotals(report.Totals), joinMessages(report)
}

func joinMessages(report *Report) string {
	messages := report.Warnings
	for _, rejection := range report.Rejected {
		messages = append(messages, rejection.Message)
	}
	for _, mismatch := range report.Mismatches {
		messages = append(messages, mismatch.String())
	}
	return strings.Join(messages, "\n")
}

// checkOutcome requires messages to contain expectedMessage, or to be empty if that is.
func checkOutcome(t *testing.T, name any, totals, messages, expectedTotals, expectedMessage string) {
	t.Helper()
	if totals != expectedTotals || !strings.Contains(messages, expectedMessage) || expectedMessage == "" &&
		messages != "" {
		t.Errorf("%v: got %s and %q, expected %s and %q", name, totals, messages, expectedTotals, expectedMessage)
	}
}

func TestDryRunCases(t *testing.T) {
	const zero = "{0 0 0 0 0}"
	for _, test := range []struct{ names, mappingEdit, totals, message string }{
		{"till.yaml exchange_discount.csv", "", "{3000 1 6500 1 1}", ""},
		{"till.yaml exchange_discount.csv", "discount_sign: positive", "{1500 1 8000 1 1}", ""},
		{"till.yaml return_with_coupon.csv", "", "{0 0 299 1 0}", ""},
		{"till.yaml concatenated.csv", "", "{800 3 0 0 2}", "give each export as its own file"},
		{"numbered.yaml rounded_line_ids.csv", "", zero, "a spreadsheet has rounded"},
		{"numbered.yaml reused_receipt.csv", "", "{200 1 0 0 1}", "receipt_scope"},
		{"till.yaml reused_receipt.csv", "", "{200 1 0 0 1}", "receipt_scope"},
		{"numbered.yaml reused_receipt.csv", "receipt_scope: time", "{800 3 0 0 3}", ""},
		{"till.yaml one_sale.csv one_sale_float_ids.csv", "", "{300 1 0 0 1}", ""},
		{"till.yaml empty_lane.csv", "", zero, "line 3 may belong to this receipt"},
		{"till.yaml truncated.csv", "", "refused", "line 3 has 7 fields and the header 8"},
		{"zero_decimals.yaml thousands_point.csv", "", "{990 1 0 0 1}", "set decimal_separator"},
		{"zero_decimals.yaml thousands_point.csv", `decimal_separator: ","`, "{12990 2 0 0 2}", ""},
		{"cents.yaml weight_comma.csv", "", zero, "set quantity_separator"},
		{"cents.yaml weight_comma.csv", `decimal_separator: ","`, "{499 1 0 0 1}", ""},
		{"till.yaml year_first.csv", "", "refused", "set date_order"},
		{"till.yaml clock_reset.csv", "", zero, "before 2026-01-01, when the store opened"},
		{"till.yaml utc_times.csv", "", "refused", "set time_zone"},
		{"poslog.yaml tax_included.xml", "", "{1000 1 0 0 1}", ""},
		{"poslog.yaml unread_line.xml", "", "{1200 2 0 0 1}", ""},
		{"poslog.yaml two_business_units.xml", "", "{500 1 0 0 1}", ""},
		{"poslog.yaml negative_quantity.xml", "", "{0 0 500 1 0}", ""},
		{"untyped.yaml negative_receipt.csv", "", "{700 2 0 0 1}", "set returns: negative_receipt"},
		{"untyped.yaml negative_receipt.csv", "returns: negative_receipt", "{700 2 700 2 1}", ""},
		{"untyped.yaml negative_receipt.csv", "returns: negative_quantity", "{700 2 700 2 1}", ""},
		{"untyped.yaml negative_quantity.csv", "", "{700 2 0 0 1}", "set returns: negative_quantity"},
		{"untyped.yaml negative_quantity.csv", "returns: negative_quantity", "{700 2 700 2 1}", ""},
		{"order_status.yaml order_status.csv", "", zero, "set first_row_columns: [Type]"},
		{"order_status.yaml order_status.csv", "first_row_columns: [Type]", zero, ""},
		{"order_status.yaml order_status.csv", `paid:=>"":`, "{200 1 0 0 1}", ""},
		{"unit_price.yaml unit_price.csv", "amount:=>unit_price:", "{1530 6 0 0 1}", ""},
		{"till.yaml comment_line.jsonl", "", "refused", "line 1 is a comment"},
	} {
		result, err := readCase(t, caseInput{test.names, test.mappingEdit})
		totals, messages := runDryRun(t, result, err)
		checkOutcome(t, test.names+" "+test.mappingEdit, totals, messages, test.totals, test.message)
	}
}

func TestDateKeysGiveTheBusinessDayAndHour(t *testing.T) {
	for input, expected := range map[caseInput]string{
		{"till.yaml year_first.csv", "date_order: ymd"}:                     "2027-01-04 15",
		{"business_date.yaml business_date.csv", " date:=> business_date:"}: "2027-01-04 1",
		{"till.yaml utc_times.csv", "time_zone: UTC"}:                       "2027-01-03 3",
	} {
		day, slot := caseCatalog.Stores[0].Calendar.GetSlot(must(readCase(t, input)).entries[0].Time)
		if actual := fmt.Sprint(day, slot.HourOfDay()); actual != expected {
			t.Errorf("%v: got %s, expected %s", input, actual, expected)
		}
	}
}

func TestLinkToAnotherStoreIsDropped(t *testing.T) {
	result := must(readCase(t, caseInput{names: "poslog.yaml other_store_link.xml"}))
	if refund := result.entries[1].Parts[0]; refund.OriginalID != "" || refund.AmountCents != 5000 {
		t.Errorf("the return is %s, expected 5000 cents and no original_id", refund.Encoded)
	}
}
