package outbox

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

func TestClaimNeverCoversALossNorADowntimeWithoutRetries(t *testing.T) {
	getDay := func(index int) time.Time { return startTime.AddDate(0, 0, index) }
	coverage := Coverage{Since: startTime}
	for day := 0; day < 60; day += 3 {
		coverage.Losses = AppendSpan(coverage.Losses, getDay(day).Add(time.Hour), getDay(day).Add(time.Hour))
		coverage.Downtimes = AppendSpan(coverage.Downtimes, getDay(day+1).Add(time.Hour), getDay(day+1).Add(2*time.Hour))
	}
	for _, tillsRetry := range []bool{false, true} {
		header := lane.Header{Lane: "a", Outbox: "1"}
		coverage.setClaim(&header, getDay(60), nil, tillsRetry)
		header, err := lane.ParseHeader(header.Encode())
		if err != nil {
			t.Fatal(err)
		}
		cursor := lane.Cursor{}.Advance(header, 0, getDay(60))
		for day := range 60 {
			isWhole := day%3 == 2 || day%3 == 1 && tillsRetry
			// Only the latest spans stay apart.
			if isCovered := cursor.Covers(getDay(day), getDay(day+1)); isCovered != isWhole && (isCovered || day > 43) {
				t.Errorf("tills_retry: %t; day %d is covered: %t", tillsRetry, day, isCovered)
			}
		}
	}
}
