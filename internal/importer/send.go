package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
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
	// TrustsFiles is the operator's assertion that the files have every transaction of their days.
	TrustsFiles bool
	// OnProgress gets the transaction count of each batch. It must not be nil.
	OnProgress func(int)
}

// gatewayStatus holds the fields of GET /v1/status that an import uses.
type gatewayStatus struct {
	Store            string
	ChainRevision    uint64 `json:"chain_revision"`
	Time             time.Time
	IsClockConfirmed bool `json:"clock_confirmed"`
	Gaps             []flaggedDays
	// Unverified is nil from a gateway that cannot mark days.
	Unverified   []cell.DayRange
	Unverifiable []flaggedDays
}

type flaggedDays struct {
	cell.DayRange
	Reason string
}

// sender records one import.
type sender struct {
	*Import
	SendOptions
	gateway *client.Gateway
	status  gatewayStatus
	report  *Report
	// saved holds the entries that the gateway has.
	saved []*receipt.Entry
	// rejectedDates holds the business dates that have a rejection or are refused, and reportedIDs their reports.
	rejectedDates, reportedIDs map[string]bool
	// isRemote is set if the gateway lists neither transactions nor ids to this caller.
	isRemote bool
	// isHistory stays set after the first batch of history, so that no link depends on where a batch ends.
	isHistory bool
}

// Send records the transactions at gateway, which must use the admin token, and closes their days with their totals.
func (i *Import) Send(ctx context.Context, gateway *client.Gateway, options SendOptions) (*Report, error) {
	s := &sender{Import: i, SendOptions: options, gateway: gateway}
	s.rejectedDates, s.reportedIDs = map[string]bool{}, map[string]bool{}
	if err := i.checkChainCurrency(); err != nil && s.hasEvidence() {
		return nil, err
	}
	if err := s.checkGateway(ctx); err != nil {
		return nil, err
	}
	i.rejectImplausibleDates(s.status.Time, s.status.IsClockConfirmed)
	recorded, err := s.listComparedTransactions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the recorded receipts: %w", err)
	}
	plan, err := i.buildPlan(newRecordedSet(recorded), s.SkipsIDCheck)
	if err != nil {
		return nil, err
	}
	s.report, s.saved = i.newReport(plan.allRejections), slices.Clip(plan.duplicates)
	s.report.Duplicates += countParts(plan.duplicates)
	s.OnProgress(countParts(plan.duplicates))
	if err := s.executePlan(ctx, plan); err != nil {
		return nil, fmt.Errorf("%w; it is safe to run the same import again", err)
	}
	s.report.setTotals(plan, s.saved)
	return s.report, nil
}

func (s *sender) hasEvidence() bool { return s.TrustsFiles || s.statedTotals != nil }

func (s *sender) getToday() cell.Day { return s.GetBusinessDay(s.status.Time) }

// checkGateway sets status and isRemote, and fails if the import could make a day exact without evidence there.
func (s *sender) checkGateway(ctx context.Context) error {
	if err := s.readStatus(ctx); err != nil {
		return fmt.Errorf("read the gateway's status: %w", err)
	}
	if s.status.Unverified == nil {
		return errors.New("the gateway is of an earlier release, which takes imported days for exact; upgrade it first")
	}
	// One page shows whether the caller is local.
	err := s.callGateway(ctx, http.MethodPost, "/v1/transactions/list",
		map[string]any{"dates": []cell.Day{s.getToday()}}, nil)
	refusal, isRefusal := errors.AsType[*client.Error](err)
	s.isRemote = isRefusal && refusal.Code == client.CodeForbidden
	switch {
	case !s.isRemote:
		return err
	case !s.SkipsIDCheck && slices.ContainsFunc(slices.Concat(s.entries, s.emptyEntries), (*receipt.Entry).IsReceipt):
		return fmt.Errorf("list the recorded receipts: %w; run the import on the gateway's machine, or pass --totals "+
			"and --no-id-check if the mapping and the spelling of ids are those of earlier imports", err)
	case !s.hasEvidence():
		return errors.New("a remote import cannot see what the gateway has recorded; pass --totals or --trust-files, " +
			"or run it on the gateway's machine")
	}
	return nil
}

// noteReports keeps this import from resolving reports, and from closing their days without stated totals.
func (s *sender) noteReports(reports reportSet) {
	for report := range reports {
		s.reportedIDs[report.ID], s.rejectedDates[report.Date] = true, true
	}
}

// reportUnrecorded compares the evidence, and reports all but the first batch as gaps, so that no day looks complete if
// the import is interrupted.
func (s *sender) reportUnrecorded(ctx context.Context, plan *importPlan) error {
	reports := plan.buildRejectionReports(s.getToday())
	s.noteReports(reports)
	if err := s.compareEvidence(ctx, plan); err != nil {
		return err
	}
	refused := plan.buildDayReports(plan.refused, "storesum import refused the day, whose totals differ")
	unsent := plan.buildDayReports(plan.unsent[s.getBatchLength(plan.unsent):],
		"storesum import has not finished; run it again")
	s.noteReports(refused)
	maps.Copy(reports, refused)
	maps.Copy(reports, unsent)
	if err := s.sendReports(ctx, reports); err != nil {
		return fmt.Errorf("report the rejected receipts: %w", err)
	}
	return nil
}

