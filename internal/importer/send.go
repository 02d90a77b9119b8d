package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

const (
	// A batch ends at the first change of business day after targetBatchBytes, so that a scheduled release between two
	// batches finds whole days. Only a day of over maxBatchBytes or maxBatchCount transactions is divided.
	targetBatchBytes = 2 << 20
	maxBatchBytes    = 24 << 20
	maxBatchCount    = 90_000
	// A request is sent up to maxAttemptCount times, with a delay that doubles from firstRetryDelay.
	maxAttemptCount = 6
	firstRetryDelay = 250 * time.Millisecond
	requestTimeout  = 5 * time.Minute
)

// SendOptions configures Send.
type SendOptions struct {
	// SkipsIDCheck omits the search for receipts that the gateway has under other ids.
	SkipsIDCheck bool
	// KeepsDaysOpen omits the close of the days that have ended.
	KeepsDaysOpen bool
	// OnProgress gets the transaction count of each batch. It must not be nil.
	OnProgress func(int)
}

// gatewayStatus holds the fields of GET /v1/status that an import uses.
type gatewayStatus struct {
	Store            string
	ChainRevision    uint64 `json:"chain_revision"`
	Time             time.Time
	IsClockConfirmed bool `json:"clock_confirmed"`
	// Withholding includes the ended days that are still open.
	Withholding []cell.DayRange
}

// sender records one import.
type sender struct {
	*Import
	SendOptions
	gateway *client.Gateway
	status  gatewayStatus
	report  *Report
	// saved holds the entries that the gateway has.
	saved []*entry
	// rejectedDates holds the business dates that have a rejection.
	rejectedDates map[string]bool
	// isHistory stays set after the first batch of history, so that no link depends on where a batch ends.
	isHistory bool
}

// Send records the transactions at gateway, which must use the admin token. It reports the rejections first, so that
// no day looks complete if the import is interrupted.
func (i *Import) Send(ctx context.Context, gateway *client.Gateway, options SendOptions) (*Report, error) {
	s := &sender{Import: i, SendOptions: options, gateway: gateway, rejectedDates: map[string]bool{}}
	if err := s.readStatus(ctx); err != nil {
		return nil, fmt.Errorf("read the gateway's clock: %w", err)
	}
	i.rejectImplausibleDates(s.status.Time, s.status.IsClockConfirmed)
	recorded, err := s.listComparedTransactions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the recorded receipts: %w; run the import on the gateway's machine, "+
			"or pass --no-id-check if the mapping and the spelling of ids are those of earlier imports", err)
	}
	plan, err := i.buildPlan(newRecordedSet(recorded), s.SkipsIDCheck)
	if err != nil {
		return nil, err
	}
	if err := s.addOriginalDays(ctx, plan.allRejections); err != nil {
		return nil, fmt.Errorf("list the originals of the rejected receipts: %w", err)
	}
	s.report, s.saved = i.newReport(plan.allRejections), plan.duplicates
	s.report.Duplicates += countParts(plan.duplicates)
	s.OnProgress(countParts(plan.duplicates))
	if err := s.executePlan(ctx, plan); err != nil {
		return nil, fmt.Errorf("%w; it is safe to run the same import again", err)
	}
	s.report.setTotals(s.saved)
	return s.report, nil
}

func (s *sender) executePlan(ctx context.Context, plan *importPlan) error {
	reporter := gapReporter{Import: s.Import, today: s.getBusinessDay(s.status.Time), usesReceiptIDs: s.SkipsIDCheck}
	gapReports := reporter.buildGapReports(plan.allRejections)
	// The first batch can end the gaps of the days after it, so those are reported until they are sent.
	unsentReports, err := s.buildUnsentReports(ctx, plan.unsent[s.getBatchLength(plan.unsent):])
	if err != nil {
		return fmt.Errorf("list the originals of the returns and voids: %w", err)
	}
	if err := s.reportRejections(ctx, slices.Concat(gapReports, unsentReports)); err != nil {
		return fmt.Errorf("report the rejected receipts: %w", err)
	}
	isReported := map[string]bool{}
	for _, gapReport := range gapReports {
		isReported[gapReport.ID], s.rejectedDates[gapReport.Date] = true, true
	}
	for unsent := slices.Concat(plan.unsent, s.conflictingLines); len(unsent) > 0; {
		length := s.getBatchLength(unsent)
		if err := s.sendBatch(ctx, unsent[:length]); err != nil {
			return fmt.Errorf("with %d of %d transactions left: %w", countParts(unsent), s.CountTransactions(), err)
		}
		unsent = unsent[length:]
	}
	err = callWithRetries(ctx, func(ctx context.Context) error {
		return s.resolveRejections(ctx, isReported, unsentReports, s.saved[len(plan.duplicates):])
	})
	if err != nil {
		return fmt.Errorf("resolve the rejections of earlier imports: %w", err)
	}
	return s.closeDays(ctx)
}

