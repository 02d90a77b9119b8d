package watch

import (
	"fmt"
	"strings"
	"testing"
)

// The discount of an exchange reduces its sale or its refund, as the sign on the file's plain sales shows.
func TestExchangeCountsByTheDiscountSignThatLaterRowsProve(t *testing.T) {
	formatRow := func(number int, kind, amount string) string {
		return fmt.Sprintf("1,%d,2026-01-13 15:%02[1]d:07,milk,1,%s,%s\n", number, amount, kind)
	}
	for _, c := range []struct {
		exchangeDiscount, saleDiscount, expected string
		isIdle, isGap                            bool
	}{
		{"1.00", "2.00", "1:900 1/2:400", false, false},
		{"-1.00", "2.00", "1:1000 1/2:300", false, false},
		{"-1.00", "-2.00", "1:900 1/2:400", false, false},
		{"-1.00", "-2.00", "1:900 1/2:400", true, false},
		{"1.00", "2.00", "", true, true},
		{"-1.00", "2.00", "", true, true},
	} {
		runFixture(t, func(f *fixture) {
			f.stepBytes = 16 << 10
			f.writeText(".mapping", strings.Replace(mappingText, "amount: Amount", "amount: Amount, type: Type", 1))
			rows := strings.Replace(header, "\n", ",Type\n", 1) + formatRow(1, "sale", "10.00") +
				formatRow(1, "return", "-4.00") + formatRow(1, "discount", c.exchangeDiscount)
			for number := 2; number < 50; number++ { // These rows exceed the context of a read.
				rows += formatRow(number, "sale", "1.00")
			}
			f.appendText("journal", rows)
			f.startWatcher()
			f.requireGaps(idleTimeout / 4)
			if c.isIdle {
				f.requireGaps(2 * idleTimeout)
			}
			f.stop()
			f.startWatcher()
			f.appendText("journal", formatRow(50, "sale", "12.00")+formatRow(50, "discount", c.saleDiscount))
			if c.isGap {
				f.requireGaps(2*idleTimeout, 0)
				return
			}
			f.requireGaps(2 * idleTimeout)
			if saved := " " + strings.Join(f.saved, " "); !strings.Contains(saved, " "+c.expected) || len(f.saved) != 51 {
				t.Errorf("%+v: saved %q", c, saved)
			}
		})
	}
}
