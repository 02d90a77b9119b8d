package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/httpapi"
	"github.com/storesum/storesum/internal/wire"
)

// newSmallCluster returns stores S0 to S4 in Chicago, each on its own shard. edit may change the chain file.
func newSmallCluster(t testing.TB, nodeCount int, edit func(*chainfile.File)) *testCluster {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "dairy"}, {ID: "bakery"}},
		Categories: []chainfile.FileCategory{
			{ID: "milk", Department: "dairy"}, {ID: "eggs", Department: "dairy"}, {ID: "bread", Department: "bakery"},
		},
	}
	for index := range 5 {
		file.Stores = append(file.Stores, chainfile.FileStore{
			ID: fmt.Sprint("S", index), Region: "north", TimeZone: "America/Chicago",
		})
	}
	if edit != nil {
		edit(file)
	}
	catalog := compileFile(t, file, nil)
	placeShards(catalog, nodeCount, len(file.Stores), func(code int) int { return code })
	return newTestCluster(t, t.TempDir(), catalog, nodeCount)
}

func (c *testCluster) buildKey(day string, slot cell.Slot, category string) cell.Key {
	return cell.Key{Day: parseDay(c.t, day), Slot: slot, Product: c.index.Categories[category]}
}

func buildSale(salesCents int64) cell.Values {
	return cell.Values{cell.SalesCents: salesCents, cell.Units: 1, cell.Shoppers: 10, cell.Footfall: 1}
}

func buildSummary(t testing.TB, releasedThrough string) *wire.Summary {
	instant, err := time.Parse(time.RFC3339, releasedThrough)
	if err != nil {
		t.Fatal(err)
	}
	return &wire.Summary{ReleasedThrough: instant.Unix()}
}

func assertEqual[T comparable](t testing.TB, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("got      %v\nexpected %v", actual, expected)
	}
}

func assertRows(t *testing.T, result *model.Result, expected ...string) {
	t.Helper()
	if actual := formatRows(result); !slices.Equal(actual, expected) {
		t.Errorf("got rows %v\nexpected %v", actual, expected)
	}
}

func assertRefusal(t *testing.T, err error, status int, code, fragment string) {
	t.Helper()
	sent := httpapi.ConvertError(cmp.Or(err, errors.New("no error")))
	if sent.Status != status || sent.Code != code || !strings.Contains(sent.Message, fragment) {
		t.Errorf("got error %v, expected HTTP %d %s that mentions %q", err, status, code, fragment)
	}
}

var salesOnly = []string{model.MeasureSalesCents}

func TestFoldedCellsGoToNullRowsOrUnallocated(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	restOfDairy := cell.Key{
		Day: parseDay(t, "2027-01-07"), Slot: 14, Product: c.catalog.Departments[c.index.Departments["dairy"]].Rest,
	}
	c.publish(0, &wire.Summary{}, map[cell.Key]cell.Values{
		c.buildKey("2027-01-07", 14, "milk"): {698, 2, 1, 10, 349, 1, 1},
		restOfDairy:                          buildSale(120),
		c.buildKey("2027-01-07", 15, ""):     buildSale(5),
	})
	query := &model.Query{From: "2027-01-01", To: "2027-01-07", GroupBy: []string{"department", "category"}}
	result := c.execute(0, query)
	assertRows(t, result, "[dairy milk 698 2 349 1 1]", "[dairy ~ 120 1 0 0 ~]", "[~ ~ 5 1 0 0 ~]")
	assertEqual(t, formatTotals(result), "[sales_cents=823/0 units=4/0 refund_cents=349/0 refund_units=1/0 footfall=3/~]")

	query.GroupBy, query.Columns = nil, []string{"sales_cents", "footfall"}
	for expected, filter := range map[string]model.Filter{
		"[sales_cents=698/125 footfall=1/~]": {Category: []string{"milk"}},
		"[sales_cents=0/125 footfall=0/~]":   {Category: []string{"eggs"}},
		"[sales_cents=0/5 footfall=0/~]":     {Category: []string{"bread"}},
		"[sales_cents=818/5 footfall=~/~]":   {Department: []string{"dairy"}},
		"[sales_cents=818/0 footfall=2/~]":   {HourOfDay: []int{14}},
	} {
		query.Filter = filter
		assertEqual(t, formatTotals(c.execute(0, query)), expected)
	}
}

