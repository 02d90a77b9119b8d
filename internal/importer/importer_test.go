package importer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testCatalog has store S0001 in America/New_York, the simulated categories and "Crème fraîche".
var testCatalog = func() *chain.Catalog {
	file := simulate.NewChain(simulate.Options{}).BuildFile()
	file.Categories = append(file.Categories,
		chainfile.FileCategory{ID: "creme", Name: "Crème fraîche", Department: "dairy"})
	file.Currency = "USD"
	file.Aggregators = []chainfile.FileAggregator{
		{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"},
	}
	return must(chainfile.Compile(file, nil)).ForStore(0)
}()

func readSample(name string) string {
	return string(must(os.ReadFile(filepath.Join("testdata", name))))
}

func readContent(t testing.TB, mappingText string, contents ...string) (*Import, error) {
	mapping, err := mapping.Parse(strings.NewReader(mappingText))
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, content := range contents {
		path := filepath.Join(t.TempDir(), "export")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, path)
	}
	return Read(t.Context(), paths, Options{Catalog: testCatalog, Mapping: mapping})
}

// describeImport returns one line for each transaction and rejection, or the error.
func describeImport(t testing.TB, mappingText, content string) string {
	result, err := readContent(t, mappingText, content)
	if err != nil {
		return "error: " + err.Error()
	}
	var description strings.Builder
	compactor := strings.NewReplacer(`"category":`, "", `"units":`, "", `"amount_cents":`, "", `"`, "")
	for _, e := range result.entries {
		for _, p := range e.Parts {
			fmt.Fprintln(&description, compactor.Replace(string(p.Encoded)))
		}
	}
	for _, rejection := range result.rejections {
		fmt.Fprintln(&description, "rejected", rejection.Lines, rejection.Message)
	}
	return description.String()
}

func checkDescription(t *testing.T, name, mappingText, content, expected string) {
	t.Helper()
	if actual := describeImport(t, mappingText, content); !strings.Contains(actual, expected) {
		t.Errorf("%s: got\n%.500s\nexpected it to contain %s", name, actual, expected)
	}
}

const expectedCSV = "{id:1-20250113-101,type:sale,time:2025-01-13T09:15:00-05:00,shopper:L1," +
	"lines:[{milk,2,698},{apples,1,126},{milk,0,-50},{milk,-1,-349}]}\n" +
	"{id:2-20250113-101,type:sale,time:2025-01-13T09:16:00-05:00," +
	"lines:[{creme,1,123450}]}\n" +
	"{id:1-20250114-101,type:sale,time:2025-01-14T18:05:00-05:00,shopper:L2," +
	"lines:[{bread,1,134},{milk,1,66}]}\n" +
	"{id:2-20250115-102,type:sale,time:2025-01-15T10:00:00-05:00,shopper:L1," +
	"lines:[{bread,1,250}]}\n" +
	"{id:2-20250115-102/2,type:return,original_id:1-20250113-101,time:2025-01-15T10:00:00-05:00,shopper:L1," +
	"lines:[{milk,1,299}]}\n"

func TestCSVSpellingsGiveTheSameTransactions(t *testing.T) {
	sample, mapping := readSample("till.csv"), readSample("till.yaml")
	header, _, _ := strings.Cut(sample, "\n")
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sample) }
	for name, content := range map[string]string{
		"clean":     sample,
		"Windows":   "\ufeff" + replace("\n", "\r\n"),
		"Macintosh": replace("\n", "\r", "è", "e\u0300"),
		"UTF-16 with tabs": must(unicode.UTF16(unicode.LittleEndian,
			unicode.UseBOM).NewEncoder().String(replace(",", "\t"))),
		"title and empty rows": "Sales \"export\n\n" + strings.Replace(sample, "\n2,102",
			"\n,,,\n"+header+"\n2,102", 1) + "Total,,,,,,,1240.56\n",
		"decimal comma": replace(",", ";", "1234.50", "1.234,50 $", ".", ","),
		"accounting": replace("1234.50", `"$1,234.50"`, "-3.49", "(3.49)", "-0.50", "-$0.50", "-1.00",
			"1.00-"),
		"letter case": replace(header, strings.ToUpper(strings.ReplaceAll(header, " ", "_")), "Milk", " MILK ",
			"Sale", "SALE", "yes", "TRUE"),
		"month first": replace("2025-01-13", "1/13/2025", "2025-01-14 18:05:00", "1/14/25 6:05 PM",
			"2025-01-15", "Jan 15 2025"),
		"day first": replace("2025-01-13", "13.01.2025", "2025-01-14", "14-Jan-2025", "2025-01-15",
			"15/01/25"),
		"UTC":             replace("2025-01-14 18:05:00", "2025-01-14T23:05:00Z"),
		"leading zeros":   replace("\n1,101", "\n01,000101"),
		"positive return": replace("-1,-2.99", "1,2.99"),
	} {
		if actual := describeImport(t, mapping, content); actual != expectedCSV {
			t.Errorf("%s: got\n%s", name, actual)
		}
	}
	latin := must(charmap.Windows1252.NewEncoder().String(sample))
	if actual := describeImport(t, mapping+"encoding: windows-1252", latin); actual != expectedCSV {
		t.Errorf("windows-1252: got\n%s", actual)
	}
}