func (s *sender) listTransactions(ctx context.Context, dates []string) (recorded []client.RecordedTransaction,
	err error) {
	if len(dates) == 0 {
		return nil, nil
	}
	err = callWithRetries(ctx, func(ctx context.Context) (err error) {
		recorded, err = s.gateway.ListTransactions(ctx, dates)
		return err
	})
	return recorded, err
}

func (s *sender) getBatchLength(entries []*entry) int {
	byteCount, partCount := 0, 0
	for index, e := range entries {
		if byteCount >= maxBatchBytes || partCount >= maxBatchCount ||
			byteCount >= targetBatchBytes && s.getBusinessDay(e.time) != s.getBusinessDay(entries[index-1].time) {
			return index
		}
		for _, p := range e.parts {
			byteCount += len(p.encoded) + 1
			partCount++
		}
	}
	return len(entries)
}

// sendBatch sends a batch as history if it may be older than the correction window, by the gateway's clock.
func (s *sender) sendBatch(ctx context.Context, batch []*entry) error {
	var lines [][]byte
	var lineEntries []*entry
	for _, e := range batch {
		s.report.Duplicates += e.recordedPartCount
		for _, p := range e.parts[e.recordedPartCount:] {
			lines, lineEntries = append(lines, p.encoded), append(lineEntries, e)
		}
	}
	path, body := "/v1/transactions", bytes.Join(lines, []byte("\n"))
	s.isHistory = s.isHistory || batch[0].time.Before(s.status.Time.AddDate(0, 0, 1-s.catalog.CorrectionWindowDays))
	if s.isHistory {
		path += "?history=true"
	}
	var reply client.IngestReport
	err := callWithRetries(ctx, func(ctx context.Context) error {
		return s.gateway.Call(ctx, http.MethodPost, path, body, &reply)
	})
	if err != nil {
		return err
	}
	s.report.Accepted += reply.Accepted
	s.report.Duplicates += reply.Duplicates
	isRejected := map[*entry]bool{}
	var voidReports []client.RejectedReceipt
	for _, rejection := range reply.Rejected {
		e := lineEntries[rejection.Line-1]
		isRejected[e], s.rejectedDates[s.getBusinessDay(e.time).String()] = true, true
		s.report.Rejected = append(s.report.Rejected, e.buildRejection(rejection.Code, rejection.Message))
		// A gateway lists no gap for the void of an unknown id, but an export's void can misspell a recorded one.
		if rejection.Code != codeInvalid || !slices.ContainsFunc(e.parts, func(p part) bool { return p.kind == kindVoid }) {
			continue
		}
		record := e.buildRecord(rejection.Code, rejection.Message)
		for _, day := range record.listStatedDays(e.time) {
			s.rejectedDates[day.String()] = true
			voidReports = append(voidReports, record.buildReport(rejection.ID, day))
		}
	}
	for _, e := range batch {
		if !isRejected[e] {
			s.saved = append(s.saved, e)
		}
	}
	s.OnProgress(len(lines))
	return s.reportRejections(ctx, voidReports)
}

func (s *sender) reportRejections(ctx context.Context, reports []client.RejectedReceipt) error {
	return callWithRetries(ctx, func(ctx context.Context) error { return s.gateway.ReportRejections(ctx, reports) })
}

