package workload

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the page templates")

func TestPagesEqualTheDashboard(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("node is not on PATH")
	}
	compareTemplates(t, DashboardMix, map[string]string{FormatAttribute: "id"})
	compareTemplates(t, ManagerMix, map[string]string{FormatAttribute: "id", districtAttribute: "id"})
}

// Published figures are comparable only while these mixes stay the same.
func TestFrozenTemplatesAreUnchanged(t *testing.T) {
	for mix, expected := range map[string]string{
		PageMix:         "e798ffef98bcd401ba6107e9f56aa51462f3b070f0f396aa38f15ffe1f5dfbc3",
		ExploreMix:      "15b0667c4376a6ccbff0c67d74a44bb57096d4f337b44c5f1bee12b6636d44df",
		mondayTemplates: "13ed405cdcb7aa6b3827ade6f9a8f9b206a13e0dd20aea99e1ddbd877f5a0137",
	} {
		content, err := templateFiles.ReadFile(mix + templateFileSuffix)
		if actual := fmt.Sprintf("%x", sha256.Sum256(content)); err != nil || actual != expected {
			t.Errorf("the templates of mix=%s have the SHA-256 %s, expected %s: %v", mix, actual, expected, err)
		}
	}
}

func compareTemplates(t *testing.T, mix string, attributes map[string]string) {
	t.Helper()
	ranges := map[string]cell.DayRange{}
	for _, name := range chain.RangeNames {
		ranges[name], _ = new(chain.Catalog).ResolveRange(name, StormDay)
	}
	members := []map[string]any{{"id": "id", "attributes": attributes}}
	reply, _ := json.Marshal(map[string]any{
		"ranges": ranges, "stores": members, "categories": members,
		"fiscal_periods": []cell.DayRange{{Last: cell.MaxDay}}, "correction_window_days": 30,
	})
	command := exec.Command("node", "pages.mjs", mix, "1000")
	command.Stdin, command.Stderr = bytes.NewReader(reply), os.Stderr
	expected, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	name := mix + templateFileSuffix
	if *shouldUpdate {
		var compressed bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
		_, err := writer.Write(expected)
		if err := errors.Join(err, writer.Close(), os.WriteFile(name, compressed.Bytes(), 0o644)); err != nil {
			t.Fatal(err)
		}
		return
	}
	compressed, _ := templateFiles.ReadFile(name) // The file is embedded.
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		t.Fatal(err)
	}
	if actual, _ := io.ReadAll(reader); !bytes.Equal(actual, expected) {
		t.Errorf("the dashboard's requests differ from %s; run this test with -update", name)
	}
}
