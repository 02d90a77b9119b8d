package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// runProtocol answers the requests of protocol from the central state, until it has none.
func (s *testStore) runProtocol(protocol *uplink.Protocol) {
	s.t.Helper()
	for failureCount := 0; ; {
		request, err := protocol.PollRequest()
		if err != nil && failureCount == 0 { // The client connects again.
			failureCount++
			protocol.Reset()
			continue
		}
		s.requireNoError(err)
		reply := &wire.AggregatorMessage{RequestId: request.GetRequestId()}
		switch {
		case request == nil:
			return
		case request.GetClaim() != nil:
			s.epoch++
			reply.Body = &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: s.epoch, Newest: s.central.Summary}}
		case request.GetRestore() != nil:
			reply.Body = &wire.AggregatorMessage_State{State: s.central.ReadDelta(0, request.GetRestore())}
		default:
			s.central, err = s.central.Join(request.GetPush())
			s.requireNoError(err)
			reply.Body = &wire.AggregatorMessage_Ack{}
		}
		s.requireNoError(protocol.HandleMessage(reply))
	}
}

func TestDamagedCheckpointStopsNoRecording(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	journal = append(journal, s.tradeDays(2, 2)...)
	files := s.disk.CopyFiles()
	files[checkpointName][20] ^= 1
	s.replaceDisk(files)
	if warnings := s.GetStatus().Warnings; len(warnings) != 1 || !strings.Contains(warnings[0], checkpointName) {
		t.Errorf("warnings are %q, expected one that names the file", warnings)
	}
	if !slices.Equal(s.disk.CopyFiles()["damaged-checkpoint"], files[checkpointName]) {
		t.Error("the damaged file was not kept")
	}
	s.requireVerified(append(journal, s.tradeDays(3, 3)...))
	s.advanceTo(40 * oneDay)
	if s.disk.CopyFiles()["damaged-checkpoint"] != nil {
		t.Error("the damaged file outlived the raw data")
	}
}

func TestDayFileDamagedWhileRunningIsFetchedAgain(t *testing.T) {
	s := newTestStore(t)
	protocol := uplink.NewProtocol(0, s.Gateway, 1)
	journal := newWideSales(0)
	s.send(journal...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.runProtocol(protocol)
	s.requireNoError(s.disk.Remove("cells-2027-01-04"))

	late, next := newSales("late", 12, time.Hour), newSales("next", 12, oneDay+7*time.Hour)
	s.send(late...)
	if _, err := s.Settle(); err == nil {
		t.Fatal("the fold did not read the day file")
	}
	s.send(next...)
	s.runProtocol(protocol)
	s.requireVerified(slices.Concat(journal, late, next))
}

// newWideSales returns sales with enough cells for a day file.
func newWideSales(dayStart time.Duration) (journal []simulate.Transaction) {
	for hour := range 5 {
		journal = append(journal, newSales(fmt.Sprint(dayStart, hour), 10, dayStart+time.Duration(hour)*time.Hour)...)
	}
	for index := range journal {
		for category := range 420 {
			journal[index].Lines = append(journal[index].Lines,
				simulate.Line{Category: getCategory(category), Units: 1, AmountCents: 7})
		}
	}
	return journal
}

func TestDamagedDayFileDeletesNoOtherDay(t *testing.T) {
	for _, isCentralLost := range []bool{true, false} {
		s := newTestStore(t)
		for offset := range time.Duration(2) {
			s.send(newWideSales(offset * oneDay)...)
			s.advanceTo((offset+1)*oneDay + 7*time.Hour)
		}
		s.syncCentral()
		s.advanceTo(40 * oneDay)
		s.syncCentral()
		dayCents, files := s.sumCentralDay(1)[cell.SalesCents], s.disk.CopyFiles()
		files["cells-2027-01-04"][20] ^= 1
		if isCentralLost {
			s.central = crdt.State{}
		}
		s.replaceDisk(files)
		s.syncCentral()
		s.settle()
		s.syncCentral()
		isGap := strings.Contains(s.formatGaps(), "damaged_log 0..")
		first, second := s.sumCentralDay(0)[cell.SalesCents], s.sumCentralDay(1)[cell.SalesCents]
		// Without the central copy, the sum of day 0 is posted to day 1.
		isPosted := daySet(s.engine.buffer.ListPostedRanges()).contains(getTestDay(1))
		if second != dayCents && !isPosted {
			t.Errorf("isCentralLost=%t: day 1 has %d of %d cents, and no late posting", isCentralLost, second, dayCents)
		}
		if first+second != 2*dayCents || isGap != isCentralLost || !isGap && first != dayCents {
			t.Errorf("isCentralLost=%t: days 0 and 1 have %d and %d of %d cents; gaps are %q",
				isCentralLost, first, second, dayCents, s.formatGaps())
		}
	}
}

func TestRebuildKeepsUnackedGaps(t *testing.T) {
	for _, isCheckpointDamaged := range []bool{false, true} {
		s := newTestStore(t)
		journal := s.tradeDays(0, 3)
		s.syncCentral()
		s.sendForCodes(true, newPricedSales(journal[0].ID[:len(journal[0].ID)-2], 20, 12*time.Hour, 900)...)
		s.closeWithTotals(2, 9000, 0, 30)
		_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
		s.requireNoError(err)
		s.requireGaps("control_total_mismatch 2..2, cleared 0..0")
		if files := s.disk.CopyFiles(); isCheckpointDamaged {
			files[checkpointName][20] ^= 1
			delete(files, releasedCopyName)
			s.replaceDisk(files)
		} else {
			s.rebuild()
		}
		s.syncCentral()
		s.requireGaps("gateway_replaced 4..4, damaged_log 2..2, control_total_mismatch 2..2, cleared 0..0")
	}
}
