package server

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/httpapi"
)

// getCatalog serves storesum import and storesum relay, whose bundle no chain revision updates. The reply is empty
// unless the revision is above the parameter after.
func (s *server) getCatalog(_ http.ResponseWriter, request *http.Request) (any, error) {
	text, catalog := cmp.Or(request.URL.Query().Get("after"), "0"), s.Gateway.GetCatalog()
	revision, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, httpapi.NewInvalidError("after is %.40q; expected a chain revision", text)
	}
	if catalog.Revision <= revision {
		return struct{}{}, nil
	}
	encoded, err := chain.EncodeCatalog(catalog)
	return map[string][]byte{"catalog": encoded}, err
}
