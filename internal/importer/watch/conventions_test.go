package watch

import (
	"fmt"
	"strings"
	"testing"
)

func TestJournalKeepsTheConventionsThatEarlyRowsProve(t *testing.T) {
	formatRow := func(number int, category, amount string) string {
		return fmt.Sprintf("1;%d;2026-01-13 15:%02d:07;%s;2;%s\n", number, number, category, amount)
	}
	milk, bread := formatRow(1, "milk", "1"), formatRow(1, "bread", "1")
	for _, c := range []struct{ first, last, expected string }{
		{formatRow(1, "milk", "3,50"), formatRow(50, "milk", "1.250"), "50:125000"},
		{milk + bread + milk, strings.Repeat(formatRow(50, "milk", "1"), 2), "50:200"},
		// These rows prove nothing once the rest of their receipt shows them to be a copy.
		{milk + bread + milk + bread, strings.Repeat(formatRow(50, "milk", "1"), 2), "gap"},
	} {
		runFixture(t, func(f *fixture) {
			f.stepBytes = 16 << 10
			f.writeText(".mapping", strings.Replace(mappingText, "writes_equal_rows: true\n", "", 1))
			f.startWatcher()
			rows := strings.ReplaceAll(header, ",", ";") + c.first
			for number := 2; number < 50; number++ {
				rows += formatRow(number, "milk", "1")
			}
			for row := range strings.Lines(rows) {
				f.appendText("journal", row)
				(&history{fixture: f}).sleep(2 * pollInterval)
			}
			f.stop()
			f.saved = nil
			f.appendText("journal", c.last)
			f.startWatcher()
			f.requireSaved(idleTimeout, "49:100 "+c.expected, true)
		})
	}
}
