package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/check"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// clickHouseRun is one configuration on a fresh copy of the history.
type clickHouseRun struct {
	*configuration
	*server
	model *workload.Model
	round workload.Round
}

// runClickHouse runs one phase on a hard-linked copy of history. ClickHouse never modifies a part's files.
func (c *comparison) runClickHouse(
	ctx context.Context, history string, configuration *configuration, p phase,
) (err error) {
	copyParent, err := os.MkdirTemp(c.directory, "copy-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(copyParent)
	dataDirectory := filepath.Join(copyParent, "data")
	if output, err := exec.CommandContext(ctx, "cp", "-al", history, dataDirectory).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, output)
	}
	model := *c.model
	model.Shape = p.options.Shape
	run := &clickHouseRun{configuration: configuration, model: &model, round: model.GetFirstRound()}
	run.server, err = c.startServer(dataDirectory, c.cores)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, run.close()) }()

	diskBytes, err := run.queryInteger(ctx,
		"SELECT sum(bytes_on_disk) FROM system.parts WHERE active AND database = '"+run.name+"'")
	if err != nil {
		return err
	}
	if err := run.insertCorrections(ctx); err != nil {
		return err
	}
	if p.hasQueries {
		c.recordDiskUse(run.name, diskBytes)
		index := chain.NewIndex(model.Catalog)
		err := c.measureQueries(run.name, func(query *workload.Query) (time.Duration, check.Fingerprint, error) {
			return run.measureQuery(ctx, index, query)
		})
		if err != nil {
			return err
		}
	}
	if p.hasQueries && run.takesIncrements {
		loadPage := func(page *workload.Query) (time.Duration, []int64, error) { return run.loadPage(ctx, page) }
		if err := c.measurePages(run.name, loadPage); err != nil {
			return err
		}
	}
	for _, r := range pageRollups { // The storm does not pay for them.
		if err := run.executeStatements(ctx, "DROP VIEW IF EXISTS "+run.name+"."+r.name+"_view"); err != nil {
			return err
		}
	}
	figures, err := run.measureIngest(ctx, p.options.Scenario == stormbench.ScenarioStorm)
	c.recordIngest(run.name, p, figures)
	return err
}

func (r *clickHouseRun) queryInteger(ctx context.Context, sql string) (int64, error) {
	result, err := r.runQuery(ctx, sql)
	if err == nil && len(result) != 8 {
		err = fmt.Errorf("%s: got %d bytes, expected one 64-bit integer", sql, len(result))
	}
	if err != nil {
		return 0, err
	}
	return int64(binary.LittleEndian.Uint64(result)), nil
}

func (r *clickHouseRun) measureQuery(
	ctx context.Context, index *chain.Index, query *workload.Query,
) (latency time.Duration, rows check.Fingerprint, err error) {
	sql, err := r.buildSQL(r.model, index, query)
	if err != nil {
		return 0, rows, err
	}
	start := time.Now()
	result, err := r.runQuery(ctx, sql)
	latency = time.Since(start)
	if err == nil {
		rows, err = fingerprintRows(r.model, query.Kind, result)
	}
	return latency, rows, err
}

// getVersionBeforeStorm returns the version that store has sent when the storm starts.
func (r *clickHouseRun) getVersionBeforeStorm(store chain.StoreCode) uint64 {
	if r.model.IsOffline(store) {
		return r.round.Offline
	}
	return r.round.Live
}

// upload is the Native form of one store's delta.
type upload struct {
	body       []byte
	salesCents int64 // The change in sales.
}

func (r *clickHouseRun) buildUpload(store chain.StoreCode, fromVersion, toVersion uint64) (u upload) {
	var cells []cell.Cell
	for _, change := range r.model.ListChanges(store, fromVersion, toVersion) {
		u.salesCents += change.Values[cell.SalesCents] - change.Old[cell.SalesCents]
		if r.takesIncrements {
			for measure, old := range change.Old {
				change.Values[measure] -= old
			}
		}
		cells = append(cells, change.Cell)
	}
	u.body = appendNativeBlock(nil, r.model, store, toVersion, cells)
	return u
}

