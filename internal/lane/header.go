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
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	// Version is that of the protocol. A program of version 1 announces none, and both sides refuse it.
	Version = 2
	// ClockTolerance is the largest difference between two clocks that still counts as agreement.
	ClockTolerance = 10 * time.Minute

	fileSource = "files"
)

// ClockKind says what Reply.Time is worth. It is empty if the gateway cannot confirm its own clock.
type ClockKind string

// The kinds of clock that a lane follows.
const (
	SystemClock ClockKind = "system"
	ManualClock ClockKind = "manual"
	// UnverifiedClock is a system clock with which no aggregator or operator has agreed since the gateway's start.
	UnverifiedClock ClockKind = "unverified"
)

// Parameters lists the query parameters of a Header, and doubts, which an outbox of 0.6.0 sends and is ignored.
var Parameters = []string{
	"lane", "outbox", "previous_outbox", "first", "restart", "since", "through", "except", "copies",
	"protocol", "secret", "sign_off", "losses", "pending", "confirmed", "doubts", "source",
}

var idPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// CheckID returns an error unless id is valid as the id of a lane or of an outbox.
func CheckID(id string) error {
	if !idPattern.MatchString(id) {
		return fmt.Errorf(`is %.80q; expected 1 to 64 letters, digits, ".", "_" or "-"`, id)
	}
	return nil
}

// Header describes one batch of a lane. With only Lane and Secret set, it is a handshake, which changes nothing.
type Header struct {
	Lane string
	// Outbox is the sender's current id. PreviousOutbox is the id that the cursor must have, if that is another one.
	Outbox, PreviousOutbox string
	// First is the sequence number of the first line. Each non-blank line takes one.
	First uint64
	// IsRestart means that the batch starts at the outbox's oldest line. Any cursor accepts it.
	IsRestart bool
	// Since and Through claim that the outbox, up to the end of this batch, has every transaction that the lane
	// confirmed from Since until Through. Both are zero without a claim.
	Since, Through time.Time
	// Except has up to MaxExceptCount spans that the claim leaves out, in any order.
	Except []Span
	// CopyCount is the number of machines on which the sender now saves a transaction before it confirms it, or 0.
	CopyCount int

	// Version is the sender's version of the protocol.
	Version int
	// Secret restricts the cursor to the callers that repeat it.
	Secret string
	// IsSignOff lets Through exceed the gateway's clock.
	IsSignOff bool
	// Losses are left out of the claim too. In them, the lane may have confirmed lines, of any date, that no disk has.
	Losses []Span
	// Pending are business days of which the lane has input that is not saved yet. They retract earlier claims too.
	Pending []Span
	// Confirmations is empty, or has one element for each line.
	Confirmations []Confirmation
	// HasFileSource is set if the lane's lines come from watched files, which never show that a day is whole.
	HasFileSource bool
}

// Position is the next line that a gateway expects of a lane. Outbox is empty if it accepts only a restart.
type Position struct {
	Outbox       string `json:"outbox"`
	NextSequence uint64 `json:"next_sequence"`
}

// Reply holds the fields that a gateway adds to its 200 or 409 reply to a lane's batch.
type Reply struct {
	Version int `json:"protocol"`
	// An outbox delivers only to the store of its first reply.
	ChainID string   `json:"chain_id"`
	StoreID string   `json:"store_id"`
	Lane    Position `json:"lane"`
	// LastBatchTime is Cursor.BatchTime, for a caller that has the cursor's secret, or zero.
	LastBatchTime time.Time `json:"last_batch_time,omitzero"`
	// LastClaimTime is Cursor.ClaimTime, rounded up to an hour, or zero.
	LastClaimTime        time.Time `json:"last_claim_time,omitzero"`
	Time                 time.Time `json:"time"`
	Clock                ClockKind `json:"clock,omitempty"`
	CorrectionWindowDays int       `json:"correction_window_days"`
	ChainRevision        uint64    `json:"chain_revision"`
	// TillsRetry is the store's tills_retry. Without it, a relay must not claim a time in which no relay was running.
	TillsRetry bool `json:"tills_retry"`
	// DuplicateLines has the 1-based numbers of the batch's lines that were recorded before.
	DuplicateLines []int `json:"duplicate_lines,omitempty"`
	// AwaitedTotals are the ended days of watched files for which the gateway has no control totals.
	AwaitedTotals []cell.DayRange `json:"awaited_totals,omitempty"`
}

