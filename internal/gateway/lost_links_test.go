package gateway

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/txlog"
)

func TestReplayRepairsAnyDamagedRecordOfALink(t *testing.T) {
	sale := newSale("s", time.Hour, 5000)
	for name, journal := range map[string][]simulate.Transaction{
		"return before its sale": {newReturn("r", "s", time.Hour, 5000), sale},
		"earlier second void":    {sale, newVoid("v", "s", time.Hour+time.Minute), newVoid("w", "s", time.Hour)},
		"void before its sale":   {newVoidWithLines("v", "s", time.Hour, 5000), sale},
	} {
		source := newTestStore(t)
		source.tradeOnDay(0)
		source.advanceTo(oneDay + time.Hour)
		source.syncCentral()
		journal = slices.Concat(newSales("a", 20, time.Hour), journal)
		for index := range journal {
			journal[index].Time = journal[index].Time.Add(oneDay)
		}
		source.send(journal[:20]...)
		start, segmentStart := source.engine.log.GetEnd(), slices.Max(source.engine.log.ListSegmentStarts())
		for _, transaction := range journal[20:] {
			source.send(transaction)
		}
		positions := txlog.Range{Start: start, End: math.MaxInt64}
		source.requireNoError(source.engine.scanRecords(positions, func(r *link.Record) error {
			s, files, position := newTestStore(t), source.disk.CopyFiles(), int64(r.Sequence)-1
			files[fmt.Sprintf("log1-%016x", segmentStart)][position-segmentStart] ^= 1
			s.central, s.epoch, s.config.ManualTime = source.central, source.epoch, source.clock.now
			s.restart(files)
			s.replayWithCounts(slices.Concat(newSales("d0", 20, time.Hour), journal))
			if recorded := s.getRecorded(); recorded.SalesCents-recorded.RefundCents != 4000 {
				t.Errorf("%s, damage at position %d: net cents of %+v, expected 4000", name, position, recorded)
			}
			return nil
		}))
	}
}

func TestWaitingVoidSurvivesDamageOfTheRejectedFile(t *testing.T) {
	for _, otherCount := range []int{0, 1000} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.sendForCodes(false, append(newSales("old", otherCount, -40*oneDay), newVoid("v", "s", time.Hour))...)
		s.tradeOnDay(1)
		files := s.disk.CopyFiles()
		files[rejectedName] = bytes.ToUpper(files[rejectedName])
		s.restart(files)
		s.send(newSale("s", time.Hour, 5000))
		s.requireNetByDay(map[int]int64{0: 2000, 1: 2000})
	}
}

func TestControlTotalsDoNotEndTheGapOfARejectedVoid(t *testing.T) {
	for _, void := range []simulate.Transaction{newVoid("v", "d0-0", oneDay), newVoid("d0-1", "d0-2", oneDay)} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.sendForCodes(false, newSale("d0-0", 2*time.Hour, 5000))
		s.resubmitWithSuffix("-b")
		s.tradeOnDay(1)
		s.sendForCodes(false, void)
		s.tradeOnDay(2)
		s.closeWithTotals(0, 7000, 0, 21)
		s.closeWithTotals(1, 2000, 0, 20)
		s.requireGaps("rejected_transactions 0..1")
		s.resubmitWithSuffix("-b")
		s.requireGaps("")
	}
}
