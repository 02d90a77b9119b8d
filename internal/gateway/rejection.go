package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// The codes of a rejected transaction.
const (
	CodeInvalid     = "invalid"
	CodeConflict    = "conflict"
	CodeTooOld      = "too_old"
	CodeFutureTime  = "future_time"
	CodeStoreClosed = "store_closed"
	// CodeNoLane marks a transaction of a batch that was refused because it had no lane.
	CodeNoLane = "no_lane"
	// CodeVerifiedDay marks a watched receipt that is new to a day whose control totals agree without it.
	CodeVerifiedDay = "verified_day"
	// CodeReported marks a receipt that a client could not turn into a transaction.
	CodeReported = "reported"
)

// Rejection is why one line of a batch was not recorded.
type Rejection struct {
	Line    int    `json:"line"`
	ID      string `json:"id"`
	Code    string `json:"code"`
	Message string `json:"message"`

	// isOfDeletedDay marks a transaction of a day whose raw data is gone, and lacksOriginal a void of an unknown id.
	isOfDeletedDay, lacksOriginal bool
	// hidesNoAmount marks such a void if it would change nothing without its original.
	hidesNoAmount bool
	// hasDerivedID is that of the line.
	hasDerivedID bool
	// isMisdated marks a time outside the correction window, and isDateCertain one that leaves no other day in doubt.
	isMisdated, isDateCertain bool
	// originalDay is the day of the transaction that a rejected void may mean, or 0.
	originalDay cell.Day
	// voidedID names the transaction to which the void of a conflict was applied. originalDay is then that void's day.
	voidedID string
	// conflictTime is the Unix time at which a malformed line may have reused an id, or 0.
	conflictTime int64
}

func (r *Rejection) Error() string { return r.Message }

func isRejection(err error) bool {
	_, isRejected := errors.AsType[*Rejection](err)
	return isRejected
}

