package importer

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestImportRefusesZeroedRowsOfACSVFile(t *testing.T) {
	const start = "Item," + linkHeader + "Milk,1,1,2027-01-01 10:00:07,,milk,1,7.00,sale,,,\n"
	const row = ",1,3,2027-01-01 10:10:07,,milk,1,7.00,sale,,,\n"
	zeroed := strings.Repeat("\x00", 50)
	for _, text := range []string{
		zeroed + "Milk" + row, zeroed + row, "Mi" + zeroed + "Milk" + row, zeroed + start, zeroed,
	} {
		_, err := newTestStore(t, testCatalog).readFiles(linkMapping, start+text)
		if err == nil || !strings.Contains(err.Error(), "line 3 has NUL bytes") {
			t.Errorf("reading %q returned %v, expected a refusal of line 3", text, err)
		}
	}
	for _, padded := range []string{"Milk" + zeroed + row, "\x00Milk" + row} {
		newTestStore(t, testCatalog).withTrust().checkImport("1400", "", linkMapping, start+padded)
	}
}

func TestImportRefusesAZeroedSectorInTheLastColumn(t *testing.T) {
	start := strings.TrimSuffix(linkHeader, "\n") + ",Item\n1,1,2027-01-01 10:00:07,,milk,1,7.00,sale,,,,Milk\n" +
		"1,2,2027-01-01 10:10:07,,milk,1,7.00,sale,,,,Tea"
	zeroed := strings.Repeat("\x00", 256) // A decoded sector of UTF-16.
	for _, end := range []string{zeroed[:16], zeroed, zeroed + "\n"} {
		_, err := newTestStore(t, testCatalog).readFiles(linkMapping, start+end)
		if err == nil || !strings.Contains(err.Error(), "line 3 has NUL bytes") {
			t.Errorf("an end of %d bytes returned %v, expected a refusal of line 3", len(end), err)
		}
	}
	for _, padding := range []string{"\x00", zeroed[:255] + "\n"} {
		newTestStore(t, testCatalog).withTrust().checkImport("1400", "", linkMapping, start+padding)
	}
}

func TestImportAcceptsAPaddedLastColumnWithoutAFinalLineBreak(t *testing.T) {
	if knownbug.ExpectFailure(t, `line 3 has NUL bytes`) {
		return
	}
	item := "Milk" + strings.Repeat("\x00", 36)
	text := strings.TrimSuffix(linkHeader, "\n") + ",Item\n1,1,2027-01-01 10:00:07,,milk,1,7.00,sale,,,," + item +
		"\n1,2,2027-01-01 10:10:07,,milk,1,7.00,sale,,,," + item
	if _, err := newTestStore(t, testCatalog).readFiles(linkMapping, text); err != nil {
		t.Fatal(err)
	}
}
