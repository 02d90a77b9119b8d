package checker

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	firstDay    = 20822 // 2027-01-04
	openingHour = 10
	hoursPerDay = 5 // One step of the workload is one trading hour.
	// identifierMarker is part of every shopper id and transaction id, so that one search finds any of them.
	identifierMarker = "kq7xz"
	shopperCount     = 60
	noVersion        = math.MaxUint64
	maxLateDayCount  = 3
	// maxReturnDayCount is well inside the correction window.
	maxReturnDayCount = 8
	maxReturnAge      = maxReturnDayCount * 24 * time.Hour
)

const typeSale, typeReturn, typeVoid = "sale", "return", "void"

// initialClock precedes firstDay's first sale in every time zone.
var initialClock = time.Unix(firstDay*secondsPerDay, 0).Add(-time.Hour).UTC()

// measures is the Measures schema of docs/reference/openapi/gateway.yaml.
type measures struct {
	SalesCents  int64 `json:"sales_cents"`
	Units       int64 `json:"units"`
	RefundCents int64 `json:"refund_cents"`
	RefundUnits int64 `json:"refund_units"`
	Footfall    int64 `json:"footfall"`
}

func (m *measures) add(other measures) {
	m.SalesCents += other.SalesCents
	m.Units += other.Units
	m.RefundCents += other.RefundCents
	m.RefundUnits += other.RefundUnits
	m.Footfall += other.Footfall
}

// exceeds reports whether any measure is above other's.
func (m measures) exceeds(other measures) bool {
	return m.SalesCents > other.SalesCents || m.Units > other.Units || m.Footfall > other.Footfall ||
		m.RefundCents > other.RefundCents || m.RefundUnits > other.RefundUnits
}

type transaction struct {
	ID         string            `json:"id"`
	Type       string            `json:"type"`
	OriginalID string            `json:"original_id,omitempty"`
	Time       time.Time         `json:"time"`
	Shopper    string            `json:"shopper,omitempty"`
	Lines      []transactionLine `json:"lines,omitempty"`
}

// transactionLine has large random amounts, so that a cell's amounts identify the lines that it holds.
type transactionLine struct {
	Category    string `json:"category"`
	Units       int64  `json:"units"`
	AmountCents int64  `json:"amount_cents"`
}

func (t *transaction) isReturn() bool { return t.Type == typeReturn }

func (t *transaction) isVoid() bool { return t.Type == typeVoid }

func (t *transaction) hasCategory(category string) bool {
	return slices.ContainsFunc(t.Lines, func(line transactionLine) bool { return line.Category == category })
}

func (t *transaction) getLineAmounts(line transactionLine) measures {
	if t.isReturn() {
		return measures{RefundCents: line.AmountCents, RefundUnits: line.Units}
	}
	return measures{SalesCents: line.AmountCents, Units: line.Units}
}

func (t *transaction) sumTotals() (sum measures) {
	for _, line := range t.Lines {
		sum.add(t.getLineAmounts(line))
	}
	if !t.isReturn() {
		sum.Footfall = 1
	}
	return sum
}

// batch is the body of one POST /v1/transactions. Its last four fields say from when the central tier can know of it,
// and must therefore count it or list its day.
type batch struct {
	Transactions []transaction
	SentAt       time.Time
	// GatewayClock is the gateway's time at SentAt. A transaction of an hour that had ended by then is late.
	GatewayClock time.Time
	// RequiredAt and RequiredVersion are set if the gateway was not the store's only one.
	RequiredAt      time.Time
	RequiredVersion uint64
	// LateRequiredVersion applies to the late transactions. It is the version of the gateway's next release.
	LateRequiredVersion uint64
	// UnverifiedVersion, unless 0, is the first version after the next loss. From then on, a day that lacks any of the
	// transactions must at least be unverified.
	UnverifiedVersion uint64
}

