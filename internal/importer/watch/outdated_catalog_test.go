package watch

import (
	"testing"

	"github.com/storesum/storesum/internal/gateway/pos"
)

func TestLineNamesACatalogThatNoGatewayHasJustConfirmed(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.isGatewayDown.Store(true)
		f.requireSaved(idleTimeout, "2:100", true)
		f.isGatewayDown.Store(false)
		f.appendText("copy", f.readText("journal")+formatRows(3))
		f.requireSaved(idleTimeout, "3:100", true)
		for index, expected := range []string{"", f.catalog.HashCategories(), ""} {
			transaction, err := pos.Parse(f.lines[index])
			if err != nil || transaction.CategoryHash != expected {
				t.Errorf("%s has the error %v, or not the category_hash %q", f.lines[index], err, expected)
			}
		}
	})
}
