package query

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sourcegraph/conc"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
)

const (
	// defaultLongScanCost is the estimated CPU time from which a scan is bulk work. Every preset of the dashboard is below
	// it, since bulk work waits behind exports.
	defaultLongScanCost = 100 * time.Millisecond
	// longScanTaskCount is the least number of tasks of such a scan, which bounds the time between two renewals of a
	// permit. Each task adds a whole vector to the table, so smaller ones would cost more in all.
	longScanTaskCount = 10
	// minWorkerCost is the estimated CPU time that is worth the wake-up of another core and the merging of its table.
	minWorkerCost = time.Millisecond
)

// workUnit is a run of one group's tasks that one worker executes.
type workUnit struct {
	group *scan.Group
	tasks []scan.Task
	cost  time.Duration
}

// workQueue holds the units of one class, which workers take in order.
type workQueue struct {
	class     budget.Class
	units     []workUnit
	cost      time.Duration
	nextIndex atomic.Int64
}

// addTasks divides the tasks of a group into units of at least unitCost, apart from the last.
func (q *workQueue) addTasks(group *scan.Group, tasks []scan.Task, unitCost time.Duration) {
	for len(tasks) > 0 {
		count, cost := 0, time.Duration(0)
		for ; count < len(tasks) && (count == 0 || cost < unitCost); count++ {
			cost += tasks[count].Cost
		}
		q.units, q.cost, tasks = append(q.units, workUnit{group, tasks[:count], cost}), q.cost+cost, tasks[count:]
	}
}

// scanShards returns the sums of the jobs over owned.
func (x *execution) scanShards(ctx context.Context, owned []ownedShard) (*shardResult, error) {
	if err := x.awaitBases(ctx, owned); err != nil {
		return nil, err
	}
	permit, err := x.reservation.AcquirePermit(ctx, budget.Interactive)
	if err != nil {
		return nil, err
	}
	defer func() { permit.Release() }()
	result, jobInputs := &shardResult{sums: make([]jobSums, len(x.jobs))}, make([][]scan.ShardInput, len(x.jobs))
	short, long := &workQueue{class: budget.Interactive}, &workQueue{class: budget.Bulk}
	err = cmp.Or(x.queueTasks(result, owned, jobInputs, short, long), x.findSpanCells(result, owned))
	if err == nil && len(long.units) > 0 {
		err = x.reservation.ReserveBulk(long.cost)
	}
	for index := 0; index < len(owned) && err == nil && len(long.units) > 0; index++ {
		x.reader.RetainCut(owned[index].code, owned[index].state.Cut)
	}
	if err == nil {
		err = x.runQueue(ctx, short, result.sums, &permit)
	}
	if err == nil {
		err = x.findLeftOutStores(result, owned, jobInputs)
	}
	if err != nil {
		return nil, err
	}
	permit.Release()
	result.queueTime, permit = permit.QueueTime, budget.Permit{}
	err = x.runQueue(ctx, long, result.sums, nil)
	for index, sums := range result.sums {
		if x.jobs[index].omitsTotal && sums.table != nil {
			sums.table.CancelTotal()
		}
	}
	return result, err
}

// queueTasks plans the reads of each job, and sets its element of jobInputs.
func (x *execution) queueTasks(
	result *shardResult, owned []ownedShard, jobInputs [][]scan.ShardInput, short, long *workQueue,
) error {
	comparisons, snapshots := make([]scan.ComparisonCache, len(owned)), x.applyChainTime(owned)
	for index := range comparisons {
		comparisons[index].Reservation = x.reservation
	}
	plans := x.listPlans()
	for jobIndex, j := range x.jobs {
		sums, inputs := &result.sums[jobIndex], x.listShardInputs(j.plan, snapshots, comparisons)
		jobInputs[jobIndex] = inputs
		for index := range inputs {
			if sums.err == nil {
				sums.err = j.plan.CheckRetention(&inputs[index])
			}
		}
		if sums.err != nil && !isQueryError(sums.err) {
			return sums.err
		}
		if sums.err != nil {
			plans[jobIndex] = nil
		}
	}
	openDoubts := func() (layout.Doubts, func()) {
		view := x.newOwnerView(owned)
		return view, view.Release
	}
	for _, group := range scan.GroupPlans(plans) {
		group.OmitsTotal, group.OpenDoubts = x.jobs[group.Indexes[0]].omitsTotal, openDoubts
		maxTaskCost := max(1, x.longScanCost/longScanTaskCount)
		if tasks, cost := group.ListTasks(jobInputs[group.Indexes[0]], maxTaskCost); cost >= x.longScanCost {
			long.addTasks(group, tasks, maxTaskCost/2)
		} else {
			short.addTasks(group, tasks, scan.MinTaskCost)
		}
	}
	return nil
}

// applyChainTime returns owned at the time of the jobs. Those of a batch with a ChainTime have the
// same one, and it changes no day that the others read.
func (x *execution) applyChainTime(owned []ownedShard) []ownedShard {
	var chainTime, overdueThrough int64
	for _, j := range x.jobs {
		chainTime, overdueThrough = max(chainTime, j.plan.Spec.ChainTime), max(overdueThrough, j.plan.Spec.OverdueThrough)
	}
	if chainTime == 0 && overdueThrough == 0 {
		return owned
	}
	owned = slices.Clone(owned)
	for index := range owned {
		owned[index].snapshot = owned[index].snapshot.CopyAtTimes(chainTime, overdueThrough)
	}
	return owned
}

