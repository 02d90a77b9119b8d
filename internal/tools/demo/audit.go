package demo

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	// minShoppers is the chain file's default.
	minShoppers = 10
	noHour      = 24
)

// bucket is the key of a query row. An empty department or category, or noHour, stands for a null.
type bucket struct {
	day                  cell.Day
	hour                 int
	department, category string
}

func (b bucket) covers(other bucket) bool {
	return b.day == other.day && (b.hour == noHour || b.hour == other.hour) &&
		(b.department == "" || b.department == other.department) && (b.category == "" || b.category == other.category)
}

func (b bucket) removeHour() bucket {
	b.hour = noHour
	return b
}

// compareBuckets orders each day's buckets so that one follows all that it covers.
func compareBuckets(a, b bucket) int {
	return cmp.Or(cmp.Compare(a.day, b.day), cmp.Compare(a.hour, b.hour),
		cmp.Compare(b.department, a.department), cmp.Compare(b.category, a.category))
}

// rawLine is one line of a till transaction.
type rawLine struct {
	transaction *simulate.Transaction
	basket.Amount
}

// rawLines holds lines by hour and category.
type rawLines map[bucket][]rawLine

// releaseAudit attributes each change in one store's query results to raw lines, and counts their shoppers. It shares
// no code with the fold, and accepts an attribution only if cents and units agree exactly.
type releaseAudit struct {
	session     *session
	store       *Store
	departments map[string]string // By category.
	// sales holds the unreleased sales. refunds holds, under their sales' hours, those that may be unreleased.
	sales, refunds rawLines
	// foldedSales holds, by day and category, the sales that were released without their category.
	foldedSales rawLines
	// These hold the results of the previous queries.
	seenSales, seenHourlyRefunds, seenDailyRefunds map[bucket]basket.Amount
	seenRefundCents                                int64
	buyerCounts, returnerCounts                    []int
}

func newReleaseAudit(s *session, store *Store) *releaseAudit {
	a := &releaseAudit{
		session: s, store: store, departments: map[string]string{}, sales: rawLines{}, refunds: rawLines{},
		foldedSales:       rawLines{},
		seenSales:         map[bucket]basket.Amount{},
		seenHourlyRefunds: map[bucket]basket.Amount{},
		seenDailyRefunds:  map[bucket]basket.Amount{},
	}
	for _, category := range s.chain.Categories {
		a.departments[category.ID] = category.Department
	}
	return a
}

// addTransactions takes uploads without duplicates, in which each void directly follows its sale.
func (a *releaseAudit) addTransactions(transactions []simulate.Transaction) {
	for index := range transactions {
		transaction := &transactions[index]
		if index+1 < len(transactions) && transactions[index+1].Type == client.TypeVoid {
			continue
		}
		if transaction.Type == client.TypeReturn {
			a.addReturn(transaction)
			continue
		}
		for _, line := range transaction.Lines {
			key := a.getBucket(transaction.Time, line.Category)
			amount := basket.Amount{Cents: line.AmountCents, Units: line.Units}
			a.sales[key] = append(a.sales[key], rawLine{transaction, amount})
		}
	}
}

// addReturn records a return as one line, with no category if it has several. No release that shows a part of such a
// return can then be attributed.
func (a *releaseAudit) addReturn(transaction *simulate.Transaction) {
	total, category := rawLine{transaction: transaction}, transaction.Lines[0].Category
	for _, line := range transaction.Lines {
		total.Amount = total.Add(basket.Amount{Cents: line.AmountCents, Units: line.Units})
		if line.Category != category {
			category = ""
		}
	}
	bookedAt, _ := a.store.Oracle.GetBookingTime(transaction)
	key := a.getBucket(bookedAt, category)
	a.refunds[key] = append(a.refunds[key], total)
}

func (a *releaseAudit) getBucket(instant time.Time, category string) bucket {
	instant = instant.In(a.store.Location)
	return bucket{cell.GetDay(instant), instant.Hour(), a.departments[category], category}
}