func (s *sender) executePlan(ctx context.Context, plan *importPlan) error {
	if err := s.reportUnrecorded(ctx, plan); err != nil {
		return err
	}
	for unsent := slices.Concat(plan.unsent, s.conflictingLines); len(unsent) > 0; {
		length := s.getBatchLength(unsent)
		if err := s.sendBatch(ctx, plan, unsent[:length]); err != nil {
			return fmt.Errorf("with %d of %d transactions left: %w", countParts(unsent), s.CountTransactions(), err)
		}
		unsent = unsent[length:]
	}
	days := slices.AppendSeq(slices.Collect(maps.Keys(plan.totals)), maps.Keys(countPartsByDay(s.saved)))
	days = slices.Compact(slices.Sorted(slices.Values(days)))
	if err := s.closeDays(ctx, days, plan.totals); err != nil {
		return err
	}
	if err := callWithRetries(ctx, func(ctx context.Context) error { return s.resolveReports(ctx, plan) }); err != nil {
		return fmt.Errorf("resolve the rejections of earlier imports: %w", err)
	}
	return s.describeInexactDays(ctx, slices.AppendSeq(days, maps.Keys(countPartsByDay(s.emptyEntries))))
}

func (s *sender) listTransactions(ctx context.Context, dates []string) (recorded []client.RecordedTransaction,
	err error) {
	if len(dates) == 0 || s.isRemote {
		return nil, nil
	}
	err = callWithRetries(ctx, func(ctx context.Context) (err error) {
		recorded, err = s.gateway.ListTransactions(ctx, dates)
		return err
	})
	return recorded, err
}

func (s *sender) getBatchLength(entries []*receipt.Entry) int {
	byteCount, partCount := 0, 0
	for index, e := range entries {
		if byteCount >= maxBatchBytes || partCount >= maxBatchCount ||
			byteCount >= targetBatchBytes && s.GetBusinessDay(e.Time) != s.GetBusinessDay(entries[index-1].Time) {
			return index
		}
		for _, p := range e.Parts {
			byteCount += len(p.Encoded) + 1
			partCount++
		}
	}
	return len(entries)
}

// sendBatch sends a batch as history if it may be older than the correction window, by the gateway's clock, or if
// the store has lanes, beside which a gateway accepts only history.
func (s *sender) sendBatch(ctx context.Context, plan *importPlan, batch []*receipt.Entry) error {
	var lines [][]byte
	var lineEntries []*receipt.Entry
	for _, e := range batch {
		s.report.Duplicates += e.RecordedPartCount
		for _, p := range e.Parts[e.RecordedPartCount:] {
			lines, lineEntries = append(lines, p.Encoded), append(lineEntries, e)
		}
	}
	query, body := url.Values{}, bytes.Join(lines, []byte("\n"))
	s.isHistory = s.isHistory || batch[0].Time.Before(s.status.Time.AddDate(0, 0, 1-s.Catalog.CorrectionWindowDays))
	if s.isHistory || len(s.Store.Lanes) > 0 {
		query.Set("history", "true")
	}
	if slices.ContainsFunc(batch, (*receipt.Entry).IsReceipt) {
		query.Set("derived_ids", "true")
	}
	var reply client.IngestReport
	err := s.callGateway(ctx, http.MethodPost, "/v1/transactions?"+query.Encode(), body, &reply)
	if err != nil {
		return err
	}
	s.report.Accepted += reply.Accepted
	s.report.Duplicates += reply.Duplicates
	isRejected := map[*receipt.Entry]bool{}
	voidReports := reportSet{}
	for _, rejection := range reply.Rejected {
		e := lineEntries[rejection.Line-1]
		isRejected[e], s.rejectedDates[s.GetBusinessDay(e.Time).String()] = true, true
		s.report.Rejected = append(s.report.Rejected, e.BuildRejection(rejection.Code, rejection.Message))
		// A gateway lists no gap for the void of an unknown id, but an export's void can misspell a recorded one.
		if rejection.Code != receipt.CodeInvalid ||
			!slices.ContainsFunc(e.Parts, func(p receipt.Transaction) bool { return p.Kind == mapping.KindVoid }) {
			continue
		}
		record := e.BuildRecord(rejection.Code, rejection.Message)
		record.ReportID = rejection.ID // The gateway resolves that id when the original arrives.
		originalIDs := plan.listOriginalIDs(&record, func(day cell.Day) bool { return day == e.GetDay() })
		voidReports.add(&record, e.GetDay(), originalIDs, record.FormatReportMessage())
	}
	for _, e := range batch {
		if !isRejected[e] {
			s.saved = append(s.saved, e)
		}
	}
	s.OnProgress(len(lines))
	s.noteReports(voidReports)
	return s.sendReports(ctx, voidReports)
}

func (s *sender) readStatus(ctx context.Context) error {
	return s.callGateway(ctx, http.MethodGet, "/v1/status", nil, &s.status)
}

func (s *sender) callGateway(ctx context.Context, method, path string, request, reply any) error {
	return callWithRetries(ctx, func(ctx context.Context) error {
		return s.gateway.Call(ctx, method, path, request, reply)
	})
}

func callWithRetries(ctx context.Context, call func(context.Context) error) error {
	for attemptCount := 1; ; attemptCount++ {
		requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
		err := call(requestContext)
		cancel()
		refusal, isRefusal := errors.AsType[*client.Error](err)
		if err == nil || attemptCount == maxAttemptCount || isRefusal && !refusal.IsTemporary() {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(firstRetryDelay << (attemptCount - 1)):
		}
	}
}