// IsHandshake reports whether h only asks for the cursor.
func (h Header) IsHandshake() bool { return h.Outbox == "" }

func (h Header) listOmitted() []Span { return slices.Concat(h.Except, h.Losses, h.Pending) }

// Encode returns h as query parameters.
func (h Header) Encode() url.Values {
	query := url.Values{"lane": {h.Lane}}
	setIf := func(isPresent bool, name, value string) {
		if isPresent {
			query.Set(name, value)
		}
	}
	setIf(h.Secret != "", "secret", h.Secret)
	if h.IsHandshake() {
		return query
	}
	query.Set("outbox", h.Outbox)
	query.Set("first", strconv.FormatUint(h.First, 10))
	setIf(h.Version != 0, "protocol", strconv.Itoa(h.Version))
	setIf(h.PreviousOutbox != "", "previous_outbox", h.PreviousOutbox)
	setIf(h.IsRestart, "restart", "true")
	setIf(!h.Through.IsZero(), "since", h.Since.UTC().Format(time.RFC3339Nano))
	setIf(!h.Through.IsZero(), "through", h.Through.UTC().Format(time.RFC3339Nano))
	setIf(h.IsSignOff, "sign_off", "true")
	setIf(len(h.Except) > 0, "except", encodeSpans(h.Except))
	setIf(len(h.Losses) > 0, "losses", encodeSpans(h.Losses))
	setIf(len(h.Pending) > 0, "pending", encodeSpans(h.Pending))
	setIf(h.CopyCount != 0, "copies", strconv.Itoa(h.CopyCount))
	setIf(h.HasFileSource, "source", fileSource)
	runs, _ := appendRuns(nil, h.Confirmations, math.MaxInt)
	setIf(len(runs) > 0, "confirmed", string(runs))
	return query
}

// ParseHeader is the inverse of Header.Encode. Its error names the parameter at fault.
func ParseHeader(query url.Values) (h Header, err error) {
	h.Lane, h.Outbox, h.PreviousOutbox = query.Get("lane"), query.Get("outbox"), query.Get("previous_outbox")
	if err := CheckID(h.Lane); err != nil {
		return h, fmt.Errorf("lane %w", err)
	}
	h.Secret = query.Get("secret")
	if query.Has("secret") && CheckID(h.Secret) != nil {
		return h, errors.New(`secret is malformed; expected 1 to 64 letters, digits, ".", "_" or "-"`)
	}
	if len(query) == 1 || len(query) == 2 && query.Has("secret") {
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
	err = parseOptions(query, &h)
	return h, err
}

// parseOptions reads the optional parameters of a batch.
func parseOptions(query url.Values, h *Header) error {
	var errs [10]error
	h.Version, errs[0] = parseOneOrTwo(query, "protocol")
	h.CopyCount, errs[1] = parseOneOrTwo(query, "copies")
	h.IsRestart, errs[2] = parseFlag(query, "restart")
	h.IsSignOff, errs[3] = parseFlag(query, "sign_off")
	h.Except, errs[4] = parseSpans(query, "except")
	h.Losses, errs[5] = parseSpans(query, "losses")
	h.Pending, errs[6] = parseSpans(query, "pending")
	if slices.ContainsFunc([]string{"since", "through", "except", "losses", "sign_off"}, query.Has) {
		h.Since, h.Through, errs[7] = parseClaim(query)
	}
	if query.Has("confirmed") {
		h.Confirmations, errs[8] = parseConfirmations(query.Get("confirmed"))
	}
	h.HasFileSource = query.Has("source")
	if h.HasFileSource && query.Get("source") != fileSource {
		errs[9] = fmt.Errorf("source is %.80q; expected %s", query.Get("source"), fileSource)
	}
	return cmp.Or(errs[:]...)
}

func parseOneOrTwo(query url.Values, name string) (int, error) {
	value, _ := strconv.Atoi(query.Get(name))
	if value != 1 && value != 2 && query.Has(name) {
		return 0, fmt.Errorf("%s is %.80q; expected 1 or 2", name, query.Get(name))
	}
	return value, nil
}

func parseFlag(query url.Values, name string) (bool, error) {
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil && query.Has(name) {
		return false, fmt.Errorf("%s is %.80q; expected true or false", name, query.Get(name))
	}
	return value, nil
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