func TestPageHeaderBeforeEachRow(t *testing.T) {
	mapping := readSample("till.yaml")
	header, rows, _ := strings.Cut(strings.TrimSpace(readSample("till.csv")), "\n")
	var content string
	lineCounts := map[string]int{}
	for row := range strings.SplitSeq(rows, "\n") {
		receipt, _, _ := strings.Cut(row, ":")
		lineCounts[receipt]++
		content += fmt.Sprintf(",,,\n%s,Line\n%s,%d\n", header, row, lineCounts[receipt])
	}
	if actual := describeImport(t, strings.Replace(mapping, "columns:", "columns:\n  line: Line", 1),
		content); actual != expectedCSV {
		t.Errorf("with columns.line: got\n%s", actual)
	}
	// Only the receipt with one row is recorded without line numbers.
	checkFiles(t, "{123450 1 0 0 1}", "both sides of a header", mapping, content)
}

func TestCSVRulesAndErrors(t *testing.T) {
	const columns = "columns: {receipt: r, time: t, category: c, quantity: q, amount: a"
	const unique, header = "shopper_id: none\nreceipt_scope: store\n" + columns, "r,t,c,q,a,x\n"
	const noon = ",2025-01-13 12:00,milk,"
	for _, test := range []struct{ name, mapping, content, expected string }{
		{"flagged row", unique + ", void: x}\nvoid_style: flagged_row",
			header + "1" + noon + "1,3.49,true\n1" + noon + "2,5.00,false", "lines:[{milk,2,500}]"},
		{"flagged row read as a negative line", unique + ", void: x}\nvoid_style: negative_line",
			header + "1" + noon + "1,3.49,true", "set void_style: flagged_row"},
		{"whole weight", unique + ", weighed: x}", header + "1" + noon + "2,5.00,lb", "{milk,1,500}"},
		{"repeated numbered row", unique + ", line: x}", header + strings.Repeat("1"+noon+"1,1.00,1\n", 2),
			"lines:[{milk,1,100}]"},
		{"bad row rejects its receipt", unique + "}", header + "1" + noon + "1,1.00\n1" + noon + "1,abc",
			`rejected [2 3] line 3: amount "abc"`},
		{"bad time rejects its receipt", unique + "}", header + "1" + noon + "1,1.00\n1,noon,milk,1,1.00",
			"rejected [2] line 3 may belong"},
		{"no rounding", unique + "}", header + "1" + noon + "1,1.0051", "more than 2 decimals"},
		{"unquoted comma", unique + "}", header + "1" + noon + "1,$1,234.50,y", "the row has 7 fields"},
		{"unclosed quote", unique + "}", header + "1" + noon + "1,1.00,\"a\n2" + noon + "1,1.00,b\n",
			"close its quote"},
		{"ambiguous date", unique + "}", header + "1,01/02/2025 12:00,milk,1,1.00", "set date_order"},
		{"date order", unique + "}\ndate_order: dmy", header + "1,01/02/2025 12:00,milk,1,1.00", "time:2025-02-01T12"},
		{"reused number", unique + "}", header + "1" + noon + "1,1.00\n1,2025-01-14 12:00,milk,1,1.00",
			"check columns.lane and receipt_scope"},
		{"rounded id", unique + "}", header + "3.11987E+10" + noon + "1,1.00", "export it as text"},
		{"exact id with an exponent", unique + "}", header + "4.0128e+10" + noon + "1,1.00", "{id:40128000000,"},
		{"other encoding", unique + "}", header + "1,2025-01-13 12:00,cr\xe8me,1,1.00", "set encoding"},
		{"other store", unique + ", store: x}", header + "1" + noon + "1,1.00,9", `add stores: {"9": S0001}`},
		{"mapped store", unique + ", store: x}\nstores: {9: S0001}",
			header + "1" + noon + "1,1.00,009\n1" + noon + "1,2.00,8", "lines:[{milk,1,100}]"},
		{"missing column", unique + ", void: voided}\nvoid_style: flagged_row", header, `columns ["voided"]`},
		{"missing lane", "shopper_id: none\n" + columns + "}", header, "columns.lane is required"},
		{"missing shopper kind", columns + "}", header, "shopper_id is missing"},
		{"unlisted target", unique + "}\ncategories: {a: b}", header, `"b", which is not a category`},
		{"oversized row", unique + "}", header + strings.Repeat("x", 2*receipt.MaxRecordBytes), "exceeds the limit"},
		{"JSON array", unique + "}", "[\n{}\n]", "one transaction per line"},
		{"cut JSON", unique + "}", `{"id":"1","type":"sa`, "has been cut"},
		{"JSON without amount", unique + "}", "\n" + `{"id":"1","type":"sale","time":"2025-01-13T12:00:00Z",` +
			`"lines":[{"category":"milk","units":1}]}`, "rejected [2]"},
	} {
		checkDescription(t, test.name, test.mapping, test.content+"\n", test.expected)
	}
}

