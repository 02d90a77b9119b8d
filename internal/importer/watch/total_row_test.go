package watch

import "testing"

func TestTotalRowWithALabelInTheStoreColumnMakesNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWithStoreColumn()
		f.appendText("export", "Store,"+header+formatStoreRow("Main", 1, 1)+formatStoreRow("Main", 2, 2)+
			"All Locations,,,,,2,2.00\n")
		f.requireSaved(2*idleTimeout, "1:100 2:100", true)
	})
}
