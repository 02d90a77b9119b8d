package watch

import (
	"fmt"
	"strings"
	"testing"
)

func TestZeroedRowsOfACSVJournalAreAGap(t *testing.T) {
	formatItemRows := func(name string, numbers ...int) (rows string) {
		for _, number := range numbers {
			rows += name + "," + formatLinkedRows(formatRows(number))
		}
		return rows
	}
	zeroed := strings.Repeat("\x00", len(formatItemRows("Milk", 3)))
	sector := strings.Repeat("\x00", 256) // Decoded from UTF-16.
	for text, isLost := range map[string]bool{
		zeroed + formatItemRows("Milk", 4):        true,
		zeroed + formatItemRows("", 4):            true,
		"Mi" + zeroed + formatItemRows("Milk", 4): true,
		formatItemRows("Mi"+sector, 4):            true,
		formatItemRows("Milk"+zeroed, 4):          false, // A till pads its fields.
		"\x00" + formatItemRows("Milk", 4):        false, // A till ends its strings.
	} {
		runFixture(t, func(f *fixture) {
			f.writeText(".mapping", linkedMappingText)
			f.appendText("journal", "Item,"+linkedHeader+formatItemRows("Milk", 1, 2))
			f.startWatcher()
			f.requireSaved(idleTimeout, "1:100 2:100", true)
			f.appendText("journal", text+formatItemRows("Milk", 5, 6))
			if !isLost {
				f.requireSaved(idleTimeout, "4:100 5:100 6:100", true)
				return
			}
			f.requireGaps(idleTimeout, 0)
			if f.refundGapTimes == nil {
				t.Errorf("%q flags no correction window, although a lost row can be a refund", text)
			}
		})
	}
}

func TestZeroedStartOfANewJournalIsAGap(t *testing.T) {
	zeroed := strings.Repeat("\x00", len(formatLines(3)))
	for _, text := range []string{zeroed + formatLines(4), zeroed, strings.Repeat(zeroed, 3) + formatLines(6)} {
		runFixture(t, func(f *fixture) {
			f.appendText("journal", formatLines(1, 2))
			f.startWatcher()
			f.requireSaved(idleTimeout, "1:100 2:100", true)
			f.moveFile("journal", f.getPath("journal.1"))
			f.appendText("journal", text)
			f.requireGaps(2*idleTimeout, 0)
			if f.refundGapTimes == nil {
				t.Errorf("%q flags no correction window, although a lost line can be a refund", text)
			}
		})
	}
}

func TestSparseStartAfterATruncationIsNoGap(t *testing.T) {
	for _, isMirrored := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.startWatcher()
			f.requireGaps(0)
			f.appendText("journal", formatLines(1))
			for number := 2; number <= 4; number++ {
				f.requireGaps(idleTimeout)
				text := f.readText("journal")
				f.writeText(fmt.Sprint("journal.", number), text)
				text = strings.Repeat("\x00", len(text)) + formatLines(number)
				if isMirrored {
					f.writeText(".temporary", text)
					f.moveFile(".temporary", f.getPath("journal"))
				} else {
					f.writeText("journal", text)
				}
			}
			f.requireSaved(idleTimeout, "1:100 2:100 3:100 4:100", true)
		})
	}
}
