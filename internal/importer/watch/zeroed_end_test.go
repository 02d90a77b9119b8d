package watch

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// startWithZeroedEnd returns the text before the 300 NUL bytes that end a journal within its last, unmapped column.
func (f *fixture) startWithZeroedEnd() string {
	text := strings.TrimSuffix(strings.ReplaceAll(linkedHeader, "\n", ",Item\n")+
		strings.ReplaceAll(formatLinkedRows(formatRows(1, 2)), "\n", ",Milk\n"), "\n")
	f.writeText(".mapping", linkedMappingText)
	f.appendText("journal", text+strings.Repeat("\x00", 300))
	f.startWatcher()
	return text
}

func TestPreallocatedEndOfACSVJournalIsNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		text := f.startWithZeroedEnd()
		f.requireGaps(idleTimeout / 2)
		rows := strings.ReplaceAll(formatLinkedRows(formatRows(3, 4, 5, 6, 7, 8, 9)), "\n", ",Milk\n")
		f.writeText("journal", text+"\n"+rows)
		f.requireGaps(2 * idleTimeout)
	})
}

func TestZeroedEndWithinTheLastColumnIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.startWithZeroedEnd()
		f.requireGaps(2*idleTimeout, 0)
	})
}

func TestWidePaddingOfACSVJournalIsNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `are gaps, expected \[\]`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.writeText(".mapping", linkedMappingText)
		f.appendText("journal", strings.ReplaceAll(linkedHeader, "\n", ",Item\n")+
			strings.ReplaceAll(formatLinkedRows(formatRows(1, 2)), "\n", ",Milk"+strings.Repeat("\x00", 296)+"\n"))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
	})
}
