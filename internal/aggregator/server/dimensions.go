package server

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// The reply's fiscal calendar has the whole years within these numbers of weeks before and after today, which include
// the next year.
const (
	pastFiscalWeekCount   = 26 * 53
	futureFiscalWeekCount = 2 * 53
)

// dimensionsReply is the body of GET /v1/catalog: the ids, names and dates that an analyst can query.
type dimensionsReply struct {
	ChainRevision        uint64                   `json:"chain_revision"`
	MinShoppers          int                      `json:"min_shoppers"`
	Currency             string                   `json:"currency,omitempty"`
	CurrencyDecimals     int                      `json:"currency_decimals"`
	CorrectionWindowDays int                      `json:"correction_window_days"`
	LatestDay            *cell.Day                `json:"latest_day"`
	Ranges               map[string]cell.DayRange `json:"ranges"`
	FiscalPeriods        []fiscalPeriod           `json:"fiscal_periods"`
	Aggregators          []aggregatorEndpoint     `json:"aggregators"`
	TokenRegions         []string                 `json:"token_regions,omitempty"`
	TokenStores          []string                 `json:"token_stores,omitempty"`
	TokenIsOperator      bool                     `json:"token_is_operator,omitempty"`
	Regions              []chain.Named            `json:"regions"`
	Stores               []storeMember            `json:"stores"` // Indexed by store code.
	StoreGroups          []chain.Named            `json:"store_groups,omitempty"`
	Departments          []chain.Named            `json:"departments"`
	Categories           []categoryMember         `json:"categories"`
}

type storeMember struct {
	chain.Named
	Region         string                `json:"region"`
	TimeZone       string                `json:"time_zone"`
	StartHour      int                   `json:"start_hour,omitempty"`
	Calendar       calendar.Calendar     `json:"calendar,omitempty"` // Every rule, if there are several.
	Opened         *cell.Day             `json:"opened,omitempty"`
	Closed         *cell.Day             `json:"closed,omitempty"`
	Closures       []cell.DayRange       `json:"closures,omitempty"`
	WeeklyClosures []chain.WeeklyClosure `json:"weekly_closures,omitempty"`
	Attributes     map[string]string     `json:"attributes,omitempty"`
	Groups         []string              `json:"groups,omitempty"`
}

type categoryMember struct {
	chain.Named
	Department string `json:"department"`
}

type fiscalPeriod struct {
	cell.DayRange
	Year      int `json:"year"`
	Quarter   int `json:"quarter"`
	Period    int `json:"period"`
	FirstWeek int `json:"first_week"`
}

type aggregatorEndpoint struct {
	ID  string `json:"id"`
	URL string `json:"url"`
}

func (h *handler) serveDimensions(e *exchange) error {
	snapshots, catalog := listHeldSnapshots(h.Node)
	const storeBytes, productBytes = 512, 128
	err := e.reservation.ReserveAllocation(storeBytes*len(catalog.Stores) + productBytes*len(catalog.Products))
	if err != nil {
		return err
	}
	scope, now := e.getCaller().GetScope(), h.Clock.GetTime()
	progress := restrictProgress(listProgress(snapshots, catalog), scope, now)
	reply := buildDimensionsReply(catalog, progress, now, scope.HasStore)
	reply.restrictToScope(scope)
	reply.TokenRegions, reply.TokenStores = e.getCaller().Regions, e.getCaller().Stores
	reply.TokenIsOperator = e.getCaller().IsOperator()
	return e.writeTaggedJSON(reply)
}

// restrictProgress returns the progress of the visible stores. For a part of the chain it ends at now, so that today
// follows the clock alone, as it does in that scope's queries.
func restrictProgress(progress []storeProgress, scope *access.Scope, now time.Time) (visible []storeProgress) {
	if scope.IsWholeChain() {
		return progress
	}
	for _, p := range progress {
		if scope.HasStore(p.store) {
			visible = append(visible, storeProgress{p.store, min(p.releasedThrough, now.Unix())})
		}
	}
	return visible
}

// restrictToScope removes the other stores, and the regions and store groups that only those stores are in.
func (r *dimensionsReply) restrictToScope(scope *access.Scope) {
	r.Regions = slices.DeleteFunc(slices.Clone(r.Regions), func(n chain.Named) bool { return !scope.HasRegion(n.ID) })
	r.Stores = slices.DeleteFunc(r.Stores, func(store storeMember) bool { return !scope.HasStoreID(store.ID) })
	hasStore := map[string]bool{}
	for _, store := range r.Stores {
		for _, id := range store.Groups {
			hasStore[id] = true
		}
	}
	r.StoreGroups = slices.DeleteFunc(r.StoreGroups, func(group chain.Named) bool { return !hasStore[group.ID] })
}

