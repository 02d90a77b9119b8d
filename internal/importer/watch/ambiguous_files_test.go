package watch

// Files whose days are flagged although nothing is lost, because a loss leaves the same bytes and names.

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// The mapping lacks the value North. See journal/decisions/unlisted-store-values.md.
func TestExportWithAnUnlistedStoreIsCovered(t *testing.T) {
	if knownbug.ExpectFailure(t, `(?s)in_turn.*saved "1:100" and claimed.*by_time.*covered: true`) {
		return
	}
	for _, c := range []struct{ order, records, expected string }{
		{"in turn", "Main,1,15:01 North,1,15:02", "1:100"},
		{"by time", "Main,2,09:00 North,2,09:01 North,1,12:00 Main,1,15:00", "2-20260113-1:100 4:100"},
	} {
		t.Run(c.order, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startWithStoreColumn()
				f.appendText("export", formatStoreExport(c.records))
				f.requireSaved(2*idleTimeout, c.expected, true)
			})
		})
	}
}

// See journal/bugs/any-file-succeeded-a-numbered-journal.md.
func TestFileWithAShortNumberOrIDSucceedsAMissingJournalWithoutLanes(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[-1 0 1\] are gaps, expected \[-1 0\]`) {
		return
	}
	for _, names := range [][2]string{
		{"shift9", "shift10"}, {"sales-20260113-xK.jsonl", "sales-20260114-q.jsonl"},
		{"af301c2e-77b1.jsonl", "0be4d9aa-c3f0.jsonl"},
	} {
		t.Run(names[1], func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.loseJournal(names[0])
				f.requireSuccessor(names[1], formatLines(2), true)
			})
		})
	}
}
