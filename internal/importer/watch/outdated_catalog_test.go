package watch

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
)

func TestLineNamesTheCategoriesWithWhichItWasRead(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		firstHash, edited := chain.NewIndex(f.catalog).GetCategoryHash(), f.catalog.Clone()
		edited.Revision++
		edited.Products[chain.NewIndex(edited).Categories["bread"]].Name = "Fresh Bread"
		f.mutex.Lock()
		f.catalog = edited
		f.mutex.Unlock()
		f.appendText("copy", f.readText("journal"))
		f.requireSaved(idleTimeout, "2:100", true)
		for index, line := range f.lines {
			transaction, err := pos.Parse(line)
			if err != nil || transaction.CategoryHash == "" || (transaction.CategoryHash == firstHash) != (index == 0) {
				t.Errorf("%s has the error %v, or the wrong category_hash; the first catalog's is %s", line, err, firstHash)
			}
		}
	})
}
