package importer

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestMisdatedReceiptRejectsOnlyItself(t *testing.T) {
	const row = "1,%[1]d,2025-06-02 10:%[1]d:07,,milk,1,1.00,sale"
	catalog := *testCatalog
	catalog.Stores = []chain.Store{catalog.Stores[0]}
	catalog.Stores[0].Opened = nil
	for date, otherGap := range map[string]string{"2000-01-01": "", "2026-12-30": " 2026-12-30", "2052-06-02": ""} {
		newTestStore(t, &catalog).checkImport("4000 2025-06-02"+otherGap, date,
			readSample("cases/till.yaml"),
			tillHeader+repeatRow(row, 10, 20)+"2,1,"+date+" 10:30:00,,milk,1,7.00,sale\n"+repeatRow(row, 30, 20))
	}
}
