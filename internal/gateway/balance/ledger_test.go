package balance

import (
	"bytes"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
)

var seedCount = flag.Uint64("seed-count", 500, "number of random recoveries")

// testTransaction is a sale, or a refund of a sale of saleDay.
type testTransaction struct {
	day, saleDay cell.Day
	cents        int64
	isRefund     bool
}

func (x testTransaction) visitEffects(visit func(cell.Day, Amounts)) {
	if x.isRefund {
		visit(x.day, newRefunds(0, x.cents))
		visit(x.saleDay, newRefunds(x.cents, 0))
	} else {
		visit(x.day, newSales(x.cents, 1))
	}
}

type dailyAmounts [testDayCount]Amounts

func (d *dailyAmounts) addAmounts(day cell.Day, added Amounts) { d[day] = d[day].Add(added) }

func (d *dailyAmounts) sumDays(days []cell.Day) (sum Amounts) {
	for _, day := range days {
		sum = sum.Add(d[day])
	}
	return sum
}

// randomRecovery is the replay of a random journal onto cells that hold a random part of it.
type randomRecovery struct {
	*testLedger
	seed                      uint64
	unreplayed                []testTransaction
	counted, logged, expected dailyAmounts
}

func newRandomRecovery(t *testing.T, seed uint64, random *rand.Rand) *randomRecovery {
	drawDay := func() cell.Day { return cell.Day(random.IntN(int(testDayCount))) }
	firstFlaggedDay, posted := drawDay(), [2]cell.Day{drawDay(), drawDay()}
	r := &randomRecovery{testLedger: newTestLedger(t, firstFlaggedDay, posted), seed: seed}
	for range 30 {
		x := testTransaction{day: drawDay(), cents: random.Int64N(1000) - 300, isRefund: random.IntN(3) == 0}
		x.saleDay = max(x.day-cell.Day(random.IntN(int(testWindowDays)+1)), 0)
		r.unreplayed = append(r.unreplayed, x)
		x.visitEffects(r.expected.addAmounts)
		if isLost := x.saleDay >= firstFlaggedDay && random.IntN(3) == 0; isLost {
			continue
		}
		x.visitEffects(func(day cell.Day, effect Amounts) {
			if day == posted[0] {
				day = posted[random.IntN(2)]
			}
			r.counted.addAmounts(day, effect)
			r.AddCounted(day, effect)
			r.RequireSales(day, effect.Footfall)
		})
	}
	return r
}

func (r *randomRecovery) replayNext() {
	r.unreplayed[0].visitEffects(func(day cell.Day, effect Amounts) {
		r.logged.addAmounts(day, effect)
		r.AddEffect(day, effect, true)
		r.facts[day].SaleCount += effect.Footfall
	})
	r.unreplayed = r.unreplayed[1:]
}

func (r *randomRecovery) encodeLedger() []byte {
	encoded, err := json.Marshal(r.Ledger)
	if err != nil {
		r.t.Fatal(err)
	}
	return encoded
}

// releaseCorrections reconciles a ledger that it has decoded, as after a restart.
func (r *randomRecovery) releaseCorrections() {
	saved := r.encodeLedger()
	r.Ledger = &Ledger{}
	if err := json.Unmarshal(saved, r.Ledger); err != nil {
		r.t.Fatal(err)
	}
	corrections, hasChanged := r.reconcileFacts()
	var total Amounts
	for day, correction := range corrections {
		r.counted.addAmounts(day, correction)
		total, correction.Refunds = total.Add(correction), correction.Paid
		if !r.IsProven(day) && correction.hasNegativeMeasure() {
			r.t.Fatalf("seed %d violates invariant 3: unproven day %d gets %+v", r.seed, day, correction)
		}
	}
	if total.Refunds != total.Paid {
		r.t.Fatalf("seed %d violates invariant 5: the corrections sum to %+v", r.seed, total)
	}
	if !hasChanged && !bytes.Equal(saved, r.encodeLedger()) {
		r.t.Fatalf("seed %d: hasChanged is false, and the ledger has changed", r.seed)
	}
}

func (r *randomRecovery) checkGroups() {
	unverifiedDays := r.ListUnverifiedDays()
	for _, g := range r.Groups {
		counted := r.counted.sumDays(g.Days)
		if logged := r.logged.sumDays(g.Days); counted.Add(g.Balance) != logged {
			r.t.Fatalf("seed %d violates invariant 1: group %+v counts %+v, and the log has %+v", r.seed, g, counted, logged)
		}
		if g.isProven() && slices.ContainsFunc(g.Days, func(day cell.Day) bool { return !r.facts[day].HasEvidence }) {
			r.t.Fatalf("seed %d violates invariant 2: group %+v is proven without evidence", r.seed, g)
		}
		if expected := r.expected.sumDays(g.Days); counted != expected && !slices.Contains(unverifiedDays, g.Days[0]) {
			r.t.Fatalf("seed %d violates invariant 4: group %+v counts %+v, expected %+v", r.seed, g, counted, expected)
		}
	}
}

func TestRandomRecoveriesKeepEveryInvariant(t *testing.T) {
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRandomRecovery(t, seed, random)
		for len(r.unreplayed) > 0 {
			for range min(1+random.IntN(5), len(r.unreplayed)) {
				r.replayNext()
			}
			for day := range testDayCount {
				isWhole := !slices.ContainsFunc(r.unreplayed, func(x testTransaction) bool { return x.day == day })
				if isWhole && (len(r.unreplayed) == 0 || random.IntN(2) == 0) {
					r.proveDays(day, day)
				}
			}
			r.releaseCorrections()
			r.checkGroups()
		}
		if days := r.ListUnverifiedDays(); len(days) > 0 {
			t.Fatalf("seed %d: days %d are unverified after a whole replay with evidence", seed, days)
		}
	}
}