func TestPOSLog(t *testing.T) {
	sample, mapping := readSample("till.xml"), readSample("till.yaml")
	const expected = "{id:1-20250113-7,type:sale,time:2025-01-13T09:15:00-05:00,shopper:L1," +
		"lines:[{milk,2,698},{apples,1,400},{milk,0,-50},{milk,-1,-349}]}\n" +
		"{id:2-20250114-7,type:return,original_id:1-20250113-7,time:2025-01-14T11:00:00-05:00," +
		"lines:[{milk,1,299}]}\n"
	if actual := describeImport(t, mapping, sample); !strings.Contains(actual, "flagged_row") {
		t.Errorf("void_style negative_line on a flagged row gave\n%s", actual)
	}
	mapping = strings.Replace(mapping, "void_style: negative_line", "", 1)
	if actual := describeImport(t, mapping, sample); actual != expected {
		t.Errorf("got\n%s", actual)
	}
	for _, test := range []struct{ name, mapping, content, expected string }{
		{"household", "shopper_id: household", sample, "shopper:H1"},
		{"wrong total", mapping, strings.ReplaceAll(sample, "7.29", "9.29"), "TransactionGrandAmount is 929"},
		{"post-void", mapping, strings.Replace(sample, `TransactionStatus="Suspended">`,
			`><TransactionLink ReasonCode="PostVoid">`+
				`<WorkstationID>2</WorkstationID><SequenceNumber>7</SequenceNumber></TransactionLink>`, 1),
			"type:void,original_id:2-20250114-7"},
		{"cut file", mapping, sample[:len(sample)/2], "unexpected EOF"},
		{"other XML", mapping, "<html/>", "expected <POSLog>"},
	} {
		checkDescription(t, test.name, test.mapping, test.content, test.expected)
	}
}

func TestParseAmountRefusesAmbiguousText(t *testing.T) {
	for _, text := range []string{"", "-", "3,49", "1,23,4", "1e3", "--1", "(1", "12 34", "1.2.3", "3.49 CR", "50¢",
		"999999999999", "0,420", "12K", "3.49 ABC", "$3.49 EUR", "3.3000001"} {
		if amount, err := mapping.ParseAmount(text, 2); err == nil {
			t.Errorf("parseAmount(%q) = %d, expected an error", text, amount)
		}
	}
}

func TestParseAmountForms(t *testing.T) {
	for expected, texts := range map[int64]string{
		-300: `'-3.00|-CA$3.00|($3.00)|="-3.00"|-2.9999999999999996`,
		330:  "3.3000000000000003|CA$3.30|A$3.30|AU$3.30|R$ 3.30|3.30 kr|3.30 zł|US $3.30|$3.30 CAD|ZAR 3.30|￥3.30",
		10:   "0.09999999999999964",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			if actual, err := mapping.ParseAmount(text, 2); actual != expected || err != nil {
				t.Errorf("parseAmount(%q) = %d, %v; expected %d", text, actual, err, expected)
			}
		}
	}
}

func FuzzParseAmount(f *testing.F) {
	for _, text := range []string{"$1,234.50", "(3.49)", "3.49-", ".5"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		amount, err := mapping.ParseAmount(text, 2)
		if _, fraction, _ := strings.Cut(text, "."); err != nil || len(fraction) > mapping.MaxExactDigits {
			return
		}
		digits := slices.DeleteFunc([]byte(text),
			func(character byte) bool { return character < '0' || character > '9' })
		if strings.Trim(string(digits), "0") != strings.Trim(fmt.Sprint(amount), "-0") {
			t.Errorf("parseAmount(%q) = %d changed the digits", text, amount)
		}
	})
}

func FuzzRead(f *testing.F) {
	f.Add(readSample("till.csv"))
	f.Add(readSample("till.xml"))
	f.Add(`{"id":"1","type":"sale","time":"2025-01-13T12:00:00Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":1}]}`)
	mapping := readSample("till.yaml")
	f.Fuzz(func(t *testing.T, content string) {
		result, err := readContent(t, mapping, content)
		if err != nil {
			return
		}
		for _, e := range result.entries {
			if strings.Contains(string(e.Parts[0].Encoded), "\n") || e.ID == "" {
				t.Errorf("invalid transaction %q", e.Parts[0].Encoded)
			}
		}
	})
}
