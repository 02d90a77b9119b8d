package failoverbench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/measure"
)

// meanSaleInterval is the time between two sales of the store, over 100 times shorter than at a large store's peak.
const meanSaleInterval = 10 * time.Millisecond

// measureLatency sends the same sales, one a request, to a pair's relays and to a store with only a gateway. The two
// are interleaved, so they share any noise of the machine.
func (b *benchmark) measureLatency(
	ctx context.Context, cluster *localcluster.Cluster, relayed, direct *localcluster.Gateway,
) error {
	pair, err := cluster.AddPair(relayed, false)
	if err != nil {
		return err
	}
	defer direct.Kill()
	startContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := errors.Join(direct.Restart(startContext), pair.Start(startContext)); err != nil {
		return err
	}
	sales := b.chain.GenerateExactSales(faultStoreIndex, b.firstDay, b.LatencySampleCount)
	directTimes, relayTimes := make([]time.Duration, len(sales)), make([]time.Duration, len(sales))
	group, ctx := errgroup.WithContext(ctx)
	runTill := func(tillIndex int, target *client.Gateway, durations []time.Duration) error {
		defer target.Close()
		for index := tillIndex; index < len(sales); index += b.TillCount {
			if err := sleep(ctx, rand.N(2*meanSaleInterval*time.Duration(b.TillCount))); err != nil {
				return err
			}
			start := time.Now()
			report, err := target.SendTransactions(ctx, []client.Transaction{sales[index].Transaction})
			if err != nil || len(report.Rejected) > 0 {
				return errors.Join(fmt.Errorf("%s replied %+v", target.GetURL(), report), err)
			}
			durations[index] = time.Since(start)
		}
		return nil
	}
	for index := range b.TillCount {
		address := pair.Machines[index%2].TillAddress
		group.Go(func() error { return runTill(index, client.NewGateway(address, relayed.POSToken), relayTimes) })
		group.Go(func() error {
			return runTill(index, client.NewGateway(direct.HTTPAddress, direct.POSToken), directTimes)
		})
	}
	err = group.Wait()
	b.report.DirectMS = measure.Summarize(directTimes, measure.ToMilliseconds)
	b.report.RelayMS = measure.Summarize(relayTimes, measure.ToMilliseconds)
	return errors.Join(err, pair.Machines[0].Close(), pair.Machines[1].Close())
}
