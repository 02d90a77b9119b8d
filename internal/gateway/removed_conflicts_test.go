package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway/link"
)

func TestVoidOfARemovedConflictBeyondTheIDLimitKeepsTheFirstSale(t *testing.T) {
	const reuseTime = 2*oneDay + time.Hour
	s := newTestStore(t)
	s.send(newSale("reused", time.Hour, 50000), newSale("unique", time.Hour, 300))
	s.advanceTo(reuseTime)
	s.closeWithCount(0, 2)
	unixTime := testStart.Add(reuseTime).Unix()
	other := removedConflicts{Times: []int64{unixTime}, RejectedAt: unixTime}
	for index := range maxRemovedConflictIDCount {
		s.engine.rejected.RemovedConflicts[link.HashID(fmt.Sprint("other-", index))] = other
	}
	s.sendForCodes(false, newSale("reused", reuseTime, 700))
	s.resolveRejections("reused")
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	codes := s.sendForCodes(false, newVoid("void", "reused", reuseTime), newVoid("valid", "unique", reuseTime))
	if codes != CodeConflict {
		t.Errorf("the codes are %q, expected one conflict", codes)
	}
	s.settle()
	s.requireRecordedNet(50000)
}

func TestVoidOfARemovedConflictBeyondTheLimitOfItsIDKeepsTheOwner(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(5 * time.Hour)
	s.send(newSale("reused", 2*time.Hour, 50000))
	for index := range time.Duration(maxComparedConflictCount) {
		s.sendForCodes(false, newSale("reused", time.Hour+index*time.Second, 700))
	}
	s.sendForCodes(false, newSale("reused", 3*time.Hour, 700))
	s.resolveRejections("reused")
	s.sendForCodes(false, newVoid("void", "reused", 3*time.Hour))
	s.settle()
	s.requireRecordedNet(50000)
}

func TestVoidOfAConflictKeepsTheFirstSaleAfterDamageToTheRejectedList(t *testing.T) {
	const reuseTime = 2*oneDay + time.Hour
	for _, hasEarlierEntry := range []bool{false, true} { // Only the first entry goes into a snapshot.
		s := newTestStore(t)
		s.send(newSale("reused", time.Hour, 50000))
		s.advanceTo(reuseTime)
		if hasEarlierEntry {
			s.sendForCodes(false, newSale("misdated", 9*oneDay, 100))
		}
		s.sendForCodes(false, newSale("reused", reuseTime, 700))
		s.settle()
		files := s.disk.CopyFiles()
		files[rejectedName][len(files[rejectedName])/2] ^= 1
		s.restart(files)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.sendForCodes(false, newVoid("void", "reused", reuseTime))
		s.requireRecordedNet(50000)
	}
}

func TestVoidOfAMalformedLineWithATakenIDKeepsTheFirstSale(t *testing.T) {
	const reuseTime = 2*oneDay + time.Hour
	for lineTime, expectedCents := range map[string]int64{
		"2027-01-06T01:00:00Z": 50000, "unreadable": 50000, "2027-01-04T01:00:00Z": 0, // The last repeats the first sale.
	} {
		s := newTestStore(t)
		s.send(newSale("reused", time.Hour, 50000))
		s.advanceTo(reuseTime)
		malformed := fmt.Appendf(nil, `{"id":"reused","time":%q,"type":"sale","lines":[{"amount_cents":"x"}]}`, lineTime)
		_, err := s.Ingest(parseLines(t, malformed), false)
		s.requireNoError(err)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.sendForCodes(false, newVoid("void", "reused", reuseTime))
		s.requireRecordedNet(expectedCents)
	}
}
