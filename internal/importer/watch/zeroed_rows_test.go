package watch

import (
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
	for text, isLost := range map[string]bool{
		zeroed + formatItemRows("Milk", 4):        true,
		zeroed + formatItemRows("", 4):            true,
		"Mi" + zeroed + formatItemRows("Milk", 4): true,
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
