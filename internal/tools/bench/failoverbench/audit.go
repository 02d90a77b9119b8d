package failoverbench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/measure"
)

const maxListedAnswerCount = 5

// dayAnswer compares the central answer for one day with the tills' transactions.
type dayAnswer struct {
	result *client.Result
	// The excess is the answer minus the tills' figure. Net amounts do not depend on whether a void cancelled its sale
	// or refunded it, and the footfall may lie anywhere between the two.
	excessCents, excessUnits, excessFootfall int64
}

func (a dayAnswer) isEqual() bool {
	return a.excessCents == 0 && a.excessUnits == 0 && a.excessFootfall == 0
}

func (a dayAnswer) String() string {
	coverage := a.result.Coverage
	return fmt.Sprintf("%s: %s, exact: %t; excess of %d cents, %d units and %d baskets; gaps %v, unverified %v, "+
		"withholding: %d, posted late: %d", a.result.From, a.result.Status, a.result.IsExact, a.excessCents, a.excessUnits,
		a.excessFootfall, coverage.Gaps, coverage.UnverifiedDays, coverage.Withholding.Count(), coverage.PostedLate.Count())
}

func (b *benchmark) queryDay(ctx context.Context, date string) (answer dayAnswer, err error) {
	answer.result, err = b.analyst.Query(ctx, &client.Query{
		From: date, To: date, Filter: client.Filter{Store: []string{b.store.ID}}, RefundBasis: "return_date",
	})
	if err != nil {
		return answer, err
	}
	expected, getTotal := b.expected.GetTillTotals(date), answer.result.GetTotal
	answer.excessCents = getTotal("sales_cents") - getTotal("refund_cents") - expected.SalesCents + expected.RefundCents
	answer.excessUnits = getTotal("units") - getTotal("refund_units") - expected.Units + expected.RefundUnits
	excess := getTotal("footfall") - expected.Footfall
	answer.excessFootfall = excess - min(max(excess, 0), b.voidCount[date])
	return answer, nil
}

// listDates returns the days that have ended by instant.
func (b *benchmark) listDates(instant time.Time) (dates []string) {
	for day := b.firstDay; !b.store.GetDayStart(day + 1).After(instant); day++ {
		dates = append(dates, day.String())
	}
	return dates
}

// checkAnswers runs during the faults. Once a day's last upload is long confirmed, an exact answer must be right.
func (b *benchmark) checkAnswers(ctx context.Context) {
	for _, date := range b.listDates(b.now.Load().Add(-12 * time.Hour)) {
		answer, err := b.queryDay(ctx, date)
		if err != nil || !answer.result.IsExact || !answer.result.Coverage.HasEnded {
			continue
		}
		b.report.ExactAnswerCount++
		if !answer.isEqual() {
			b.report.WrongAnswerCount++
			if b.report.WrongAnswerCount <= maxListedAnswerCount {
				b.report.Problems = append(b.report.Problems, fmt.Sprintf("at %s, %s", b.now.Load(), answer))
			}
		}
	}
}

// passTime advances every clock to instant, and waits until the aggregators have the result.
func (b *benchmark) passTime(ctx context.Context, instant time.Time) (active *localcluster.Machine, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = localcluster.WaitUntil(ctx, func() error {
		// A gateway can step down or adopt meanwhile, so each attempt is short.
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		active, err = b.pair.SetClock(ctx, instant)
		if err != nil {
			return err
		}
		status, err := active.Gateway.Client.GetStatus(ctx)
		if err == nil && !status.Connected {
			err = errors.New("the active gateway is not connected")
		}
		return errors.Join(err, active.Gateway.Client.WaitUntilAcked(ctx, status.Version))
	})
	return active, err
}

// auditStore only lets time pass until the last day has closed. It sends no control totals, and clears no gap.
func (b *benchmark) auditStore(ctx context.Context) (err error) {
	dates := b.listDates(b.now.Load().Add(24 * time.Hour))
	end := b.store.GetDayStart(b.firstDay).AddDate(0, 0, len(dates))
	var active *localcluster.Machine
	for hour := range 12 {
		active, err = b.passTime(ctx, end.Add(time.Duration(hour)*time.Hour))
		if err != nil {
			return err
		}
	}
	recorded, err := active.Gateway.Client.ListTransactions(ctx, dates)
	if err != nil {
		return err
	}
	// The gateway's log names each transaction. Only the central sums show whether it was also released once.
	isRecorded := map[string]bool{}
	for _, transaction := range recorded {
		isRecorded[transaction.ID] = true
	}
	for id := range b.history.confirmedIDs {
		if !isRecorded[id] {
			b.report.LostCount++
		}
	}
	b.report.DuplicateCount = len(recorded) - len(isRecorded)
	b.report.ConfirmedCount, b.report.SingleCopyCount = len(b.history.confirmedIDs), b.history.singleCopyCount
	b.report.BetweenFaultsCount, b.report.AvoidableCount = b.history.betweenFaultsCount, b.history.avoidableCount
	b.report.TillWaitMS = measure.Summarize(b.history.waits, measure.ToMilliseconds)
	b.report.MaxTillWaitMS = b.report.TillWaitMS.Max
	return b.auditDays(ctx, dates)
}

func (b *benchmark) auditDays(ctx context.Context, dates []string) error {
	var missingCount, excessCount int
	countExcess := func(answer dayAnswer) {
		count := int(max(answer.excessFootfall, -answer.excessFootfall, 1))
		if answer.excessFootfall < 0 || answer.excessFootfall == 0 && answer.excessCents < 0 {
			missingCount += count
		} else if !answer.isEqual() {
			excessCount += count
		}
	}
	var postedLate dayAnswer // Postings move amounts between the days that name them, so their sum is still exact.
	for _, date := range dates {
		answer, err := b.queryDay(ctx, date)
		if err != nil {
			return err
		}
		coverage := answer.result.Coverage
		isProven := answer.result.Status == client.StatusComplete && coverage.HasEnded && coverage.Unverified.Count() == 0
		isPostedLate := coverage.PostedLate.Count() > 0
		if isPostedLate {
			b.report.PostedLateDayCount++
			b.report.PostedLateCount += max(-answer.excessFootfall, 0)
			postedLate.excessCents += answer.excessCents
			postedLate.excessUnits += answer.excessUnits
		} else {
			countExcess(answer)
		}
		if !isProven || !isPostedLate && (!answer.result.IsExact || !answer.isEqual()) {
			b.report.InexactDayCount++
			b.report.Problems = append(b.report.Problems, answer.String())
		}
	}
	countExcess(postedLate)
	b.report.ClosedDayCount = len(dates)
	b.report.LostCount = max(b.report.LostCount, missingCount)
	b.report.DuplicateCount = max(b.report.DuplicateCount, excessCount)
	return nil
}
