package privacy_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// compileCatalog returns one store with departments d0 to d2, each with three categories such as d0c0.
func compileCatalog(t testing.TB, minShoppers int, timeZone string) *chain.Catalog {
	file := &chainfile.File{
		Regions:     []chain.Named{{ID: "north"}},
		Stores:      []chainfile.FileStore{{ID: "S1", Region: "north", TimeZone: timeZone}},
		Aggregators: []chainfile.FileAggregator{{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}},
	}
	for department := range 3 {
		id := fmt.Sprintf("d%d", department)
		file.Departments = append(file.Departments, chain.Named{ID: id})
		for category := range 3 {
			added := chainfile.FileCategory{ID: fmt.Sprintf("%sc%d", id, category), Department: id}
			file.Categories = append(file.Categories, added)
		}
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	catalog.Privacy.MinShoppers, catalog.WeekStart = minShoppers, int(time.Monday)
	return catalog
}

type eventKind int

const (
	saleEvent eventKind = iota
	returnEvent
	voidEvent
	runEvent
	settleEvent
	// closeEvent closes the previous day.
	closeEvent
	// remoteSettleEvent closes the ended days, and forces nothing.
	remoteSettleEvent
	// restoreEvent loses the Buffer and keeps the cells. rollbackEvent also loses the last version, which was observed.
	restoreEvent
	rollbackEvent
)

// event is one step of a history. Its transaction has no Lines: each replay chooses their amounts.
type event struct {
	kind        eventKind
	now         time.Time
	transaction basket.Transaction
	lines       []*rawLine
	original    *event
	// void is the event that voids this sale.
	void *event
}

// rawLine is one till line. index is unique in its history.
type rawLine struct {
	index    int
	owner    *event
	category cell.Product
	cents    int64
}

type history struct {
	catalog      *chain.Catalog
	events       []*event
	lines        []*rawLine
	hasReversals bool
	// hasRestores means that lines can be lost, so only the privacy properties hold.
	hasRestores bool
}

// profile gives the shape of a random history. Rates are probabilities per transaction.
type profile struct {
	minShoppers, shopperCount, transactionCount                         int
	anonymousRate, lateRate, returnRate, voidRate, settleRate, idleRate float64
	// reversalRate is the probability that a line cancels its shopper's previous line.
	reversalRate float64
	meanGap      time.Duration
}

func generateHistory(t testing.TB, random *rand.Rand, p profile) *history {
	// Chicago repeats an hour on the second day, and Kolkata has a half-hour offset.
	h := &history{catalog: compileCatalog(t, p.minShoppers, []string{"America/Chicago", "Asia/Kolkata"}[random.IntN(2)])}
	h.catalog.Privacy.DistinctAnonymous = random.IntN(10) == 0
	h.catalog.Privacy.RefundsByDay = random.IntN(10) == 0
	var categories []cell.Product
	for product := range h.catalog.Products {
		if h.catalog.Products[product].IsCategory() {
			categories = append(categories, cell.Product(product))
		}
	}
	random.Shuffle(len(categories), func(i, j int) { categories[i], categories[j] = categories[j], categories[i] })
	now := time.Date(2027, 11, 6, random.IntN(24), 0, 0, 0, time.UTC)
	var sales []*event
	for sequence := range uint64(p.transactionCount) {
		gap := time.Duration(random.ExpFloat64() * float64(p.meanGap))
		if random.Float64() < p.idleRate {
			gap = time.Duration(random.Int64N(int64(40 * time.Hour)))
		}
		// Half of the gaps are one clock jump, and half have a run in every hour.
		end, step := now.Add(gap.Truncate(time.Second)), []time.Duration{time.Hour, gap}[random.IntN(2)]
		for now = now.Add(step); now.Before(end); now = now.Add(step) {
			h.events = append(h.events, &event{kind: runEvent, now: now})
		}
		now = end
		h.events = append(h.events, &event{kind: runEvent, now: now})

		e := &event{now: now, transaction: basket.Transaction{Sequence: sequence + 1, ReceivedAt: now}}
		tillTime := now
		if random.Float64() < p.lateRate {
			tillTime = now.Add(time.Duration(random.IntN(80)-72) * time.Hour)
		}
		e.transaction.Day, e.transaction.Slot = h.catalog.Stores[0].Calendar.GetSlot(tillTime)
		if random.Float64() >= p.anonymousRate {
			e.transaction.Shopper = basket.Shopper(1 + random.IntN(p.shopperCount))
		}
		h.fillTransaction(random, p, e, categories, sales)
		h.events = append(h.events, e)
		if e.kind == saleEvent {
			sales = append(sales, e)
		}
		for random.Float64() < p.settleRate {
			kind := pickValue(random, settleEvent, settleEvent, closeEvent, remoteSettleEvent)
			h.events = append(h.events, &event{kind: kind, now: now})
		}
	}
	h.events = append(h.events, &event{kind: runEvent, now: now.Add(23 * time.Hour)})
	h.events = append(h.events, &event{kind: settleEvent, now: now.Add(25 * time.Hour)})
	return h
}

// fillTransaction chooses the kind and the lines of e.
func (h *history) fillTransaction(random *rand.Rand, p profile, e *event, categories []cell.Product, sales []*event) {
	var recent *event
	if len(sales) > 0 {
		recent = sales[max(0, len(sales)-1-int(random.ExpFloat64()*8))]
	}
	isLinkable := recent != nil && recent.void == nil
	switch choice := random.Float64(); {
	case choice < p.voidRate && isLinkable:
		e.kind, e.original, recent.void = voidEvent, recent, e
		return
	case choice < p.voidRate+p.returnRate:
		e.kind = returnEvent
		if isLinkable && random.IntN(2) == 0 {
			e.original = recent
		}
	}
	for range 1 + random.IntN(3) {
		l := &rawLine{index: len(h.lines), owner: e, cents: 1 + random.Int64N(1_000_000_000)}
		l.category = categories[int(random.ExpFloat64()*3)%len(categories)]
		if e.original != nil && random.IntN(5) > 0 {
			l.category = e.original.lines[random.IntN(len(e.original.lines))].category
		}
		if e.kind == saleEvent && random.IntN(8) == 0 {
			l.cents = -l.cents
		}
		if random.Float64() < p.reversalRate {
			h.reversePreviousLine(random, l)
			h.hasReversals = true
		}
		h.lines, e.lines = append(h.lines, l), append(e.lines, l)
	}
}

// reversePreviousLine makes l cancel its shopper's previous line of the same kind, often in the same category.
func (h *history) reversePreviousLine(random *rand.Rand, l *rawLine) {
	for _, previous := range slices.Backward(h.lines) {
		if previous.owner.kind == l.owner.kind && previous.owner.transaction.Shopper == l.owner.transaction.Shopper {
			l.cents, l.category = -previous.cents, pickValue(random, previous.category, l.category)
			return
		}
	}
}

// getShopper returns the identity that counts toward k, or 0.
func (h *history) getShopper(e *event) basket.Shopper {
	if e.transaction.Shopper == basket.Anonymous && h.catalog.Privacy.DistinctAnonymous {
		return basket.Shopper(1000 + e.transaction.Sequence)
	}
	return e.transaction.Shopper
}

// countShoppers returns the number of shoppers whose lines do not net to zero. getEvent selects a line's transaction.
func (h *history) countShoppers(lines []*rawLine, getEvent func(*rawLine) *event) int {
	sums := map[basket.Shopper]int64{}
	for _, l := range lines {
		sums[h.getShopper(getEvent(l))] += l.cents
	}
	maps.DeleteFunc(sums, func(s basket.Shopper, cents int64) bool { return s == basket.Anonymous || cents == 0 })
	return len(sums)
}

// countVisitors returns the number of identified shoppers of events.
func (h *history) countVisitors(events []*event) int {
	shoppers := map[basket.Shopper]bool{}
	for _, e := range events {
		shoppers[h.getShopper(e)] = true
	}
	delete(shoppers, basket.Anonymous)
	return len(shoppers)
}

func getOwner(l *rawLine) *event { return l.owner }

// getPayer returns the return or void that pays a refund line.
func getPayer(l *rawLine) *event {
	if l.owner.kind == saleEvent {
		return l.owner.void
	}
	return l.owner
}

func listOwners(lines []*rawLine) (owners []*event) {
	for _, l := range lines {
		if !slices.Contains(owners, l.owner) {
			owners = append(owners, l.owner)
		}
	}
	return owners
}
