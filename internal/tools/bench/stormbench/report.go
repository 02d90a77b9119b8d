package stormbench

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/measure"
)

// maxListedErrors bounds Report.WrongAnswers and Report.Refusals.
const maxListedErrors = 5

// Report is the result of one run. bench/README.md defines each field.
type Report struct {
	Options Options       `json:"options"`
	Local   *LocalReport  `json:"local,omitempty"`
	Rename  *RenameReport `json:"rename,omitempty"`

	HistoryCells       int64   `json:"history_cells"`
	CellsPerDay        int64   `json:"cells_per_day"`
	OfflineCells       int64   `json:"offline_cells"`
	BurstCells         int64   `json:"burst_cells"`
	StormBytes         int64   `json:"storm_bytes"`
	WindowSeconds      float64 `json:"window_s"`
	RequestCount       uint64  `json:"request_count"`
	PageRate           float64 `json:"page_rate"`
	MeanPageBytes      int     `json:"mean_page_bytes"`
	NewClientPageBytes int     `json:"new_client_page_bytes"`
	PageCPUMs          float64 `json:"page_cpu_ms"`
	RefusalP99Ms       float64 `json:"refusal_p99_ms"`
	GeneratorCores     float64 `json:"generator_cores"`
	SendDelayP99Ms     float64 `json:"send_delay_p99_ms"`

	Queries        map[workload.Kind]Latencies `json:"queries"`
	NewClientPages Latencies                   `json:"new_client_pages"`
	StormPhase     Latencies                   `json:"dashboard_during_drain"`
	OfflineAcks    Latencies                   `json:"offline_acks"`
	BurstAcks      Latencies                   `json:"burst_acks"`
	LiveAcks       Latencies                   `json:"live_acks"`
	Nodes          []NodeUsage                 `json:"nodes"`
	MeanParts      LatencyParts                `json:"mean_parts_ms"`
	TailParts      LatencyParts                `json:"tail_parts_ms"`
	SlowestPages   []SlowPage                  `json:"slowest_pages,omitempty"`
	PageSeconds    []PageSecond                `json:"page_seconds,omitempty"`
	Viewers        map[string]ViewerFigures    `json:"viewers,omitempty"`
	Current        Latencies                   `json:"current_after_drain,omitzero"`
	Restarts       []NodeRestart               `json:"restarts,omitempty"`
	RateSteps      []RateStep                  `json:"rate_steps,omitempty"`

	WrongAnswers []string `json:"wrong_answers,omitempty"`
	Refusals     []string `json:"refusals,omitempty"`

	DashboardP50Ms      float64 `json:"dashboard_p50_ms"`
	DashboardP99Ms      float64 `json:"dashboard_p99_ms"`
	PageP50Ms           float64 `json:"page_p50_ms"`
	PageP99Ms           float64 `json:"page_p99_ms"`
	StormDashboardP99Ms float64 `json:"storm_dashboard_p99_ms"`
	LongP99Ms           float64 `json:"long_p99_ms"`
	VisibilityP99Ms     float64 `json:"visibility_p99_ms"`
	LiveAckP99Ms        float64 `json:"live_ack_p99_ms"`
	DrainMs             float64 `json:"drain_ms"`
	StormCPUSeconds     float64 `json:"storm_cpu_s"`
	ResidentMB          float64 `json:"resident_mb"`
	AnonymousMB         float64 `json:"anonymous_mb"`
	RuntimeMB           float64 `json:"runtime_mb"`
	MaxRate             float64 `json:"max_rate,omitempty"`
	MaxPageRate         float64 `json:"max_page_rate,omitempty"`
	DefaultPageBytes    int     `json:"default_page_bytes"`
	UnchangedPageBytes  int     `json:"unchanged_page_bytes"`
	UnchangedPageCount  int     `json:"unchanged_page_count"`
	AnswerCount         int     `json:"answer_count"`
	CheckedAnswerCount  int     `json:"checked_answer_count"`
	FeedDayCount        int     `json:"feed_day_count,omitempty"`
	WrongAnswerCount    int     `json:"wrong_answer_count"`
	RefusedCount        int     `json:"refused_count"`
	ExclusionCount      int     `json:"exclusion_count"`
	ShedHandshakeCount  int     `json:"shed_handshake_count"`
}

// LocalReport holds what only a run on one machine has.
type LocalReport struct {
	LocalOptions
	IsPinned bool `json:"pinned"`
	// IsHardLinked records that the replicas share the history's files, and so their page cache.
	IsHardLinked     bool    `json:"history_hard_linked"`
	DiskBytesPerCell float64 `json:"disk_bytes_per_cell"`
	StartMs          float64 `json:"start_ms"`
	RestartMs        float64 `json:"restart_ms,omitempty"`
	RebuildMs        float64 `json:"rebuild_ms,omitempty"`
	RebuildMBPerS    float64 `json:"rebuild_mb_per_s,omitempty"`
	// ReadyMs has the time from start to /readyz of each node of a rolling restart.
	ReadyMs []float64 `json:"ready_ms,omitempty"`
	// ReplacedMs and ReplacedSumsMs count from the end of replace_after.
	ReplacedMs     float64 `json:"replaced_ms,omitempty"`
	ReplacedSumsMs float64 `json:"replaced_sums_ms,omitempty"`
}

