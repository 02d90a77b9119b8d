package watch

import (
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestAnotherCatalogSavesNoReceiptAgain(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", strings.ReplaceAll(formatRows(3, 4), "milk", "Oat Drink"))
		f.requireSaved(0, "2:100 3:100", false)
		f.mutex.Lock()
		renamed := *f.catalog
		renamed.Revision, renamed.Products = 2, slices.Clone(renamed.Products)
		renamed.Products[chain.NewIndex(&renamed).Categories["milk"]].Name = "Oat Drink"
		f.catalog = &renamed
		f.mutex.Unlock()
		f.appendText("journal", formatRows(5))
		f.requireSaved(0, "4:100", false)
		f.stop()
		f.appendText("journal", formatRows(6))
		f.startWatcher() // It has the first catalog.
		f.requireSaved(0, "5:100", false)
	})
}
