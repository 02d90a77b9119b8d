package importer

import (
	"bytes"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/importer/mapping"
)

const (
	firstCheck  = "3,105,2027-01-04T16:30:07Z,,milk,1,40.00,sale,\n"
	secondCheck = "3,105/2,2027-01-04T16:30:07Z,,milk,1,25.00,sale,\n"
	firstVoid   = "3,106,2027-01-04T16:35:07Z,,milk,1,40.00,void,105\n"
	secondVoid  = "3,107,2027-01-04T16:36:07Z,,milk,1,25.00,void,105/2\n"
)

// postWatched posts the receipts of content with the marks of a watcher.
func (s *testStore) postWatched(mappingText, content string) {
	s.Helper()
	journal := must(ReadJournal(s.Context(), strings.NewReader(content), JournalRequest{
		Options: Options{Catalog: s.catalog, Mapping: must(mapping.Parse(strings.NewReader(mappingText)))},
		State:   JournalClosed, Now: gatewayTime,
	}))
	var lines [][]byte
	for _, r := range journal.Receipts {
		lines = append(lines, r.MarkLines()...)
	}
	s.postLines(string(bytes.Join(lines, []byte("\n"))))
}

func TestTrueTotalsAgreeBesideAVoidedSplitCheck(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.withTotals("2027-01-04,2500,0,1,3").checkImport("2500", "", journalMapping,
		journalHeader+firstCheck+secondCheck+firstVoid)
	s.checkExactness("2027-01-04", true)
}

func TestWatchedVoidSparesASplitCheck(t *testing.T) {
	const firstRefund = "3,105,2027-01-04T16:30:07Z,,bread,1,3.00,return,\n"
	const secondRefund = "3,105/2,2027-01-04T16:30:07Z,,bread,1,5.00,return,\n"
	for _, c := range []struct {
		reads    []string
		expected string
	}{
		{[]string{firstCheck + secondCheck + firstVoid}, "2500"},
		{[]string{firstCheck, secondCheck, secondCheck, firstVoid}, "2500"},
		{[]string{firstCheck, secondCheck, secondVoid}, "4000"},
		{[]string{firstCheck + firstRefund, secondCheck + secondRefund, secondCheck + secondRefund, firstVoid}, "2000"},
		{[]string{firstCheck + firstRefund, secondCheck + secondRefund, secondVoid}, "3700"},
		{[]string{firstCheck, secondRefund, firstVoid}, "-500"},
		{[]string{secondCheck, firstCheck, secondCheck}, "6500"},
		{[]string{secondCheck, firstCheck, firstVoid}, "6500 2027-01-04"},
		{[]string{secondRefund, firstCheck, firstVoid}, "3500 2027-01-04"},
	} {
		s := newTestStore(t, testCatalog)
		for _, rows := range c.reads {
			s.postWatched(journalMapping, journalHeader+rows)
		}
		s.checkImport(c.expected, "", journalMapping)
	}
}

func TestImportFindsAWatchedSplitCheck(t *testing.T) {
	s, journal := newTestStore(t, testCatalog), journalHeader+firstCheck+secondCheck+firstVoid
	s.postWatched(journalMapping, journal)
	s.withTotals("2027-01-04,2500,0,1,3").checkImport("2500", "", journalMapping, journal)
	s.checkExactness("2027-01-04", true)
}
