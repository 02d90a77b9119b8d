package server

import (
	"github.com/storesum/storesum/internal/aggregator/storelist"
	"github.com/storesum/storesum/internal/httpapi"
)

func (h *handler) serveStoreLists(e *exchange) error {
	listing, err := h.StoreLists.ListVisible(e.getCaller().Principal, e.request.URL.Query()["id"])
	if err != nil {
		return err
	}
	return e.writeTaggedJSON(listing)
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
