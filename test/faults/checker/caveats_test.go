package checker

import (
	"testing"

	"github.com/storesum/storesum/internal/wire"
)

func TestWeeklyCaveatNeedsANegativeLineInItsCell(t *testing.T) {
	const weekStart, restProduct = 21031, 11
	rest := cellKey{weekStart, viewWeeklyIn, slotWholeDays, restProduct}
	column := cellKey{weekStart, viewWeeklyIn, slotWholeDays, 7}
	const daily, hourly = wire.Caveat_NEGATIVE_DAILY_CATEGORY, wire.Caveat_NEGATIVE_HOURLY_CATEGORY
	for name, test := range map[string]struct {
		kind             wire.Caveat_Kind
		negativeVersions map[cellKey]uint64
		isExpected       bool
	}{
		"negative line in the rest": {daily, map[cellKey]uint64{rest: 5}, true},
		"no negative line":          {daily, nil, false},
		"negative line in a column": {daily, map[cellKey]uint64{column: 5}, false},
		"rest of a later version":   {daily, map[cellKey]uint64{rest: 6}, false},
		"hourly kind":               {hourly, map[cellKey]uint64{rest: 5}, false},
	} {
		model := &storeModel{store: &catalogStore{}, firstNegativeVersions: test.negativeVersions}
		state := &storeState{summary: &wire.Summary{Version: 5}}
		caveat := &wire.Caveat{First: weekStart, Last: weekStart, Kind: test.kind, Product: restProduct}
		if hasCause := model.hasCaveatCause(state, caveat); hasCause != test.isExpected {
			t.Errorf("%s: hasCaveatCause returned %t, expected %t", name, hasCause, test.isExpected)
		}
	}
}
