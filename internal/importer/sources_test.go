package importer

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

var sourceSeedCount = flag.Int("source-seed-count", 72, "the seeds of TestReceiptFromTwoSourcesCountsOnceOrIsFlagged")

// soldReceipt is a sale, or a return or void of the sale original.
type soldReceipt struct {
	number, cents int
	kind, shopper string
	time          time.Time
	original      *soldReceipt
}

// receiptSource sends receipts under ids of its own.
type receiptSource struct {
	name string
	// lane and numberOffset make the ids of two files unrelated. An undated id has only the number.
	lane                              string
	numberOffset                      int
	isUndated, lacksSeconds, isHidden bool
}

func (source receiptSource) formatTillID(r *soldReceipt) string {
	if source.isUndated {
		return fmt.Sprintf("T%04d", r.number)
	}
	return fmt.Sprintf("lane3-%s-%04d", r.time.Format("20060102"), r.number)
}

// sendReceipts returns the error of an import, which then has recorded nothing.
func (source receiptSource) sendReceipts(s *testStore, receipts []*soldReceipt) (err error) {
	rows, lines := strings.Replace(journalHeader, "\n", ",OriginalDate\n", 1), ""
	for _, r := range receipts {
		instant, shopper, link, originalID := r.time, r.shopper, ",", ""
		if source.lacksSeconds && source.name != "till" {
			instant = instant.Truncate(time.Minute)
		}
		if source.isHidden {
			shopper = ""
		}
		if r.original != nil {
			link = fmt.Sprint(r.original.number+source.numberOffset, ",", r.original.time.Format(time.DateOnly))
			originalID = source.formatTillID(r.original)
		}
		rows += fmt.Sprintf("%s,%d,%s,%s,milk,1,%d.%02d,%s,%s\n", source.lane, r.number+source.numberOffset,
			instant.Format(time.RFC3339), shopper, r.cents/100, r.cents%100, r.kind, link)
		items := fmt.Sprintf(`,"lines":[{"category":"milk","units":1,"amount_cents":%d}]`, r.cents)
		if r.kind == "void" && r.number%2 == 0 {
			items = ""
		}
		lines += fmt.Sprintf(`{"id":%q,"type":%q,"original_id":%q,"time":%q,"shopper":%q%s}`+"\n",
			source.formatTillID(r), r.kind, originalID, instant.Format(time.RFC3339), shopper, items)
	}
	switch {
	case len(receipts) == 0:
	case source.name == "till":
		s.postLines(lines)
	case source.name == "watcher":
		s.postWatched(datedMapping, rows)
	default:
		_, err = s.importFiles(datedMapping, rows)
	}
	return err
}

// drawReceipts returns the sales of two days, and refunds of the first day's on the second.
func drawReceipts(random *rand.Rand) (receipts []*soldReceipt) {
	for number := 1; number <= 60; number++ {
		r := &soldReceipt{number: number, cents: 100 + random.IntN(5000), kind: "sale"}
		r.time = time.Date(2027, 1, 4+(number-1)/30, 15, 3*((number-1)%30), 1+random.IntN(59), 0, time.UTC)
		if random.IntN(2) == 0 {
			r.shopper = fmt.Sprint("L", number)
		}
		if number > 30 && random.IntN(20) == 0 {
			r.original, r.kind = receipts[number-31], []string{"return", "void"}[random.IntN(2)]
			r.cents, r.shopper = r.original.cents, r.original.shopper
		}
		receipts = append(receipts, r)
	}
	return receipts
}

// getNetCents returns the recorded sales less refunds of each date, by the date of the sale.
func (s *testStore) getNetCents() map[string]int {
	netCents := map[string]int{}
	transactions := must(s.gateway.ListTransactions(s.Context(), []string{"2027-01-04", "2027-01-05"}))
	for _, t := range transactions {
		date, cents := t.Time.Format(time.DateOnly), int(t.AmountCents+t.OwnRefundCents)
		for _, original := range transactions {
			if original.ID == *t.OriginalID {
				date = original.Time.Format(time.DateOnly)
				cents = int(original.AmountCents) // Each refund is of a whole sale.
			}
		}
		if t.Type != "sale" {
			cents = -cents
		}
		netCents[date] += cents
	}
	return netCents
}

// The first source sends the receipts up to some index, and the second those from an index that is no later.
func TestReceiptFromTwoSourcesCountsOnceOrIsFlagged(t *testing.T) {
	names, catalog := []string{"till", "import", "watcher"}, testCatalog.Clone()
	catalog.Stores[0].TillsRetry = true // Otherwise the days before the gateway's start are all flagged.
	for seed := range uint64(*sourceSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 51)), newTestStore(t, catalog)
			s.withTotals("2027-01-03,1000,0,1,1").checkImport("1000", "", journalMapping, // A first day has its own flag.
				`{"id":"first","type":"sale","time":"2027-01-03T16:00:07Z","lines":[{"category":"milk","units":1,`+
					`"amount_cents":1000}]}`)
			receipts, drawFlag := drawReceipts(random), func() bool { return random.IntN(3) == 0 }
			first := receiptSource{names[seed%3], "3", 0, drawFlag(), drawFlag(), drawFlag()}
			second := receiptSource{
				names[(seed+1+seed/3%2)%3], []string{"POS3", "Front", "3"}[random.IntN(3)], 5000 * random.IntN(2),
				drawFlag(), drawFlag(), drawFlag(),
			}
			end := []int{len(receipts), 30, 1 + random.IntN(len(receipts))}[random.IntN(3)]
			start := []int{0, end, end - 1, random.IntN(end)}[random.IntN(4)]
			must(0, first.sendReceipts(s, receipts[:end]))
			if err := second.sendReceipts(s, receipts[start:]); err != nil {
				if start == end || !strings.Contains(err.Error(), "already recorded under other ids") {
					t.Fatal(err)
				}
				receipts = receipts[:end]
			}
			expected, totals := map[string]int{}, map[string]map[string]int{"2027-01-04": {}, "2027-01-05": {}}
			for _, r := range receipts {
				if r.original == nil {
					expected[r.time.Format(time.DateOnly)] += r.cents
				} else {
					expected[r.original.time.Format(time.DateOnly)] -= r.cents
				}
			}
			for _, date := range []string{"2027-01-04", "2027-01-05"} {
				totals[date]["transaction_count"] = 30 // Without totals, each imported or watched day is flagged.
				s.closeDay(date, totals[date])
			}
			netCents := s.getNetCents()
			hasRefund := slices.ContainsFunc(receipts, func(r *soldReceipt) bool { return r.original != nil })
			for date := range totals {
				if isExact := s.isExact(date); isExact && netCents[date] != expected[date] ||
					!isExact && start == end && !hasRefund {
					t.Errorf("%s has %d cents and isExact=%t, expected %d; %+v sent up to %d, and %+v from %d",
						date, netCents[date], isExact, expected[date], first, end, second, start)
				}
			}
		})
	}
}
