package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestLineWithoutAValidTimeIsAGapOfEachDayThatItMayBeOf(t *testing.T) {
	for _, test := range []struct {
		arrival        time.Duration
		line, expected string
	}{
		{9 * time.Hour, `{"id":"x","time":"2027-01-04T15:00:00"}`, "0..0"},
		{9 * time.Hour, "{\"id\":\"x\",\"name\":\"\xe9\",\"time\":\"2027-01-05T15:00:00Z\"}", "1..1"},
		{time.Hour, `{"id":"x","time":"5 January"}`, "0..1"},
		{9 * time.Hour, `{"id":"x","time":"5 January"}`, "0..1"},
	} {
		s := newTestStore(t)
		s.tradeDays(0, 0)
		s.send(newSales("second", 20, oneDay+12*time.Hour)...)
		s.advanceTo(2*oneDay + test.arrival)
		_, err := s.Ingest(parseLines(t, []byte(test.line)), false)
		s.requireNoError(err)
		_, err = s.ClearGaps(getTestDay(2), getTestDay(2))
		s.requireNoError(err)
		s.requireGaps("rejected_transactions " + test.expected + ", cleared 2..2")
	}
}

func TestVoidOfAnUnknownIDWithNegativeLinesIsAGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	void := newVoid("void", "earlier", oneDay+7*time.Hour)
	void.Lines = []simulate.Line{{Category: getCategory(0), Units: -1, AmountCents: -9000}}
	s.sendForCodes(false, void)
	s.requireGaps("rejected_transactions 1..1")
	s.send(newSale("earlier", oneDay+7*time.Hour, 9000))
	s.requireGaps("")
	s.requireRecordedNet(2190)
}

func TestVoidCancelsTheSavedPartsOfAReceiptWithoutItsFirst(t *testing.T) {
	const saleTime = 9 * time.Hour
	void := newVoid("void", "R1", saleTime+time.Minute)
	second, fourth := newSale("R1/2", saleTime, 5000), newSale("R1/4", saleTime, 700)
	for _, order := range [][]simulate.Transaction{{second, fourth, void}, {void, fourth, second}} {
		s := newTestStore(t)
		s.send(newSales("regular", 20, saleTime)...)
		for _, transaction := range order {
			s.sendForCodes(false, transaction)
		}
		s.requireRecordedNet(2000)
		s.advanceTo(saleTime + 2*time.Hour)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.send(newSale("R1", saleTime, 300))
		if recorded := s.getRecorded(); recorded.SalesCents != 2000 || recorded.RefundCents != 0 {
			t.Errorf("the totals are %+v after the first part, expected sales of 2000 cents and no refund", recorded)
		}
	}
}

func TestLineWithoutADateIsAGapOfClosedDaysToo(t *testing.T) {
	s := newTestStore(t)
	s.closeWithCounts(s.tradeDays(0, 2), 1, 1)
	_, err := s.Ingest(parseLines(t, []byte(`{"id":"late","time":"4 January"}`)), false)
	s.requireNoError(err)
	s.requireGaps("rejected_transactions 0..0, rejected_transactions 2..3")
	s.resolveRejections("late")
	s.requireGaps("")
}