func newRejection(code, format string, arguments ...any) *Rejection {
	return &Rejection{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// saveRejection adds a rejected line to the rejected list. The date that a rejected line states may be wrong, so the
// day of its arrival is a gap too, unless it is history. resubmitted is the entry that the line comes from, or nil.
// isNew is false for a relay's line that has had its verdict.
func (e *engine) saveRejection(
	line *pos.Line, rejected *Rejection, arrived *arrival, resubmitted *RejectedEntry,
) (isNew bool) {
	if e.wasDelivered(rejected, arrived) {
		return false
	}
	entry := e.buildEntry(line, rejected, arrived)
	if rejected.conflictTime != 0 {
		e.rejected.addMalformedConflict(conflictTime{link.HashID(line.ID), rejected.conflictTime, arrived.now.Unix()})
	}
	switch {
	case resubmitted != nil:
		e.rejected.updateEntry(*resubmitted, entry, e.catalog.CorrectionWindowDays)
	case rejected.isOfDeletedDay && arrived.isHistory:
		e.rejected.addResentID(e.getDay(line.Time.Unix()), line.ID, e.state.Deleted[e.getDay(line.Time.Unix())].IDSum)
	default:
		e.rejected.addEntry(entry, e.catalog.CorrectionWindowDays)
	}
	return true
}

func (e *engine) buildEntry(line *pos.Line, rejected *Rejection, arrived *arrival) RejectedEntry {
	entry := RejectedEntry{ID: line.ID, Code: rejected.Code, Message: rejected.Message, RejectedAt: arrived.now.UTC()}
	entry.HidesNoAmount, entry.HasDerivedID = rejected.hidesNoAmount, rejected.hasDerivedID
	entry.IsWatched = line.HasDerivedID
	if rejected.lacksOriginal && !entry.HidesNoAmount && arrived.isFromLane {
		entry.HidesNoAmount, entry.AwaitsLanes = true, true
	}
	entry.OriginalID = getUnknownOriginalID(line, rejected, arrived.originalID)
	if line.Type == pos.Void && !rejected.lacksOriginal {
		entry.ReceiptID = arrived.originalID
	}
	if line.ID == "" && line.Type == pos.Void {
		entry.VoidedID = line.OriginalID
	}
	entry.IsMalformedVoid = line.Err != nil && line.Type == pos.Void && (entry.ID != "" || rejected.originalDay != 0)
	clock := arrived.getVerdictClock()
	today := e.getDay(clock.now.Unix())
	switch {
	case rejected.originalDay != 0 && line.Time.IsZero():
		entry.Day, entry.OtherDay = today, rejected.originalDay
	case rejected.originalDay != 0:
		entry.Day, entry.OtherDay = e.getDay(line.Time.Unix()), rejected.originalDay
	case line.Time.IsZero():
		entry.Day, entry.OtherDay = today, e.getDay(clock.getLatest().Unix())
	case line.Time.Sub(clock.now) > maxFutureTime: // Either the till's clock or the gateway's is wrong.
		entry.Day, entry.OtherDay = today, e.getDay(line.Time.Unix())
	case arrived.mayBeOfAnyAge() || rejected.isDateCertain:
		entry.Day = e.getDay(line.Time.Unix())
	default:
		entry.Day, entry.OtherDay = e.getDay(line.Time.Unix()), today
	}
	if entry.OtherDay == entry.Day {
		entry.OtherDay = 0
	}
	var possibleDays daySet
	if line.LenientTime != nil {
		possibleDays = e.listPossibleDays(*line.LenientTime, clock.now, arrived.mayBeOfAnyAge())
	}
	if latestDay := e.getDay(clock.getLatest().Unix()); rejected.Code == CodeTooOld && arrived.hasConfirmation() {
		possibleDays.add(latestDay, latestDay) // The clock that gave today may be slow.
	}
	entry.PossibleDays = slices.DeleteFunc(slices.Collect(possibleDays.iterateDays), func(day cell.Day) bool {
		return day == entry.Day || day == entry.OtherDay
	})
	if line.Err == nil {
		entry.Transaction = new(e.shoppers.hashTransaction(line.Transaction))
	}
	entry.MayReuseID = entry.isWaitingVoid() && arrived.isFromLane && !arrived.mayBeOfAnyAge()
	if arrived.isFromRelay && (line.Err != nil || rejected.isMisdated) { // Any other verdict depends on the order.
		entry.ConfirmedAt = time.Unix(arrived.confirmation.Time, 0).UTC()
	}
	return entry
}

// listPossibleDays returns the days that a line without a valid time may be of, if it arrives at now: those that it
// seems to state. Without any, they are those whose late window is open, and the other recorded days of the correction
// window that no control totals verify. The arrival of history says nothing of those.
func (e *engine) listPossibleDays(stated pos.LenientTime, now time.Time, isHistory bool) (days daySet) {
	today := e.getDay(now.Unix())
	for _, instant := range stated.ListInstants(e.store.Calendar.GetLocation(today)) {
		days.add(e.getDay(instant.Unix()), e.getDay(instant.Unix()))
	}
	if len(days) > 0 {
		return days
	}
	if first := e.getDay(e.builder.recordingSince); !isHistory && e.builder.recordingSince != 0 && first <= today {
		days.add(max(e.getFirstRevisableDay(now.Unix()), first), today)
		days.removeAll(e.state.VerifiedDays)
	}
	days.add(e.getDay(now.Add(-e.catalog.GetLateWindow()).Unix()), today)
	return days
}

// flushRejections prepares the changes of the rejected list for the next commit, and updates its gaps.
func (e *engine) flushRejections() {
	if e.rejected.logChanges(e.log) {
		e.logUnlistedDays()
		e.listRejectedDays()
	}
}

// listReconciledDays returns the verified days whose control totals arrived after their last rejection.
func (e *engine) listReconciledDays() daySet {
	days := slices.Clone(e.state.VerifiedDays)
	days.removeAll(e.rejected.UnverifiedDays)
	days.removeAll(e.rejected.UnverifiedRefundDays)
	return days
}

func (e *engine) listRejectedDays() {
	days := e.rejected.listDays()
	days.removeAll(e.listReconciledDays())
	e.rejected.addOriginalDays(&days)
	days.addAll(e.rejected.listVoidDays())
	for _, refunds := range e.rejected.EvictedRefunds {
		days.addAll(refunds.Days)
	}
	e.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS], e.rejected.unlistedPostDays = days, e.findUnlistedPostDays()
}

// ListRejected returns the rejected list's entries, oldest first.
func (g *Gateway) ListRejected() (entries []RejectedEntry, err error) {
	err = g.readState(func(e *engine) error {
		entries = append([]RejectedEntry{}, e.rejected.Entries...)
		return nil
	})
	return entries, err
}

// RejectedReceipt is a receipt that a client could not turn into a transaction.
type RejectedReceipt struct {
	ID      string   `json:"id"`
	Day     cell.Day `json:"date"`
	Message string   `json:"message"`
	// OriginalID names the transaction that the receipt voids or returns. Once recorded, its day is a gap while Day is.
	OriginalID string `json:"original_id,omitempty"`
	// IsVoid keeps control totals from ending the gaps, since they need not count the void of another day's sale.
	IsVoid bool `json:"is_void,omitempty"`
	// HasDerivedID is set if an import has derived OriginalID.
	HasDerivedID bool `json:"derived_id,omitempty"`
}

// ReportRejections lists the days of receipts as gaps, until a transaction with each id arrives or ResolveRejections
// names it. It returns the version.
func (g *Gateway) ReportRejections(receipts []RejectedReceipt) (uint64, error) {
	for index, receipt := range receipts {
		if receipt.ID == "" || max(len(receipt.ID), len(receipt.OriginalID)) > pos.MaxIDBytes || receipt.Day == 0 {
			return 0, refusal.New(refusal.Invalid, `/rejected/%d needs a "date" and an "id", and ids of at most %d bytes`,
				index, pos.MaxIDBytes)
		}
	}
	return g.updateState(func(e *engine) error {
		now := e.clock.readTime().now.UTC()
		for _, receipt := range receipts {
			e.rejected.addEntry(RejectedEntry{
				ID: receipt.ID, Code: CodeReported, Message: fmt.Sprintf("%.300s", receipt.Message),
				Day: receipt.Day, OriginalID: receipt.OriginalID, IsMalformedVoid: receipt.IsVoid, RejectedAt: now,
				HasDerivedID: receipt.HasDerivedID,
			}, e.catalog.CorrectionWindowDays)
		}
		err := e.findRejectedOriginals() // No release may follow.
		e.flushRejections()
		return err
	})
}

// ResolveRejections removes the rejected list's entries that have one of ids or of sequences, and returns the version.
func (g *Gateway) ResolveRejections(ids []string, sequences ...int64) (uint64, error) {
	return g.updateState(func(e *engine) error {
		selected := slices.Clone(sequences)
		for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
			selected = append(selected, e.rejected.sequencesByID[id]...)
		}
		for _, sequence := range slices.Compact(slices.Sorted(slices.Values(selected))) {
			if entry := e.rejected.getEntry(sequence); entry != nil {
				if err := e.noteResolvedLine(entry); err != nil {
					return err
				}
				e.rejected.resolveEntry(sequence)
			}
		}
		e.flushRejections()
		e.listLateDays()
		return nil
	})
}