func buildDimensionsReply(
	catalog *chain.Catalog, progress []storeProgress, now time.Time, isVisible func(*chain.Store) bool,
) dimensionsReply {
	today, latestDay := findCurrentDays(catalog, progress, now, isVisible)
	reply := dimensionsReply{
		ChainRevision:        catalog.Revision,
		MinShoppers:          catalog.Privacy.MinShoppers,
		Currency:             catalog.Currency,
		CurrencyDecimals:     catalog.GetCurrencyDecimals(),
		CorrectionWindowDays: catalog.CorrectionWindowDays,
		LatestDay:            latestDay,
		Ranges:               map[string]cell.DayRange{},
		FiscalPeriods:        listFiscalPeriods(catalog, today),
		Aggregators:          listAggregatorEndpoints(catalog),
		Regions:              catalog.Regions,
	}
	for _, name := range chain.RangeNames {
		reply.Ranges[name], _ = catalog.ResolveRange(name, today) // It fails only for an unknown name.
	}
	for _, store := range catalog.Stores {
		rule, calendar := store.Calendar[0], calendar.Calendar(nil)
		for _, change := range store.Calendar[1:] {
			calendar = store.Calendar
			if change.From <= today {
				rule = change
			}
		}
		reply.Stores = append(reply.Stores, storeMember{
			Named: store.Named, Region: catalog.Regions[store.Region].ID, Attributes: store.Attributes,
			TimeZone: rule.TimeZone, StartHour: rule.StartHour, Calendar: calendar,
			Opened: store.Opened, Closed: store.Closed, Closures: store.Closures, WeeklyClosures: store.WeeklyClosures,
		})
	}
	for _, group := range catalog.StoreGroups {
		reply.StoreGroups = append(reply.StoreGroups, group.Named)
		for _, code := range group.Stores {
			reply.Stores[code].Groups = append(reply.Stores[code].Groups, group.ID)
		}
	}
	for _, department := range catalog.Departments {
		reply.Departments = append(reply.Departments, department.Named)
	}
	for _, product := range catalog.Products {
		if product.IsCategory() {
			department := catalog.Departments[product.Department]
			reply.Categories = append(reply.Categories, categoryMember{product.Named, department.ID})
		}
	}
	return reply
}

// listFiscalPeriods returns the periods of the whole fiscal years around today, in ascending order.
func listFiscalPeriods(catalog *chain.Catalog, today cell.Day) (periods []fiscalPeriod) {
	first := catalog.GetWeekStart(today - pastFiscalWeekCount*cell.DaysPerWeek)
	for day := first; day <= today+futureFiscalWeekCount*cell.DaysPerWeek; day += cell.DaysPerWeek {
		date := catalog.GetFiscalDate(day)
		if len(periods) == 0 || periods[len(periods)-1].Period != date.Period {
			periods = append(periods, fiscalPeriod{cell.DayRange{First: day}, date.Year, date.Quarter, date.Period, date.Week})
		}
		periods[len(periods)-1].Last = day + cell.DaysPerWeek - 1
	}
	// The loop's limits can cut the first and the last year, which the dashboard would take for short ones.
	firstYear, lastYear := periods[0].Year, periods[len(periods)-1].Year
	return slices.DeleteFunc(periods, func(p fiscalPeriod) bool { return p.Year == firstYear || p.Year == lastYear })
}

func listAggregatorEndpoints(catalog *chain.Catalog) (endpoints []aggregatorEndpoint) {
	for _, aggregator := range catalog.Aggregators {
		if !aggregator.Lost {
			url := client.NewEndpoint(aggregator.HTTPAddress, "").GetURL()
			endpoints = append(endpoints, aggregatorEndpoint{aggregator.ID, url})
		}
	}
	return endpoints
}

// listOrigins returns the origins to which the dashboard can fail over.
func (h *handler) listOrigins() (origins []string) {
	for _, endpoint := range listAggregatorEndpoints(h.Node.GetCatalog()) {
		origins = append(origins, endpoint.URL)
	}
	return origins
}

// storeProgress is how far one store has released, in Unix seconds; 0 if nothing has been received.
type storeProgress struct {
	store           *chain.Store
	releasedThrough int64
}

func listProgress(snapshots []*storage.ShardSnapshot, catalog *chain.Catalog) (progress []storeProgress) {
	for _, snapshot := range snapshots {
		for storeIndex, code := range snapshot.GetStoreCodes() {
			releasedThrough := snapshot.GetSummary(storeIndex).GetReleasedThrough()
			progress = append(progress, storeProgress{&catalog.Stores[code], releasedThrough})
		}
	}
	return progress
}

// findCurrentDays returns the chain's business date, and the last date up to it for which a store has released an
// hour, or nil. latestDay is not the median store's, which would hide the days of a majority outage.
func findCurrentDays(
	catalog *chain.Catalog, progress []storeProgress, now time.Time, isVisible func(*chain.Store) bool,
) (today cell.Day, latestDay *cell.Day) {
	progress = slices.DeleteFunc(progress, func(p storeProgress) bool { return p.releasedThrough == 0 })
	if len(progress) == 0 {
		return catalog.GetToday(now, isVisible), nil
	}
	slices.SortFunc(progress, func(a, b storeProgress) int { return cmp.Compare(a.releasedThrough, b.releasedThrough) })
	median, latest := progress[len(progress)/2], progress[len(progress)-1]
	today = catalog.GetToday(time.Unix(max(now.Unix(), median.releasedThrough), 0), isVisible)
	day, _ := latest.store.Calendar.GetSlot(time.Unix(latest.releasedThrough-1, 0))
	return today, new(min(day, today))
}