func TestHourLabels(t *testing.T) {
	c := newSmallCluster(t, 1, func(file *chainfile.File) {
		file.BusinessDayStartHour, file.Stores[1].TimeZone = 4, "Asia/Kolkata"
	})
	c.publish(0, &wire.Summary{}, map[cell.Key]cell.Values{
		c.buildKey("2026-10-31", 1, ""): buildSale(1), c.buildKey("2026-10-31", 25, ""): buildSale(2),
	})
	c.publish(1, &wire.Summary{}, map[cell.Key]cell.Values{c.buildKey("2026-10-31", 1, ""): buildSale(4)})
	query := &model.Query{From: "2026-10-31", To: "2026-10-31", GroupBy: []string{"day", "hour"}, Measures: salesOnly}
	assertRows(t, c.execute(0, query), "[2026-10-31 2026-11-01T01 7]")
	query.GroupBy = []string{"utc_hour"}
	assertRows(t, c.execute(0, query), "[2026-10-31T19:30:00Z 4]", "[2026-11-01T06:00:00Z 1]", "[2026-11-01T07:00:00Z 2]")
}

func TestMultiDayCellIsBookedOnItsLastDay(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	key := cell.Key{Day: parseDay(t, "2027-01-05"), Span: 1, Slot: cell.NoSlot}
	c.publish(0, &wire.Summary{}, map[cell.Key]cell.Values{key: buildSale(9)})
	query := &model.Query{From: "2027-01-06", To: "2027-01-06", GroupBy: []string{"week", "day"}, Measures: salesOnly}
	assertRows(t, c.execute(0, query), "[2027-01-03 2027-01-06 9]")
	query.From, query.To = "2027-01-01", "2027-01-05"
	assertEqual(t, formatTotals(c.execute(0, query)), "[sales_cents=0/0]")
}

func TestInvalidQueriesNameTheValue(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	for fragment, edit := range map[string]func(*model.Query){
		`from: "7/1/2027"`:     func(q *model.Query) { q.From = "7/1/2027" },
		`to: ""`:               func(q *model.Query) { q.To = "" },
		"is after to":          func(q *model.Query) { q.From = "2027-01-08" },
		`"aisle"`:              func(q *model.Query) { q.GroupBy = []string{"aisle"} },
		`"day" twice`:          func(q *model.Query) { q.GroupBy = []string{"day", "day"} },
		`"south"`:              func(q *model.Query) { q.Filter.Region = []string{"north", "south"} },
		`"S9"`:                 func(q *model.Query) { q.Filter.Store = []string{"S9"} },
		`"deli"`:               func(q *model.Query) { q.Filter.Department = []string{"deli"} },
		`"tea"`:                func(q *model.Query) { q.Filter.Category = []string{"tea"} },
		"filter.store is an e": func(q *model.Query) { q.Filter.Store = []string{} },
		"hour_of_day has 24":   func(q *model.Query) { q.Filter.HourOfDay = []int{24} },
		`"margin"`:             func(q *model.Query) { q.Measures = []string{"margin"} },
		`"-units_change"`:      func(q *model.Query) { q.OrderBy = "-units_change" },
		"limit -1":             func(q *model.Query) { q.Limit = -1 },
		`"S7"`:                 func(q *model.Query) { q.MinVersions = map[string]uint64{"S7": 1} },
		`"cash"`:               func(q *model.Query) { q.RefundBasis = "cash" },
		"compare_days -7":      func(q *model.Query) { q.CompareDays = -7 },
		`range: "soon"`:        func(q *model.Query) { q.From, q.To, q.Range = "", "", "soon" },
		"replaces from and to": func(q *model.Query) { q.Range = "today" },
		`attribute "size"`:     func(q *model.Query) { q.GroupBy = []string{"attribute.size"} },
		`attribute "age"`:      func(q *model.Query) { q.Filter.Attribute = map[string][]string{"age": {"new"}} },
		`"pilot"`:              func(q *model.Query) { q.Filter.StoreGroup = []string{"pilot"} },
		"must list the groups": func(q *model.Query) { q.GroupBy = []string{"store_group"} },
		`column ""`:            func(q *model.Query) { q.Columns = []string{""} },
		"remove measures":      func(q *model.Query) { q.Columns, q.Measures = salesOnly, salesOnly },
		"needs also_compare":   func(q *model.Query) { q.CompareDays, q.Columns = 7, []string{"units_change_2"} },
		"needs compare_days":   func(q *model.Query) { q.AlsoCompareDays = 364 },
		"offset -1":            func(q *model.Query) { q.Offset = -1 },
		"instead of utc_hour":  func(q *model.Query) { q.CompareDays, q.GroupBy = 7, []string{"utc_hour"} },
	} {
		query := &model.Query{From: "2027-01-01", To: "2027-01-07"}
		edit(query)
		_, err := c.nodes[0].Execute(t.Context(), query)
		assertRefusal(t, err, 400, client.CodeInvalid, fragment)
	}
}

