package inspect

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

const verifyInterval = 250 * time.Millisecond

// VerifyOptions configures Nodes.Verify.
type VerifyOptions struct {
	// MaxWait is how long a store that has not passed is retried.
	MaxWait time.Duration
	// Backup holds the versions and digests of a backup, by store id. It may be nil.
	Backup map[string]client.StoreTotals
	// BackupFirstDays holds the first day that each store had recorded in that backup.
	BackupFirstDays map[string]cell.Day
	// ReadBackupFootfall returns that backup's footfall on some days, by store id.
	ReadBackupFootfall func(map[string][]cell.DayRange) (map[string]map[cell.Day]int64, error)
	// ChainRevision is the output directory's, or 0. An aggregator with an older one may lack a revocation.
	ChainRevision uint64
}

// storeCopy is a store's state on one node. A gateway reports no digest.
type storeCopy struct {
	node string
	client.StoreTotals
}

// verifyRound holds one reading of every node.
type verifyRound struct {
	aggregatorIDs  []string
	newestRevision uint64
	// nodeProblems make every store unchecked, because a copy of it may be missing.
	nodeProblems []Problem
	// The remaining fields are by store id.
	copies                  map[string][]storeCopy
	gatewayFailures         map[string]error
	isBehind, isUnavailable map[string]bool
	// lacksHistory marks a store whose recording begins after that of the backup.
	lacksHistory map[string]bool
	// missingDays holds a date on which the backup has more sales.
	missingDays map[string]string
}

// Verify compares each store's copies on all aggregators with each other, with the released totals of its gateway if
// that is among n.Stores, and with the backup. Stores may be trading: each passes as soon as its copies agree in one
// round.
func (n *Nodes) Verify(ctx context.Context, options VerifyOptions) (VerifyReport, error) {
	deadline := time.Now().Add(options.MaxWait)
	// finalResults holds passes, as the zero Problem, and mismatches, which a later version must not hide.
	finalResults := map[string]Problem{}
	pendingStores := slices.Clone(n.Stores)
	for {
		round := n.readRound(ctx, pendingStores, options)
		results := map[string]Problem{}
		for id := range round.copies {
			result, isFinal := finalResults[id]
			if !isFinal {
				result = round.checkStore(id, options.Backup[id])
			}
			results[id] = result
			if result.Kind == ProblemMismatch || result.Kind == "" && len(round.nodeProblems) == 0 {
				finalResults[id] = result
			}
		}
		maps.Copy(results, finalResults)
		if len(finalResults) == len(results) && len(round.nodeProblems) == 0 || time.Now().After(deadline) {
			report := n.buildReport(round, results, finalResults)
			report.NewestRevision = round.newestRevision
			return report, nil
		}
		pendingStores = slices.DeleteFunc(pendingStores, func(store Store) bool {
			_, isFinal := finalResults[store.ID]
			return isFinal
		})
		select {
		case <-ctx.Done():
			return VerifyReport{}, ctx.Err()
		case <-time.After(verifyInterval):
		}
	}
}

func (n *Nodes) readRound(ctx context.Context, stores []Store, options VerifyOptions) *verifyRound {
	r := &verifyRound{
		copies: map[string][]storeCopy{}, gatewayFailures: map[string]error{},
		isBehind: map[string]bool{}, isUnavailable: map[string]bool{}, lacksHistory: map[string]bool{},
		missingDays: map[string]string{},
	}
	// Statuses come first: until a replica is ready, its copies look empty.
	r.readStatuses(ctx, n, options.ChainRevision)
	for index, reply := range callAll(ctx, n.Timeout, stores, Store.GetReleasedTotals) {
		id, totals := stores[index].ID, client.StoreTotals{Version: reply.value.Version, Totals: reply.value.Released}
		r.copies[id], r.gatewayFailures[id] = nil, reply.err
		if reply.err == nil {
			r.copies[id] = []storeCopy{{"gateway", totals}}
		}
	}
	for index, reply := range callAll(ctx, n.Timeout, n.Aggregators, (*client.Endpoint).GetReplicaTotals) {
		r.addFailure(n.Aggregators[index], reply.err)
		for _, totals := range reply.value.Stores {
			r.copies[totals.Store] = append(r.copies[totals.Store], storeCopy{reply.value.Node, totals})
		}
	}
	if len(r.nodeProblems) == 0 {
		r.readMissingDays(ctx, n, options, r.readCoverage(ctx, n, options.BackupFirstDays))
	}
	return r
}

