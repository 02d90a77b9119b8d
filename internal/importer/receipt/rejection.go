package receipt

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/receiptid"
)

const (
	CodeInvalid, CodeConflict, CodeReported = "invalid", "conflict", "reported"
	// MaxFutureTime is how far a gateway lets a till's clock run ahead of its own.
	MaxFutureTime = 24 * time.Hour
)

// RejectedRecord is a receipt or row that the importer itself rejects. The gateway lists its days as gaps.
type RejectedRecord struct {
	Rejection
	Source *Source
	// ReportID is the id under which the gateway lists it.
	ReportID string
	// Time is that of its first row, and duration the span of its rows.
	Time     time.Time
	Duration time.Duration
	// Days holds the business day of each readable time. Without one, date is its date in the file, or 0.
	Days []cell.Day
	Date cell.Day
	// OriginalIDs holds the receipts that it voids or returns.
	OriginalIDs []string
	// IsOutsideTotals is set if its own day's totals need not show its effect on the days of its originals.
	IsOutsideTotals bool
	// LacksOriginal is set if it can be a refund whose original is unreadable, and so of any day of the correction window.
	LacksOriginal bool
	// RecordedDay is the business day of the recorded receipt in a conflict, or 0.
	RecordedDay cell.Day
}

// BuildRecord returns the rejection of e, a receipt or a row. Whatever is unreadable of e is zero.
func (e *Entry) BuildRecord(code, message string) RejectedRecord {
	r := RejectedRecord{
		Rejection: e.BuildRejection(code, message), Source: e.Source, ReportID: FormatReportID(e.HashIdentity()),
		Time: e.Time, Duration: e.Duration, OriginalIDs: e.OriginalIDs, IsOutsideTotals: e.CanBeVoid,
		LacksOriginal: e.LacksOriginal,
	}
	if e.Time.IsZero() {
		if date, hasDate := receiptid.ParseID(e.ID).GetDay(); hasDate {
			r.Date = date
		}
		return r
	}
	r.Days = []cell.Day{e.GetDay()}
	for _, unixTime := range slices.Sorted(slices.Values(e.RowTimes)) {
		r.Days = append(r.Days, e.Source.GetBusinessDay(time.Unix(unixTime, 0)))
	}
	r.Days = slices.Compact(r.Days)
	return r
}

func (r *RejectedRecord) FormatReportMessage() string {
	return fmt.Sprintf("storesum import rejected line %d of %.100s", r.Lines[0], filepath.Base(r.File))
}

// FormatReportID returns the id of a report. The gateway stores it, so the hashes must not change between releases.
func FormatReportID(hash uint64) string { return fmt.Sprintf("%s%016x", ReportIDPrefix, hash) }

// Rejection describes the rows of one receipt or transaction that was not recorded.
type Rejection struct {
	File string `json:"file"`
	// Lines holds the 1-based line number of each row.
	Lines   []int  `json:"lines"`
	ID      string `json:"id,omitempty"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// AmountCents is the sales less the refunds of the rows, as far as their amounts are readable.
	AmountCents int64 `json:"amount_cents"`
}

const ReportIDPrefix = "import:"
