// Package lane is the protocol between an outbox and a gateway, and the gateway's cursor for each lane. It does no I/O
// and reads no clock. See docs/integrators/lanes.md. Its invariants are:
//
//  1. A cursor moves only by compare-and-swap or by a restart, so the gateway has every line of the outbox from that
//     restart up to the cursor.
//  2. A lane covers a span of time only by its own claim, in a batch that the cursor has accepted.
package lane

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Parameters lists the query parameters of a Header.
var Parameters = []string{
	"lane", "outbox", "previous_outbox", "first", "restart", "since", "through", "except", "copies",
}

var idPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// CheckID returns an error unless id is valid as the id of a lane or of an outbox.
func CheckID(id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf(`is %.80q; expected 1 to 64 letters, digits, ".", "_" or "-"`, id)
	}
	return nil
}

// Header describes one batch of a lane. With only Lane set, it is a handshake, which changes nothing.
type Header struct {
	Lane string
	// Outbox is the sender's current id. PreviousOutbox is the id that the cursor must have, if that is another one.
	Outbox, PreviousOutbox string
	// First is the sequence number of the first line. Each non-blank line takes one.
	First uint64
	// IsRestart means that the batch starts at the outbox's oldest line. Any cursor accepts it.
	IsRestart bool
	// Since and Through claim that the outbox, up to the end of this batch, has every transaction that the lane
	// confirmed from Since until Through. Both are zero without a claim. A Through in the future is a sign-off.
	Since, Through time.Time
	// Except has up to MaxExceptCount spans that the claim leaves out, in any order.
	Except []Span
	// CopyCount is the number of machines on which the sender now saves a transaction before it confirms it, or 0.
	CopyCount int
}

// Position is the next line that a gateway expects of a lane. Outbox is empty if it accepts only a restart.
type Position struct {
	Outbox       string `json:"outbox"`
	NextSequence uint64 `json:"next_sequence"`
}

// Reply holds the fields that a gateway adds to its 200 or 409 reply to a lane's batch.
type Reply struct {
	Lane                 Position  `json:"lane"`
	Time                 time.Time `json:"time"`
	CorrectionWindowDays int       `json:"correction_window_days"`
	ChainRevision        uint64    `json:"chain_revision"`
	// TillsRetry is the store's tills_retry. Without it, a relay must not claim a time in which no relay was running.
	TillsRetry bool `json:"tills_retry"`
	// DuplicateLines has the 1-based numbers of the batch's lines that were recorded before.
	DuplicateLines []int `json:"duplicate_lines,omitempty"`
}

// IsHandshake reports whether h only asks for the cursor.
func (h Header) IsHandshake() bool { return h.Outbox == "" }

// Encode returns h as query parameters.
func (h Header) Encode() url.Values {
	query := url.Values{"lane": {h.Lane}}
	if h.IsHandshake() {
		return query
	}
	query.Set("outbox", h.Outbox)
	query.Set("first", strconv.FormatUint(h.First, 10))
	if h.PreviousOutbox != "" {
		query.Set("previous_outbox", h.PreviousOutbox)
	}
	if h.IsRestart {
		query.Set("restart", "true")
	}
	if !h.Through.IsZero() {
		query.Set("since", h.Since.UTC().Format(time.RFC3339Nano))
		query.Set("through", h.Through.UTC().Format(time.RFC3339Nano))
	}
	if len(h.Except) > 0 {
		var spans []string
		for _, span := range h.Except {
			spans = append(spans, fmt.Sprintf("%d-%d", span.Since, span.Through))
		}
		query.Set("except", strings.Join(spans, ","))
	}
	if h.CopyCount != 0 {
		query.Set("copies", strconv.Itoa(h.CopyCount))
	}
	return query
}

// ParseHeader is the inverse of Header.Encode. Its error names the parameter at fault.
func ParseHeader(query url.Values) (h Header, err error) {
	h.Lane, h.Outbox, h.PreviousOutbox = query.Get("lane"), query.Get("outbox"), query.Get("previous_outbox")
	if err := CheckID(h.Lane); err != nil {
		return h, fmt.Errorf("lane %w", err)
	}
	if len(query) == 1 {
		return h, nil
	}
	if err := CheckID(h.Outbox); err != nil {
		return h, fmt.Errorf("outbox %w", err)
	}
	if err := CheckID(cmp.Or(h.PreviousOutbox, h.Outbox)); err != nil {
		return h, fmt.Errorf("previous_outbox %w", err)
	}
	const sequenceBits = 53 // A JSON number is exact up to here.
	h.First, err = strconv.ParseUint(query.Get("first"), 10, sequenceBits)
	if err != nil {
		return h, fmt.Errorf("first is %.80q; expected a sequence number from 0 to 2^53-1", query.Get("first"))
	}
	h.IsRestart, err = strconv.ParseBool(query.Get("restart"))
	if err != nil && query.Has("restart") {
		return h, fmt.Errorf("restart is %.80q; expected true or false", query.Get("restart"))
	}
	h.CopyCount, _ = strconv.Atoi(query.Get("copies"))
	if h.CopyCount != 1 && h.CopyCount != 2 && query.Has("copies") {
		return h, fmt.Errorf("copies is %.80q; expected 1 or 2", query.Get("copies"))
	}
	if query.Has("except") {
		h.Except, err = parseSpans(query.Get("except"))
		if err != nil {
			return h, err
		}
	}
	if query.Has("since") || query.Has("through") || query.Has("except") {
		h.Since, h.Through, err = parseClaim(query)
		return h, err
	}
	return h, nil
}

func parseSpans(list string) (spans []Span, err error) {
	for text := range strings.SplitSeq(list, ",") {
		sinceText, throughText, _ := strings.Cut(text, "-")
		since, sinceError := strconv.ParseInt(sinceText, 10, 64)
		through, throughError := strconv.ParseInt(throughText, 10, 64)
		if sinceError != nil || throughError != nil || through < since || len(spans) == MaxExceptCount {
			return nil, fmt.Errorf("except has %.80q; expected up to %d spans START-END in Unix milliseconds",
				text, MaxExceptCount)
		}
		spans = append(spans, Span{since, through})
	}
	return spans, nil
}

func parseClaim(query url.Values) (since, through time.Time, err error) {
	since, sinceError := parseTime(query, "since")
	through, throughError := parseTime(query, "through")
	err = errors.Join(sinceError, throughError)
	if err == nil && through.Before(since) {
		err = fmt.Errorf("through %s is before since %s", query.Get("through"), query.Get("since"))
	}
	return since, through, err
}

func parseTime(query url.Values, name string) (time.Time, error) {
	const maxYear = 9999
	parsed, err := time.Parse(time.RFC3339Nano, query.Get(name))
	parsed = parsed.UTC()
	if err != nil || parsed.Year() < 1 || parsed.Year() > maxYear {
		return parsed, fmt.Errorf("%s is %.80q; expected an RFC 3339 time, with a + encoded as %%2B", name, query.Get(name))
	}
	return parsed, nil
}