// addFailure records the first error of an aggregator. err may be nil.
func (r *verifyRound) addFailure(aggregator *client.Endpoint, err error) {
	url := aggregator.GetURL()
	if err != nil && !slices.ContainsFunc(r.nodeProblems, func(p Problem) bool { return p.Subject == url }) {
		r.nodeProblems = append(r.nodeProblems, Problem{url, ProblemUnreachable, err.Error()})
	}
}

// readStatuses finds the aggregators that are not ready or lack chainRevision, and the replicas that n.Aggregators
// omits.
func (r *verifyRound) readStatuses(ctx context.Context, n *Nodes, chainRevision uint64) {
	replicaIDs := map[string]bool{}
	for index, reply := range callAll(ctx, n.Timeout, n.Aggregators, n.fetchStatus) {
		var status aggregatorStatus
		if reply.err == nil {
			reply.err = json.Unmarshal(reply.value, &status)
		}
		if reply.err != nil {
			r.addFailure(n.Aggregators[index], reply.err)
			continue
		}
		r.aggregatorIDs = append(r.aggregatorIDs, status.Node)
		r.newestRevision = max(r.newestRevision, status.ChainRevision)
		if !status.IsReady {
			r.nodeProblems = append(r.nodeProblems, Problem{status.Node, ProblemUnchecked, "has not caught up with its peers"})
		}
		if status.ChainRevision < chainRevision {
			r.nodeProblems = append(r.nodeProblems, Problem{status.Node, ProblemOutdated, fmt.Sprintf(
				"has chain revision %d, and the output directory has %d; run storesum cluster apply",
				status.ChainRevision, chainRevision)})
		}
		for _, shard := range status.Shards {
			for _, id := range shard.Replicas {
				replicaIDs[id] = true
			}
		}
	}
	if len(r.aggregatorIDs) < len(n.Aggregators) {
		return // The id of an unreachable aggregator is unknown.
	}
	for _, id := range slices.Sorted(maps.Keys(replicaIDs)) {
		if !slices.Contains(r.aggregatorIDs, id) {
			const detail = "holds a replica, but its address was not given; add it with --aggregator"
			r.nodeProblems = append(r.nodeProblems, Problem{id, ProblemUnreachable, detail})
		}
	}
}

// readCoverage tells an empty store that should have data from one that, say, has not opened yet. It also finds the
// stores that none of n.Aggregators holds, and those whose gateway has begun a new history, whose versions can be above
// the backup's. It returns the gaps and the unverified days, which may lack sales too.
func (r *verifyRound) readCoverage(ctx context.Context, n *Nodes, backupFirstDays map[string]cell.Day) []client.Gap {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	query := client.Query{From: cell.Day(0).String(), To: cell.MaxDay.String(), AllowPartial: true, CoverageDetails: true}
	var result struct {
		Versions map[string]uint64
		Coverage struct {
			Behind, Unavailable, Unverified []string
			UnverifiedDays                  []client.Gap `json:"unverified_days"`
			Gaps                            []client.Gap
		}
	}
	r.addFailure(n.Aggregators[0], n.Aggregators[0].Call(ctx, http.MethodPost, "/v1/query", query, &result))
	for _, id := range slices.AppendSeq(result.Coverage.Unavailable, maps.Keys(result.Versions)) {
		if _, isListed := r.copies[id]; !isListed {
			r.copies[id] = nil
		}
	}
	for _, id := range result.Coverage.Behind {
		r.isBehind[id] = true
	}
	for _, id := range result.Coverage.Unavailable {
		r.isUnavailable[id] = true
	}
	for _, gap := range result.Coverage.Gaps {
		firstDay, hasFirstDay := backupFirstDays[gap.Store]
		if hasFirstDay && gap.Reason == model.GapBeforeRecording && gap.To >= firstDay.String() {
			r.lacksHistory[gap.Store] = true
		}
	}
	ranges, isDated := append(result.Coverage.Gaps, result.Coverage.UnverifiedDays...), map[string]bool{}
	for _, days := range result.Coverage.UnverifiedDays {
		isDated[days.Store] = true
	}
	for _, id := range result.Coverage.Unverified {
		if !isDated[id] {
			ranges = append(ranges, client.Gap{Store: id, From: query.From, To: query.To})
		}
	}
	return ranges
}