// checkRelease audits what the store has released since the last call, which must be one run of its fold.
func (a *releaseAudit) checkRelease(ctx context.Context) error {
	totals, err := a.store.Gateway.Client.GetTotals(ctx)
	if err == nil {
		err = waitUntilAcked(ctx, []*Store{a.store})
	}
	if err == nil && len(a.sales) > 0 {
		err = a.checkSales(ctx)
	}
	if err == nil && totals.Released.RefundCents != a.seenRefundCents {
		a.seenRefundCents = totals.Released.RefundCents
		err = a.checkRefunds(ctx)
	}
	if err != nil {
		return fmt.Errorf("store %s: %w", a.store.ID, err)
	}
	return nil
}

// readChanges queries two measures from firstDay on, returns how they differ from seen, and updates seen.
func (a *releaseAudit) readChanges(
	ctx context.Context, firstDay cell.Day, isHourly bool, measures []string, seen map[bucket]basket.Amount,
) (map[bucket]basket.Amount, error) {
	query := a.session.BuildQuery(client.DimensionDay, client.DimensionDepartment, client.DimensionCategory)
	query.From, query.Measures, query.Filter.Store = firstDay.String(), measures, []string{a.store.ID}
	if isHourly {
		query.GroupBy = append(query.GroupBy, client.DimensionHourOfDay)
	}
	result, err := a.session.analyst.Query(ctx, query)
	if err != nil {
		return nil, err
	}
	changes := map[bucket]basket.Amount{}
	for row := range result.IterateRows() {
		amount := basket.Amount{Cents: row.GetValue(measures[0]), Units: row.GetValue(measures[1])}
		if amount.IsZero() {
			continue
		}
		if key := readBucket(row, isHourly); amount != seen[key] {
			changes[key], seen[key] = amount.Subtract(seen[key]), amount
		}
	}
	return changes, nil
}

// readBucket ignores parse errors, since no raw lines can then be attributed to the bucket.
func readBucket(row client.Row, isHourly bool) bucket {
	key := bucket{hour: noHour}
	date, _ := row.GetLabel(client.DimensionDay)
	key.day, _ = cell.ParseDay(date)
	key.department, _ = row.GetLabel(client.DimensionDepartment)
	key.category, _ = row.GetLabel(client.DimensionCategory)
	if !isHourly {
		return key
	}
	if hour, hasHour := row.GetLabel(client.DimensionHourOfDay); hasHour {
		key.hour, _ = strconv.Atoi(hour)
	}
	return key
}

func (a *releaseAudit) checkSales(ctx context.Context) error {
	firstDay := slices.MinFunc(slices.Collect(maps.Keys(a.sales)), compareBuckets).day
	measures := []string{client.MeasureSalesCents, client.MeasureUnits}
	changes, err := a.readChanges(ctx, firstDay, true, measures, a.seenSales)
	for _, key := range slices.SortedFunc(maps.Keys(changes), compareBuckets) {
		groups := a.findSales(key, changes[key])
		count := countShoppers(a.sales.listLines(groups))
		if count < minShoppers {
			return fmt.Errorf("row %+v gained the sales %+v, in which %d buyers were found", key, changes[key], count)
		}
		a.buyerCounts = append(a.buyerCounts, count)
		for _, group := range groups {
			if daily := group.removeHour(); key.category == "" && !a.hasFoldedShoppers(group) {
				a.foldedSales[daily] = append(a.foldedSales[daily], a.sales[group]...)
			}
			delete(a.sales, group)
		}
	}
	return err
}

// hasFoldedShoppers reports whether the category of group has the folded shoppers that an hourly cell requires.
func (a *releaseAudit) hasFoldedShoppers(group bucket) bool {
	return countShoppers(a.foldedSales[group.removeHour()]) >= minShoppers
}

