package lane

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// MaxExceptCount bounds each list of spans in a Header.
const MaxExceptCount = 15

// Span is the time from Since until Through, in Unix milliseconds.
type Span struct {
	Since   int64 `json:"since"`
	Through int64 `json:"through"`
}

func compareSpans(a, b Span) int { return cmp.Compare(a.Since, b.Since) }

// JoinSpans returns the union of spans in ascending order, as at most maxCount spans. It joins the oldest for that,
// so the result can contain more time than spans, and never less.
func JoinSpans(spans []Span, maxCount int) (joined []Span) {
	for _, span := range slices.SortedFunc(slices.Values(spans), compareSpans) {
		if last := len(joined) - 1; last >= 0 && span.Since <= joined[last].Through {
			joined[last].Through = max(joined[last].Through, span.Through)
		} else {
			joined = append(joined, span)
		}
	}
	if excess := len(joined) - maxCount; excess > 0 {
		joined[excess].Since = joined[0].Since
		return joined[excess:]
	}
	return joined
}

// CutSpans returns a copy of spans without the time after end.
func CutSpans(spans []Span, end int64) (kept []Span) {
	for _, span := range spans {
		if span.Since <= end {
			kept = append(kept, Span{span.Since, min(span.Through, end)})
		}
	}
	return kept
}

// subtractSpans returns spans without the interior of each of removed.
func subtractSpans(spans, removed []Span) []Span {
	for _, hole := range removed {
		var kept []Span
		for _, span := range spans {
			if span.Since <= hole.Since {
				kept = append(kept, Span{span.Since, min(span.Through, hole.Since)})
			}
			if hole.Through <= span.Through {
				kept = append(kept, Span{max(span.Since, hole.Through), span.Through})
			}
		}
		spans = kept
	}
	return spans
}

func encodeSpans(spans []Span) string {
	var texts []string
	for _, span := range spans {
		texts = append(texts, fmt.Sprintf("%d-%d", span.Since, span.Through))
	}
	return strings.Join(texts, ",")
}

func parseSpans(query url.Values, name string) (spans []Span, err error) {
	if !query.Has(name) {
		return nil, nil
	}
	for text := range strings.SplitSeq(query.Get(name), ",") {
		sinceText, throughText, _ := strings.Cut(text, "-")
		since, sinceError := strconv.ParseInt(sinceText, 10, 64)
		through, throughError := strconv.ParseInt(throughText, 10, 64)
		if sinceError != nil || throughError != nil || through < since || len(spans) == MaxExceptCount {
			return nil, fmt.Errorf("%s has %.80q; expected up to %d spans START-END in Unix milliseconds",
				name, text, MaxExceptCount)
		}
		spans = append(spans, Span{since, through})
	}
	return spans, nil
}
