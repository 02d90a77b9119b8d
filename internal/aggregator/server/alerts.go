package server

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/httpapi"
)

func (h *handler) serveRules(e *exchange) error {
	list, err := h.Alerts.ListRules(e.getCaller().Principal, e.reservation.ReserveAllocation)
	if err != nil {
		return err
	}
	return e.writeReply(buildJSONReply(list))
}

func (h *handler) saveRule(e *exchange) error {
	var rule model.Rule
	if err := e.decodeBody(&rule); err != nil {
		return err
	}
	e.getCaller().record.Queries = []model.Query{rule.Query}
	if err := h.Alerts.SaveRule(e.request.Context(), e.reservation, e.getCaller().Principal, rule); err != nil {
		return err
	}
	return httpapi.WriteJSON(e.writer, struct{}{})
}

func (h *handler) deleteRule(e *exchange) error {
	var body struct {
		ID string `json:"id"`
	}
	if err := e.decodeBody(&body); err != nil {
		return err
	}
	if err := h.Alerts.DeleteRule(e.getCaller().Principal, body.ID); err != nil {
		return err
	}
	return httpapi.WriteJSON(e.writer, struct{}{})
}

func (h *handler) serveNotifications(e *exchange) error {
	parameters := e.request.URL.Query()
	list, err := h.Alerts.ListNotifications(e.getCaller().Principal, parameters.Get("rule"), parameters.Get("cursor"))
	if err != nil {
		return err
	}
	return e.writeReply(buildJSONReply(list))
}
