package lane

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestCursorAcceptsOnlyItsOwnPositionOrARestart(t *testing.T) {
	cursor := Cursor{Position: Position{"old", 7}}
	for _, test := range []struct {
		header   Header
		expected bool
	}{
		{Header{Outbox: "old", First: 7}, true},
		{Header{Outbox: "new", PreviousOutbox: "old", First: 7}, true},
		{Header{Outbox: "new", First: 2, IsRestart: true}, true},
		{Header{Outbox: "old", First: 6}, false},
		{Header{Outbox: "old", First: 8}, false},
		{Header{Outbox: "new", First: 7}, false},
	} {
		if cursor.Accepts(test.header) != test.expected {
			t.Errorf("Accepts(%+v) = %t", test.header, !test.expected)
		}
	}
	if (Cursor{}).Accepts(Header{}) || (Cursor{}).Accepts(Header{Outbox: "new"}) {
		t.Error("an empty cursor accepts a batch that is no restart")
	}
}

func TestCursorCoversExactlyWhatWasClaimed(t *testing.T) {
	const endTime = 2 * maxSpanCount
	random := rand.New(rand.NewPCG(1, 1))
	pickSpan := func() Span {
		first, second := random.Int64N(endTime), random.Int64N(endTime)
		return Span{min(first, second), max(first, second)}
	}
	for range 500 {
		var cursor Cursor
		var isClaimed [endTime]bool
		for now := range int64(endTime) {
			if random.IntN(6) != 0 {
				continue
			}
			claim, excepted := pickSpan(), pickSpan()
			header := Header{Since: time.UnixMilli(claim.Since), Through: time.UnixMilli(claim.Through)}
			header.Except = []Span{excepted}
			cursor = cursor.Advance(header, 0, time.UnixMilli(now))
			for start := range int64(endTime) {
				contains := func(span Span) bool { return span.Since <= start && start < span.Through }
				isClaimed[start] = isClaimed[start] && start < now || contains(claim) && !contains(excepted)
				if cursor.Covers(time.UnixMilli(start), time.UnixMilli(start+1)) != isClaimed[start] {
					t.Fatalf("after %+v at %d, the spans are %v; expected %t at %d",
						header, now, cursor.Spans, isClaimed[start], start)
				}
			}
		}
	}
}

func TestSignOffIsBoundedAndEndsWithTheNextBatch(t *testing.T) {
	now := time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	cursor := Cursor{}.Advance(Header{Since: now, Through: now.AddDate(70, 0, 0)}, 0, now)
	if through := cursor.GetThrough(); !through.Equal(now.Add(MaxSignOff)) {
		t.Errorf("the sign-off ends at %v, expected MaxSignOff after %v", through, now)
	}
	if through := cursor.Advance(Header{}, 1, now.Add(time.Hour)).GetThrough(); !through.Equal(now.Add(time.Hour)) {
		t.Errorf("the sign-off ends at %v, expected the time of the next batch", through)
	}
}
