package server

import (
	"context"
	"errors"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway"
)

// A request waits markCopyTimeout for a copy of its days' mark or gap.
const markCopyTimeout, markPollInterval = 15 * time.Second, 100 * time.Millisecond

// retryUntilCopied repeats attempt, for up to markCopyTimeout, while it lacks only the copy of a mark or gap.
func retryUntilCopied(ctx context.Context, attempt func() error) error {
	ctx, cancel := context.WithTimeout(ctx, markCopyTimeout)
	defer cancel()
	err := attempt()
	for (errors.Is(err, gateway.ErrMarkNotCopied) || errors.Is(err, gateway.ErrGapNotCopied)) && ctx.Err() == nil {
		time.Sleep(markPollInterval)
		err = attempt()
	}
	return err
}

// waitForGapCopies precedes the reply to a request that may have made gaps of days in version.
func (s *server) waitForGapCopies(ctx context.Context, days []cell.Day, version uint64) error {
	return retryUntilCopied(ctx, func() error { return s.Gateway.CheckGapsCopied(days, version) })
}

// closeDays is Gateway.CloseDays, and waits for the copy of each mismatch.
func (s *server) closeDays(
	ctx context.Context, totals map[cell.Day]gateway.ControlTotals, options gateway.CloseOptions,
) (map[cell.Day]gateway.DayClose, error) {
	results, err := s.Gateway.CloseDays(totals, options)
	var mismatchedDays []cell.Day
	var version uint64
	for day, result := range results {
		if result.HasMismatch {
			mismatchedDays, version = append(mismatchedDays, day), result.Version
		}
	}
	if len(mismatchedDays) > 0 {
		err = s.waitForGapCopies(ctx, mismatchedDays, version)
	}
	return results, err
}
