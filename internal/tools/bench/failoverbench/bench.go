// Package failoverbench injects faults into the two machines of a store while its tills sell, and compares what the
// tills had confirmed with what the aggregators answer. Every node is a real process.
package failoverbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/measure"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	// firstDate is in the past, because aggregators distrust a store that has released hours of their future.
	firstDate = "2025-01-06"
	// The simulated clock advances by clockStep in each tickInterval, so a day takes 48 s, and a large store's tills
	// send several hundred transactions a second.
	tickInterval = 50 * time.Millisecond
	clockStep    = 90 * time.Second
	// recoveryTimeout bounds each wait for the store to heal.
	recoveryTimeout = time.Minute
)

// The stores of the simulated chain.
const (
	faultStoreIndex = iota
	relayStoreIndex
	directStoreIndex
	storeCount
)

// Options holds the parameters of Run.
type Options struct {
	Binary, Directory                    string
	Seed                                 uint64
	FaultCount, TillCount, BasketsPerDay int
	// LatencySampleCount is the number of requests to a relay, and to a gateway, before the faults.
	LatencySampleCount int
	// HasSilentFailures makes a killed machine refuse no connection, like one without power. The relays then run with
	// --trust-peer-silence.
	HasSilentFailures bool
	// Progress receives a line for each fault.
	Progress io.Writer
}

// Report is the result of Run. docs/integrators/relay.md defines its fields.
type Report struct {
	FaultCount      int     `json:"fault_count"`
	LostCount       int     `json:"lost_count"`
	DuplicateCount  int     `json:"duplicate_count"`
	InexactDayCount int     `json:"inexact_day_count"`
	MaxTillWaitMS   float64 `json:"max_till_wait_ms"`

	FaultCounts        map[string]int      `json:"fault_counts"`
	OfflineFaultCount  int                 `json:"offline_fault_count"`
	ConfirmedCount     int                 `json:"confirmed_count"`
	SingleCopyCount    int                 `json:"single_copy_count"`
	AvoidableCount     int                 `json:"single_copy_between_faults_count"`
	BetweenFaultsCount int                 `json:"confirmed_between_faults_count"`
	ClosedDayCount     int                 `json:"closed_day_count"`
	PostedLateDayCount int                 `json:"posted_late_day_count"`
	PostedLateCount    int64               `json:"posted_late_basket_count"`
	ExactAnswerCount   int                 `json:"exact_answer_count"`
	WrongAnswerCount   int                 `json:"wrong_answer_count"`
	TillWaitMS         measure.Percentiles `json:"till_wait_ms"`
	DirectMS           measure.Percentiles `json:"direct_ms"`
	RelayMS            measure.Percentiles `json:"relay_ms"`
	// MaxReplicationWaitMS is the longest wait for two copies before the loss of a disk.
	MaxReplicationWaitMS float64 `json:"max_replication_wait_ms"`
	// Problems describes the inexact days and the first wrong answers.
	Problems []string `json:"problems,omitempty"`
}

// Check returns an error if the run lost or doubled a transaction, or a day is wrong or flagged.
func (r Report) Check() error {
	if r.LostCount+r.DuplicateCount+r.InexactDayCount+r.WrongAnswerCount == 0 {
		return nil
	}
	return fmt.Errorf("%d transactions are lost and %d doubled; %d days are inexact, and %d answers were wrong",
		r.LostCount, r.DuplicateCount, r.InexactDayCount, r.WrongAnswerCount)
}

type benchmark struct {
	Options
	chain    *simulate.Chain
	store    simulate.Store
	firstDay cell.Day
	pair     *localcluster.Pair
	analyst  *client.Analyst
	now      atomic.Pointer[time.Time]

	history   history
	expected  *oracle.Store
	voidCount map[string]int64 // By date.
	isOffline bool
	report    Report
}

