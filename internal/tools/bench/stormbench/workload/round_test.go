package workload_test

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload/workloadtest"
)

func TestFirstRoundIsFrozen(t *testing.T) {
	model := workloadtest.NewModel(t, workload.FoldedCells)
	start := model.GetVersion()
	expected := workload.Round{
		Offline: start + 1, Live: start + 9, Storm: start + 10, Single: start + 11, Today: workload.StormDay,
	}
	if round := model.GetFirstRound(); round != expected {
		t.Errorf("got %+v, expected %+v", round, expected)
	}
}

func TestEveryStoreClosesItsWeekInTheStorm(t *testing.T) {
	model := workloadtest.NewModel(t, workload.FoldedCells)
	round := model.FindRound(workload.RoundKind{BacklogHours: 9, ClosesDay: true, ClosesWeek: true}, nil)
	isWeekly := func(change workload.Change) bool { return change.View.IsWeekly() }
	weeklyCount := 0
	for store := range chain.StoreCode(model.Stores) {
		before, _ := model.GetReleasedThrough(store, round.Live)
		after, _ := model.GetReleasedThrough(store, round.Storm)
		if !model.Profiles[store].IsDisconnected && (before != round.Today-1 || after != round.Today) {
			t.Errorf("store %d goes from %s to %s, expected it to start %s", store, before, after, round.Today)
		}
		if slices.ContainsFunc(model.ListChanges(store, round.Live, round.Storm), isWeekly) {
			weeklyCount++
		}
	}
	if weeklyCount < model.Stores*3/4 {
		t.Errorf("%d of %d stores send weekly cells, expected nearly all", weeklyCount, model.Stores)
	}
}
