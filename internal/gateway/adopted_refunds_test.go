package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// The old disk has a return without its void. Its balance is then the same as that of a refund which the cells lack.
func TestOldDiskDoesNotRefundAVoidedReturnAgain(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 20, 9*time.Hour)
	s.advanceTo(10 * time.Hour)
	s.send(append(sales, newReturn("return", sales[0].ID, 10*time.Hour, 100))...)
	snapshot := s.disk.CopyFiles()
	s.send(newVoid("void", "return", 10*time.Hour))
	s.advanceTo(40 * oneDay)
	s.syncCentral()
	s.replaceDisk(snapshot)
	s.syncCentral()
	s.advanceTo(41 * oneDay)
	s.syncCentral()
	if values := s.sumCentralDay(0); values[cell.RefundCents] != 0 || values[cell.SalesCents] != 2000 {
		t.Errorf("day 0 has %v, expected sales of 2000 cents and no refund", values)
	}
}
