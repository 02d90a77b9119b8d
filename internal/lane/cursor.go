package lane

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"time"
)

const (
	// MaxSignOff bounds how far a claim reaches past the gateway's clock, so a till's wrong clock hides no later silence.
	MaxSignOff = 31 * 24 * time.Hour
	// maxSpanCount bounds a cursor, which holds all of one claim. Dropping the oldest span can only make a day missing.
	maxSpanCount = 3*MaxExceptCount + 1
	// HiddenOutbox is Position.Outbox for a caller that lacks the cursor's secret.
	HiddenOutbox = "hidden"
)

// Cursor is what a gateway knows of one lane. Its JSON encoding preserves it, and the zero value knows nothing.
type Cursor struct {
	Position
	// ClaimTime is the gateway's clock at the last claim, in Unix milliseconds. The lane confirmed each later line after
	// it. It is 0 from a restart until the next claim, since the lines between the two can be of any age.
	ClaimTime int64 `json:"claim_time,omitempty"`
	// BatchTime is the gateway's clock at the last batch, in Unix milliseconds.
	BatchTime int64 `json:"batch_time,omitempty"`
	// Spans are ascending, and neither overlap nor touch. The gateway has all that the lane confirmed in them.
	Spans []Span `json:"spans,omitempty"`
	// Losses are those of the last claim, and Pending those of the last batch.
	Losses  []Span `json:"losses,omitempty"`
	Pending []Span `json:"pending,omitempty"`
	// Downtimes are those of the last claim. The lane confirmed nothing in them.
	Downtimes []Span `json:"downtimes,omitempty"`
	// IsAhead is set while the last claim exceeds the gateway's clock, although it is no sign-off. See LimitClaim.
	IsAhead bool `json:"is_ahead,omitempty"`
	// IsSignedOff is set while the time after ClaimTime is covered by a sign-off.
	IsSignedOff bool `json:"is_signed_off,omitempty"`
	// CopyCount is that of the last batch.
	CopyCount int `json:"copies,omitempty"`
	// HasFileSource is that of the last batch.
	HasFileSource bool `json:"has_file_source,omitempty"`
	// SecretHash is the SHA-256 of the last batch's Header.Secret, or empty.
	SecretHash string `json:"secret_hash,omitempty"`
}

// Accepts reports whether the batch of header continues from c.
func (c Cursor) Accepts(header Header) bool {
	expected := Position{cmp.Or(header.PreviousOutbox, header.Outbox), header.First}
	return !header.IsHandshake() && (header.IsRestart || c.Position == expected && c.isReadable(header))
}

func (c Cursor) isReadable(header Header) bool {
	return c.SecretHash == "" || c.SecretHash == hashSecret(header.Secret)
}

func hashSecret(secret string) string {
	if secret == "" {
		return ""
	}
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:])
}

// BuildReply returns the fields of a Reply that describe c. A sequence number counts baskets, and the time of a claim
// is that of a sale, so only the cursor's own outbox gets them.
func (c Cursor) BuildReply(header Header) Reply {
	reply := Reply{Version: Version, Lane: c.Position}
	if c.ClaimTime != 0 {
		reply.LastClaimTime = time.UnixMilli(c.ClaimTime).UTC().Truncate(time.Hour).Add(time.Hour)
	}
	if !c.isReadable(header) {
		reply.Lane = Position{Outbox: HiddenOutbox}
	} else if c.SecretHash != "" && c.BatchTime != 0 {
		reply.LastBatchTime = time.UnixMilli(c.BatchTime).UTC()
	}
	return reply
}

// Advance returns the cursor after an accepted batch of lineCount lines. now is the gateway's clock.
func (c Cursor) Advance(header Header, lineCount int, now time.Time) Cursor {
	c.Position, c.CopyCount = Position{header.Outbox, header.First + uint64(lineCount)}, header.CopyCount
	c.SecretHash, c.Pending, c.BatchTime = hashSecret(header.Secret), header.Pending, now.UnixMilli()
	c.HasFileSource = header.HasFileSource
	// The lane may have been running since any time after its sign-off, so only a new claim covers that time.
	if c.IsSignedOff {
		c.Spans = CutSpans(c.Spans, c.ClaimTime)
	}
	c.Spans, c.IsAhead, c.IsSignedOff = subtractSpans(CutSpans(c.Spans, now.UnixMilli()), header.Pending), false, false
	if header.IsRestart {
		c.ClaimTime = 0
	}
	if !header.Through.IsZero() {
		claim := Span{header.Since.UnixMilli(), min(header.Through.UnixMilli(), now.Add(MaxSignOff).UnixMilli())}
		c.ClaimTime, c.Losses, c.Downtimes = now.UnixMilli(), header.Losses, header.Except
		if claim.Through > c.ClaimTime {
			c.IsSignedOff, c.IsAhead = header.IsSignOff, !header.IsSignOff
		}
		if claim.Since <= claim.Through {
			c.Spans = append(c.Spans, subtractSpans([]Span{claim}, header.listOmitted())...)
		}
	}
	c.Spans = JoinSpans(c.Spans, math.MaxInt)
	c.Spans = c.Spans[max(len(c.Spans)-maxSpanCount, 0):]
	return c
}

// LimitClaim ends a claim that is no sign-off at now, whatever the lane's clock showed. A gateway calls it with the
// time of the batch. With a manual clock it does so at the next step, since a simulation advances its lanes first.
func (c Cursor) LimitClaim(now time.Time) Cursor {
	if c.IsAhead {
		c.Spans, c.IsAhead = CutSpans(c.Spans, now.UnixMilli()), false
	}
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