// findSpanCells sets the late postings that only owners have, in the first job of each scope.
func (x *execution) findSpanCells(result *shardResult, owned []ownedShard) error {
	for _, shard := range owned {
		for jobIndex, j := range x.jobs {
			stores := j.plan.Selection.FindShard(shard.code)
			if stores == nil || !shard.state.HasSpanCells(j.plan.Ranges) || findSameScope(x.jobs, jobIndex) >= 0 {
				continue
			}
			stores = x.revision.RemoveStores(stores, x.unavailable)
			if err := result.sums[jobIndex].postings.AddSpanCells(&j.plan.Scope, stores, shard.snapshot.Cells); err != nil {
				return err
			}
		}
	}
	return nil
}

// listShardInputs returns those of owned that p selects, without the unavailable stores.
func (x *execution) listShardInputs(
	p *scan.Plan, owned []ownedShard, comparisons []scan.ComparisonCache,
) []scan.ShardInput {
	inputs := make([]scan.ShardInput, 0, min(len(owned), len(p.Selection.Shards)))
	for index, shard := range owned {
		if stores := p.Selection.FindShard(shard.code); stores != nil {
			inputs = append(inputs, scan.ShardInput{
				Snapshot: shard.snapshot, Comparisons: &comparisons[index],
				Stores: x.revision.RemoveStores(stores, x.unavailable),
			})
		}
	}
	return inputs
}

// runQueue adds the units of queue to sums. For interactive work the caller holds held. More workers start only on free
// permits, and stop when an earlier request waits, so a busy node spends nothing on parallelism. Bulk workers wait for
// a permit unit by unit.
func (x *execution) runQueue(ctx context.Context, queue *workQueue, sums []jobSums, held *budget.Permit) error {
	if len(queue.units) == 0 {
		return nil
	}
	defer x.metrics.observeScan(queue.class, time.Now())
	slices.SortStableFunc(queue.units, func(a, b workUnit) int { return cmp.Compare(b.cost, a.cost) })
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	runWorker := func(permit *budget.Permit, mayContinue func() bool) {
		queue.class.RunAtPriority(func() {
			workerSums, err := x.runUnits(ctx, queue, permit, mayContinue)
			if err != nil {
				cancel(err)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index := range sums {
				sums[index].merge(workerSums[index])
			}
		})
	}
	var group conc.WaitGroup
	// helperCount is that of the workers beside the caller. One that has yielded is replaced once a permit is free.
	var helperCount atomic.Int64
	start := time.Now()
	// The estimate does not know how many stores are ahead of their class, so the time taken so far corrects it.
	startWorkers := func() {
		doneCount := min(int(queue.nextIndex.Load()), len(queue.units))
		remainingCount, cost := len(queue.units)-doneCount, queue.cost
		if doneCount > 0 {
			cost = time.Since(start) * time.Duration(remainingCount) / time.Duration(doneCount)
		}
		for int(helperCount.Load())+1 < min(x.budget.GetPermitCount(queue.class), remainingCount, int(cost/minWorkerCost)+1) {
			permit, isAcquired := budget.Permit{}, true
			if held != nil {
				permit, isAcquired = x.reservation.TryAcquirePermit(budget.Interactive)
			}
			if !isAcquired {
				return
			}
			helperCount.Add(1)
			group.Go(func() {
				defer helperCount.Add(-1)
				defer func() { permit.Release() }()
				runWorker(&permit, func() bool { return held == nil || permit.TryRenew() })
			})
		}
	}
	runWorker(held, func() bool {
		startWorkers()
		return held == nil || held.Renew(ctx) == nil
	})
	group.Wait()
	return context.Cause(ctx)
}

// runUnits takes units from queue until it is empty or mayContinue returns false, and returns their sums by job.
// Only interactive work uses permit.
func (x *execution) runUnits(
	ctx context.Context, queue *workQueue, permit *budget.Permit, mayContinue func() bool,
) ([]jobSums, error) {
	sums, scanners := make([]jobSums, len(x.jobs)), make([]*scan.Scanner, len(x.jobs))
	for int(queue.nextIndex.Load()) < len(queue.units) && mayContinue() {
		index := int(queue.nextIndex.Add(1) - 1)
		if index >= len(queue.units) {
			break
		}
		unit := &queue.units[index]
		jobIndexes := unit.group.Indexes
		first := jobIndexes[0]
		if scanners[first] == nil {
			scanners[first] = newScanner(ctx, unit.group, x.jobs, sums)
			defer scanners[first].Close()
		}
		if sums[first].err != nil {
			continue
		}
		err := x.runUnit(ctx, queue.class, permit, scanners[first], unit)
		if err != nil && !isQueryError(err) {
			return nil, err
		}
		for _, jobIndex := range jobIndexes {
			sums[jobIndex].err = err
		}
	}
	return sums, nil
}

// newScanner returns a scanner of group, and makes its tables those of its jobs in sums.
func newScanner(ctx context.Context, group *scan.Group, jobs []job, sums []jobSums) *scan.Scanner {
	memories := make([]*scan.MemoryReservation, 0, MaxBatchSize)
	for _, jobIndex := range group.Indexes {
		memories = append(memories, jobs[jobIndex].memory)
	}
	scanner := scan.NewScanner(ctx, group, memories)
	for position, jobIndex := range group.Indexes {
		sums[jobIndex].table = scanner.GetTable(position)
	}
	return scanner
}

func (x *execution) runUnit(
	ctx context.Context, class budget.Class, permit *budget.Permit, worker *scan.Scanner, unit *workUnit,
) error {
	if class == budget.Bulk {
		acquired, err := x.reservation.AcquirePermit(ctx, class)
		if err != nil {
			return err
		}
		permit = &acquired
		defer func() { acquired.Release() }()
	}
	worker.SetBlocker(permit)
	for index := range unit.tasks {
		if err := worker.RunTask(&unit.tasks[index]); err != nil {
			return err
		}
	}
	return worker.CheckMemory()
}
