package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// The second export has the same 120 receipts under another lane, three hours earlier.
func TestRemovalOfARepeatedExportMakesItsDayExact(t *testing.T) {
	s, directory := newLaneStore(t), t.TempDir()
	mappingPath, date := filepath.Join(directory, ".mapping"), s.dayStart.Format(time.DateOnly)
	s.requireSuccess(os.WriteFile(mappingPath, []byte("shopper_id: loyalty\ncolumns: {lane: Lane, receipt: Receipt, "+
		"time: Time, loyalty: Card, category: Category, quantity: Units, amount: Amount}\n"), 0o600))
	s.startPair("--watch-directory", directory, "--mapping", mappingPath)
	active, err := s.pair.SetClock(s.ctx, s.dayStart.Add(15*time.Hour))
	s.requireSuccess(err)
	totals := client.ControlTotals{Footfall: 120, TransactionCount: new(int64(120)), Units: new(int64(0))}
	expectedUnits := map[string]int64{}
	for lane, shift := range map[string]time.Duration{"3": 0, "POS3": -3 * time.Hour} {
		content := "Lane,Receipt,Time,Card,Category,Units,Amount\n"
		for number := range int64(121) { // The last receipt is of the next day, and ends the one before it.
			instant := s.dayStart.Add(9*time.Hour+time.Duration(number)*119*time.Second).AddDate(0, 0, int(number/120))
			units, cents := 1+number%3, 100+7*number
			content += fmt.Sprintf("%s,%d,%s,%d,%s,%d,%d.%02d\n", lane, number+1, instant.Add(shift).Format(time.RFC3339),
				7100+37*number, s.Chain.Categories[number%2].ID, units, cents/100, cents%100)
			if shift == 0 && number < 120 {
				totals.SalesCents, *totals.Units = totals.SalesCents+cents, *totals.Units+units
				expectedUnits[instant.Format("2006-01-02T15")] += units
			}
		}
		s.requireSuccess(os.WriteFile(filepath.Join(directory, lane+".csv"), []byte(content), 0o600))
	}
	gateway := active.Gateway.Client
	s.requireSuccess(localcluster.WaitUntil(s.ctx, func() error {
		recorded, err := gateway.ListTransactions(s.ctx, []string{date})
		if err == nil && len(recorded) != 240 {
			err = fmt.Errorf("the gateway has %d transactions, expected 240", len(recorded))
		}
		return err
	}))
	_, err = s.pair.SetClock(s.ctx, s.dayStart.Add(25*time.Hour))
	s.requireSuccess(err)
	_, err = gateway.CloseDay(s.ctx, date, &totals)
	s.requireSuccess(err)
	s.requireClosedDays(1, 240, "control_total_mismatch")

	const path = "/v1/transactions/remove"
	request := map[string]any{"dates": []string{date}, "id_prefix": "POS3-"}
	remote := client.NewGateway(active.Gateway.HTTPAddress, active.Gateway.POSToken)
	defer remote.Close()
	if err := remote.Call(s.ctx, http.MethodPost, path, request, nil); err == nil {
		t.Fatal("the tills' token has removed transactions")
	}
	var removed client.ControlTotals
	s.requireSuccess(gateway.Call(s.ctx, http.MethodPost, path, request, &removed))
	if removed.SalesCents != totals.SalesCents || *removed.TransactionCount != 120 {
		t.Errorf("the reply is %+v, expected the totals %+v", removed, totals)
	}
	s.requireClosedDays(1, 120, "")
	analyst := client.NewAnalyst(s.ListHTTPAddresses(), s.AnalystToken)
	defer analyst.Close()
	result, err := analyst.Query(s.ctx, &client.Query{From: date, To: date, GroupBy: []string{"hour"}})
	s.requireSuccess(err)
	actualUnits, hours := map[string]int64{}, result.GetDimension("hour")
	for row, units := range result.GetMeasure("units").Values {
		actualUnits[hours.Labels[hours.Codes[row]]] = units
	}
	if !result.IsExact || !maps.Equal(actualUnits, expectedUnits) {
		t.Errorf("the units by hour are %v with is_exact=%t, expected exactly %v", actualUnits, result.IsExact, expectedUnits)
	}
}
