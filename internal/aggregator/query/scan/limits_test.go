package scan

import (
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/refusal"
)

func admitRequest(t *testing.T, nodeBudget *budget.Budget) *budget.Reservation {
	t.Helper()
	reservation, err := nodeBudget.AdmitRequest()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reservation.Release)
	return reservation
}

func assertRefusal(t *testing.T, err error, code refusal.Code, fragment string) {
	t.Helper()
	if refusal.GetCode(err) != code || !strings.Contains(err.Error(), fragment) {
		t.Errorf("got error %v, expected a refusal with code %s that mentions %q", err, code, fragment)
	}
}

func TestMemoryLimits(t *testing.T) {
	nodeBudget := budget.New(4, nil)
	admitRequest(t, nodeBudget).AddBytes(budget.MaxBytes - maxTableBytes*3/4)
	large := NewMemoryReservation(admitRequest(t, nodeBudget))
	large.addBytes(maxTableBytes / 2)
	assertRefusal(t, large.CheckLimits(), refusal.Overloaded, "MiB")
	large.addBytes(maxTableBytes)
	assertRefusal(t, large.CheckLimits(), refusal.TooManyRows, "512 MiB")
}

func TestResultOverRowLimitIsRefused(t *testing.T) {
	p, output := planQuery(t, newSingleStorePlanner(t), &model.Query{
		From: "2027-01-01", To: "2027-01-01", GroupBy: []string{"category"}, Measures: []string{model.MeasureSalesCents},
	})
	p.productGroups, p.categoryCodes = make([]productGroup, MaxRows+1), make([]uint32, MaxRows+1)
	p.groupCount, p.recordSize = MaxRows+1, MaxRows+1
	table := NewTable(p, NewMemoryReservation(admitRequest(t, budget.New(4, nil))))
	table.findRecord(recordKey{bucket: table.findBucket(timeKey{})})
	copy(table.getAccumulator(0), slices.Repeat([]int64{1}, p.groupCount))
	_, err := BuildResult(table, output, NewWorkspace())
	assertRefusal(t, err, refusal.TooManyRows, "2000001 rows")
	output.limit = 10
	result, err := BuildResult(table, output, NewWorkspace())
	if err != nil || result.RowCount != 10 || result.GetTotal("sales_cents") != MaxRows+1 {
		t.Errorf("with a limit, got error %v, expected 10 rows and the total of all rows", err)
	}
}
