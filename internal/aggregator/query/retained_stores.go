package query

import (
	"context"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/chain"
)

// A retained store is unavailable although its cut has its state, as after a restore until its gateway reconnects. A
// Part that has only sums of many stores cannot leave it out, so its owners' sums are subtracted. Otherwise one such
// store would send every chain-wide page to the owners of all stores.

// divideUnavailable returns the retained stores, and the other unavailable ones.
func (r *batchRun) divideUnavailable() (retained, others model.StoreSet) {
	for code := range r.cuts.Unavailable.IterateCodes() {
		store := &r.revision.StoreLayouts[code]
		if r.cuts.IDs[store.Shard] == (cut.ID{}) ||
			r.cuts.Status.Statuses[store.Shard].State.GetStore(int(store.IndexInShard)).IsUnavailable {
			others.Add(code)
		} else {
			retained.Add(code)
		}
	}
	return retained, others
}

// scanWithRetainedStores is scanParts for an answer that includes them. A ranking's sums cannot be subtracted.
func (r *batchRun) scanWithRetainedStores(ctx context.Context, group *scan.Group, jobs []job, sums []jobSums) error {
	for _, index := range group.Indexes {
		if jobs[index].plan.Spec.Top != nil {
			return scan.ErrDeclined
		}
	}
	retained, others := r.divideUnavailable()
	if len(retained.Intersect(jobs[group.Indexes[0]].plan.Selection.StoreSet)) == 0 {
		return scan.ErrDeclined
	}
	input := *r.getReaderInput()
	input.Unavailable = others
	return r.scanParts(ctx, group, &input, jobs, sums)
}

// subtractRetainedStores completes the sums of scanWithRetainedStores for the jobs at indexes.
func (r *batchRun) subtractRetainedStores(ctx context.Context, jobs []job, indexes []int, sums []jobSums) error {
	if len(indexes) == 0 {
		return nil
	}
	var omitted model.StoreSet
	retained, _ := r.divideUnavailable()
	for code := range chain.StoreCode(len(r.revision.StoreLayouts)) {
		if !retained.Contains(code) {
			omitted.Add(code)
		}
	}
	gathered, err := r.gatherFromOwners(ctx, jobs, indexes, omitted)
	for position := 0; position < len(gathered) && err == nil; position++ {
		if table := gathered[position].table; table != nil {
			table.Negate()
		}
		sums[indexes[position]].merge(gathered[position])
	}
	return err
}