func TestWidestRangeReadsOnlyDaysWithCells(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publish(0, &wire.Summary{}, map[cell.Key]cell.Values{c.buildKey("2027-01-07", 3, "milk"): buildSale(7)})
	query := &model.Query{
		From: "1970-01-01", To: "2149-06-06", GroupBy: []string{"store", "hour", "category"}, Measures: salesOnly,
	}
	assertRows(t, c.execute(0, query), "[S0 2027-01-07T03 milk 7]")
}

func TestExpiredHoursAreRefusedAndDaysRemain(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publish(0, buildSummary(t, "2022-01-01T00:00:00Z"), map[cell.Key]cell.Values{
		c.buildKey("2020-01-07", 9, "milk"): buildSale(3), c.buildKey(
			"2020-01-07", 10, "milk",
		): buildSale(4), c.buildKey("2021-12-07", 9, "milk"): buildSale(10),
	})
	// The second checkpoint sees the first one's segments.
	assertEqual(t, errors.Join(c.db.Checkpoint(), c.db.Checkpoint()), nil)
	query := &model.Query{
		From: "2020-01-01", To: "2021-12-31", GroupBy: []string{"day", "category"},
		Measures: []string{"sales_cents", "own_cell_count"},
	}
	assertRows(t, c.execute(0, query), "[2020-01-07 milk 7 1]", "[2021-12-07 milk 10 1]")
	for _, hourly := range []*model.Query{
		{From: query.From, To: query.To, GroupBy: []string{"hour"}},
		{From: query.From, To: query.To, Filter: model.Filter{HourOfDay: []int{9}}},
		{From: "2021-12-07", To: "2021-12-07", GroupBy: []string{"hour_of_day"}, CompareDays: 700},
	} {
		_, err := c.nodes[0].Execute(t.Context(), hourly)
		assertRefusal(t, err, 400, "expired", "2020-01-07")
	}
}

func TestHourLabelsWhenAFallBackCrossesTheDayStart(t *testing.T) {
	for _, test := range []struct {
		timeZone, day, nextDay string
		startHour              int
	}{{"Pacific/Chatham", "2027-04-04", "2027-04-05", 3}, {"Antarctica/Troll", "2026-10-25", "2026-10-26", 2}} {
		c := newSmallCluster(t, 1, func(file *chainfile.File) {
			file.BusinessDayStartHour, file.Stores[0].TimeZone = test.startHour, test.timeZone
		})
		slot := cell.Slot(test.startHour - 1)
		c.publish(0, &wire.Summary{}, map[cell.Key]cell.Values{
			c.buildKey(test.day, slot, ""): buildSale(1), c.buildKey(test.day, slot+cell.HoursPerDay, ""): buildSale(2),
		})
		c.publish(1, &wire.Summary{}, map[cell.Key]cell.Values{c.buildKey(test.day, slot, ""): buildSale(4)})
		query := &model.Query{From: test.day, To: test.day, GroupBy: []string{"hour"}, Measures: salesOnly}
		assertRows(
			t, c.execute(0, query), fmt.Sprintf("[%sT%02d 1]", test.day, slot),
			fmt.Sprintf("[%sT%02d 6]", test.nextDay, slot),
		)
	}
}
