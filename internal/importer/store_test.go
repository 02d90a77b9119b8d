package importer

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer/mapping"
)

// testStore is a gateway whose till overwrites its exports, so that every import has the same paths.
type testStore struct {
	*testing.T
	catalog   *chain.Catalog
	gateway   *client.Gateway
	directory string
	// totalsFile is the content of the totals file of each import, or "".
	totalsFile string
	options    SendOptions
}

const totalsHeader = "date,sales_cents,refund_cents,footfall,transaction_count\n"

func newTestStore(t *testing.T, catalog *chain.Catalog) *testStore {
	return &testStore{t, catalog, startGateway(t, catalog), t.TempDir(), "", SendOptions{OnProgress: func(int) {}}}
}

// withTotals returns the same store, whose imports have rows under totalsHeader.
func (s *testStore) withTotals(rows ...string) *testStore {
	copied := *s
	copied.totalsFile = totalsHeader + strings.Join(rows, "\n") + "\n"
	return &copied
}

// withTrust returns the same store, whose imports have SendOptions.TrustsFiles.
func (s *testStore) withTrust() *testStore {
	copied := *s
	copied.options.TrustsFiles = true
	return &copied
}

// withProxy returns the same store, as an import on another machine reaches it.
func (s *testStore) withProxy() *testStore {
	copied := *s
	copied.gateway, copied.options.SkipsIDCheck = s.startRemoteProxy(), true
	return &copied
}

func (s *testStore) readFiles(mappingText string, contents ...string) (*Import, error) {
	writeFile := func(name, content string) string {
		path := filepath.Join(s.directory, name)
		must(0, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	var paths []string
	for index, content := range contents {
		paths = append(paths, writeFile(fmt.Sprint("export-", index), content))
	}
	options := Options{Catalog: s.catalog, Mapping: must(mapping.Parse(strings.NewReader(mappingText)))}
	if s.totalsFile != "" {
		options.TotalsPath = writeFile("totals", s.totalsFile)
	}
	return Read(s.Context(), paths, options)
}

func (s *testStore) importFiles(mappingText string, contents ...string) (*Report, error) {
	result, err := s.readFiles(mappingText, contents...)
	if err != nil {
		return nil, err
	}
	return result.Send(s.Context(), s.gateway, s.options)
}

// listFlaggedDates returns each date that has a gap or caveat whose reason isSelected selects.
func (s *testStore) listFlaggedDates(isSelected func(reason string) bool) (dates []string) {
	var status gatewayStatus
	must(0, s.gateway.Call(s.Context(), http.MethodGet, "/v1/status", nil, &status))
	for _, days := range status.Unverified {
		status.Gaps = append(status.Gaps, flaggedDays{days, "unverified"})
	}
	for _, flagged := range status.Gaps {
		for day := flagged.First; isSelected(flagged.Reason) && day <= flagged.Last; day++ {
			dates = append(dates, day.String())
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(dates)))
}

// listGapDates returns each date that is a gap because of a rejection or its totals.
func (s *testStore) listGapDates() []string {
	return s.listFlaggedDates(func(reason string) bool {
		return reason == "rejected_transactions" || reason == "control_total_mismatch"
	})
}

func (s *testStore) isExact(date string) bool {
	return !slices.Contains(s.listFlaggedDates(func(string) bool { return true }), date)
}

func (s *testStore) checkExactness(date string, expected bool) {
	s.Helper()
	if s.isExact(date) != expected {
		s.Errorf("isExact(%s) is %t, expected %t", date, !expected, expected)
	}
}

// checkImport imports contents. expectedState has the recorded sales less refunds, and then the dates of the gaps.
func (s *testStore) checkImport(expectedState, expectedMessage, mappingText string, contents ...string) *Report {
	s.Helper()
	report, err := s.importFiles(mappingText, contents...)
	if err != nil {
		s.Fatalf("the import returned %v", err)
	}
	recorded := must(s.gateway.GetTotals(s.Context())).Recorded
	state := fmt.Sprint(recorded.SalesCents-recorded.RefundCents, " ", strings.Join(s.listGapDates(), " "))
	checkOutcome(s.T, "import", strings.TrimSpace(state), joinMessages(report), expectedState, expectedMessage)
	return report
}

// checkCorrection requires contents, which have whole days, to end a gap only with evidence.
func (s *testStore) checkCorrection(expectedState, mappingText string, contents ...string) {
	s.Helper()
	messages := joinMessages(must(s.importFiles(mappingText, contents...)))
	if !strings.Contains(messages, "stays a gap") {
		s.Errorf("the import without evidence reports %q, expected a remaining gap", messages)
	}
	s.withTrust().checkImport(expectedState, "", mappingText, contents...)
}
