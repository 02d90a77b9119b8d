package failoverbench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	// A till tries its other address after attemptTimeout, and after any error.
	attemptTimeout = 400 * time.Millisecond
	retryDelay     = 10 * time.Millisecond
	// It returns to its first address after failbackDelay.
	failbackDelay = 5 * time.Second
	// maxQueuedCount is the number of receipts at which a till holds up the simulation.
	maxQueuedCount = 1024
)

type receipt struct {
	client.Transaction
	readyAt time.Time
}

// history is what the tills got back.
type history struct {
	mutex           sync.Mutex
	confirmedIDs    map[string]bool
	singleCopyCount int
	// No second copy is possible while isInFault is set. avoidableCount of the other betweenFaultsCount had none either.
	isInFault                          atomic.Bool
	betweenFaultsCount, avoidableCount int
	// waits has the time from each receipt's creation to its confirmation.
	waits []time.Duration
}

// runTill sends each receipt until a relay confirms it, and then forgets it. It keeps no journal.
func (h *history) runTill(ctx context.Context, pair *localcluster.Pair, tillIndex int, queue <-chan receipt) error {
	var relays []*client.Gateway
	for _, machine := range pair.Machines {
		relay := client.NewGateway(machine.TillAddress, machine.Gateway.POSToken)
		defer relay.Close()
		relays = append(relays, relay)
	}
	relayIndex, preferAt := tillIndex, time.Time{}
	for first := range queue {
		receipts := []receipt{first}
		for len(queue) > 0 {
			receipts = append(receipts, <-queue)
		}
		var batch []client.Transaction
		for _, receipt := range receipts {
			batch = append(batch, receipt.Transaction)
		}
		if time.Now().After(preferAt) {
			relayIndex = tillIndex // Half of the tills prefer each relay, so both have traffic in a partition.
		}
		for {
			attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
			report, err := relays[relayIndex%len(relays)].SendTransactions(attemptContext, batch)
			cancel()
			if err == nil && len(report.Rejected) > 0 {
				return fmt.Errorf("till %d had a transaction rejected: %+v", tillIndex, report.Rejected[0])
			} else if err == nil {
				h.recordConfirmation(receipts, report.CopyCount)
				break
			}
			relayIndex, preferAt = relayIndex+1, time.Now().Add(failbackDelay)
			if err := sleep(ctx, retryDelay); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *history) recordConfirmation(receipts []receipt, copyCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, receipt := range receipts {
		h.waits = append(h.waits, time.Since(receipt.readyAt))
		h.confirmedIDs[receipt.ID] = true
		h.singleCopyCount += 2 - copyCount
		if !h.isInFault.Load() {
			h.betweenFaultsCount++
			h.avoidableCount += 2 - copyCount
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
