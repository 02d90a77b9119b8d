package recovery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
	protocol "github.com/storesum/storesum/internal/lane"
	. "github.com/storesum/storesum/test/store/storetest"
)

// relayLine is one line that a relay has confirmed.
type relayLine struct {
	pos.Line
	// recorded is the transaction that the line states correctly, or nil if it is malformed or misdated.
	recorded    *Transaction
	confirmedAt time.Duration
	// windowDays is the correction window at confirmedAt, or 0 for the default.
	windowDays int
	// origin is the lane that has confirmed the line, if this is a copy.
	origin string
}

// relay is a model of a relay's outbox, which is never lost. It shares no code with package outbox.
type relay struct {
	laneID        string
	lines         []relayLine
	firstSequence uint64
}

func buildLine(t *Transaction) pos.Line {
	return pos.Line{Transaction: pos.Transaction{
		ID: t.GetID(), Type: t.Type, Time: StartTime.Add(t.Time), OriginalID: t.OriginalID, ShopperID: t.Shopper,
		Items: t.Lines,
	}}
}

func buildMalformedLine(t *Transaction) pos.Line {
	return pos.Line{Transaction: pos.Transaction{ID: t.GetID()}, Err: errors.New("the time is unreadable")}
}

func (o *relay) deleteExpired(now time.Duration) {
	for len(o.lines) > 0 && o.lines[0].confirmedAt < now-outboxRetention {
		o.lines, o.firstSequence = o.lines[1:], o.firstSequence+1
	}
}

// deliverBatch sends m up to maxLineCount lines from its cursor on, and a claim if those are all.
func (o *relay) deliverBatch(m *machine, now time.Duration, maxLineCount int) {
	cursor := RequireValue(m.gateway.IngestLane(protocol.Header{Lane: o.laneID}, nil)).Lane
	header := protocol.Header{
		Lane: o.laneID, Outbox: "relay", First: cursor.NextSequence, Version: protocol.Version, CopyCount: 2,
	}
	if cursor.Outbox != header.Outbox || cursor.NextSequence < o.firstSequence {
		header.First, header.IsRestart = o.firstSequence, true
	}
	batch := o.lines[header.First-o.firstSequence:]
	if len(batch) <= maxLineCount {
		header.Since, header.Through = StartTime.Add(max(now-outboxRetention, 0)), StartTime.Add(now)
	}
	var lines []pos.Line
	for index, line := range slices.Clip(batch[:min(len(batch), maxLineCount)]) {
		line.Number, m.received[line.recorded] = index+1, true
		lines = append(lines, line.Line)
		header.Confirmations = append(header.Confirmations, protocol.Confirmation{
			Time: StartTime.Add(line.confirmedAt).Unix(), WindowDays: cmp.Or(line.windowDays, WindowDays), Origin: line.origin,
		})
	}
	report := RequireValue(m.gateway.IngestLane(header, lines))
	if report.IsOutOfSequence {
		RequireNoError(NewViolation("wrong_cursor", "the reply to %+v is %+v", header, report))
	}
}
