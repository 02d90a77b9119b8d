package query

import (
	"context"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// checkStoresOf validates the stores_of field of the query at index.
func (r *batchRun) checkStoresOf(index int) error {
	source := r.queries[index].StoresOf
	switch {
	case source == nil:
		return nil
	case *source < 0 || *source >= index:
		return refusal.New(refusal.Invalid, "stores_of %d is not the index of an earlier query of a batch", *source)
	case r.queries[*source].StoresOf != nil || !slices.Contains(r.queries[*source].GroupBy, model.DimensionStore):
		return refusal.New(refusal.Invalid,
			"stores_of %d must name a query that groups by store and has no stores_of", *source)
	}
	return nil
}

// computeDependentResults answers the queries with stores_of, from the cuts of the independent ones.
func (r *batchRun) computeDependentResults(ctx context.Context) error {
	for index := range r.entries {
		if r.entries[index].err == nil && r.queries[index].StoresOf != nil {
			r.narrowEntry(&r.entries[index], &r.entries[*r.queries[index].StoresOf])
		}
	}
	var scanned, empty []*batchEntry
	for _, entry := range r.listEntries(true) {
		if len(entry.stores.Shards) > 0 {
			scanned = append(scanned, entry)
		} else {
			empty = append(empty, entry)
		}
	}
	if len(scanned)+len(empty) == 0 {
		return nil
	}
	sums, err := r.runRound(ctx, listJobs(scanned))
	if err != nil {
		return err
	}
	r.hasEmptyDependent = len(empty) > 0
	return r.buildResults(ctx, append(scanned, empty...), append(sums, make([]jobSums, len(empty))...))
}

// narrowEntry plans entry for the available stores in the rows of source.
func (r *batchRun) narrowEntry(entry, source *batchEntry) {
	if source.err != nil {
		*entry = batchEntry{digest: entry.digest, err: source.err}
		return
	}
	column := source.result.GetDimension(model.DimensionStore)
	ranks := slices.Compact(slices.Sorted(slices.Values(column.Codes)))
	stores := make([]chain.StoreCode, 0, len(ranks))
	for _, rank := range ranks {
		if rank == model.NullCode {
			continue
		}
		code := r.revision.Index.Stores[column.Labels[rank]]
		if entry.stores.StoreSet.Contains(code) && !r.cuts.Unavailable.Contains(code) {
			stores = append(stores, code)
		}
	}
	if len(stores) == 0 {
		entry.stores = noStores
		return
	}
	slices.Sort(stores)
	entry.query = entry.query.SelectStores(stores)
	r.planEntry(entry)
}
