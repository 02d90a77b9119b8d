package watch

import (
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"
)

func TestUTF16JournalNeedsNoByteOrderMark(t *testing.T) {
	for _, name := range []string{"utf-16le", "utf-16be"} {
		runFixture(t, func(f *fixture) {
			encoding, err := htmlindex.Get(name)
			f.requireSuccess(err)
			encodeText := func(text string) string {
				encoded, err := encoding.NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
				f.requireSuccess(err)
				return encoded
			}
			f.appendText(".mapping", "encoding: "+name)
			f.appendText("journal", encodeText(header+formatRows(1, 2, 3)))
			f.startWatcher()
			f.requireSaved(idleTimeout, "1:100 2:100 3:100", true)
			rows := encodeText(formatRows(4, 4, 5))
			f.appendText("journal", rows[:21])
			f.requireSaved(0, "", true)
			f.appendText("journal", rows[21:])
			f.requireSaved(idleTimeout, "4:200 5:100", true)
			f.appendText("copy", f.readText("journal"))
			f.writeText("journal", strings.Repeat("\x00", len(f.readText("copy")))+encodeText(formatRows(6)))
			f.requireSaved(idleTimeout, "6:100", true)
			f.appendText("lines", formatLines(7)) // The key applies only to CSV.
			f.requireSaved(0, "7:100", true)
		})
	}
}
