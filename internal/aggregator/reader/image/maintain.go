package image

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// maintenanceInterval is the longest time for which a shard lacks hours, or waits after a failed load.
	maintenanceInterval = 250 * time.Millisecond
	// timeInterval is that between two readings of the chain's time. The next day's hours are loaded a day ahead.
	timeInterval = time.Second
	// maxConcurrentLoads bounds the memory of the replies, and the replicas' cores that they take.
	maxConcurrentLoads = 3
	// maxBlockingFailures is the number of consecutive failed loads after which a shard no longer keeps the node from
	// being ready, and the failure is reported. That is repeated after reportInterval more.
	maxBlockingFailures, reportInterval = 20, 1200
)

// shardTask maintains one shard. The goroutine that has set isRunning owns the other fields.
type shardTask struct {
	*Image
	owners    reader.Owners
	shard     chain.ShardCode
	isRunning atomic.Bool
	// completed is the input of the last run that left nothing to do.
	completed    taskInput
	failureCount int
	// plan is that of plannedDays under plannedLayout.
	plan          detailPlan
	plannedLayout *layout.Layout
	plannedDays   cell.DayRange
}

type taskInput struct {
	id    cut.ID
	chain *versionChain
	environment
}

// environment is what decides the hours that a shard needs, beside its own state. The times are whole hours.
type environment struct {
	layout           *layout.Layout
	clock, chainTime time.Time
}

func (m *Image) readTimes(env *environment) {
	env.clock, env.chainTime = m.options.GetTime().Truncate(time.Hour), m.options.GetChainTime().Truncate(time.Hour)
}

// Maintain implements reader.Part.
func (m *Image) Maintain(ctx context.Context, owners reader.Owners) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { m.applySections(ctx) })
	var tasks []*shardTask
	ticker, permits := time.NewTicker(maintenanceInterval), make(chan struct{}, maxConcurrentLoads)
	defer ticker.Stop()
	var env environment
	var lastReadTime time.Time
	for ctx.Err() == nil {
		env.layout = owners.GetLayout()
		if time.Since(lastReadTime) >= timeInterval || !m.IsLoaded() {
			lastReadTime = time.Now()
			m.readTimes(&env)
		}
		for shard, e := range m.view.Load().shards {
			if shard == len(tasks) {
				tasks = append(tasks, &shardTask{Image: m, owners: owners, shard: chain.ShardCode(shard)})
			}
			t, env := tasks[shard], env
			if e.version == nil || shard >= len(env.layout.Shards) || t.isRunning.Load() ||
				t.completed == (taskInput{e.id, e.chain, env}) {
				continue
			}
			t.isRunning.Store(true)
			group.Go(func() {
				defer t.isRunning.Store(false)
				t.run(ctx, env, permits)
			})
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-m.hasDroppedShard:
		}
	}
}

// applySections applies each section as it arrives, so that few reads have to.
func (m *Image) applySections(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.hasSections:
		}
		for _, e := range m.view.Load().shards {
			if e.sums != nil {
				e.sums.applyThrough(e.version)
			}
		}
	}
}

func (t *shardTask) getEntry() shardEntry { return t.view.Load().shards[t.shard] }

func (t *shardTask) run(ctx context.Context, env environment, permits chan struct{}) {
	e, schema := t.getEntry(), env.layout.Shards[t.shard].Schema
	isComplete, err := false, error(nil)
	if e.sums != nil {
		shard, isOpen := e.open(schema)
		isComplete = isOpen && len(t.keepHours(shard, env)) == 0
		if !isOpen {
			t.editShard(t.shard, func(current *shardEntry) { t.dropSums(current, current.id) })
		}
	}
	if !isComplete {
		permits <- struct{}{}
		e, isComplete, err = t.loadShard(ctx, env)
		<-permits
	}
	if isComplete {
		t.completed, t.failureCount = taskInput{e.id, e.chain, env}, 0
	}
	if err != nil && ctx.Err() == nil {
		t.failureCount++
		if t.failureCount%reportInterval == maxBlockingFailures {
			t.options.OnFailure(fmt.Errorf("shard %d, %d attempts: %w", t.shard, t.failureCount, err))
		}
	}
	if !e.hasBeenLoaded && (isComplete || t.failureCount >= maxBlockingFailures) {
		t.editShard(t.shard, func(current *shardEntry) { current.hasBeenLoaded = true })
	}
}

// keepHours returns the result of shardSums.keepHours for the presets of the shard's current days.
func (t *shardTask) keepHours(shard Shard, env environment) []dayStores {
	schema, catalog := shard.GetSchema(), env.layout.Catalog
	if days := listCurrentDays(schema, env.chainTime); t.plannedLayout != env.layout || t.plannedDays != days {
		listPresets := func(today cell.Day) sums.Presets { return t.options.ListPresets(catalog, today) }
		t.plan, t.plannedLayout, t.plannedDays = planDetail(days, listPresets), env.layout, days
	}
	needed := t.plan.listRows(shard.PairingState, len(schema.Stores))
	return shard.sums.keepHours(needed, findFirstRetainedDay(catalog, env.clock.Add(-clockMargin)))
}

// loadShard loads what the shard lacks. It returns the entry of which it has loaded the hours, if isComplete is set.
func (t *shardTask) loadShard(ctx context.Context, env environment) (e shardEntry, isComplete bool, err error) {
	schema := env.layout.Shards[t.shard].Schema
	load := func(request []byte) ([]byte, error) {
		return t.owners.Load(ctx, []chain.ShardCode{t.shard}, []cut.ID{e.id}, request)
	}
	e = t.getEntry()
	if e.sums == nil {
		reply, err := load(nil)
		if err == nil {
			e.sums, err = decodeShard(reply, e.version, schema)
		}
		if err != nil {
			return e, false, err
		}
		t.editShard(t.shard, func(current *shardEntry) {
			if current.chain == e.chain {
				current.sums = e.sums
			}
		})
		e = t.getEntry()
	}
	if e.sums == nil {
		return e, false, nil // A frame without a section has dropped the shard meanwhile.
	}
	shard, isOpen := e.open(schema)
	if !isOpen {
		return e, false, errOtherProducts
	}
	if missing := t.keepHours(shard, env); len(missing) > 0 {
		var reply []byte
		reply, err = load(encodeHoursRequest(missing))
		if err == nil {
			err = e.sums.addHours(reply, missing, e.version)
		}
	}
	return e, err == nil, err
}

var errOtherProducts = errors.New("the replica's catalog has other products, and its cells may have unknown ones")
