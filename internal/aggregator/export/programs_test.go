package export_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
)

const disableDownloads = "SET autoinstall_known_extensions = false; "

// externalProgram runs in a directory of exports.
type externalProgram struct {
	t               *testing.T
	path, directory string
}

func findProgram(t *testing.T, name string, files map[string][]byte) externalProgram {
	t.Parallel()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skip(name + " is not on PATH")
	}
	program := externalProgram{t, path, t.TempDir()}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(program.directory, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return program
}

func (p externalProgram) readOutput(arguments ...string) string {
	p.t.Helper()
	command := exec.CommandContext(p.t.Context(), p.path, arguments...)
	var errorOutput strings.Builder
	command.Dir, command.Stderr = p.directory, &errorOutput
	output, err := command.Output()
	if err != nil {
		p.t.Fatalf("%s %q: %v: %s", p.path, arguments, err, &errorOutput)
	}
	return strings.TrimSpace(string(output))
}

func (p externalProgram) requireOutput(expected string, arguments ...string) {
	p.t.Helper()
	if output := p.readOutput(arguments...); output != expected {
		p.t.Errorf("%q: got\n%s\nexpected\n%s", arguments, output, expected)
	}
}

func encodeReadableFiles(t *testing.T) map[string][]byte {
	files := map[string][]byte{}
	for _, format := range []export.Format{export.CSV, export.XLSX, export.Parquet} {
		files["sales."+format.Name] = buildReadableExample().encodeAs(t, format)
	}
	return files
}

func TestPandasReadsOneTable(t *testing.T) {
	program := findProgram(t, "python-pandas", encodeReadableFiles(t)) // A Python with pandas, pyarrow and openpyxl.
	const script = `
import pandas as pd
for table in pd.read_csv("sales.csv", parse_dates=["Hour"]), pd.read_excel("sales.xlsx"), \
        pd.read_parquet("sales.parquet"):
    table = table.drop(columns="Store versions", errors="ignore")  # Only CSV has it.
    print(table.shape, ascii(table["Category"][0]), table["Hour"].dt.hour.tolist(), table["Sales"].tolist(),
        pd.Timestamp(table["Date"][0]).date(), set(table["Report status"]), flush=True)
# The interpreter's shutdown can deadlock with a thread of pyarrow's Parquet reader.
import os
os._exit(0)
`
	const line = `(4, 10) 'Cr\xe8me, fra\xeeche' [14.0, 7.0, nan, nan] [6.98, -1.28, 50000000.0, nan] ` +
		"2027-01-07 {'partial'}\n"
	program.requireOutput(strings.TrimSpace(strings.Repeat(line, 3)), "-W", "error::UserWarning", "-c", script)
}

func TestPandasReadsIDsUnchanged(t *testing.T) {
	query, result := resulttest.BuildExample()
	result.Dimensions[0].Labels = []string{"bags_xl", " a_x_b & 0042 "}
	program := findProgram(t, "python-pandas", map[string][]byte{
		"raw.xlsx":    encodeRaw(t, export.XLSX, query, result),
		"raw.parquet": encodeRaw(t, export.Parquet, query, result),
	})
	const script = `
import pandas as pd
for table in pd.read_excel("raw.xlsx", header=1), pd.read_parquet("raw.parquet"):
    print(table["category"][:2].tolist())
`
	const line = "['bags_xl', ' a_x_b & 0042 ']"
	program.requireOutput(line+"\n"+line, "-W", "error::UserWarning", "-c", script)
}

func TestLibreOfficeReadsOneTable(t *testing.T) {
	program := findProgram(t, "soffice", encodeReadableFiles(t))
	// The output quotes exactly the cells that LibreOffice holds as text, and has the others as it displays them.
	program.readOutput("-env:UserInstallation=file://"+program.directory, "--headless",
		"--convert-to", "csv:Text - txt - csv (StarCalc):124,34,76,1,,1033,true", "--outdir", "converted", "sales.xlsx")
	content, err := os.ReadFile(filepath.Join(program.directory, "converted", "sales.csv"))
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	prefixes := []string{
		`"Category"|"Category ID"|"Date"|"Hour"|"Sales"|"Footfall"|"Report status"|`,
		`"Crème, fraîche"|"milk"|2027-01-07|2027-01-07 14:00|6.98|1|"partial"|`,
		`"=1+1,""é""<b>"|"=1+1,""é""<b>"|2027-01-07|2027-01-07 07:00|-1.28|2|`,
		`"(Folded)"||2027-01-07||50,000,000.00||`,
		`"Kefir"|"kefir"|||||"partial"|`,
	}
	if err != nil || !slices.EqualFunc(lines, prefixes, strings.HasPrefix) {
		t.Errorf("read error %v, content:\n%s", err, content)
	}
}

