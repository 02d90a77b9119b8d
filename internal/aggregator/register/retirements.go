package register

import (
	"fmt"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/pki"
)

// checkRetirementsKept returns an error if next ends a store's retirement without readmitting the store. A command of
// 0.5.0 does that in every edit, since it drops the field that it does not know.
func checkRetirementsKept(current, next *chain.Catalog) error {
	isRevoked := bundle.ListRevokedCatalogNodes(next)
	for _, store := range next.Stores {
		if previous := current.GetStore(store.Code); previous == nil || !previous.IsRetired() || store.IsRetired() {
			continue
		}
		if areAllRevoked, hasCertificate := isRevoked[pki.Node{ID: store.ID}]; areAllRevoked || !hasCertificate {
			return fmt.Errorf("the edit drops the retirement of store %q; upgrade the storesum command", store.ID)
		}
	}
	return nil
}