// resolveRejections clears sentReports, and what earlier imports reported and this one has corrected. The gateway
// lists ids only to a local caller.
func (s *sender) resolveRejections(ctx context.Context, isReported map[string]bool,
	sentReports []client.RejectedReceipt, newEntries []*entry) error {
	rejected, err := s.gateway.ListRejected(ctx)
	if err != nil {
		return err
	}
	isResolved := map[string]bool{}
	for _, sent := range sentReports {
		isResolved[sent.ID] = true
	}
	getCorrections := sync.OnceValue(func() *correctionIndex {
		return newCorrectionIndex(s.sources, slices.Concat(s.saved, s.emptyEntries), newEntries)
	})
	unlistedDays := map[cell.Day]bool{}
	for _, r := range rejected {
		switch day, err := cell.ParseDay(r.Day); {
		case err != nil || r.Code != codeReported || isReported[r.ID] || isResolved[r.ID]:
		case r.ID == "":
			unlistedDays[day] = true
		case getCorrections().isCorrected(r.ID, day):
			isResolved[r.ID] = true
		}
	}
	for day := range unlistedDays {
		for _, id := range getCorrections().listDailyIDs(day) {
			if !isReported[id] {
				isResolved[id] = true
			}
		}
	}
	for _, r := range rejected { // A resolution removes every entry with the id, and the gateway's own must stay.
		if r.Code != codeReported {
			delete(isResolved, r.ID)
		}
	}
	if err := s.gateway.ResolveRejections(ctx, slices.Sorted(maps.Keys(isResolved))); err != nil {
		return err
	}
	if len(unlistedDays) > 0 {
		rejected, err = s.gateway.ListRejected(ctx)
		if err != nil {
			return err
		}
	}
	index := slices.IndexFunc(rejected, func(r client.RejectedEntry) bool {
		day, err := cell.ParseDay(r.Day)
		return err == nil && r.Code == codeReported && (r.ID != "" || !s.rejectedDates[r.Day]) && !isReported[r.ID] &&
			!isResolved[r.ID] && getCorrections().importLayout.marks[day] != nil
	})
	if index >= 0 {
		s.report.Warnings = append(s.report.Warnings, rejected[index].Day+" stays a gap because of an earlier rejection; "+
			"see GET /v1/rejected, and import its correction or name it in POST /v1/rejected/resolve")
	}
	return nil
}

func (s *sender) readStatus(ctx context.Context) error {
	return callWithRetries(ctx, func(ctx context.Context) error {
		return s.gateway.Call(ctx, http.MethodGet, "/v1/status", nil, &s.status)
	})
}

// closeDays closes the days that have ended. A day with a rejection stays open for its correction.
//
// A close costs the gateway time in proportion to its whole history. The first one also releases every day that is past
// its late window, so only the days that are open after it need their own.
func (s *sender) closeDays(ctx context.Context) error {
	days, today := map[cell.Day]bool{}, s.getBusinessDay(s.status.Time)
	for _, e := range s.saved {
		days[s.getBusinessDay(e.time)] = true
	}
	for _, day := range slices.Sorted(maps.Keys(days)) {
		if s.KeepsDaysOpen || day >= today || s.rejectedDates[day.String()] {
			continue
		}
		isFirst := len(s.report.ClosedDays) == 0
		containsDay := func(withheld cell.DayRange) bool { return withheld.Contains(day) }
		if isFirst || slices.ContainsFunc(s.status.Withholding, containsDay) {
			err := callWithRetries(ctx, func(ctx context.Context) error {
				return s.gateway.Call(ctx, http.MethodPost, "/v1/days/"+day.String()+"/close?import=true", nil, nil)
			})
			if err == nil && isFirst {
				err = s.readStatus(ctx)
			}
			if err != nil {
				return fmt.Errorf("close %s: %w", day, err)
			}
		}
		s.report.ClosedDays = append(s.report.ClosedDays, day.String())
	}
	return nil
}

func callWithRetries(ctx context.Context, call func(context.Context) error) error {
	for attemptCount := 1; ; attemptCount++ {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := call(requestContext)
		cancel()
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if err == nil || attemptCount == maxAttemptCount || isRefusal &&
			refusal.Status < http.StatusInternalServerError {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(firstRetryDelay << (attemptCount - 1)):
		}
	}
}
