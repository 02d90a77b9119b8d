package export_test

import (
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/export"
	"github.com/storesum/storesum/internal/aggregator/resulttest"
	"github.com/storesum/storesum/internal/refusal"
)

func TestHourlyExportCostsWhatItsRowsCost(t *testing.T) {
	e := buildReadableExample()
	e.result.Dimensions = slices.Delete(e.result.Dimensions, 1, 2) // The day.
	e.result.From, e.result.To = "1970-01-01", "2149-06-06"
	if count := testing.AllocsPerRun(1, func() { e.encodeAs(t, export.CSV) }); count > 10_000 {
		t.Errorf("the widest range takes %.0f allocations", count)
	}
}

func TestLargeWorkbookNeedsATemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	result := resulttest.BuildLarge(1, 1000)
	if err := export.XLSX.Write(io.Discard, &model.Query{}, result); err != nil {
		t.Errorf("a small workbook gave the error %v", err)
	}
	for index := range result.Dimensions[0].Labels {
		result.Dimensions[0].Labels[index] = strings.Repeat("x", 20_000)
	}
	err := export.XLSX.Write(io.Discard, &model.Query{}, result)
	if refusal.GetCode(err) != refusal.Unavailable || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("a large workbook gave the error %v", err)
	}
}
