package server

import (
	"net/http"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// maxControlBytes bounds a request body that has one field.
const maxControlBytes = 1 << 10

func (h *handler) serveCatalog(writer http.ResponseWriter, _ *http.Request) error {
	encoded, err := chain.EncodeCatalog(h.Node.GetCatalog())
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = writer.Write(encoded) // A write fails only if the client has disconnected.
	return nil
}

// serveBarrier succeeds only if the node has caught up with a quorum on every store of every shard that it holds,
// and has the sums of those that are moving to it.
func (h *handler) serveBarrier(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		PlacementNumber uint64 `json:"placement_number"`
	}
	if err := httpapi.DecodeJSON(writer, request, maxControlBytes, &body); err != nil {
		return err
	}
	nodeID, catalog := h.Node.GetID(), h.Node.GetCatalog()
	if catalog.Placement.Number != body.PlacementNumber {
		return refusal.New(refusal.Conflict, "aggregator %s has placement_number %d, not %d",
			nodeID, catalog.Placement.Number, body.PlacementNumber)
	}
	barrier, err := h.Node.AwaitPublishedStates(request.Context(), body.PlacementNumber, listHeldShards(nodeID, catalog))
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v", err)
	}
	if len(barrier.Unavailable) > 0 {
		return refusal.New(refusal.Unavailable, "aggregator %s has not caught up with a quorum on %d stores",
			nodeID, len(barrier.Unavailable))
	}
	if missingCount := h.Executor.PrepareIncomingShards(); missingCount > 0 {
		return refusal.New(refusal.Unavailable, "aggregator %s has %d files of sums left to build", nodeID, missingCount)
	}
	return httpapi.WriteJSON(writer, body)
}
