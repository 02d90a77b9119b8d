package cases

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/demo"
)

const loadInterval = 150 * time.Millisecond

// startLoad makes each store sell one hour in each loadInterval, and records its acks in the history. Until stopLoad
// returns, the test must not use the stores' tills.
func (f *fixture) startLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var group errgroup.Group
	for _, s := range f.stores {
		group.Go(func() (err error) {
			for ; err == nil && ctx.Err() == nil; time.Sleep(loadInterval) {
				err = s.runLoadStep()
			}
			return err
		})
	}
	stop := sync.OnceValue(func() error {
		cancel()
		return group.Wait()
	})
	f.t.Cleanup(func() { _ = stop() }) // The load still runs only if the test has failed.
	return func() { f.requireNoError(stop()) }
}

func (s *store) runLoadStep() error {
	ctx := s.fixture.ctx
	var status client.GatewayStatus
	if err := s.Client.Call(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return err
	}
	totals, err := s.Client.GetTotals(ctx)
	if err != nil {
		return err
	}
	if status.AckedVersion == totals.Version {
		s.fixture.history.recordAck(s.ID, totals.Version, totals.Released)
	}
	if err := demo.SendTransactions(ctx, s.Client, s.generateHour()); err != nil {
		return err
	}
	s.now = s.now.Add(time.Hour)
	_, err = s.SetClock(ctx, s.now)
	return err
}

// waitForNewAcks waits until each store has an ack for a version that the load has released after the call.
func (f *fixture) waitForNewAcks() {
	f.t.Helper()
	for _, s := range f.stores {
		version := s.getTotals().Version
		s.waitForStatus("acked", func(status gatewayStatus) bool { return status.AckedVersion > version })
	}
}