// Run measures the latencies, injects the faults, lets the store heal by itself, and audits it.
func Run(ctx context.Context, options Options) (report Report, err error) {
	if min(options.TillCount, options.BasketsPerDay) < 1 || min(options.FaultCount, options.LatencySampleCount) < 0 {
		return report, errors.New("the till and basket counts must be positive, and the other counts not negative")
	}
	b := &benchmark{Options: options, voidCount: map[string]int64{}}
	b.history.confirmedIDs, b.report.FaultCounts = map[string]bool{}, map[string]int{}
	b.chain = simulate.NewChain(simulate.Options{
		Seed: options.Seed, StoreCount: storeCount, BasketsPerDay: options.BasketsPerDay, HasEqualStores: true,
	})
	b.firstDay, err = cell.ParseDay(firstDate)
	if err != nil {
		return report, err
	}
	b.store = b.chain.Stores[faultStoreIndex]
	b.expected = oracle.NewStore(b.store.Location)
	b.now.Store(new(b.store.GetDayStart(b.firstDay)))
	file := b.chain.BuildFile()
	file.Stores[faultStoreIndex].Lanes, file.Stores[relayStoreIndex].Lanes = localcluster.PairLanes, localcluster.PairLanes
	file.Stores[faultStoreIndex].TillsRetry = new(true)
	cluster, err := localcluster.New(ctx, localcluster.Options{
		Binary: options.Binary, Directory: options.Directory, Chain: file, ManualClock: *b.now.Load(), UseLinks: true,
	})
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	b.analyst = client.NewAnalyst(cluster.ListHTTPAddresses(), cluster.AnalystToken)
	defer b.analyst.Close()
	if err := b.startStores(ctx, cluster); err != nil {
		return report, err
	}
	if err := b.runWorkload(ctx); err != nil {
		return report, err
	}
	err = b.auditStore(ctx)
	return b.report, err
}

func (b *benchmark) startStores(ctx context.Context, cluster *localcluster.Cluster) (err error) {
	gateways := cluster.Gateways
	if err := cluster.StartAggregators(ctx); err != nil {
		return err
	}
	if b.LatencySampleCount > 0 {
		if err := b.measureLatency(ctx, cluster, gateways[relayStoreIndex], gateways[directStoreIndex]); err != nil {
			return err
		}
	}
	b.pair, err = cluster.AddPair(gateways[faultStoreIndex], true)
	if err != nil {
		return err
	}
	for _, machine := range b.pair.Machines {
		if b.HasSilentFailures {
			machine.Relay.ExtraArguments = []string{"--trust-peer-silence"}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return b.pair.Start(ctx)
}

// runWorkload returns once the faults have ended and every transaction is confirmed.
func (b *benchmark) runWorkload(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	queues := make([]chan receipt, b.TillCount)
	for index := range queues {
		queues[index] = make(chan receipt, maxQueuedCount)
		group.Go(func() error { return b.history.runTill(ctx, b.pair, index, queues[index]) })
	}
	var haveFaultsEnded, isFinished atomic.Bool
	group.Go(func() error {
		defer haveFaultsEnded.Store(true)
		return b.injectFaults(ctx)
	})
	for _, machine := range b.pair.Machines {
		// Gateway.Client changes at a start, so the clock has its own.
		gateway := client.NewGateway(machine.Gateway.HTTPAddress, machine.Gateway.AdminToken)
		defer gateway.Close()
		for _, setClock := range []func(){
			func() { _ = machine.SetRelayClock(ctx, *b.now.Load()) }, // A process that is down gets the time at its start.
			func() { _, _ = gateway.SetClock(ctx, *b.now.Load()) },
		} {
			group.Go(func() error {
				for !isFinished.Load() && sleep(ctx, 2*tickInterval) == nil {
					setClock()
				}
				return nil
			})
		}
	}
	group.Go(func() error {
		defer isFinished.Store(true)
		return b.generateSales(ctx, queues, &haveFaultsEnded)
	})
	return group.Wait()
}

// generateSales advances the clock and queues the sales, until the end of the day after the last fault. A late posting
// needs that day's shoppers.
func (b *benchmark) generateSales(ctx context.Context, queues []chan receipt, haveFaultsEnded *atomic.Bool) error {
	for _, queue := range queues {
		defer close(queue)
	}
	feed := b.chain.NewFeed(faultStoreIndex, *b.now.Load())
	b.now.Store(new(b.now.Load().Add(12 * time.Hour))) // A short run has traffic too.
	var end time.Time
	for tick := 0; ; tick++ {
		now, step := *b.now.Load(), clockStep
		if end.IsZero() && haveFaultsEnded.Load() {
			end = b.store.GetDayStart(b.firstDay + cell.Day(len(b.listDates(now))) + 2)
		}
		if !end.IsZero() {
			step = min(10*clockStep, end.Sub(now)-time.Second)
		}
		if step <= 0 {
			return nil
		}
		b.now.Store(new(now.Add(step)))
		transactions := feed.ReadUntil(*b.now.Load())
		for _, added := range b.expected.Record(transactions) {
			if added.Type == client.TypeVoid {
				b.voidCount[added.Time.Format(time.DateOnly)]++
			}
		}
		for _, transaction := range transactions {
			select { // A void or return usually has another till than its sale, and can overtake it.
			case queues[xxh3.HashString(transaction.ID)%uint64(len(queues))] <- receipt{transaction.Transaction, time.Now()}:
			case <-ctx.Done():
			}
		}
		if tick%10 == 0 {
			b.checkAnswers(ctx)
		}
		if err := sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
}
