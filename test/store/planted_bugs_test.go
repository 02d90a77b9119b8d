package store

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	. "github.com/storesum/storesum/test/store/storetest"
)

// plantedBug changes what passes between the real components. The zero value changes nothing.
type plantedBug string

const (
	bugChangedAmount plantedBug = "the gateway misreads an amount"
	bugLostFlags     plantedBug = "a summary lacks its flags"
	bugLostFile      plantedBug = "the mirror omits the checkpoint"
	bugSmallCell     plantedBug = "a cell changes without a shopper"
	bugStuckFlag     plantedBug = "totals end no flag"
)

func (b plantedBug) editBatch(body []byte) []byte {
	if b == bugChangedAmount {
		return bytes.ReplaceAll(body, []byte(`"amount_cents":500`), []byte(`"amount_cents":499`))
	}
	return body
}

func (b plantedBug) editStandby(files map[string][]byte) map[string][]byte {
	if b == bugLostFile {
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return name == "checkpoint" || name == "released" })
	}
	return files
}

func (b plantedBug) editVersion(v *Version) *Version {
	switch b {
	case bugLostFlags:
		v.FlaggedDays = 0
	case bugStuckFlag:
		v.FlaggedDays |= NewDaySet(1, 1)
	case bugSmallCell:
		if len(v.Cells) > 0 {
			v.Cells = append(v.Cells, cell.Cell{Key: cell.Key{Day: ToDate(MaxDay)}, Values: cell.Values{cell.SalesCents: 1}})
		}
	}
	return v
}

func findFailingHistory(t *testing.T, bug plantedBug, properties ...string) history {
	for seed := range uint64(40) {
		h := generateHistory(seed)
		if _, err := checkHistory(t, h, runOptions{bug: bug}); slices.Contains(properties, GetProperty(err)) {
			return h
		}
	}
	t.Fatalf("no history violates %v if %s", properties, bug)
	return history{}
}

func TestEachPropertyCatchesAPlantedBug(t *testing.T) {
	findFailingHistory(t, bugChangedAmount, "wrong_sales")
	findFailingHistory(t, bugLostFlags, "wrong_sales", "wrong_refunds", "wrong_refunds_paid")
	findFailingHistory(t, bugLostFile, "takeover_differs_from_restart")
	findFailingHistory(t, bugSmallCell, "too_few_shoppers")
	findFailingHistory(t, bugStuckFlag, "flag_after_true_totals")
	findFailingHistory(t, bugStuckFlag, "ordinary_day_flagged")
}

func TestShrunkFailureReplaysFromItsJSON(t *testing.T) {
	isFailing := func(h history) bool {
		_, err := runHistory(t, h, runOptions{bug: bugChangedAmount})
		return GetProperty(err) == "wrong_sales"
	}
	original := findFailingHistory(t, bugChangedAmount, "wrong_sales")
	var decoded history
	if err := json.Unmarshal([]byte(shrinkHistory(original, isFailing).String()), &decoded); err != nil {
		t.Fatal(err)
	}
	if len(decoded.listTransactions()) > 20 || !isFailing(decoded) {
		t.Errorf("expected a failing history of at most 20 transactions, got %v", decoded)
	}
}
