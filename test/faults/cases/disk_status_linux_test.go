package cases

import (
	"fmt"
	"strings"
	"testing"
)

func TestStatusNamesAFullDisk(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	full := f.Aggregators[1]
	freeDisk := f.fillDisk(full.Node)
	f.sellAndSync(1)
	f.waitUntil(func() error {
		output, err := f.tryCommand("status", "--chain-dir", f.BundleDirectory)
		if err == nil || !strings.Contains(output, full.ID+": its disk is full") {
			return fmt.Errorf("status passes, or does not name %s:\n%s", full.ID, output)
		}
		return nil
	})
	freeDisk()
	f.waitUntil(func() error {
		if output, _ := f.tryCommand("status", "--chain-dir", f.BundleDirectory); strings.Contains(output, "its disk") {
			return fmt.Errorf("status still names a disk:\n%s", output)
		}
		return nil
	})
}
