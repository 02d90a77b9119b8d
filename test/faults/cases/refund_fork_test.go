package cases

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
)

// returnFirstSales returns the store's first 30 returnable sales, without telling the oracle.
func (s *store) returnFirstSales() []client.Transaction {
	var returns []client.Transaction
	for _, sale := range s.returnable[:30] {
		returns = append(returns, client.Transaction{
			ID: "return-" + sale.ID, Type: client.TypeReturn, Time: s.now, OriginalID: sale.ID, Shopper: sale.Shopper,
			Lines: sale.Lines,
		})
	}
	_, err := s.Client.SendTransactions(s.fixture.ctx, returns)
	s.fixture.requireNoError(err)
	s.returnable = nil
	return returns
}

func TestBackupKeepsRefundsThatAnOldGatewayDiskLacks(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 12))
	backups, oldDisk := newBackupDirectory(f), f.backUpDisk(s.Node)
	s.returnFirstSales()
	s.advanceClock(3 * time.Hour)
	s.waitUntilAcked()
	backups.createBackup()
	f.replaceDisk(s.Node, oldDisk)
	f.startOnEmptyDisks()
	s.restartAtTillTime()
	s.waitUntilAcked()
	s.tradeUntil(getTime(3, 7))
	s.waitUntilAcked()
	for range 2 {
		backups.createBackup("--keep", "1")
	}
	if paths := backups.listFiles("*"); len(paths) != 2 || !strings.Contains(paths[0], "000001-") {
		t.Errorf("the directory holds %v, expected the backup with the refunds and the newest", paths)
	}
}

func TestBackupPassesAfterReturnsOfAGapDayAreVoided(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	backups := newBackupDirectory(f)
	returns := s.returnFirstSales()
	s.tradeUntil(getTime(0, 15))
	s.waitUntilAcked()
	backups.createBackup()
	transactions := []client.Transaction{{ID: "no-lines", Type: client.TypeSale, Time: s.now}} // It makes the gap.
	for _, original := range returns {
		transactions = append(transactions, client.Transaction{
			ID: "void-" + original.ID, Type: client.TypeVoid, OriginalID: original.ID, Time: s.now,
		})
	}
	_, err := s.Client.SendTransactions(f.ctx, transactions)
	f.requireNoError(err)
	s.tradeUntil(getTime(0, 17))
	s.waitUntilAcked()
	backups.createBackup()
}
