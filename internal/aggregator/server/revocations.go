package server

import (
	"net/http"

	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/httpapi"
)

func (h *handler) serveRevocations(writer http.ResponseWriter, _ *http.Request) error {
	catalog := h.Node.GetCatalog()
	return httpapi.WriteJSON(writer,
		catalogapi.Revocations{Revision: catalog.Revision, Serials: append([]string{}, catalog.RevokedSerials...)})
}
