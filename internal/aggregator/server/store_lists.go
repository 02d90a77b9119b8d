package server

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/storelist"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

func (h *handler) serveStoreLists(e *exchange) error {
	listing, err := h.StoreLists.ListVisible(
		e.getCaller().Principal, e.request.URL.Query()["id"], e.reservation.ReserveAllocation)
	if err != nil {
		return err
	}
	return e.writeTaggedReply(buildJSONReply(listing), listing.Tag)
}

// resolveStoreLists replaces the store lists in the filters of queries. queryErrors is nil, or has for each query the
// refusal that is its own fault.
func (h *handler) resolveStoreLists(e *exchange, queries []model.Query) (queryErrors []error, err error) {
	resolver, err := h.StoreLists.NewResolver(e.getCaller().GetScope(), queries, e.reservation.ReserveAllocation)
	if resolver == nil || err != nil {
		return nil, err
	}
	queryErrors = make([]error, len(queries))
	return queryErrors, e.runWithPermit(func() error {
		for index := range queries {
			queryErrors[index] = resolver.ResolveFilter(&queries[index].Filter)
			if err := queryErrors[index]; err != nil && refusal.GetCode(err) != refusal.Invalid {
				return err
			}
			// The audit record keeps the resolved filter, so its queue must count at least the shortest text of each id.
			e.getCaller().record.RequestBytes += len(`"S",`) * len(queries[index].Filter.Store)
		}
		return nil
	})
}

func (h *handler) saveStoreList(e *exchange) error {
	var list storelist.List
	if err := e.decodeBody(&list); err != nil {
		return err
	}
	if err := h.StoreLists.SaveList(e.getCaller().Principal, list); err != nil {
		return err
	}
	return httpapi.WriteJSON(e.writer, struct{}{})
}

func (h *handler) deleteStoreList(e *exchange) error {
	var body struct {
		ID string `json:"id"`
	}
	if err := e.decodeBody(&body); err != nil {
		return err
	}
	if err := h.StoreLists.DeleteList(e.getCaller().Principal, body.ID); err != nil {
		return err
	}
	return httpapi.WriteJSON(e.writer, struct{}{})
}
