package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func newClusterOptions(t *testing.T, chain simulate.Options) ClusterOptions {
	t.Parallel()
	return ClusterOptions{Binary: clustertest.GetBinary(t), Directory: t.TempDir(), Chain: chain, Progress: io.Discard}
}

func TestPausedGatewayFallsBehindAloneAndCatchesUp(t *testing.T) {
	options := newClusterOptions(t, simulate.Options{StoreCount: 2})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	start := time.Now().Add(-historyStep).Truncate(time.Second)
	waitUntilAdvanced := func(store *Store) error {
		return localcluster.WaitUntil(ctx, func() error {
			totals, err := store.Gateway.Client.GetTotals(ctx)
			if err == nil && totals.Released.Footfall == 0 {
				err = fmt.Errorf("store %s has released nothing", store.ID)
			}
			return err
		})
	}
	err := runSession(ctx, options, start, func(s *session) error {
		s.Stores[0].Gateway.Pause()
		var serving sync.WaitGroup
		serving.Go(func() { s.serveLiveTraffic(ctx) })
		defer serving.Wait()
		defer cancel()
		err := waitUntilAdvanced(s.Stores[1])
		s.Stores[0].Gateway.Resume()
		return errors.Join(err, waitUntilAdvanced(s.Stores[0]))
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestClosedDaysAreExactOrPostedLate(t *testing.T) {
	options := newClusterOptions(t, simulate.Options{Seed: 1, StoreCount: 1, BasketsPerDay: 1000, VeryLateShare: 0.0004})
	report, err := RunDayClose(t.Context(), options, 8)
	if err != nil {
		t.Fatal(err)
	}
	days := report.ClosedDays
	if days.Count != 8 || days.ExactCount == 0 || days.ExactCount+days.PostedLateCount != 8 ||
		days.PostedLateCount == 0 || report.ComparisonCount == 0 || report.Returners.AmountCount == 0 {
		t.Errorf("unexpected report %+v", report)
	}
}

func TestChecksFindTooFewBuyersAndMissingSale(t *testing.T) {
	options := newClusterOptions(t, simulate.Options{StoreCount: 1})
	ctx := t.Context()
	err := runSession(ctx, options, dayCloseStart, func(s *session) error {
		s.skipPartialDay()
		store := s.Stores[0]
		store.audit = newReleaseAudit(s, store)
		var auditError error
		for hour := 0; hour < 20 && auditError == nil; hour++ {
			err := s.advanceHours(ctx, 1)
			for _, lines := range store.audit.sales { // The gateway has counted ids that the audit now lacks.
				lines[0].transaction.Shopper = ""
			}
			auditError = errors.Join(err, store.audit.checkRelease(ctx))
		}
		if auditError == nil || !strings.Contains(auditError.Error(), "buyers") {
			t.Errorf("the audit returned %v, expected too few buyers", auditError)
		}
		err := s.advanceHours(ctx, 30)
		// The sale follows the control totals, so only the check can find it.
		unsent := s.chain.GenerateExactSales(0, s.getFirstWholeDay(store), 1)
		unsent[0].ID = "unsent"
		store.Oracle.Record(unsent)
		if _, err := s.checkClosedDays(ctx); err == nil || !strings.Contains(err.Error(), "but the oracle has") {
			t.Errorf("the check of closed days returned %v, expected a mismatch", err)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
