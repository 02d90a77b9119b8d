package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/txlog"
)

// tradeAnonymously records 20 sales and a return without shoppers on each of the days.
func (s *testStore) tradeAnonymously(firstOffset, lastOffset int) (journal []simulate.Transaction) {
	for offset := firstOffset; offset <= lastOffset; offset++ {
		noon := time.Duration(offset)*oneDay + 12*time.Hour
		transactions := newSales(fmt.Sprint("anonymous-", offset), 20, noon)
		for index := range transactions {
			transactions[index].Shopper = ""
		}
		transactions = append(transactions, newReturn(fmt.Sprint("r", offset), "", noon, 7))
		s.advanceTo(noon)
		s.send(transactions...)
		s.syncCentral()
		journal = append(journal, transactions...)
	}
	return journal
}

func TestDamagedCheckpointKeepsSalesThatAreWithheldPastTheWindow(t *testing.T) {
	t.Parallel()
	for _, crashPoint := range []string{"none", "before the copy", "before the deletion"} {
		for _, hasReleasedDay := range []bool{false, true} {
			t.Run(fmt.Sprint(crashPoint, " hasReleasedDay=", hasReleasedDay), func(t *testing.T) {
				s := newTestStore(t)
				var journal []simulate.Transaction
				if hasReleasedDay {
					journal = s.tradeDays(0, 0)
				}
				journal = append(journal, s.tradeAnonymously(1, 39)...)
				earlierFiles := s.disk.CopyFiles()
				s.advanceTo(40*oneDay + 11*time.Hour)
				files := s.disk.CopyFiles()
				for name, content := range earlierFiles {
					_, isSegment := txlog.ParseSegmentName(name)
					if crashPoint != "none" && isSegment && files[name] == nil ||
						crashPoint == "before the copy" && name == releasedCopyName {
						files[name] = content
					}
				}
				s.damageCheckpoint(files)
				s.syncCentral()
				s.rebuild()
				s.syncCentral()
				journal = append(journal, s.tradeDays(40, 40)...)
				s.requireExact(journal)
				s.rebuild() // The sums are released by now.
				s.syncCentral()
				s.requireExact(append(journal, s.tradeDays(41, 41)...))
			})
		}
	}
}

func TestReplayAfterTheLossOfTheCheckpointAndTheLogCountsSumsOnce(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeAnonymously(0, 39)
	files := s.disk.CopyFiles()
	for name := range files {
		if _, isSegment := txlog.ParseSegmentName(name); isSegment {
			delete(files, name)
		}
	}
	s.damageCheckpoint(files)
	s.syncCentral()
	s.sendForCodes(true, journal...)
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	s.requireExact(append(journal, s.tradeDays(40, 40)...))
}