// Latencies summarizes a set of durations. Percentiles use the nearest rank, so under 100 samples P99Ms is the maximum.
type Latencies struct {
	Count int     `json:"count"`
	P50Ms float64 `json:"p50_ms"`
	P90Ms float64 `json:"p90_ms"`
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

// SummarizeLatencies returns the summary of durations, which is zero if there are none.
func SummarizeLatencies(durations []time.Duration) Latencies {
	summary := measure.Summarize(durations, toMilliseconds)
	return Latencies{summary.Count, summary.P50, summary.P90, summary.P99, summary.Max}
}

func summarizeSamples(samples []sample, isSelected func(sample) bool) Latencies {
	var latencies []time.Duration
	for _, timing := range filterSamples(samples, isSelected) {
		latencies = append(latencies, timing.latency)
	}
	return SummarizeLatencies(latencies)
}

func summarizeSendDelays(samples []sample) Latencies {
	delays := make([]time.Duration, len(samples))
	for index, timing := range samples {
		delays[index] = timing.sendDelay
	}
	return SummarizeLatencies(delays)
}

var toMilliseconds = measure.ToMilliseconds

func roundFigure(value float64) float64 { return math.Round(value*100) / 100 }

// listDistinctErrors returns the first maxListedErrors distinct messages.
func listDistinctErrors(errs []error) (messages []string) {
	for _, err := range errs {
		if len(messages) < maxListedErrors && !slices.Contains(messages, err.Error()) {
			messages = append(messages, err.Error())
		}
	}
	return messages
}

func listRefusals(samples []sample) (refusals []error) {
	for _, timing := range samples {
		if timing.refusal != nil && timing.Kind != workload.Probe {
			refusals = append(refusals, fmt.Errorf("%s: %w", timing.Kind, timing.refusal))
		}
	}
	return refusals
}

func (r *Report) addSamples(samples []sample, duration time.Duration) {
	r.addBreakdown(filterSamples(samples, isDashboard), duration)
	r.Queries = map[workload.Kind]Latencies{}
	for _, timing := range samples {
		if _, found := r.Queries[timing.Kind]; !found {
			r.Queries[timing.Kind] = summarizeSamples(samples, func(other sample) bool { return other.Kind == timing.Kind })
		}
	}
	dashboard, refusals := summarizeSamples(samples, isDashboard), listRefusals(samples)
	r.DashboardP50Ms, r.DashboardP99Ms = dashboard.P50Ms, dashboard.P99Ms
	r.LongP99Ms = summarizeSamples(samples, func(timing sample) bool { return timing.Kind.IsLong() }).P99Ms
	r.SendDelayP99Ms = summarizeSendDelays(samples).P99Ms
	r.RefusedCount, r.Refusals = len(refusals), listDistinctErrors(refusals)
}

// CheckAnswers returns an error if any answer was wrong.
func (r *Report) CheckAnswers() error {
	if r.WrongAnswerCount > 0 {
		return fmt.Errorf("%d answers are wrong; the first is %s", r.WrongAnswerCount, r.WrongAnswers[0])
	}
	return nil
}

// FormatSummary returns the main figures on one line.
func (r *Report) FormatSummary() string {
	summary := fmt.Sprintf("rate=%g page_rate=%g page_p50_ms=%g page_p99_ms=%g refused=%d wrong=%d/%d page_cpu_ms=%g "+
		"drain_ms=%g visibility_p99_ms=%g runtime_mb=%.0f mean_page_bytes=%d generator_cores=%g send_delay_p99_ms=%g",
		r.Options.Rate, r.PageRate, r.PageP50Ms, r.PageP99Ms, r.RefusedCount, r.WrongAnswerCount, r.AnswerCount, r.PageCPUMs,
		r.DrainMs, r.VisibilityP99Ms, r.RuntimeMB, r.MeanPageBytes, r.GeneratorCores, r.SendDelayP99Ms)
	if r.Options.Scenario != ScenarioStorm {
		summary += " scenario=" + r.Options.Scenario
	}
	for _, group := range slices.Sorted(maps.Keys(r.Viewers)) {
		figures := r.Viewers[group]
		summary += fmt.Sprintf(" %[1]s_p99_ms=%[2]g %[1]s_load_p99_ms=%[3]g %[1]s_refused=%[4]d",
			group, figures.P99Ms, figures.LoadP99Ms, figures.RefusedCount)
	}
	if r.Current.Count > 0 {
		summary += fmt.Sprintf(" extract_max_ms=%g feed_days=%d current_p99_ms=%g current_max_ms=%g",
			r.Queries[workload.Extract].MaxMs, r.FeedDayCount, r.Current.P99Ms, r.Current.MaxMs)
	}
	if len(r.Restarts) > 0 {
		var times []float64
		for _, restart := range r.Restarts {
			times = append(times, math.Round(restart.FullSpeedMs))
		}
		summary += fmt.Sprintf(" full_speed_ms=%s full_speed_max_ms=%g",
			strings.ReplaceAll(strings.Trim(fmt.Sprint(times), "[]"), " ", ","), slices.Max(times))
	}
	return summary
}

// WriteText writes the report as YAML, with the same names as its JSON form and one line for each flat object.
func (r *Report) WriteText(output io.Writer) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	var document yaml.Node
	if err := yaml.Unmarshal(encoded, &document); err != nil {
		return err
	}
	setTextStyle(document.Content[0])
	return yaml.NewEncoder(output).Encode(document.Content[0])
}

func setTextStyle(node *yaml.Node) {
	node.Style = 0
	for _, child := range node.Content {
		setTextStyle(child)
	}
	isNested := func(child *yaml.Node) bool { return child.Kind != yaml.ScalarNode }
	if node.Kind == yaml.MappingNode && !slices.ContainsFunc(node.Content, isNested) {
		node.Style = yaml.FlowStyle
	}
}
