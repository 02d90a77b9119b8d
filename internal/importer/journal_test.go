package importer

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/storesum/storesum/internal/importer/mapping"
)

const journalLines = `{"id":"1","type":"sale","time":"2025-01-13T09:00:00Z","lines":[{"category":"milk","units":1,` +
	`"amount_cents":100}]}` + "\r\n" + `{"id":"2","type":"void","original_id":"1","time":"2025-01-13T09:01:00Z"}`

var journalOptions = Options{Catalog: testCatalog, Mapping: must(mapping.ReadFile("testdata/till.yaml"))}

// readWholeReceipts returns the receipts of content that a relay would save.
func readWholeReceipts(t *testing.T, content string, isFinished bool) (receipts []string, err error) {
	now := time.Date(2025, 2, 1, 0, 0, 0, 0, time.UTC)
	request := JournalRequest{Options: journalOptions, Path: "journal", Now: now}
	if isFinished {
		request.State = JournalClosed
	}
	journal, err := ReadJournal(t.Context(), strings.NewReader(content), request)
	for _, receipt := range journal.Receipts {
		if !receipt.MayGrow && receipt.Lines != nil {
			receipts = append(receipts, string(bytes.Join(receipt.Lines, nil)))
		}
	}
	return receipts, err
}

func TestNoPrefixOfAJournalGivesHalfAReceipt(t *testing.T) {
	stepBytes := 1
	if testing.Short() {
		stepBytes = 29
	}
	encoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	for name, content := range map[string]string{
		"csv": readSample("till.csv"), "jsonl": journalLines,
		"poslog":            regexp.MustCompile(`.*VoidFlag.*Bread.*`).ReplaceAllString(readSample("till.xml"), ""),
		"utf-16":            must(encoder.String(readSample("till.csv"))),
		"quoted line break": strings.ReplaceAll(readSample("till.csv"), "tok1", "\"tok\n1\""),
	} {
		var expected []string
		whole := must((&testStore{T: t, catalog: testCatalog, directory: t.TempDir()}).readFiles(
			readSample("till.yaml"), content))
		for _, e := range whole.entries {
			var encoded []byte
			for _, p := range e.Parts {
				encoded = append(encoded, p.Encoded...)
			}
			expected = append(expected, string(encoded))
		}
		if receipts, err := readWholeReceipts(t, content, true); len(expected) < 2 || !slices.Equal(receipts, expected) {
			t.Fatalf("%s: the finished file gives %v and %v, but an import %v", name, receipts, err, expected)
		}
		maxCount := 0
		for size := (len(content) - 1) % stepBytes; size < len(content); size += stepBytes {
			receipts, _ := readWholeReceipts(t, content[:size], false) // An error saves nothing.
			maxCount = max(maxCount, len(receipts))
			for _, receipt := range receipts {
				if !slices.Contains(expected, receipt) {
					t.Fatalf("%s: the first %d bytes give %s, which the whole file lacks", name, size, receipt)
				}
			}
		}
		if maxCount < max(len(expected)-2, 1) {
			t.Errorf("%s: a growing file gives at most %d of %d receipts", name, maxCount, len(expected))
		}
	}
}

func FuzzReadJournal(f *testing.F) {
	for _, content := range []string{readSample("till.csv"), readSample("till.xml"), journalLines} {
		f.Add(content, false)
	}
	f.Fuzz(func(t *testing.T, content string, isFinished bool) {
		receipts, _ := readWholeReceipts(t, content, isFinished)
		if text := strings.Join(receipts, ""); strings.Contains(text, "\n") || slices.Contains(receipts, "") {
			t.Errorf("an outbox cannot number the lines %q", text)
		}
	})
}