// findSales returns the groups of unreleased sales that sum to gain, or nil. A release takes all that key covers, with
// earlier days at a close, except the open hour and one part: the reserve, or the part that joins the day cell.
func (a *releaseAudit) findSales(key bucket, gain basket.Amount) []bucket {
	if key.category != "" && sumLines(a.sales[key]) == gain {
		return []bucket{key}
	}
	now := a.session.Now.Add(-5 * time.Minute).In(a.store.Location)
	for _, hasEarlierDays := range []bool{false, key.hour == noHour} {
		var groups []bucket
		parts := map[bucket][]bucket{{}: nil}
		for group, lines := range a.sales {
			isOpen := group.day == cell.GetDay(now) && group.hour >= now.Hour()
			if isCovered := key.covers(group) || hasEarlierDays && group.day < key.day; isOpen || !isCovered {
				continue
			}
			part, hour := group, bucket{day: group.day, hour: group.hour}
			if countShoppers(lines) < minShoppers || !a.hasFoldedShoppers(group) {
				part.category = ""
			} else if key.department != "" { // A rest of department has no category that can be a part.
				continue
			}
			groups = append(groups, group)
			parts[part], parts[hour] = append(parts[part], group), append(parts[hour], group)
		}
		excess := sumLines(a.sales.listLines(groups)).Subtract(gain)
		for _, name := range slices.SortedFunc(maps.Keys(parts), compareBuckets) {
			if sumLines(a.sales.listLines(parts[name])) == excess {
				return slices.DeleteFunc(groups, func(group bucket) bool { return slices.Contains(parts[name], group) })
			}
		}
	}
	return nil
}

func (a *releaseAudit) checkRefunds(ctx context.Context) error {
	firstDay := a.session.getFirstWholeDay(a.store)
	measures := []string{client.MeasureRefundCents, client.MeasureRefundUnits}
	changes, err := a.readChanges(ctx, firstDay, true, measures, a.seenHourlyRefunds)
	if err != nil {
		return err
	}
	dailyChanges, err := a.readChanges(ctx, firstDay, false, measures, a.seenDailyRefunds)
	if err != nil {
		return err
	}
	for key, gain := range changes { // What remains of a daily change is that of the breakdown.
		key.hour = noHour
		dailyChanges[key] = dailyChanges[key].Subtract(gain)
	}
	maps.Copy(changes, dailyChanges)
	var shown []rawLine
	for key, gain := range changes {
		if gain.IsZero() || key == (bucket{day: key.day, hour: noHour}) {
			continue
		}
		groups := slices.DeleteFunc(slices.SortedFunc(maps.Keys(a.refunds), compareBuckets),
			func(group bucket) bool { return !key.covers(group) })
		lines := findSubset(a.refunds.listLines(groups), gain)
		if lines == nil {
			return fmt.Errorf("row %+v gained the refunds %+v, which no returns sum to", key, gain)
		}
		shown = append(shown, lines...)
	}
	if len(shown) > 0 {
		count := countShoppers(shown)
		if count < minShoppers {
			return fmt.Errorf("a release shows the categories or hours of refunds with %d returners", count)
		}
		a.returnerCounts = append(a.returnerCounts, count)
	}
	openFrom := a.store.GetDayStart(a.store.getFirstOpenDay(a.session.Now))
	for group, lines := range a.refunds {
		a.refunds[group] = slices.DeleteFunc(lines, func(l rawLine) bool { return l.transaction.Time.Before(openFrom) })
	}
	maps.DeleteFunc(a.refunds, func(_ bucket, lines []rawLine) bool { return len(lines) == 0 })
	return nil
}

// findSubset returns some of lines, which are positive, that sum to target, or nil.
func findSubset(lines []rawLine, target basket.Amount) []rawLine {
	subsets := map[basket.Amount][]rawLine{{}: nil}
	for _, line := range lines {
		for sum, subset := range maps.Clone(subsets) {
			if next := sum.Add(line.Amount); next.Cents <= target.Cents && subsets[next] == nil {
				subsets[next] = append(slices.Clip(subset), line)
			}
		}
	}
	return subsets[target]
}

func (r rawLines) listLines(groups []bucket) (lines []rawLine) {
	for _, group := range groups {
		lines = append(lines, r[group]...)
	}
	return lines
}

func sumLines(lines []rawLine) (sum basket.Amount) {
	for _, line := range lines {
		sum = sum.Add(line.Amount)
	}
	return sum
}

// countShoppers returns the number of identified shoppers whose lines do not net to zero.
func countShoppers(lines []rawLine) int {
	sums := map[string]int64{}
	for _, line := range lines {
		sums[line.transaction.Shopper] += line.Cents
	}
	maps.DeleteFunc(sums, func(shopper string, cents int64) bool { return shopper == "" || cents == 0 })
	return len(sums)
}
