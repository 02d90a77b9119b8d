package server

import (
	"net/http"

	"github.com/storesum/storesum/internal/chain"
)

// getCatalog serves storesum import, whose bundle no chain revision updates.
func (s *server) getCatalog(http.ResponseWriter, *http.Request) (any, error) {
	encoded, err := chain.EncodeCatalog(s.Gateway.GetCatalog())
	return map[string][]byte{"catalog": encoded}, err
}
