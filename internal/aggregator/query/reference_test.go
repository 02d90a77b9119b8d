package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// reference evaluates a query cell by cell, from the text of docs/reference/queries.md. It shares no code with the
// engine.
type reference struct {
	cluster     *testCluster
	query       *model.Query
	first, last cell.Day
	// columns holds the parsed name of each result column. sides and measures list what they are computed from.
	columns         map[string]referenceColumn
	sides, measures []string
	hasBounds       bool
	// categories holds those inside the product filter.
	categories []cell.Product
	rows       map[string]*referenceRow
	total      *referenceRow
	// unallocated sums the cells that only overlap the filter.
	unallocated referenceSums
	// hourCounts counts store-hours by row key without product dimensions, and then by comparison and "known" or "open".
	// Under a side and "store_days", it has the divisor of own_cell_rate_bp.
	hourCounts map[string]referenceSums
	wholeDays  []wholeDay
}

// referenceSums is keyed by side and measure. A side is named by its suffix, such as "_previous_total_2".
type referenceSums map[[2]string]int64

type referenceRow struct {
	// own sums the cells inside the row, and hidden those that may be partly inside.
	own, hidden, hourCounts referenceSums
	// labels is nil in the total.
	labels []string
	// origin is the first placement in the row.
	origin placement
}

// placement locates a cell, or a part that it may contain.
type placement struct {
	store   *chain.Store
	day     cell.Day
	slot    cell.Slot
	product cell.Product
}

func isInFilter[T comparable](filter []T, value T) bool {
	return filter == nil || slices.Contains(filter, value)
}

func (r *reference) isGrouped(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(r.query.GroupBy, name) })
}

func (r *reference) isHourly() bool {
	return r.isGrouped("hour", "hour_of_day", "utc_hour") || r.query.Filter.HourOfDay != nil
}

// needsHidden reports whether the folded cells that may belong to a row can affect it. Skipping them only saves time.
func (r *reference) needsHidden() bool {
	return r.hasBounds || r.query.Bounds || r.query.CompareDays != 0 || r.query.Filter.Category != nil
}

// findStoreGroup returns the id of the selected group that has store, or "".
func (r *reference) findStoreGroup(store *chain.Store) string {
	for _, group := range r.cluster.catalog.StoreGroups {
		if slices.Contains(r.query.Filter.StoreGroup, group.ID) && slices.Contains(group.Stores, store.Code) {
			return group.ID
		}
	}
	return ""
}

func (r *reference) listStores() (stores []*chain.Store) {
	catalog, filter := r.cluster.catalog, &r.query.Filter
	for code := range catalog.Stores {
		store := &catalog.Stores[code]
		if isInFilter(filter.Store, store.ID) && isInFilter(filter.Region, catalog.Regions[store.Region].ID) &&
			isInFilter(filter.StoreGroup, r.findStoreGroup(store)) &&
			isInFilter(filter.Attribute["format"], store.Attributes["format"]) {
			stores = append(stores, store)
		}
	}
	return stores
}

func (r *reference) listVersions() map[string]uint64 {
	versions := map[string]uint64{}
	for _, store := range r.listStores() {
		versions[store.ID] = r.cluster.stores[store.Code].summary.GetVersion()
	}
	return versions
}

func (r *reference) isCategory(product cell.Product) bool {
	return int(product) < len(r.cluster.catalog.Products) && r.cluster.catalog.Products[product].IsCategory()
}

// listMembers returns the categories that a product may contain.
func (r *reference) listMembers(product cell.Product) (members []cell.Product) {
	products := r.cluster.catalog.Products
	if r.isCategory(product) {
		return []cell.Product{product}
	}
	if int(product) < len(products) && len(products[product].Members) > 0 {
		return products[product].Members
	}
	for code := range cell.Product(len(products)) {
		if r.isCategory(code) {
			members = append(members, code)
		}
	}
	return members
}

func (r *reference) getDepartment(category cell.Product) string {
	return r.cluster.catalog.Departments[r.cluster.catalog.Products[category].Department].ID
}

