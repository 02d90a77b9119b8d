package stormbench

import (
	"context"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// The values of Options.Scenario.
const (
	// ScenarioStorm reconnects the offline stores while every live store releases an hour.
	ScenarioStorm = "storm"
	// ScenarioReconnect is ScenarioStorm without the live stores' burst.
	ScenarioReconnect = "reconnect"
	// ScenarioSteady has queries and no stores.
	ScenarioSteady = "steady"
	// ScenarioRename renames one store with cluster apply, while all stores are connected and release nothing.
	ScenarioRename = "rename"
	// ScenarioMonday reconnects the offline stores while the others close a week, under the viewers of workload.Audience.
	ScenarioMonday = "monday"
	// ScenarioDayClose makes every store close its day.
	ScenarioDayClose = "day-close"
	// ScenarioRecall adds the late returns of a recall to every store's hourly release.
	ScenarioRecall = "recall"
	// ScenarioBacklog is ScenarioStorm with a week's releases from each offline store.
	ScenarioBacklog = "backlog"
	// ScenarioRollingRestart restarts the aggregators in turn, after every store has released an hour.
	ScenarioRollingRestart = "rolling-restart"
)

// scenario describes the events of a window.
type scenario struct {
	workload.RoundKind
	// hasBurst makes the live stores release at the storm's start, and hasRecall adds a recall to those releases.
	hasBurst, hasRecall bool
	// hasViewers replaces the schedule of Options.Mix with a workload.Audience, extracts and a change feed.
	hasViewers  bool
	omitsStores bool
	// runEvent, unless nil, runs beside the storm. The queries continue until it has returned.
	runEvent func(*window, context.Context) error
}

var (
	ordinaryRound = workload.RoundKind{BacklogHours: workload.OfflineHours}
	mondayRound   = workload.RoundKind{BacklogHours: workload.OfflineHours, ClosesDay: true, ClosesWeek: true}
	backlogRound  = workload.RoundKind{BacklogHours: cell.DaysPerWeek * cell.HoursPerDay}
)

var scenarios = map[string]scenario{
	ScenarioStorm:          {RoundKind: ordinaryRound, hasBurst: true},
	ScenarioReconnect:      {RoundKind: ordinaryRound},
	ScenarioSteady:         {RoundKind: ordinaryRound, omitsStores: true},
	ScenarioRename:         {runEvent: (*window).measureRename},
	ScenarioMonday:         {RoundKind: mondayRound, hasBurst: true, hasViewers: true},
	ScenarioDayClose:       {RoundKind: workload.RoundKind{ClosesDay: true}, hasBurst: true},
	ScenarioRecall:         {hasBurst: true, hasRecall: true},
	ScenarioBacklog:        {RoundKind: backlogRound, hasBurst: true},
	ScenarioRollingRestart: {hasBurst: true, runEvent: (*window).measureRestarts},
}

// ListScenarios returns the values of Options.Scenario.
func ListScenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

// hasStorm reports whether any store releases in the window.
func (s *scenario) hasStorm() bool { return !s.omitsStores && (s.hasBurst || s.BacklogHours > 0) }

// isOffline reports whether store reconnects when the storm starts.
func (d *Driver) isOffline(store chain.StoreCode) bool {
	return d.scenario.BacklogHours > 0 && d.Model.IsOffline(store)
}

// isInStorm reports whether store releases when the storm starts.
func (d *Driver) isInStorm(store chain.StoreCode) bool {
	return !d.Model.Profiles[store].IsDisconnected && (d.scenario.hasBurst || d.isOffline(store))
}

// selectRound moves the driver to the scenario's next storm, given each store's version.
func (d *Driver) selectRound(versions []uint64) {
	d.round = d.Model.FindRound(d.scenario.RoundKind, versions)
	if d.scenario.hasRecall {
		d.Model = d.Model.WithRecall(d.round.Storm)
	}
}
