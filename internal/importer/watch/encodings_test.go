package watch

import (
	"cmp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"
)

// encodeText takes an empty encodingName for UTF-8.
func (f *fixture) encodeText(encodingName, text string) string {
	encoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	f.requireSuccess(err)
	encoded, err := encoding.NewEncoder().String(text)
	f.requireSuccess(err)
	return encoded
}

func TestUTF16JournalNeedsNoByteOrderMark(t *testing.T) {
	for _, name := range []string{"utf-16le", "utf-16be"} {
		runFixture(t, func(f *fixture) {
			encodeText := func(text string) string { return f.encodeText(name, strings.ReplaceAll(text, "\n", "\r\n")) }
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
