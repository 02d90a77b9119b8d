package stormbench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
)

// replaceAfter is the chain's replace_after under FaultReplace.
const replaceAfter = 5 * time.Second

// measureReplacement returns once the spare, which is the last aggregator, is a replica and has built its sums.
func (l *Local) measureReplacement(ctx context.Context, faultTime time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, rebuildTimeout)
	defer cancel()
	spare, err := l.cluster.Aggregators[l.report.Aggregators].NewEndpoint(l.cluster.OperatorToken)
	if err != nil {
		return err
	}
	defer spare.Close()
	for isReplica := false; !isReplica; {
		var status aggregator.Status
		err := storehost.SleepUntil(ctx, time.Now().Add(sumsPollInterval))
		if err == nil {
			err = spare.Call(ctx, http.MethodGet, "/v1/status", nil, &status)
		}
		if err != nil {
			return fmt.Errorf("wait for the spare to become a replica: %w", err)
		}
		isMoving := func(shard aggregator.ShardStatus) bool { return shard.Next != nil }
		isReplica = status.IsReady && len(status.Shards) > 0 && !slices.ContainsFunc(status.Shards, isMoving)
	}
	l.report.ReplacedMs = toMilliseconds(time.Since(faultTime) - replaceAfter)
	err = l.waitForSums(ctx)
	l.report.ReplacedSumsMs = toMilliseconds(time.Since(faultTime) - replaceAfter)
	return err
}
