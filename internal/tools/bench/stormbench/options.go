// Package stormbench runs the storm-hour benchmark, on local aggregator processes or against running ones.
// bench/README.md describes the method and every figure.
package stormbench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// Options configures the load.
type Options struct {
	workload.Shape
	Scenario string `json:"scenario"`
	// Rate is the number of dashboard queries a second. At 0 there are no dashboard or long queries.
	Rate float64 `json:"rate"`
	// ViewerScale multiplies the viewers of ScenarioMonday, which are proportional to the stores. That scenario uses Rate
	// only to omit them at 0.
	ViewerScale float64 `json:"viewer_scale"`
	// AcceptsOldWeekRule makes the oracle also accept the rule of 0.6.0 for weekly breakdowns.
	AcceptsOldWeekRule bool `json:"-"`
	// Window is the shortest duration of the measured queries. The storm starts after a quarter of it.
	Window time.Duration `json:"-"`
	// WarmUp is the duration of the queries before the window. Their answers are checked but not timed.
	WarmUp time.Duration `json:"-"`
	// StormTime, unless zero, delays the window so that the storm starts then.
	StormTime    time.Time `json:"-"`
	HasSlowLinks bool      `json:"slow_links"`
	// StoreMachines, unless 0, divides the stores between that many load machines, numbered from 1, of which this is
	// number MachineNumber. Machine 0 has no stores, watches the drain, and alone sends long queries.
	StoreMachines int `json:"store_machines,omitempty"`
	MachineNumber int `json:"machine_number,omitempty"`
	// SearchesRate adds the search for the highest rate with a dashboard p99 under rateSearchLimitMs.
	SearchesRate bool `json:"-"`
	// CheckEvery is the stride of the answers that the oracle checks in full, beyond their versions and totals.
	CheckEvery int `json:"-"`
	// ProfileDirectory, unless empty, receives each aggregator's CPU profile of ProfileDuration from the storm's start.
	ProfileDirectory string        `json:"-"`
	ProfileDuration  time.Duration `json:"-"`
	// Binary is the path of the storesum executable.
	Binary string `json:"-"`
	// Progress receives one line for each phase.
	Progress io.Writer `json:"-"`
}

// LocalOptions configures the aggregator processes of a run on one machine.
type LocalOptions struct {
	Aggregators int    `json:"aggregators"`
	Fault       string `json:"fault"`
	// SiteRoundTrips, unless empty, puts the aggregators in three zones; see sites.go.
	SiteRoundTrips []time.Duration `json:"site_round_trips_ns,omitempty"`
	// CoresPerAggregator CPUs, counted from FirstCore, are given to each aggregator, or to all of them if SharesCores
	// is set.
	CoresPerAggregator int  `json:"cores_per_aggregator"`
	FirstCore          int  `json:"-"`
	SharesCores        bool `json:"shared_cores"`
	// AggregatorFlags are added to each aggregator's command line.
	AggregatorFlags []string `json:"aggregator_flags,omitempty"`
	// UsesTLS makes the analysts connect with TLS.
	UsesTLS bool `json:"tls"`
	// NodeBinary, unless empty, is the storesum executable of another build, which writes the bundles and the history and
	// runs the aggregators.
	NodeBinary string `json:"node_binary,omitempty"`
	// WorkDirectory receives the run's temporary directory. Empty means the system's default.
	WorkDirectory string `json:"-"`
	// CacheDirectory, unless empty, keeps histories between runs, and is the default WorkDirectory.
	CacheDirectory  string `json:"-"`
	MeasuresRestart bool   `json:"-"`
	MeasuresRebuild bool   `json:"-"`
}

