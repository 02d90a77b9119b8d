package lane

import (
	"math/rand/v2"
	"slices"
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

func TestOnlyASignOffCoversTimeAfterTheGatewaysClock(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	tomorrow := now.Add(24 * time.Hour)
	for _, header := range []Header{{Version: Version}, {Version: Version, IsSignOff: true}} {
		header.Outbox, header.Since, header.Through = "x", now, tomorrow
		cursor := Cursor{}.Advance(header, 0, now).LimitClaim(now)
		if cursor.Covers(now, tomorrow) != header.IsSignOff {
			t.Errorf("%+v gives the cursor %+v", header, cursor)
		}
		// The lane returns with a new outbox, so nothing shows that it stayed off.
		replaced := Header{Version: Version, Outbox: "y", IsRestart: true, Since: tomorrow, Through: tomorrow}
		cursor = cursor.Advance(replaced, 0, tomorrow)
		if cursor.Covers(now, now.Add(time.Hour)) {
			t.Errorf("%+v leaves the cursor %+v after a new outbox", header, cursor)
		}
	}
}

func TestPendingTimeRetractsEarlierClaims(t *testing.T) {
	start, end := time.UnixMilli(0), time.UnixMilli(100)
	cursor := Cursor{}.Advance(Header{Outbox: "x", Since: start, Through: end}, 0, end)
	cursor = cursor.Advance(Header{Outbox: "x", Pending: []Span{{20, 50}}}, 0, end)
	if !slices.Equal(cursor.Spans, []Span{{0, 20}, {50, 100}}) {
		t.Errorf("the spans are %v, expected all but 20 to 50", cursor.Spans)
	}
}

func TestCursorGoesOnlyToTheOutboxWithItsSecret(t *testing.T) {
	cursor := Cursor{}.Advance(Header{Outbox: "x", Secret: "own"}, 7, time.Now())
	for secret, expected := range map[string]Position{"own": {"x", 7}, "other": {HiddenOutbox, 0}, "": {HiddenOutbox, 0}} {
		header := Header{Outbox: "x", First: 7, Secret: secret}
		if actual := cursor.BuildReply(header).Lane; actual != expected || cursor.Accepts(header) != (secret == "own") {
			t.Errorf("secret %q gets %+v, expected %+v; accepted: %t", secret, actual, expected, cursor.Accepts(header))
		}
	}
}
