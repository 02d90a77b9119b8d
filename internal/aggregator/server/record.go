package server

import (
	"errors"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/refusal"
)

// catalogSizeFactor is the memory that decoding a catalog takes, as a multiple of its size.
const catalogSizeFactor = 4

func (h *handler) serveRecord(e *exchange) error {
	var since signed.Hash
	if text := e.request.URL.Query().Get(catalogapi.SinceParameter); text != "" {
		if err := since.UnmarshalText([]byte(text)); err != nil {
			return httpapi.NewInvalidError("%s: %v", catalogapi.SinceParameter, err)
		}
	}
	state, err := h.Register.Read(e.request.Context(), since)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(e.writer, state)
}

// serveUpdate returns a handler that passes the request's body to apply.
func (h *handler) serveUpdate(
	apply func(*exchange, *signed.Update) (*catalogapi.CommitResult, error),
) httpapi.HandlerFunc {
	return h.admitRequests(func(e *exchange) error {
		encoded, err := e.readBody(chain.MaxCatalogBytes, catalogSizeFactor)
		if err != nil {
			return err
		}
		update, err := signed.DecodeUpdate(encoded)
		if err != nil {
			return httpapi.NewInvalidError("%v", err)
		}
		result, err := apply(e, update)
		if errors.Is(err, signed.ErrFork) {
			return refusal.New(refusal.Conflict, "%v", err)
		} else if err != nil {
			return err
		}
		return httpapi.WriteJSON(e.writer, result)
	})
}

func (h *handler) commitRecord(e *exchange, update *signed.Update) (*catalogapi.CommitResult, error) {
	tag := e.request.Header.Get("If-Match")
	if tag == "" {
		return nil, httpapi.NewInvalidError("If-Match is missing; expected the tag of GET %s", catalogapi.RecordPath)
	}
	return h.Register.Commit(e.request.Context(), tag, update)
}

func (h *handler) recoverRecord(e *exchange, update *signed.Update) (*catalogapi.CommitResult, error) {
	return h.Register.Recover(e.request.Context(), update)
}

func (h *handler) offerRecord(e *exchange, update *signed.Update) (*catalogapi.CommitResult, error) {
	return h.Register.OfferUpdate(e.request.Context(), update)
}