func TestDuckDBReadsOneTable(t *testing.T) {
	program := findProgram(t, "duckdb", encodeReadableFiles(t))
	const types = "[VARCHAR, VARCHAR, DATE, TIMESTAMP, DOUBLE, BIGINT, VARCHAR, VARCHAR, VARCHAR, VARCHAR"
	for name, versionsType := range map[string]string{"sales.csv": ", VARCHAR", "sales.parquet": ""} {
		program.requireOutput(types+versionsType+"]\n"+
			"4|3|50000005.7|Crème, fraîche|2027-01-07 14:00:00", "-list", "-noheader", "-c", disableDownloads+fmt.Sprintf(
			`SELECT list(column_type) FROM (DESCRIBE '%s');
			SELECT count(*), count(Sales), round(sum(Sales), 2), first(Category), max(Hour) FROM '%[1]s'`, name))
	}
}

func TestDuckDBReadsRawLayout(t *testing.T) {
	query, example := resulttest.BuildExample()
	large := resulttest.BuildLarge(400, 200_000) // Several row groups.
	_, instants := resulttest.BuildExample()
	instants.Dimensions[1] = model.DimensionColumn{
		Name: "utc_hour", Labels: []string{"2027-01-07T20:30:00Z"}, Codes: []uint32{0, 0, 0},
	}
	instants.Dimensions[0].Codes = slices.Repeat([]uint32{model.NullCode}, instants.RowCount)
	instants.Measures[1].Values = slices.Repeat([]int64{model.Null}, instants.RowCount)
	program := findProgram(t, "duckdb", map[string][]byte{
		"example.parquet":  encodeRaw(t, export.Parquet, query, example),
		"example.csv":      encodeRaw(t, export.CSV, query, example),
		"large.parquet":    encodeRaw(t, export.Parquet, query, large),
		"instants.parquet": encodeRaw(t, export.Parquet, query, instants),
		"empty.parquet":    encodeRaw(t, export.Parquet, query, resulttest.BuildLarge(1, 0)),
	})
	const metadata = " FROM parquet_kv_metadata('example.parquet') WHERE key = "
	largeTotals := fmt.Sprintf("200000|400|%d", large.Measures[0].Total)
	for statement, expected := range map[string]string{
		"SELECT * FROM 'example.parquet'": "milk|2027-01-07|14|698|1\n=1+1,\"é\"<b>|2027-01-07|9|-128|2\n" +
			"NULL|2027-01-07|NULL|5000000000|NULL",
		"SELECT list(column_type) FROM (DESCRIBE 'example.parquet')": "[VARCHAR, DATE, INTEGER, BIGINT, BIGINT]",

		"SELECT count(*), count(DISTINCT store), sum(sales_cents) FROM 'large.parquet'":  largeTotals,
		"SELECT DISTINCT epoch_ms(utc_hour) FROM 'instants.parquet'":                     "1799353800000",
		"SELECT count(*) FROM 'instants.parquet' WHERE category IS NULL":                 "3",
		"SELECT count(*) FROM 'instants.parquet' WHERE footfall IS NULL":                 "3",
		"SELECT count(*) FROM 'empty.parquet'":                                           "0",
		"SELECT sum(sales_cents) FROM 'example.csv'":                                     "5000000570",
		"SELECT decode(value)" + metadata + "'storesum.status'":                          "partial",
		"SELECT decode(value)::JSON->>'$.versions.S3'" + metadata + "'storesum.summary'": "2000000007",
	} {
		program.requireOutput(expected, "-list", "-noheader", "-c", disableDownloads+statement)
	}
}