// ResubmitOptions selects rejected transactions and says how to overcome their rejection.
type ResubmitOptions struct {
	// Sequences selects entries. Empty selects each entry that has a transaction.
	Sequences []int64 `json:"sequences"`
	// IsHistory accepts transactions older than the correction window.
	IsHistory bool `json:"history"`
	// IDSuffix is appended to the id of each conflict, which records it as another transaction.
	IDSuffix string `json:"id_suffix"`
}

// Resubmit records rejected transactions again. Those that are saved leave the rejected list. In the report, a
// rejection's line is its entry's sequence. It returns ErrMarkNotCopied until the announcement of their days would
// outlast this disk.
func (g *Gateway) Resubmit(options ResubmitOptions) (IngestReport, error) {
	resubmitted, isCopied := &batch{}, true
	_, err := g.updateState(func(e *engine) error {
		selected, err := e.selectRejected(options)
		if err != nil {
			return err
		}
		resubmitted = selected
		_, isCopied, err = e.announceNewLines(resubmitted.lines)
		if err != nil || !isCopied {
			return err
		}
		return e.ingestBatches([]*batch{resubmitted})
	})
	if err == nil && !isCopied {
		err = ErrMarkNotCopied
	}
	return resubmitted.report, err
}

// selectRejected returns the selected entries as a batch, whose line numbers are the entries' sequences.
func (e *engine) selectRejected(options ResubmitOptions) (*batch, error) {
	sequences := slices.Compact(slices.Sorted(slices.Values(options.Sequences)))
	if len(sequences) == 0 {
		for _, entry := range e.rejected.Entries {
			if entry.Transaction != nil {
				sequences = append(sequences, entry.Sequence)
			}
		}
	}
	selected := &batch{isHistory: options.IsHistory, isResubmission: true, idSuffixes: map[int]string{}}
	for _, sequence := range sequences {
		entry := e.rejected.getEntry(sequence)
		if entry == nil || entry.Transaction == nil {
			return nil, refusal.New(refusal.Invalid, "sequence %d is not in GET /v1/rejected, or is a malformed line: "+
				"correct that and POST it to /v1/transactions", sequence)
		}
		selected.lines = append(selected.lines, pos.Line{Number: int(sequence), Transaction: *entry.Transaction})
		selected.lines[len(selected.lines)-1].HasDerivedID = entry.IsWatched
		if entry.Code != CodeConflict {
			continue
		}
		if len(entry.ID)+len(options.IDSuffix) > pos.MaxIDBytes {
			return nil, refusal.New(refusal.Invalid, "the id of sequence %d with id_suffix is longer than %d bytes",
				sequence, pos.MaxIDBytes)
		}
		selected.idSuffixes[int(sequence)] = options.IDSuffix
	}
	return selected, nil
}