func evaluateReference(cluster *testCluster, query *model.Query, columns []model.MeasureColumn) *reference {
	r := &reference{
		cluster: cluster, query: query, first: parseDay(cluster.t, query.From), last: parseDay(cluster.t, query.To),
		rows: map[string]*referenceRow{}, unallocated: referenceSums{}, hourCounts: map[string]referenceSums{},
		total: &referenceRow{own: referenceSums{}, hidden: referenceSums{}, hourCounts: referenceSums{}},
	}
	for _, category := range r.listMembers(cell.RestOfStore) {
		id := cluster.catalog.Products[category].ID
		if isInFilter(query.Filter.Category, id) && isInFilter(query.Filter.Department, r.getDepartment(category)) {
			r.categories = append(r.categories, category)
		}
	}
	r.parseColumns(columns)
	for _, store := range r.listStores() {
		days := map[cell.Day][]cell.Cell{}
		for key, values := range cluster.stores[store.Code].cells {
			days[key.LastDay()] = append(days[key.LastDay()], cell.Cell{Key: key, Values: values})
		}
		for day := r.first; day <= r.last; day++ {
			r.addCells(store, day, days[day], "", func(cell.Key) bool { return true })
			if storeDays(days).hasSales(day) {
				r.countStoreDay(store, day, store.Calendar.ListHours(day), "")
			}
			r.countUnreceivedDay(store, days, day)
			r.compareDay(store, days, day, query.CompareDays, "")
			r.compareDay(store, days, day, query.AlsoCompareDays, "_2")
		}
	}
	r.countDaysOfUTCHours()
	for _, row := range r.rows {
		r.subtractExcluded(row)
	}
	r.subtractExcluded(r.total)
	return r
}

// addCells adds the cells that isKnown accepts to one side, under day. The other cells of whole days are hidden.
func (r *reference) addCells(store *chain.Store, day cell.Day, cells []cell.Cell, side string, isKnown keyFilter) {
	addValues := func(key cell.Key, isKnown bool, values map[string]int64) {
		for _, sums := range r.listDestinations(placement{store, day, key.Slot, key.Product}, isKnown) {
			for name, value := range values {
				sums[[2]string{side, name}] += value
			}
		}
	}
	firstCells := map[cell.Product]cell.Key{}
	getStart := func(key cell.Key) int64 {
		if key.Slot == cell.NoSlot {
			return math.MaxInt64
		}
		startHour := (&layout.Calendar{Rules: store.Calendar}).GetStartHour(key.Day)
		return int64((key.Slot.HourOfDay()+24-startHour)%24*2) + int64(key.Slot/24)
	}
	for _, c := range cells {
		if first, found := firstCells[c.Product]; !found || getStart(c.Key) < getStart(first) {
			firstCells[c.Product] = c.Key
		}
	}
	for _, c := range cells {
		isBreakdown := c.View == cell.ViewBreakdownIn || c.View == cell.ViewBreakdownOut
		if !slices.Contains(r.sides, side) || isBreakdown && r.isHourly() {
			continue
		}
		if isKnown(c.Key) || c.Slot == cell.NoSlot && !isBreakdown {
			addValues(c.Key, isKnown(c.Key), r.getMeasures(c))
		}
		for _, folded := range cells {
			isExcluded := c.View == cell.ViewBreakdownIn && r.isCategory(c.Product) && isKnown(c.Key) &&
				folded.View == cell.ViewBreakdownIn && !r.isCategory(folded.Product)
			if isExcluded && slices.Contains(r.listMembers(folded.Product), c.Product) {
				addValues(c.Key, true, map[string]int64{"excluded": folded.Values[cell.ExclusiveSales]})
			}
		}
		// A category's cells count once per store-hour in an hourly query, and otherwise only its first of the day.
		if r.isCategory(c.Product) && isKnown(c.Key) && (r.isHourly() || firstCells[c.Product] == c.Key) {
			addValues(c.Key, true, map[string]int64{"own_cell_count": 1})
		}
	}
}

// listDestinations returns the sums that a cell counts in.
func (r *reference) listDestinations(p placement, isKnown bool) (destinations []referenceSums) {
	members, slots := r.listMembers(p.product), []cell.Slot{p.slot}
	if p.slot == cell.NoSlot && r.isHourly() {
		slots = r.listSlots(p)
	}
	isInside := p.slot != cell.NoSlot || r.query.Filter.HourOfDay == nil || len(r.query.Filter.HourOfDay) == 24
	slots = slices.DeleteFunc(slots, func(slot cell.Slot) bool {
		return !isInFilter(r.query.Filter.HourOfDay, int(slot%24))
	})
	selected := slices.DeleteFunc(slices.Clone(members), func(member cell.Product) bool {
		return !slices.Contains(r.categories, member)
	})
	var own *referenceRow
	switch {
	case len(slots) == 0 || len(selected) == 0:
		return nil
	case !isKnown:
		destinations = append(destinations, r.total.hidden)
	case isInside && len(selected) == len(members):
		own = r.getRow(p)
		destinations = append(destinations, own.own, r.total.own)
	default:
		destinations = append(destinations, r.total.hidden, r.unallocated)
	}
	if !r.isGrouped("category", "department") {
		selected = selected[:1]
	}
	isAdded := map[*referenceRow]bool{own: true}
	for index := 0; index < len(slots)*len(selected) && r.needsHidden(); index++ {
		if row := r.getRow(placement{p.store, p.day, slots[index%len(slots)], selected[index/len(slots)]}); !isAdded[row] {
			destinations, isAdded[row] = append(destinations, row.hidden), true
		}
	}
	return destinations
}

