package query

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
)

func TestDayWithAReserveIsOpenUnderAnyLateWindow(t *testing.T) {
	for _, released := range []string{afterClose, "2027-01-14T18:00:00Z"} {
		c := newSmallCluster(t, 1, nil)
		summary, day := buildRecordedSummary(t, released), parseDay(t, laterDay)
		reserveStart, _ := c.catalog.Stores[0].Calendar.GetSlotBounds(day, 11)
		summary.Withholding = []*wire.DayRange{{First: int32(day), Last: int32(day) + 7}}
		summary.ReservedHours = []int64{reserveStart.Unix()}
		c.publish(0, summary, cellMap{
			c.buildKey(earlierDay, 10, "milk"): buildSale(100), c.buildKey(earlierDay, 11, "milk"): buildSale(50),
			c.buildKey(laterDay, 10, "milk"): buildSale(100),
		})
		assertRows(t, c.execute(0, buildComparison("sales_cents_current", "sales_cents_previous")), "[100 100]")
	}
}

func TestHourOfTwoDaysHasTheCaveatsOfBoth(t *testing.T) {
	const longDay = "2027-01-06"
	for _, kind := range []wire.Caveat_Kind{wire.Caveat_NEGATIVE_HOURLY_CATEGORY, wire.Caveat_UNVERIFIED} {
		c := newSmallCluster(t, 1, func(file *chainfile.File) {
			file.Stores = file.Stores[:1]
			file.Stores[0].TimeZoneChanges = []chainfile.TimeZoneChange{{From: laterDay, TimeZone: "America/Denver"}}
		})
		summary, day := buildRecordedSummary(t, afterClose), parseDay(t, longDay)
		summary.Caveats = []*wire.Caveat{{First: int32(day), Last: int32(day), Kind: kind}}
		c.publish(0, summary, cellMap{
			c.buildKey(longDay, cell.HoursPerDay, ""): buildSale(100), c.buildKey(laterDay, 1, ""): buildSale(100),
		})
		query := &model.Query{From: longDay, To: laterDay, GroupBy: []string{"hour"}, Columns: salesBounds}
		query.Filter.Category = []string{"milk"}
		assertRows(t, c.execute(0, query), "[2027-01-07T00 ~ ~ ~]", "[2027-01-07T01 ~ -50 150]")
	}
}
