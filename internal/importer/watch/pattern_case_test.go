package watch

import (
	"os"
	"path/filepath"
	"testing"
)

func TestPatternIgnoresLetterCase(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "LANE2.CSV"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(directory)
	if err != nil {
		t.Fatal(err)
	}
	infos, err := (&lister{directory: directory, pattern: "lane*.csv*"}).statFiles(info)
	if err != nil || len(infos) != 1 {
		t.Errorf("the pattern matches %d files with error %v, expected LANE2.CSV", len(infos), err)
	}
}
