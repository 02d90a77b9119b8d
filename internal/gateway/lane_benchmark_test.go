package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// BenchmarkTakeover measures the replay of a large store's whole outbox to an empty disk, and the release that follows.
func BenchmarkTakeover(b *testing.B) {
	const dayCount, basketsPerDay, batchLineCount = 98, 16_700, 5000
	s := newLaneStore(b)
	feed := s.newFeed(1, basketsPerDay)
	for day := range time.Duration(dayCount + 1) {
		now := day*oneDay + 15*time.Hour
		s.a.lines = append(s.a.lines, feed.ReadUntil(testStart.Add(now))...)
		s.reportUntil(now, s.a, s.b)
		s.syncAsNewProcess()
	}
	for b.Loop() {
		s.replaceDisk(nil)
		s.syncAsNewProcess()
		header := lane.Header{Version: lane.Version, Lane: s.a.laneID, Outbox: s.a.id, IsRestart: true}
		for transactions := range slices.Chunk(s.a.lines, batchLineCount) {
			b.StopTimer()
			lines := encodeLines(b, transactions)
			b.StartTimer()
			report, err := s.IngestLane(header, lines)
			s.requireNoError(err)
			header.First, header.IsRestart = report.Lane.NextSequence, false
		}
		s.reportUntil(s.clock.now.Sub(testStart), s.a, s.b)
	}
	b.ReportMetric(float64(len(s.a.lines)), "transactions")
	s.requireHealed()
}
