package recovery

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/pos"
	. "github.com/storesum/storesum/test/store/storetest"
)

// Each test here has pairs of histories in which the only shopper of an hour acts differently, and requires that the
// gateway sends the same bytes at the same times. Queries, bounds, estimates, stock-out lists and the change feed are
// computed from those bytes, so they cannot tell the histories apart either.

// loneDay is the Saturday of the lone basket. The week closes on day 7.
const loneDay = 5

func getTime(day int, clock string) time.Duration {
	return time.Duration(day)*OneDay + RequireValue(time.ParseDuration(clock))
}

// loneScenario is what happens around the lone basket.
type loneScenario struct {
	name string
	// uploadTime is when the lone basket arrives, or 0 for its own time.
	uploadTime time.Duration
	// faults are further steps. A replay has every transaction so far.
	faults []step
	// refund, if set, is the type of a refund of the whole basket, on the next day.
	refund pos.Type
}

func listRestoreSteps(fault action, now time.Duration) []step {
	return []step{{time: now, action: fault}, {time: now, action: actionReplay},
		{time: now + OneDay, action: actionCloseDays, days: NewDaySet(0, GetDay(now))}}
}

var loneScenarios = []loneScenario{
	{name: "ordinary day"},
	{name: "void", refund: pos.Void},
	{name: "late upload", uploadTime: getTime(6, "10h")},
	{name: "late upload and settle", uploadTime: getTime(6, "10h"),
		faults: []step{{time: getTime(6, "10h1m"), action: actionSettle}}},
	{name: "upload after the week", uploadTime: getTime(7, "10h")},
	{name: "settle", faults: []step{{time: getTime(loneDay, "23h59m"), action: actionSettle}}},
	{name: "empty disk before opening", faults: listRestoreSteps(faultEmptyDisk, getTime(loneDay, "8h"))},
	{name: "empty disk before the close", faults: listRestoreSteps(faultEmptyDisk, getTime(loneDay, "23h59m"))},
	{name: "empty disk after the close", faults: listRestoreSteps(faultEmptyDisk, getTime(6, "8h"))},
	{name: "old disk", faults: append(listRestoreSteps(faultOldDisk, getTime(loneDay, "23h59m")),
		step{time: getTime(loneDay, "11h"), action: actionTakeSnapshot})},
	{name: "lost version", faults: append(listRestoreSteps(faultEmptyDisk, getTime(6, "8h")),
		step{time: getTime(loneDay, "1h"), action: actionLosePushes})},
}

// loneHistory is five days of trade from 09:00 to 13:00, and one basket outside those hours.
type loneHistory struct {
	loneScenario
	seed  uint64
	clock string
	lines []pos.Item
	// partnerLines are those of a basket in the first hour of partnerDay. That hour has only a total.
	partnerLines []pos.Item
	partnerDay   int
}

// listBackground returns 24 baskets an hour. The categories reach k by hour, by day, by week or never. None is a
// shopper short of k, since docs/concepts/privacy.md lists that as disclosed.
func (h loneHistory) listBackground() (steps []step) {
	random := rand.New(rand.NewPCG(h.seed, 4))
	for day := 3; day <= 7; day++ {
		for hour := 9; hour < 13; hour++ {
			upload := step{time: getTime(day, fmt.Sprint(hour, "h30m")), action: actionUpload}
			for index := range 24 {
				sale := &Transaction{Key: fmt.Sprint(day, "-", hour, "-", index), Type: pos.Sale, Time: upload.time}
				sale.Shopper = sale.Key
				for category, count := range map[string]int{
					"d0c0": 24, "d1c0": 15, "d0c1": 7, "d1c1": 7, "d0c2": 1, "d1c2": 1, "d2c0": 1,
				} {
					if (index+int(category[1])*5+int(category[3])*7)%24 < count {
						sale.Lines = append(sale.Lines, pos.Item{Category: category, Units: 1})
					}
				}
				slices.SortFunc(sale.Lines, func(a, b pos.Item) int { return cmp.Compare(a.Category, b.Category) })
				for index := range sale.Lines {
					sale.Lines[index].AmountCents = 200 + random.Int64N(800)
				}
				upload.transactions = append(upload.transactions, sale)
			}
			steps = append(steps, upload)
		}
	}
	return steps
}