// listSlots returns the hours that a cell of a whole day may contain. Local labels exist even for a skipped hour.
func (r *reference) listSlots(p placement) (slots []cell.Slot) {
	calendar := calendar.Calendar{{TimeZone: "UTC"}}
	if r.isGrouped("utc_hour") {
		calendar = p.store.Calendar
	}
	for _, hour := range calendar.ListHours(p.day) {
		slots = append(slots, hour.Slot)
	}
	return slots
}

func (r *reference) getMeasures(c cell.Cell) map[string]int64 {
	v := c.Values
	if (r.query.RefundBasis == "return_date") != (c.View == cell.ViewRefundsPaid) {
		v[cell.RefundCents], v[cell.RefundUnits] = 0, 0
	}
	values := map[string]int64{
		"sales_cents": v[cell.SalesCents], "units": v[cell.Units], "refund_cents": v[cell.RefundCents],
		"refund_units": v[cell.RefundUnits], "footfall": v[cell.Footfall], "baskets": v[cell.Baskets],
	}
	if !r.isCategory(c.Product) {
		values["folded_sales_cents"] = v[cell.SalesCents]
	}
	return values
}

func (r *reference) getRow(p placement) *referenceRow {
	labels := r.listLabels(p)
	key := strings.Join(labels, " ")
	if r.rows[key] == nil {
		r.rows[key] = &referenceRow{referenceSums{}, referenceSums{}, r.getHourCounts(p), labels, p}
	}
	return r.rows[key]
}

func (r *reference) getHourCounts(p placement) referenceSums {
	p.product = cell.RestOfStore
	key := strings.Join(r.listLabels(p), " ")
	if r.hourCounts[key] == nil {
		r.hourCounts[key] = referenceSums{}
	}
	return r.hourCounts[key]
}

func (r *reference) listLabels(p placement) []string {
	labels := []string{}
	for _, name := range r.query.GroupBy {
		labels = append(labels, cmp.Or(r.getLabel(p, name), r.getTimeLabel(p, name), nullLabel))
	}
	return labels
}

func (r *reference) getLabel(p placement, name string) string {
	switch {
	case name == "region":
		return r.cluster.catalog.Regions[p.store.Region].ID
	case name == "store":
		return p.store.ID
	case name == "store_group":
		return r.findStoreGroup(p.store)
	case name == "category" && r.isCategory(p.product):
		return r.cluster.catalog.Products[p.product].ID
	case name == "department":
		members := r.listMembers(p.product)
		department := r.getDepartment(members[0])
		if !slices.ContainsFunc(members, func(member cell.Product) bool { return r.getDepartment(member) != department }) {
			return department
		}
	}
	return p.store.Attributes[strings.TrimPrefix(name, "attribute.")]
}

func (r *reference) getTimeLabel(p placement, name string) string {
	switch {
	case name == "day":
		return p.day.String()
	case name == "week":
		return (p.day - cell.Day((int(p.day.Time().Weekday())+7-r.cluster.catalog.WeekStart)%7)).String()
	case name == "month":
		return p.day.Time().Format("2006-01")
	case name == "day_of_week":
		return strings.ToLower(p.day.Time().Format("Monday"))
	case strings.HasPrefix(name, "fiscal_"):
		date := r.cluster.catalog.GetFiscalDate(p.day)
		return fmt.Sprint("FY", date.Year) + map[string]string{
			"fiscal_quarter": fmt.Sprint("-Q", date.Quarter), "fiscal_period": fmt.Sprintf("-P%02d", date.Period),
			"fiscal_week": fmt.Sprintf("-W%02d", date.Week),
		}[name]
	case p.slot == cell.NoSlot:
	case name == "hour":
		return p.store.Calendar.FormatHour(p.day, p.slot)
	case name == "hour_of_day":
		return strconv.Itoa(p.slot.HourOfDay())
	case name == "utc_hour":
		start, _ := p.store.Calendar.GetSlotBounds(p.day, p.slot)
		return start.Format(time.RFC3339)
	}
	return ""
}
