package recovery

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	protocol "github.com/storesum/storesum/internal/lane"
	. "github.com/storesum/storesum/test/store/storetest"
)

const outboxRetention = 3*Window + 8*OneDay

// outbox is a model of one till's outbox. It shares no code with client.Outbox.
type outbox struct {
	laneID string
	// lossCount is part of the outbox's id.
	lossCount     int
	lines         []*Transaction
	firstSequence uint64
	since         time.Duration
	reconnectTime time.Duration
}

func (o *outbox) deleteExpired(now time.Duration) {
	o.since = max(o.since, now-outboxRetention)
	for len(o.lines) > 0 && o.lines[0].Time < now-outboxRetention {
		o.lines, o.firstSequence = o.lines[1:], o.firstSequence+1
	}
}

func (o *outbox) loseDisk(now time.Duration) {
	*o = outbox{laneID: o.laneID, lossCount: o.lossCount + 1, since: now}
}

// deliverBatch sends m up to maxLineCount lines from its cursor on, and a claim if those are all.
func (o *outbox) deliverBatch(m *machine, now time.Duration, maxLineCount int) []gateway.Rejection {
	cursor := RequireValue(m.gateway.IngestLane(protocol.Header{Lane: o.laneID}, nil)).Lane
	header := protocol.Header{Lane: o.laneID, Outbox: fmt.Sprint("outbox-", o.lossCount), First: cursor.NextSequence}
	header.Version = protocol.Version
	if cursor.Outbox != header.Outbox || cursor.NextSequence < o.firstSequence {
		header.First, header.IsRestart = o.firstSequence, true
	}
	batch := o.lines[header.First-o.firstSequence:]
	if len(batch) <= maxLineCount {
		header.Since, header.Through = StartTime.Add(o.since), StartTime.Add(now)
	}
	batch = slices.Clip(batch[:min(len(batch), maxLineCount)])
	lines := make([]pos.Line, len(batch))
	for index, t := range batch {
		lines[index] = pos.Line{Number: index + 1, Transaction: pos.Transaction{
			ID: t.GetID(), Type: t.Type, Time: StartTime.Add(t.Time), OriginalID: t.OriginalID, ShopperID: t.Shopper,
			Items: t.Lines,
		}}
		m.received[t] = true
	}
	report := RequireValue(m.gateway.IngestLane(header, lines))
	if report.IsOutOfSequence || report.Lane.NextSequence != header.First+uint64(len(batch)) {
		RequireNoError(NewViolation("wrong_cursor", "the reply to %+v with %d lines is %+v", header, len(batch), report))
	}
	return report.Rejected
}
