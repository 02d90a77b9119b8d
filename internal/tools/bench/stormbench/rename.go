package stormbench

import (
	"context"
	"fmt"
	"time"

	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
)

// RenameReport is the cost of the edit of ScenarioRename.
type RenameReport struct {
	StoreCount    int     `json:"store_count"`
	ApplyMs       float64 `json:"apply_ms"`
	InstalledMs   float64 `json:"installed_ms"`
	ReceivedBytes int64   `json:"received_bytes"`
	DialCount     int64   `json:"dial_count"`
}

// prepareRename writes the chain file with a new name for one store, and returns the function that applies it.
func (l *Local) prepareRename() (applyChain func(context.Context) error, err error) {
	l.cluster.Chain.Stores[0].Name += "Renamed"
	return func(ctx context.Context) error { return l.cluster.RunOnChainFile(ctx, "cluster", "apply") },
		l.cluster.WriteChainFile()
}

// measureRename applies the edit at the storm's time, and returns at the window's end or once every store has
// installed it.
func (w *window) measureRename(ctx context.Context) error {
	end := w.start.Add(w.options.Window)
	ctx, cancel := context.WithDeadline(ctx, end.Add(storehost.AckTimeout))
	defer cancel()
	applyChain, err := w.target.prepareRename()
	if err != nil {
		return err
	}
	readTrafficAt := func(due time.Time) (storehost.Traffic, error) {
		if err := storehost.SleepUntil(ctx, due); err != nil {
			return storehost.Traffic{}, fmt.Errorf("wait for the stores to install the catalog: %w", err)
		}
		return w.fleet.ReadTraffic(ctx)
	}
	before, err := readTrafficAt(w.stormStart)
	if err != nil {
		return err
	}
	start := time.Now()
	if err := applyChain(ctx); err != nil {
		return err
	}
	report := &RenameReport{StoreCount: w.fleet.StoreCount, ApplyMs: toMilliseconds(time.Since(start))}
	after, err := readTrafficAt(time.Now())
	for err == nil && after.InstalledCatalogCount-before.InstalledCatalogCount < int64(report.StoreCount) {
		after, err = readTrafficAt(time.Now().Add(probeInterval))
	}
	if err != nil {
		return err
	}
	report.InstalledMs, report.ReceivedBytes = toMilliseconds(time.Since(start)), after.ReceivedBytes-before.ReceivedBytes
	w.atStormEnd = w.readUsage(ctx)
	after, err = readTrafficAt(end) // A store replaces its standby connection only at a heartbeat.
	report.DialCount = after.DialCount - before.DialCount
	w.rename = report
	return err
}
