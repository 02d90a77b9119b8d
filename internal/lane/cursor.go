package lane

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxSignOff bounds how far a claim reaches past the gateway's clock, so a till's wrong clock hides no later silence.
	MaxSignOff = 31 * 24 * time.Hour
	// maxSpanCount bounds a cursor. Dropping the oldest span can only make a day missing.
	maxSpanCount = 16
	// MaxExceptCount bounds Header.Except, so that a cursor holds all of one claim.
	MaxExceptCount = maxSpanCount - 1
)

// Span is the time from Since until Through, in Unix milliseconds.
type Span struct {
	Since   int64 `json:"since"`
	Through int64 `json:"through"`
}

// Cursor is what a gateway knows of one lane. Its JSON encoding preserves it, and the zero value knows nothing.
type Cursor struct {
	Position
	// ClaimTime is the gateway's clock at the last claim, in Unix milliseconds. The lane confirmed each later line after
	// it. It is 0 from a restart until the next claim, since the lines between the two can be of any age.
	ClaimTime int64 `json:"claim_time,omitempty"`
	// Spans are ascending, and neither overlap nor touch. The gateway has all that the lane confirmed in them.
	Spans []Span `json:"spans,omitempty"`
	// CopyCount is that of the last batch.
	CopyCount int `json:"copies,omitempty"`
}

// Accepts reports whether the batch of header continues from c.
func (c Cursor) Accepts(header Header) bool {
	expected := Position{cmp.Or(header.PreviousOutbox, header.Outbox), header.First}
	return !header.IsHandshake() && (header.IsRestart || c.Position == expected)
}

// Advance returns the cursor after an accepted batch of lineCount lines. now is the gateway's clock.
func (c Cursor) Advance(header Header, lineCount int, now time.Time) Cursor {
	c.Position, c.CopyCount = Position{header.Outbox, header.First + uint64(lineCount)}, header.CopyCount
	c.Spans = cutSpans(c.Spans, now.UnixMilli()) // A lane that sends is no longer signed off.
	if header.IsRestart {
		c.ClaimTime = 0
	}
	if header.Through.IsZero() {
		return c
	}
	claim := Span{header.Since.UnixMilli(), min(header.Through.UnixMilli(), now.Add(MaxSignOff).UnixMilli())}
	c.ClaimTime = now.UnixMilli()
	for _, excepted := range slices.SortedFunc(slices.Values(header.Except), compareSpans) {
		c.Spans = addSpan(c.Spans, Span{claim.Since, min(claim.Through, excepted.Since)})
		claim.Since = max(claim.Since, excepted.Through)
	}
	c.Spans = addSpan(c.Spans, claim)
	return c
}

// Covers reports whether one span contains the time from start until end.
func (c Cursor) Covers(start, end time.Time) bool {
	return slices.ContainsFunc(c.Spans, func(span Span) bool {
		return span.Since <= start.UnixMilli() && end.UnixMilli() <= span.Through
	})
}

// GetThrough returns the end of the last span, or the zero time.
func (c Cursor) GetThrough() time.Time {
	if len(c.Spans) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(c.Spans[len(c.Spans)-1].Through).UTC()
}

func compareSpans(a, b Span) int { return cmp.Compare(a.Since, b.Since) }

// cutSpans returns a copy of spans without the time after end.
func cutSpans(spans []Span, end int64) (kept []Span) {
	for _, span := range spans {
		if span.Since <= end {
			kept = append(kept, Span{span.Since, min(span.Through, end)})
		}
	}
	return kept
}

// addSpan returns the union of spans and added. It reuses the memory of spans.
func addSpan(spans []Span, added Span) []Span {
	if added.Through < added.Since {
		return spans
	}
	apart := spans[:0]
	for _, span := range spans {
		if span.Through < added.Since || added.Through < span.Since {
			apart = append(apart, span)
		} else {
			added = Span{min(span.Since, added.Since), max(span.Through, added.Through)}
		}
	}
	apart = append(apart, added)
	slices.SortFunc(apart, compareSpans)
	return apart[max(len(apart)-maxSpanCount, 0):]
}
