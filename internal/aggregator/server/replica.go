package server

import (
	"fmt"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

func (h *handler) serveReplicaTotals(e *exchange) error {
	reply := client.ReplicaTotals{Node: h.Node.GetID(), Stores: []client.StoreTotals{}}
	snapshots, catalog := listHeldSnapshots(h.Node)
	const storeBytes = 512
	if err := e.reservation.ReserveAllocation(storeBytes * len(catalog.Stores)); err != nil {
		return err
	}
	for _, snapshot := range snapshots {
		sums, err := sumStores(snapshot)
		if err != nil {
			return refusal.New(refusal.Unavailable, "sum the stored cells of aggregator %s: %v", reply.Node, err)
		}
		for storeIndex, code := range snapshot.GetStoreCodes() {
			summary, values := snapshot.GetSummary(storeIndex), sums[storeIndex]
			reply.Stores = append(reply.Stores, client.StoreTotals{
				Store:   catalog.Stores[code].ID,
				Version: summary.GetVersion(),
				Digest:  fmt.Sprintf("%016x", summary.GetDigest()),
				Totals: client.Totals{
					SalesCents: values[cell.SalesCents], Units: values[cell.Units],
					RefundCents: values[cell.RefundCents], RefundUnits: values[cell.RefundUnits], Footfall: values[cell.Footfall],
				},
			})
		}
	}
	return e.writeReply(buildJSONReply(reply))
}

// sumStores returns the sum of all ViewPartition cells, by store index.
func sumStores(snapshot *storage.ShardSnapshot) ([]cell.Values, error) {
	sums := make([]cell.Values, len(snapshot.GetStoreCodes()))
	if first, last := snapshot.GetDayRange(); first <= last {
		for storeIndex := range sums {
			values, err := snapshot.SumCells(storeIndex, first, last)
			if err != nil {
				return nil, err
			}
			copy(sums[storeIndex][:], values[:])
		}
	}
	return sums, nil
}
