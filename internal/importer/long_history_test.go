package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// With 12 sales a day, or with 120 days, every day is verified.
func TestLongHistoryWithReturnsAfterTheCorrectionWindowIsVerified(t *testing.T) {
	if knownbug.ExpectFailure(t, `\d+ days are unverified.*recovering from a loss`) {
		return
	}
	const dayCount, saleCount, returnDelayDays = 200, 450, 35
	firstDay := time.Date(2027, 1, 4, 17, 0, 0, 0, time.UTC).AddDate(0, 0, 1-dayCount)
	var lines strings.Builder
	addLine := func(day int, fields string) {
		fmt.Fprintf(&lines, `{%s,"time":%q,"lines":[{"category":"milk","units":1,"amount_cents":100}]}`+"\n",
			fields, firstDay.AddDate(0, 0, day).Format(time.RFC3339))
	}
	for day := range dayCount {
		for sale := range saleCount {
			addLine(day, fmt.Sprintf(`"type":"sale","id":"%d-%d","shopper":"%[2]d"`, day, sale))
		}
		if day >= returnDelayDays {
			addLine(day, fmt.Sprintf(`"type":"return","id":"r%d","original_id":"%d-0"`, day, day-returnDelayDays))
		}
	}
	report := must(newTestStore(t, testCatalog).withTrust().importFiles("shopper_id: loyalty", lines.String()))
	if len(report.UnverifiedDays) > 0 {
		t.Errorf("%d days are unverified: %v", len(report.UnverifiedDays), report.Warnings)
	}
}
