package chainfile

import (
	"cmp"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// Compile validates file and returns its catalog. previous is the last catalog of the same chain, or nil for a new
// chain; it is not modified. Every code of previous keeps its meaning, an entry that file no longer lists keeps its
// history, and no shard moves. If file changes nothing, the result equals previous, revision included.
func Compile(file *File, previous *chain.Catalog) (*chain.Catalog, error) {
	return compileAt(file, previous, time.Now())
}

func compileAt(file *File, previous *chain.Catalog, now time.Time) (*chain.Catalog, error) {
	validator := newValidator(file)
	if err := validator.validate(); err != nil {
		return nil, err
	}
	if previous == nil {
		previous = newEmptyCatalog()
	}
	c := &compiler{validator: validator, catalog: previous.Clone(), index: chain.NewIndex(previous), now: now}
	if err := c.catalog.UpgradeFormat(); err != nil {
		return nil, err
	}
	c.compileSettings()
	c.compileProducts()
	existingStoreCount := len(previous.Stores)
	c.compileStores()
	c.compileStoreGroups()
	if err := cmp.Or(c.compileClosures(), c.compileTimeZones(), c.catalog.UpgradeFormat()); err != nil {
		return nil, err
	}
	c.checkCalendars(previous)
	c.compileAggregators()
	if err := c.toError(); err != nil {
		return nil, err
	}
	c.catalog.PlaceNewStores(existingStoreCount, file.PlannedAggregators)
	if !c.catalog.Equal(previous) {
		c.catalog.Revision++
	}
	if err := c.catalog.Validate(); err != nil {
		return nil, err
	}
	return c.catalog, nil
}

// newEmptyCatalog returns revision 0 of a new chain, which has only the unknown category and department.
func newEmptyCatalog() *chain.Catalog {
	const unknownCategory, unknownRest = 1, 2
	return &chain.Catalog{
		ChainID:     rand.Text(),
		Departments: []chain.Department{{Named: chain.Named{ID: chain.UnknownID}, Rest: unknownRest}},
		Products: []chain.Product{
			cell.RestOfStore: {},
			unknownCategory:  {Named: chain.Named{ID: chain.UnknownID}},
			unknownRest:      {Members: []cell.Product{unknownCategory}},
		},
	}
}

// compiler edits catalog in place and keeps index in step with it.
type compiler struct {
	*validator
	catalog *chain.Catalog
	index   *chain.Index
	now     time.Time
}

func (c *compiler) compileSettings() {
	file, catalog := c.file, c.catalog
	catalog.ReplicationFactor = cmp.Or(file.ReplicationFactor,
		min(defaultReplicationFactor, file.countRegularAggregators()))
	catalog.ReplaceAfterSeconds, _ = parseReplaceAfter(file.ReplaceAfter)
	catalog.CorrectionWindowDays = cmp.Or(file.CorrectionWindowDays, defaultCorrectionWindowDays)
	lowestRetentionDays, previousRetentionDays := catalog.GetLowestRetentionDays(), catalog.HourlyRetentionDays
	if days := file.EarlierHourlyRetentionDays; days > 0 && (lowestRetentionDays == 0 || days < lowestRetentionDays) {
		// No catalog recorded when it was raised, so that can have been as late as now.
		lowestRetentionDays, previousRetentionDays = days, days
	}
	catalog.HourlyRetentionDays = cmp.Or(file.HourlyRetentionDays,
		max(defaultHourlyRetentionDays, catalog.CorrectionWindowDays))
	catalog.EarlierHourlyRetentionDays = 0
	if lowestRetentionDays < catalog.HourlyRetentionDays {
		catalog.EarlierHourlyRetentionDays = lowestRetentionDays
	}
	if 0 < previousRetentionDays && previousRetentionDays < catalog.HourlyRetentionDays {
		catalog.FirstRetainedDay = max(catalog.FirstRetainedDay, cell.GetDay(c.now.UTC())-cell.Day(previousRetentionDays))
	}
	catalog.LateWindowHours, catalog.SignIn, catalog.Notifications = file.LateWindowHours, file.SignIn, file.Notifications
	catalog.Currency, catalog.CurrencyDecimals = strings.ToUpper(file.Currency), file.CurrencyDecimals
	catalog.BoundsFrom = *cmp.Or(parseOptionalDay(file.BoundsFrom), &catalog.BoundsFrom)
	catalog.Fiscal = chain.FiscalCalendar{
		Pattern:       file.FiscalCalendar.Pattern,
		EndMonthIndex: max(0, file.FiscalCalendar.YearEndMonth-1),
		EndsInMonth:   strings.EqualFold(file.FiscalCalendar.YearEnd, "last"),
		IsNamedByEnd:  strings.EqualFold(file.FiscalCalendar.YearName, "end"),
	}
	weekStart, _ := parseWeekday(file.WeekStart)
	catalog.WeekStart = int(weekStart)
	lowestMinShoppers := catalog.Privacy.GetLowestMinShoppers()
	catalog.Privacy = chain.Privacy{
		MinShoppers:       cmp.Or(file.Privacy.MinShoppers, chain.MinShoppersFloor),
		DistinctAnonymous: strings.EqualFold(file.Privacy.AnonymousBaskets, "distinct"),
		RefundsByDay:      strings.EqualFold(file.Privacy.RefundDetail, "day"),
	}
	if lowestMinShoppers < catalog.Privacy.MinShoppers {
		catalog.Privacy.EarlierMinShoppers = lowestMinShoppers
	}
}

// allocateCode returns the code of id, and appends a zero entry to list if id is new.
func allocateCode[Entry any, Code int | chain.StoreCode | cell.Product](
	list *[]Entry, codes map[string]Code, id string,
) Code {
	code, found := codes[id]
	if !found {
		var entry Entry
		code = Code(len(*list))
		codes[id], *list = code, append(*list, entry)
	}
	return code
}

// compileProducts gives each category that is listed again a new folded product of its own, which no cell uses. That
// shows the listing to a gateway that receives no revision before the category is deleted again.
func (c *compiler) compileProducts() {
	catalog, firstNewProduct := c.catalog, cell.Product(len(c.catalog.Products))
	for _, department := range c.file.Departments {
		code := allocateCode(&catalog.Departments, c.index.Departments, department.ID)
		catalog.Departments[code].Named = department
	}
	previous := slices.Clone(catalog.Products)
	for _, product := range c.index.Categories {
		catalog.Products[product].Retired = product != c.index.UnknownCategory
	}
	for _, category := range c.file.Categories {
		product := allocateCode(&catalog.Products, c.index.Categories, category.ID)
		department := c.index.Departments[category.Department]
		catalog.Products[product] = chain.Product{
			Named:      chain.Named{ID: category.ID, Name: category.Name},
			Department: department,
		}
	}
	members := make([][]cell.Product, len(catalog.Departments))
	for code, product := range catalog.Products {
		if product.IsCategory() {
			members[product.Department] = append(members[product.Department], cell.Product(code))
		}
	}
	for code := range catalog.Departments {
		department := &catalog.Departments[code]
		existingCount, _ := slices.BinarySearch(members[code], firstNewProduct)
		hasMove := !slices.Equal(catalog.Products[department.Rest].Members, members[code][:existingCount])
		if department.Rest == cell.RestOfStore || hasMove {
			department.Rest = cell.Product(len(catalog.Products))
			catalog.Products = append(catalog.Products, chain.Product{})
		}
		catalog.Products[department.Rest].Members = members[code]
	}
	for code := range previous {
		if previous[code].Retired && !catalog.Products[code].Retired {
			catalog.Products = append(catalog.Products, chain.Product{Members: []cell.Product{cell.Product(code)}})
		}
	}
	if len(catalog.Products) > chain.MaxProducts {
		c.reportProblem(keyPath{"categories"},
			"categories and departments, past ones included, need %d product codes; the limit is %d",
			len(catalog.Products), chain.MaxProducts)
	}
}

// compileAggregators keeps a node that the file no longer lists, as Leaving, until it holds no shard.
func (c *compiler) compileAggregators() {
	catalog := c.catalog
	for index := range catalog.Aggregators {
		catalog.Aggregators[index].Leaving = true
	}
	for fileIndex, entry := range c.file.Aggregators {
		aggregator := chain.Aggregator{
			ID: entry.ID, SyncAddress: entry.SyncAddress, HTTPAddress: entry.HTTPAddress, Zone: entry.Zone, Spare: entry.Spare,
		}
		if existing := catalog.GetAggregator(entry.ID); existing == nil {
			catalog.Aggregators = append(catalog.Aggregators, aggregator)
		} else if existing.Lost {
			c.reportProblem(keyPath{"aggregators", fileIndex, "id"},
				"%q was declared lost; give its replacement a new id", entry.ID)
		} else {
			*existing = aggregator
		}
	}
	catalog.DropDrainedAggregators()
}