// checkStore returns the zero Problem if the store passes. backedUp is zero without a backup.
func (r *verifyRound) checkStore(id string, backedUp client.StoreTotals) Problem {
	copies := r.copies[id]
	difference := compareCopies(id, copies)
	switch {
	case difference.Kind == ProblemMismatch:
		return difference
	case r.gatewayFailures[id] != nil:
		return Problem{id, ProblemUnreachable, r.gatewayFailures[id].Error()}
	case difference.Kind != "":
		return difference
	}
	if len(copies) == 0 || copies[len(copies)-1].Digest == "" {
		return Problem{id, ProblemUnreachable, "no aggregator that answered holds this store"}
	}
	replica := copies[len(copies)-1]
	switch {
	case len(r.nodeProblems) > 0:
		return Problem{}
	case replica.Version < backedUp.Version:
		return Problem{id, ProblemLost,
			fmt.Sprintf("the replicas have version %d, and the backup has version %d", replica.Version, backedUp.Version)}
	case replica.Version > 0 && replica.Version == backedUp.Version && replica.Digest != backedUp.Digest:
		return Problem{id, ProblemMismatch, fmt.Sprintf("at version %d, the replicas have digest %s and the backup has %s",
			replica.Version, replica.Digest, backedUp.Digest)}
	case r.lacksHistory[id]:
		return Problem{id, ProblemLost, "the backup has days from before the replicas' first recorded day"}
	case r.missingDays[id] != "":
		return Problem{id, ProblemLost, "the replicas have fewer sales on " + r.missingDays[id] + " than the backup"}
	case r.isUnavailable[id]:
		return Problem{id, ProblemUnchecked, "it has no quorum, or its gateway has not reconnected since a restore"}
	case replica.Version == 0 && r.isBehind[id]:
		return Problem{id, ProblemUnchecked, "no copy has any data: the store has never synced, or its history is lost"}
	case len(copies) == 1:
		return Problem{id, ProblemUnchecked, replica.node + " has the only replica; list the store's gateway"}
	}
	return Problem{}
}

// compareCopies returns the zero Problem if the copies agree.
func compareCopies(id string, copies []storeCopy) Problem {
	var versions []string
	isLagging := false
	for index, first := range copies {
		versions = append(versions, fmt.Sprintf("%s at version %d", first.node, first.Version))
		for _, second := range copies[index+1:] {
			switch {
			case first.Version != second.Version:
				isLagging = true
			case first.Totals != second.Totals:
				return Problem{id, ProblemMismatch, fmt.Sprintf("at version %d, %s has %+v and %s has %+v",
					first.Version, first.node, first.Totals, second.node, second.Totals)}
			case first.Digest != "" && first.Digest != second.Digest:
				return Problem{id, ProblemMismatch, fmt.Sprintf("at version %d, %s has digest %s and %s has %s",
					first.Version, first.node, first.Digest, second.node, second.Digest)}
			}
		}
	}
	if isLagging {
		return Problem{id, ProblemLagging, strings.Join(versions, ", ")}
	}
	return Problem{}
}
