package checker

import (
	"context"
	"fmt"
	"net/http"
)

// silentDayCount is the length of the outage of all stores that ends a run.
const silentDayCount = 2

// requireAllBehind returns nil once each aggregator lists every store as behind on day, which no median can show.
func (s *session) requireAllBehind(ctx context.Context, day int) error {
	for _, aggregator := range s.aggregators {
		result, err := s.answerLog.sendQuery(ctx, aggregator, newQuery(day, day, nil))
		if err != nil {
			return err
		}
		if len(result.Coverage.Behind) != len(s.listAllTills()) {
			return fmt.Errorf("expected all stores to be behind: %v", result)
		}
	}
	return nil
}

// compareTotals returns nil once every store, replica and query has the totals of the confirmed transactions.
func (s *session) compareTotals(ctx context.Context, lastDay int) error {
	expectedRows, versions := map[string]measures{}, map[string]uint64{}
	var expectedTotal measures
	var exactStoreIDs []string
	for _, source := range s.listAllTills() {
		if err := source.readTotals(ctx); err != nil {
			return err
		}
		reply := source.TotalsReplies[len(source.TotalsReplies)-1]
		if reply.Released != source.totals {
			return fmt.Errorf("store %s has released %+v after a settle, expected %+v",
				source.store.ID, reply.Released, source.totals)
		}
		expectedRows[source.store.ID], versions[source.store.ID] = source.totals, reply.Version
		expectedTotal.add(source.totals)
		if !source.store.clearsGaps() && !source.store.hasDoubts() { // Both have cleared days.
			exactStoreIDs = append(exactStoreIDs, source.store.ID)
		}
	}
	for _, aggregator := range s.aggregators {
		for _, refundBasis := range []string{"sale_date", "return_date"} {
			request := newQuery(firstDay, lastDay, []string{"store"})
			request.RefundBasis = refundBasis
			result, err := s.answerLog.sendQuery(ctx, aggregator, request)
			if err != nil {
				return err
			}
			actual, err := decodeTable(result)
			if err == nil {
				err = compareTables(actual, table{rows: expectedRows, total: expectedTotal})
			}
			if err != nil {
				return fmt.Errorf("%v: %w", result, err)
			}
			if revision := s.revisionLog.getAckedRevision(); !result.isComplete() || result.ChainRevision < revision {
				return fmt.Errorf("expected a complete answer of revision %d or later: %v", revision, result)
			}
			request.Filter.Store = exactStoreIDs
			result, err = s.answerLog.sendQuery(ctx, aggregator, request)
			if err != nil {
				return err
			}
			if !result.IsExact {
				return fmt.Errorf("expected an exact answer: %v", result)
			}
		}
	}
	return s.compareReplicas(ctx, expectedRows, versions)
}

func (s *session) compareReplicas(ctx context.Context, totals map[string]measures, versions map[string]uint64) error {
	replicaCounts := map[string]int{}
	for _, aggregator := range s.aggregators {
		var reply struct {
			Stores []struct {
				Store   string
				Version uint64
				Totals  measures
			}
		}
		if err := aggregator.sendRequest(ctx, http.MethodGet, "/v1/replica/totals", nil, &reply); err != nil {
			return err
		}
		for _, replica := range reply.Stores {
			if replica.Version != versions[replica.Store] || replica.Totals != totals[replica.Store] {
				return fmt.Errorf("%s holds %+v, expected version %d with %+v",
					aggregator.id, replica, versions[replica.Store], totals[replica.Store])
			}
			replicaCounts[replica.Store]++
		}
	}
	for storeID := range totals {
		if replicaCounts[storeID] != s.catalogs[0].ReplicationFactor {
			return fmt.Errorf("store %s has %d replicas, expected %d",
				storeID, replicaCounts[storeID], s.catalogs[0].ReplicationFactor)
		}
	}
	return nil
}