func (h loneHistory) observePushes(catalog *chain.Catalog) []observedPush {
	lone := &Transaction{Key: "lone", Type: pos.Sale, Time: getTime(loneDay, h.clock), Shopper: "lone", Lines: h.lines}
	steps := append(h.listBackground(), h.faults...)
	addUpload := func(now time.Duration, t *Transaction) {
		steps = append(steps, step{time: now, action: actionUpload, transactions: []*Transaction{t}})
	}
	addUpload(cmp.Or(h.uploadTime, lone.Time), lone)
	if now := getTime(h.partnerDay, "9h40m"); h.partnerLines != nil {
		addUpload(now, &Transaction{Key: "partner", Type: pos.Sale, Time: now, Shopper: "partner", Lines: h.partnerLines})
	}
	if now := getTime(loneDay+1, "11h"); h.refund != "" {
		addUpload(now, &Transaction{Key: "refund", Type: h.refund, Time: now, OriginalID: lone.Key})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.time, b.time) })
	var journal []*Transaction
	for index := range steps {
		if steps[index].action == actionReplay {
			steps[index].transactions = journal
		} else {
			journal = append(journal, steps[index].transactions...)
		}
	}
	return observeSteps(catalog, steps, getTime(8, "7h"))
}

// findDifference describes the first push that differs, or returns "".
func findDifference(first, second []observedPush) string {
	for index, a := range first[:min(len(first), len(second))] {
		if b := second[index]; a.time != b.time || !proto.Equal(a.delta, b.delta) {
			return fmt.Sprintf("%s: {%v}\n%s: {%v}", FormatTime(a.time), a.delta.Summary, FormatTime(b.time), b.delta.Summary)
		}
	}
	if len(first) != len(second) {
		return fmt.Sprintf("%d and %d pushes", len(first), len(second))
	}
	return ""
}

// runLoneScenarios calls check for each scenario, without a lane and with one. -short runs a sixth of them.
func runLoneScenarios(t *testing.T, check func(*testing.T, *chain.Catalog, loneHistory)) {
	for index, scenario := range loneScenarios {
		if testing.Short() && index%6 != 0 {
			continue
		}
		for _, hasLane := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, lane %t", scenario.name, hasLane), func(t *testing.T) {
				t.Parallel()
				h := loneHistory{loneScenario: scenario, seed: *FirstSeed + uint64(index)}
				if err := CatchFailure(func() { check(t, compileWeeklyCatalog(10, hasLane), h) }); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// generateBasket returns 3 units and 1,200 cents in random categories. With hasCoupon, one line is negative.
func generateBasket(random *rand.Rand, hasCoupon bool) (lines []pos.Item) {
	amounts := []int64{100 + random.Int64N(400), 100 + random.Int64N(400), 0}
	if hasCoupon {
		amounts[0] = -amounts[0]
	}
	amounts[2] = 1200 - amounts[0] - amounts[1]
	for index, product := range random.Perm(9)[:3] {
		category := fmt.Sprintf("d%dc%d", product/3, product%3)
		lines = append(lines, pos.Item{Category: category, Units: 1, AmountCents: amounts[index]})
	}
	return lines
}

// The sums of the categories must change with the lone basket, unless it leaves as a total. So the other history may
// also exchange it with the basket of an ordinary hour.
func TestPushesDoNotShowTheLinesOfALoneBasket(t *testing.T) {
	runLoneScenarios(t, func(t *testing.T, catalog *chain.Catalog, h loneHistory) {
		random := rand.New(rand.NewPCG(h.seed, 5))
		for _, h.clock = range []string{"5h30m", "21h30m"} {
			h.lines, h.partnerLines = generateBasket(random, false), generateBasket(random, true)
			h.partnerDay = max(loneDay, GetDay(h.uploadTime))
			actual, other := h.observePushes(catalog), h
			other.lines = h.partnerLines
			replaced := findDifference(actual, other.observePushes(catalog))
			other.partnerLines = h.lines
			if exchanged := findDifference(actual, other.observePushes(catalog)); replaced != "" && exchanged != "" {
				t.Errorf("at %s, %v differs from %v.\nReplaced:\n%s\nExchanged:\n%s",
					h.clock, h.lines, other.lines, replaced, exchanged)
			}
		}
	})
}

// Both hours of a pair are on one side of each fault, since a replayed day shows whether a sale preceded its loss.
func TestPushesDoNotShowTheHourOfALoneBasket(t *testing.T) {
	runLoneScenarios(t, func(t *testing.T, catalog *chain.Catalog, h loneHistory) {
		h.lines = generateBasket(rand.New(rand.NewPCG(h.seed, 5)), true)
		for _, clocks := range [][2]string{{"2h30m", "5h30m"}, {"15h30m", "21h30m"}} {
			other := h
			h.clock, other.clock = clocks[0], clocks[1]
			if difference := findDifference(h.observePushes(catalog), other.observePushes(catalog)); difference != "" {
				t.Errorf("%s differs from %s:\n%s", h.clock, other.clock, difference)
			}
		}
	})
}