func (b *batch) precedesKnownLoss(state *storeState) bool {
	return b.UnverifiedVersion != 0 && state.getVersion() >= b.UnverifiedVersion
}

func encodeTransactions(transactions []transaction) []byte {
	var body bytes.Buffer
	for _, entry := range transactions {
		_ = json.NewEncoder(&body).Encode(entry) // The type always encodes.
	}
	return body.Bytes()
}

// workload generates one store's transactions from a seed.
type workload struct {
	catalog          *catalog
	store            *catalogStore
	random           *rand.Rand
	firstStep        int // Of the store's opened date.
	idPrefix         string
	transactionCount int
	returnableSales  []transaction
}

func getStepHour(step int) (day, hour int) {
	return firstDay + step/hoursPerDay, openingHour + step%hoursPerDay
}

// generateTransactions returns the sales of one step, with late sales and returns of earlier steps.
// The counts put many categories, hours, days and refund batches just above or below the threshold.
func (w *workload) generateTransactions(step int) []transaction {
	day, _ := getStepHour(step)
	basketCount := []int{2, 9, 12, 16, 24, 40}[w.random.IntN(6)] + w.random.IntN(3)
	returnCount := w.random.IntN(4)
	if day%13 == 0 {
		basketCount, returnCount = 1, w.random.IntN(2)
	} else if day%4 == 0 {
		returnCount += 4
	}
	returns := w.generateReturns(step, returnCount)
	sales := w.generateSales(step, basketCount)
	if step > w.firstStep && w.random.IntN(5) == 0 {
		lateStep := step - 1 - w.random.IntN(min(step-w.firstStep, maxLateDayCount*hoursPerDay))
		// A replay must cover all days between which sales were posted late, so such a sequence of days is kept short.
		if !w.store.isUnreliable() || day%8 < 3 {
			sales = append(sales, w.generateSales(lateStep, []int{1, 3, 14}[w.random.IntN(3)])...)
		}
	}
	w.returnableSales = append(w.returnableSales, sales[max(0, len(sales)-4):]...)
	return append(returns, sales...)
}

func (w *workload) generateID() string {
	w.transactionCount++
	return fmt.Sprintf("%s-%s-%d", w.idPrefix, identifierMarker, w.transactionCount)
}

func (w *workload) generateSales(step, basketCount int) (sales []transaction) {
	day, hour := getStepHour(step)
	categories := w.catalog.listCategories()
	for range basketCount {
		sale := transaction{ID: w.generateID(), Type: typeSale, Time: w.store.getTime(day, hour, w.random.IntN(30))}
		if w.random.IntN(8) > 0 {
			sale.Shopper = fmt.Sprintf("shopper-%s-%d", identifierMarker, w.random.IntN(shopperCount))
		}
		for range 1 + w.random.IntN(3) {
			category := categories[min(w.random.IntN(len(categories)), w.random.IntN(len(categories)))]
			units, cents := 1+w.random.Int64N(1<<26), 1+w.random.Int64N(1<<27)
			sale.Lines = append(sale.Lines, transactionLine{w.catalog.Products[category].ID, units, cents})
		}
		sales = append(sales, sale)
	}
	return sales
}

// generateReturns returns the first line of up to count sales of earlier hours.
func (w *workload) generateReturns(step, count int) (returns []transaction) {
	day, hour := getStepHour(step)
	now := w.store.getTime(day, hour, 0)
	w.returnableSales = slices.DeleteFunc(w.returnableSales, func(sale transaction) bool {
		return !sale.Time.Before(now) || now.Sub(sale.Time) > maxReturnAge
	})
	for range min(count, len(w.returnableSales)) {
		index := w.random.IntN(len(w.returnableSales))
		sale := w.returnableSales[index]
		w.returnableSales = slices.Delete(w.returnableSales, index, index+1)
		returns = append(returns, transaction{w.generateID(), typeReturn, sale.ID, now, sale.Shopper, sale.Lines[:1]})
	}
	return returns
}
