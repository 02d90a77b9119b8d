package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestFileOfOneZeroRatedBasketNeedsATaxOfItsDay(t *testing.T) {
	runFixture(t, func(f *fixture) {
		writeBasket := func(number int, tax string) {
			record := historyReceipt{1, number, f.getTrueTime(), 1, 120}.formatRecords("poslog")[0]
			f.writeText(fmt.Sprint(number, ".xml"), "<POSLog>"+strings.Replace(record, "</Sale>", tax+"</Sale>", 1)+"</POSLog>")
		}
		f.writeText(".mapping", "shopper_id: none\nprices_include_tax: true\n")
		f.startWatcher()
		writeBasket(1, "")
		f.requireSaved(time.Second, "", false)
		writeBasket(2, `<Tax TaxType="VAT"><Amount>0.20</Amount></Tax>`)
		f.requireSaved(time.Second, "2:100 1:120", true)
		f.kill()
		f.startWatcher()
		writeBasket(3, "")
		f.requireSaved(time.Second, "3:120", true)
		f.clockLead.Store(int64(oneDay))
		writeBasket(4, "") // The till may have stopped stating its taxes.
		f.requireSaved(time.Second, "", false)
	})
}
