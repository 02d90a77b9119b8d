package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/outbox"
)

// reportTimeout is how long a till waits for the gateway's report after its batch is durable.
const reportTimeout = 200 * time.Millisecond

// IngestReply is the relay's reply to a till.
type IngestReply struct {
	client.IngestReport
	// IsDelivered means that the report is a gateway's. Otherwise each well-formed line counts as accepted.
	IsDelivered bool `json:"delivered"`
}

// pendingReport collects a gateway's results for the lines of one till's request, which can span several batches.
type pendingReport struct {
	lines []pos.Line
	first uint64
	// report covers the first reportedCount lines. completed is closed when that is all of them.
	report        client.IngestReport
	reportedCount int
	completed     chan struct{}
}

func newPendingReport(lines []pos.Line) *pendingReport {
	p := &pendingReport{lines: lines, completed: make(chan struct{})}
	p.report.Rejected = []client.Rejection{}
	if len(lines) == 0 {
		close(p.completed)
	}
	return p
}

// addBatch takes the results of the next unreported lines from the report of lineCount lines that start at first.
func (p *pendingReport) addBatch(first uint64, lineCount int, report outbox.Report) {
	offset := int(int64(first - p.first))
	start, end := p.reportedCount, min(offset+lineCount, len(p.lines))
	if offset > start || end <= start {
		return
	}
	for _, number := range report.DuplicateLines {
		if index := offset + number - 1; start <= index && index < end {
			p.report.Duplicates++
		}
	}
	for _, rejection := range report.Rejected {
		if index := offset + rejection.Line - 1; start <= index && index < end {
			rejection.Line = p.lines[index].Number
			p.report.Rejected = append(p.report.Rejected, client.Rejection(rejection))
		}
	}
	p.reportedCount, p.report.Accepted = end, end-p.report.Duplicates-len(p.report.Rejected)
	if end == len(p.lines) {
		close(p.completed)
	}
}

// waitForReply returns the gateway's report or, after deadline, what the relay can tell by itself.
func (p *pendingReport) waitForReply(deadline time.Time) IngestReply {
	select {
	case <-p.completed:
	case <-time.After(time.Until(deadline)):
	}
	select {
	case <-p.completed:
		return IngestReply{p.report, true}
	default:
	}
	report := client.IngestReport{Rejected: []client.Rejection{}}
	for _, line := range p.lines {
		if line.Err != nil {
			report.Rejected = append(report.Rejected,
				client.Rejection{Line: line.Number, ID: line.ID, Code: client.CodeInvalid, Message: line.Err.Error()})
		}
	}
	report.Accepted = len(p.lines) - len(report.Rejected)
	return IngestReply{IngestReport: report}
}

// reportRouter splits the gateway's reports among the tills whose lines were in each batch.
type reportRouter struct {
	mutex   sync.Mutex
	pending []*pendingReport
	// isStalled is set from a timeout until the next report, so that a gateway that hangs delays few tills.
	isStalled atomic.Bool
}

func (r *reportRouter) addPending(pending *pendingReport, first uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pending.first, r.pending = first, append(r.pending, pending)
}

func (r *reportRouter) removePending(pending *pendingReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending = slices.DeleteFunc(r.pending, func(other *pendingReport) bool { return other == pending })
}

// routeReport implements outbox.SenderConfig.OnReport.
func (r *reportRouter) routeReport(first uint64, lineCount int, report outbox.Report) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStalled.Store(false)
	for _, pending := range r.pending {
		pending.addBatch(first, lineCount, report)
	}
}
