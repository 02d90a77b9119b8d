package outbox

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// Coverage is the time for which an outbox has every transaction of its lane. Its slices are never modified in place.
type Coverage struct {
	Since time.Time `json:"since"`
	// In Losses, a relay may have confirmed transactions that no disk has any more.
	Losses []lane.Span `json:"losses,omitempty"`
	// In Downtimes, no relay was running. They are covered only if the store's tills retry.
	Downtimes []lane.Span `json:"downtimes,omitempty"`
}

// AppendSpan returns a copy of Losses or Downtimes that includes the instants start and end. It keeps the list within
// its share of a claim by joining the two oldest spans.
func AppendSpan(spans []lane.Span, start, end time.Time) []lane.Span {
	first, last := max(start.UnixMilli(), 0), max(end.UnixMilli(), 0)
	// The clock may have been set back between the two.
	spans = append(slices.Clone(spans), lane.Span{Since: min(first, last), Through: max(first, last) + 1})
	if len(spans) <= lane.MaxExceptCount/2 {
		return spans
	}
	spans[1] = lane.Span{Since: min(spans[0].Since, spans[1].Since), Through: max(spans[0].Through, spans[1].Through)}
	return spans[1:]
}

// TrimBefore returns c without the time before since.
func (c Coverage) TrimBefore(since time.Time) Coverage {
	c.Since = getLater(c.Since, since)
	return c
}

// setClaim makes header claim the part of c until through.
func (c Coverage) setClaim(header *lane.Header, through time.Time, tillsRetry bool) {
	header.Since, header.Through, header.Except = c.Since, through, c.Losses
	if c.Since.Round(0).After(through) {
		header.Since = through
	}
	if !tillsRetry {
		header.Except = slices.Concat(c.Losses, c.Downtimes)
	}
}
