package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestContentThatIsTruncatedBetweenTwoListingsIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps, expected \[0\]`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.appendText("journal", "")
		f.startWatcher()
		time.Sleep(2*pollInterval + pollInterval/2)
		synctest.Wait()
		f.appendText("journal", formatLines(1))
		f.writeText("journal", "")
		f.requireGaps(3*rotationDelay, 0)
	})
}
