package privacy_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
)

// testStore drives a Buffer with k=10 in UTC. Times are "DAY HH:MM" in January 2027, and each line is 100 cents.
type testStore struct {
	t           testing.TB
	catalog     *chain.Catalog
	buffer      *privacy.Buffer
	released    privacy.MemoryCells
	now         time.Time
	sequence    uint64
	isAnonymous bool
}

var allCategories = []string{"d0c0", "d0c1", "d0c2", "d1c0", "d1c1", "d1c2", "d2c0", "d2c1", "d2c2"}

func newTestStore(t testing.TB) *testStore {
	catalog := compileCatalog(t, 10, "UTC")
	s := &testStore{t: t, catalog: catalog, buffer: privacy.NewBuffer(catalog, 0), released: privacy.MemoryCells{}}
	s.advanceClock("7 00:10")
	return s
}

func (s *testStore) parseTime(text string) time.Time {
	instant, err := time.Parse("2006-01 2 15:04", "2027-01 "+text)
	if err != nil {
		s.t.Fatal(err)
	}
	return instant
}

// buildTransaction returns a transaction by a new shopper.
func (s *testStore) buildTransaction(tillTime string, categories ...string) *basket.Transaction {
	s.sequence++
	transaction := &basket.Transaction{Sequence: s.sequence, ReceivedAt: s.now}
	if !s.isAnonymous {
		transaction.Shopper = basket.Shopper(s.sequence)
	}
	transaction.Day, transaction.Slot = s.catalog.Stores[0].Calendar.GetSlot(s.parseTime(tillTime))
	for _, id := range categories {
		category := chain.NewIndex(s.catalog).ResolveCategory(id)
		transaction.Lines = append(transaction.Lines, basket.Line{Category: category, Units: 1, AmountCents: 100})
	}
	return transaction
}

// addSales returns the last of count sales.
func (s *testStore) addSales(count int, tillTime string, categories ...string) (sale *basket.Transaction) {
	for range count {
		sale = s.buildTransaction(tillTime, categories...)
		s.buffer.AddSale(sale)
	}
	return sale
}

// firstHourCell is the end of the formatted cell of addFirstHour.
const firstHourCell = "T5 sales=45000 footfall=50"

// addFirstHour adds 50 sales of every category at 05:00 on a day of January, which qualify them for its later hours.
func (s *testStore) addFirstHour(day string) { s.addSales(50, day+" 05:00", allCategories...) }

func (s *testStore) addReturns(count int, tillTime string, original *basket.Transaction, category string) {
	for range count {
		s.buffer.AddReturn(s.buildTransaction(tillTime, category), original)
	}
}

// advanceClock makes every run that falls due up to the time.
func (s *testStore) advanceClock(text string) {
	s.t.Helper()
	end := s.parseTime(text)
	if s.now.IsZero() {
		s.runBuffer(privacy.RunOptions{Now: end})
	}
	for s.buffer.IsRunDue(end) {
		s.runBuffer(privacy.RunOptions{Now: s.buffer.GetNextRunTime()})
	}
	s.now = end
}

func (s *testStore) settleStore() privacy.Release {
	s.t.Helper()
	return s.runBuffer(privacy.RunOptions{Now: s.now, IsSettle: true})
}

func (s *testStore) runBuffer(options privacy.RunOptions) privacy.Release {
	s.t.Helper()
	return runBuffer(s.t, s.buffer, s.catalog, options, s.released)
}

// expectCells compares one view with lines of the form "7T10 d0c0 sales=1200 refunds=100 footfall=12". It skips
// firstHourCell.
func (s *testStore) expectCells(view cell.View, expected ...string) {
	s.t.Helper()
	var actual []string
	for _, cells := range s.released {
		for _, c := range cells {
			if c.View == view && !strings.HasSuffix(s.formatCell(c), firstHourCell) {
				actual = append(actual, s.formatCell(c))
			}
		}
	}
	slices.Sort(actual)
	slices.Sort(expected)
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("cells are\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(expected, "\n"))
	}
}

func (s *testStore) formatCell(c cell.Cell) string {
	text := fmt.Sprint(c.Day.Time().Day())
	if c.Slot != cell.NoSlot {
		text += fmt.Sprintf("T%d", c.Slot)
	} else if c.Span > 0 {
		text += fmt.Sprintf("-%d", c.LastDay().Time().Day())
	}
	if product := s.catalog.Products[c.Product]; product.IsCategory() {
		text += " " + product.ID
	} else if c.Product != cell.RestOfStore {
		text += " " + s.catalog.Departments[s.catalog.Products[product.Members[0]].Department].ID
	}
	for measure, name := range []string{cell.SalesCents: "sales", cell.RefundCents: "refunds", cell.Footfall: "footfall"} {
		if name != "" && c.Values[measure] != 0 {
			text += fmt.Sprintf(" %s=%d", name, c.Values[measure])
		}
	}
	return text
}

// expectStatus compares the status with text such as "withheld [7] posted [7 8] crossed [7]".
func (s *testStore) expectStatus(expected string) {
	s.t.Helper()
	status := s.buffer.GetStatus(s.now.Add(-privacy.GracePeriod))
	posted := status.PostedLate
	listDays := func(isListed func(cell.Day) bool) (days []int) {
		for number := 1; number <= 31; number++ {
			if isListed(getJanuaryDay(number)) {
				days = append(days, number)
			}
		}
		return days
	}
	actual := fmt.Sprintf("withheld %v posted %v crossed %v",
		listDays(func(day cell.Day) bool { return slices.Contains(status.WithheldDays, day) }),
		listDays(func(day cell.Day) bool { return hasBit(posted, posted.GetDays(), day) }),
		listDays(func(day cell.Day) bool { return hasBit(posted, posted.GetCrossedDayEnds(), day) }))
	if actual != expected {
		s.t.Fatalf("status is %q, expected %q", actual, expected)
	}
}

func getJanuaryDay(number int) cell.Day {
	return cell.GetDay(time.Date(2027, 1, number, 0, 0, 0, 0, time.UTC))
}