// GetPreset returns the options that a preset name stands for.
func GetPreset(name string) (Options, LocalOptions, error) {
	options := Options{
		Shape: workload.Shape{
			History: workload.History{
				Stores: 2400, Days: 400, Cells: workload.FoldedCells, BasketsPerStore: 16700,
				CellMultiplier: 1, Seed: 1,
			},
			OfflineStores: 600, ReturnsPerRelease: 20, Mix: workload.PageMix, HasUnevenVersions: true, TicketlessShare: 0.25,
		},
		Scenario: ScenarioStorm, Rate: 200, ViewerScale: 1, CheckEvery: 1,
		Window: 20 * time.Second, WarmUp: 2 * time.Second, ProfileDuration: 2 * time.Second, Progress: io.Discard,
	}
	local := LocalOptions{Aggregators: 3, Fault: FaultNone, CoresPerAggregator: 4, UsesTLS: true}
	switch name {
	case "reference":
	case "small":
		options.Stores, options.OfflineStores, options.Days = 240, 60, 30
		options.Cells, options.Window = workload.DenseCells, 8*time.Second
	case "large":
		// The chain has as many baskets and late returns as the reference chain.
		options.Stores, options.OfflineStores, options.BasketsPerStore, options.ReturnsPerRelease = 24000, 6000, 1667, 2
		options.Rate, options.CheckEvery, local.Aggregators = 2000, 100, 6
	default:
		return options, local, fmt.Errorf("preset=%q must be reference, small or large", name)
	}
	return options, local, nil
}

const maxViewerScale = 100

func (o *Options) validate() error {
	switch {
	case !slices.Contains(ListScenarios(), o.Scenario):
		return fmt.Errorf("scenario=%q must be one of %s", o.Scenario, strings.Join(ListScenarios(), ", "))
	case !(o.ViewerScale > 0 && o.ViewerScale <= maxViewerScale):
		return fmt.Errorf("viewer_scale=%g must be above 0 and at most %d", o.ViewerScale, maxViewerScale)
	case !(o.Rate >= 0 && o.Rate <= maxRate):
		return fmt.Errorf("rate=%g must be from 0 to %d", o.Rate, maxRate)
	case o.MachineNumber < 0 || o.MachineNumber > o.StoreMachines && o.Scenario != ScenarioSteady:
		return fmt.Errorf("machine_number=%d must be from 0 to store_machines=%d", o.MachineNumber, o.StoreMachines)
	case o.StoreMachines > 0 && o.StormTime.IsZero():
		return fmt.Errorf("store_machines=%d needs storm_time, so that all machines start the storm together",
			o.StoreMachines)
	case o.CheckEvery < 1:
		return fmt.Errorf("check_every=%d must be positive", o.CheckEvery)
	case o.Window < time.Second:
		return fmt.Errorf("window=%s must be at least 1s", o.Window)
	}
	return o.Validate()
}

// hostsStore reports whether this load machine runs store. A hash keeps the shares independent of regions and shards.
func (o *Options) hostsStore(store chain.StoreCode) bool {
	return o.StoreMachines == 0 || 1+int(store*2654435761>>8)%o.StoreMachines == o.MachineNumber
}

func (o *LocalOptions) validate() error {
	switch {
	case o.Aggregators < 1:
		return fmt.Errorf("aggregators=%d must be positive", o.Aggregators)
	case !slices.Contains(Faults, o.Fault):
		return fmt.Errorf("fault=%q must be one of %s", o.Fault, strings.Join(Faults, ", "))
	case o.hasSites() && (len(o.SiteRoundTrips) != siteCount || slices.Min(o.SiteRoundTrips) < 0):
		return fmt.Errorf("site_round_trips=%v must be %d durations that are not negative", o.SiteRoundTrips, siteCount)
	case o.hasSites() && o.Aggregators%siteCount != 0:
		return fmt.Errorf("aggregators=%d must be a multiple of %d with site_round_trips", o.Aggregators, siteCount)
	case o.Aggregators < 3 && (o.Fault != FaultNone || o.MeasuresRebuild):
		return fmt.Errorf("aggregators=%d must be at least 3 for a fault or a rebuild", o.Aggregators)
	case o.CoresPerAggregator < 0 || o.FirstCore < 0:
		return fmt.Errorf("cores=%d and first_core=%d must not be negative", o.CoresPerAggregator, o.FirstCore)
	}
	return nil
}

const progressTimeLayout = "15:04:05.000"

func (o *Options) reportProgress(format string, arguments ...any) {
	fmt.Fprintf(o.Progress, "%s %s\n", time.Now().Format(progressTimeLayout), fmt.Sprintf(format, arguments...))
}