// insertCorrections inserts each store's first release after the history. Its corrections stay in one unmerged part per
// day. Merges remain stopped, so that they take no CPU time from the storm.
func (r *clickHouseRun) insertCorrections(ctx context.Context) error {
	var body []byte
	for store := range chain.StoreCode(r.model.Stores) {
		body = append(body, r.buildUpload(store, r.model.GetVersion(), r.round.Offline).body...)
	}
	path := filepath.Join(r.scratchDirectory, "corrections.native")
	if err := os.WriteFile(path, body, 0o600); err != nil {
		return err
	}
	defer os.Remove(path)
	return r.executeStatements(ctx, "SYSTEM STOP MERGES", fmt.Sprintf("INSERT INTO %s.cells SELECT *"+
		" FROM file('%s', Native) SETTINGS max_threads = 1, min_insert_block_size_rows = %d, min_insert_block_size_bytes = 0",
		r.name, path, len(body)))
}

// measureIngest runs the storm of the offline stores, or the burst of all stores, and checks that every upload was
// stored.
func (r *clickHouseRun) measureIngest(ctx context.Context, hasBurst bool) (figures ingestFigures, err error) {
	simultaneous, singles := &uploader{run: r, queue: "backlog"}, &uploader{run: r, queue: "live"}
	if hasBurst {
		simultaneous.queue = "live"
	}
	for store := range chain.StoreCode(r.model.Stores) {
		sender := singles
		if hasBurst || r.model.IsOffline(store) {
			sender = simultaneous
		}
		sender.unsent = append(sender.unsent, r.buildUpload(store, r.getVersionBeforeStorm(store), r.round.Storm))
	}
	sumSQL := fmt.Sprintf("SELECT sum(sales_cents) FROM %s.cells WHERE hour >= %d", r.name, 24*r.model.Days)
	salesBefore, err := r.queryInteger(ctx, sumSQL)
	err = errors.Join(err, simultaneous.openConnections(ctx), singles.openConnections(ctx))
	if err != nil {
		return figures, err
	}
	startCPU, startError := r.readCPUSeconds(ctx)
	stormError := sendStorm(ctx, simultaneous, singles)
	endCPU, endError := r.readCPUSeconds(ctx)
	salesAfter, err := r.queryInteger(ctx, sumSQL)
	if err := errors.Join(startError, stormError, endError, err); err != nil {
		return figures, err
	}
	if expected := salesBefore + simultaneous.salesCents + singles.salesCents; salesAfter != expected {
		return figures, fmt.Errorf("the storm day has sales_cents=%d, expected %d", salesAfter, expected)
	}
	// An upload is visible when it is acknowledged.
	acks := stormbench.SummarizeLatencies(simultaneous.latencies)
	return ingestFigures{
		drainMs:         acks.MaxMs,
		visibilityP99Ms: acks.P99Ms,
		liveAckP99Ms:    stormbench.SummarizeLatencies(singles.latencies).P99Ms,
		cpuSeconds:      endCPU - startCPU,
	}, nil
}

// uploader sends uploads to one queue, concurrently.
type uploader struct {
	run    *clickHouseRun
	queue  string
	unsent []upload
	// salesCents sums the uploads that have been sent.
	salesCents int64
	inFlight   errgroup.Group

	mutex     sync.Mutex
	latencies []time.Duration
}

func (u *uploader) postUpload(ctx context.Context, body []byte) error {
	_, err := u.run.postBody(ctx, u.queue, "/"+u.run.name+".cells", body)
	return err
}

// openConnections leaves up to one idle connection for each upload, so that the measured uploads need not dial.
func (u *uploader) openConnections(ctx context.Context) error {
	var group errgroup.Group
	for range u.unsent {
		group.Go(func() error { return u.postUpload(ctx, nil) })
	}
	return group.Wait()
}

func (u *uploader) sendNext(ctx context.Context, scheduled time.Time) {
	next := u.unsent[0]
	u.unsent, u.salesCents = u.unsent[1:], u.salesCents+next.salesCents
	u.inFlight.Go(func() error {
		err := u.postUpload(ctx, next.body)
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.latencies = append(u.latencies, time.Since(scheduled))
		return err
	})
}

// sendStorm sends all of simultaneous at once, and one of singles at each interval until those are acknowledged.
func sendStorm(ctx context.Context, simultaneous, singles *uploader) error {
	for start := time.Now(); len(simultaneous.unsent) > 0; {
		simultaneous.sendNext(ctx, start)
	}
	drained := make(chan error)
	go func() { drained <- simultaneous.inFlight.Wait() }()
	for ticks := time.Tick(stormbench.SingleInterval); ; {
		select {
		case err := <-drained:
			return errors.Join(err, singles.inFlight.Wait())
		case due := <-ticks:
			if len(singles.unsent) > 0 {
				singles.sendNext(ctx, due)
			}
		}
	}
}
