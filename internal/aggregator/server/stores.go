package server

import (
	"net/http"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/httpapi"
)

// storeHealthBytes is the memory for one store's health, and for what its replicas report of it.
const storeHealthBytes = 2 << 10

func (h *handler) serveStores(e *exchange) error {
	if err := e.reservation.ReserveAllocation(storeHealthBytes * len(h.Node.GetCatalog().Stores)); err != nil {
		return err
	}
	list, scope := h.Fleet.ListStores(e.request.Context()), e.getCaller().GetScope()
	isHidden := func(store client.StoreHealth) bool { return !scope.HasStoreID(store.Store) }
	list.Stores = slices.DeleteFunc(list.Stores, isHidden)
	if err := h.markBehindStores(e, list.Stores); err != nil {
		return err
	}
	return e.writeTaggedJSON(list)
}

// markBehindStores adds client.ProblemBehind to each connected store that a query of the recent days lists as behind,
// so that store health and coverage follow one rule. A store without a quorum is not marked.
func (h *handler) markBehindStores(e *exchange, stores []client.StoreHealth) error {
	var queries []model.Query
	for _, name := range []string{"last_week", "week_to_date"} {
		queries = append(queries, model.Query{Range: name, Columns: []string{model.MeasureSalesCents}, AllowPartial: true})
	}
	batch, err := h.executeBatch(e, queries)
	if err != nil || batch.IsUnchanged {
		return err
	}
	for index := range stores {
		store := &stores[index]
		code, found := batch.Directory.GetStoreCode(store.Store)
		if found && store.IsConnected && batch.Behind.Contains(code) {
			store.Problems = append(store.Problems, client.ProblemBehind)
		}
	}
	return nil
}

func (h *handler) clearGaps(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		Store string    `json:"store"`
		From  *cell.Day `json:"from"`
		To    *cell.Day `json:"to"`
	}
	if err := httpapi.DecodeJSON(writer, request, maxControlBytes, &body); err != nil {
		return err
	}
	if body.From == nil || body.To == nil || *body.From > *body.To {
		return httpapi.NewInvalidError("from and to are required, and from must not be after to")
	}
	health, err := h.Fleet.ClearGaps(request.Context(), body.Store, cell.DayRange{First: *body.From, Last: *body.To})
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(writer, health)
}
