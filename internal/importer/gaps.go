package importer

// Whatever an import does not record is reported to the gateway, which lists its days as gaps. Only three things end
// such a gap: a receipt with the same id and time, control totals that agree, or the operator's resolution. A report's
// id is a hash, so it quotes no content of a file.

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/importer/dayreport"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

const (
	// maxReportCount bounds the reports of single rejections, since the gateway keeps a limited number. Past it, the
	// rejections of a file share one id.
	maxReportCount = 2000
	// These end the id of the reports of a refund without an original. Its last date is the refund's own. That day's
	// amounts show that a return is recorded, and only its count that a void is.
	voidSuffix, returnSuffix = ":void", ":return"
)

func getRefundSuffix(r *receipt.RejectedRecord) string {
	if r.IsOutsideTotals {
		return voidSuffix
	}
	return returnSuffix
}

// listRefundableDays returns the days that input of the days first to last would change, if it has a refund whose
// original is unknown: those, and the correction window before them.
func listRefundableDays(settings *mapping.Settings, first, last cell.Day) (days []cell.Day) {
	for day := first - cell.Day(settings.Catalog.CorrectionWindowDays); day <= last; day++ {
		if settings.IsValidDay(day) {
			days = append(days, day)
		}
	}
	return days
}

// hashDays returns, for each business day, a hash of the ids and times of all its entries.
func (i *Import) hashDays() map[cell.Day]uint64 {
	hashes := map[cell.Day]uint64{}
	for _, e := range i.entries {
		hashes[e.GetDay()] -= e.HashIdentity() // A sum would equal the hash of a day's only entry.
	}
	return hashes
}

// reportSet maps each report, without its message, to that message.
type reportSet map[client.RejectedReceipt]string

// add reports r for day. The gateway also lists the day of each of OriginalIDs, once it has that transaction.
func (s reportSet) add(r *receipt.RejectedRecord, day cell.Day, originalIDs []string, message string) {
	if len(originalIDs) == 0 {
		originalIDs = []string{""}
	}
	for _, id := range originalIDs {
		report := client.RejectedReceipt{ID: r.ReportID, Date: day.String()}
		if id != "" && len(id) <= pos.MaxIDBytes {
			report.OriginalID, report.IsVoid, report.HasDerivedID = id, r.IsOutsideTotals, !r.Source.HasSentIDs
		}
		s[report] = cmp.Or(s[report], message)
	}
}

// listOriginalIDs returns the gateway's ids of the originals of r, except those that are known to be on a day for
// which isReported is true.
func (p *importPlan) listOriginalIDs(r *receipt.RejectedRecord, isReported func(cell.Day) bool) (ids []string) {
	for _, id := range r.OriginalIDs {
		if !isReported(p.findOriginalDay(id)) {
			ids = append(ids, cmp.Or(p.translateOriginalID(id), id))
		}
	}
	return ids
}

// findOriginalDay returns the business day of the original with id, or a day without entries if that is unknown.
func (p *importPlan) findOriginalDay(id string) cell.Day {
	if recorded := p.recorded.byID[cmp.Or(p.translateOriginalID(id), id)]; recorded != nil {
		return p.GetBusinessDay(recorded.time)
	}
	day, _ := receiptid.ParseID(id).GetDay()
	return cmp.Or(p.getEntryDays()[id], day)
}

// buildRejectionReports returns the reports of the plan's rejections.
func (p *importPlan) buildRejectionReports(today cell.Day) reportSet {
	single, byFile, listDays := reportSet{}, reportSet{}, p.newDayLister(today)
	for _, r := range p.allRejections {
		merged := r
		merged.ReportID = receipt.FormatReportID(xxh3.HashString(r.File + p.allRejections[0].ReportID))
		days, suffix := listDays(&r), getRefundSuffix(&r)
		var refundableDays []cell.Day
		if r.LacksOriginal && len(days) > 0 {
			refundableDays = listRefundableDays(p.Settings, slices.Min(days), slices.Max(days))
		}
		for _, day := range refundableDays {
			report := client.RejectedReceipt{ID: merged.ReportID + suffix, Date: day.String(), IsVoid: true}
			byFile[report] = r.FormatReportMessage()
			if len(single) <= maxReportCount {
				report.ID = r.ReportID + suffix
				single[report] = r.FormatReportMessage()
			}
		}
		for _, day := range days {
			originalIDs := p.listOriginalIDs(&r, func(originalDay cell.Day) bool { return originalDay == day })
			byFile.add(&merged, day, originalIDs, r.FormatReportMessage())
			if len(single) <= maxReportCount {
				single.add(&r, day, originalIDs, r.FormatReportMessage())
			}
		}
	}
	if len(single) > maxReportCount {
		return byFile
	}
	return single
}

// buildDayReports returns a report for each day of entries, which are valid and not recorded. An import that has the
// same receipts on that day resolves it. A refund of another day's receipt has its own, since a later import can record
// and verify that day without it.
func (p *importPlan) buildDayReports(entries []*receipt.Entry, message string) reportSet {
	reports, counts, hashDays := reportSet{}, countPartsByDay(entries), sync.OnceValue(p.hashDays)
	// By suffix, links has the refunds whose originals are among the days of entries, and lastRefundDays their last day
	// by that day.
	links := map[string]reportSet{voidSuffix: {}, returnSuffix: {}}
	lastRefundDays := map[string]map[cell.Day]cell.Day{voidSuffix: {}, returnSuffix: {}}
	for day := range counts {
		reports.add(&receipt.RejectedRecord{ReportID: receipt.FormatReportID(hashDays()[day])}, day, nil, message)
	}
	for _, e := range selectEntries(entries, func(e *receipt.Entry) bool { return e.OriginalIDs != nil }) {
		r := e.BuildRecord(receipt.CodeReported, "")
		if ids := p.listOriginalIDs(&r, func(day cell.Day) bool { return counts[day] > 0 }); ids != nil {
			reports.add(&r, e.GetDay(), ids, message)
		}
		for _, id := range r.OriginalIDs {
			if day := p.findOriginalDay(id); day != e.GetDay() && counts[day] > 0 {
				suffix := getRefundSuffix(&r)
				links[suffix].add(&r, e.GetDay(), []string{cmp.Or(p.translateOriginalID(id), id)}, message)
				lastRefundDays[suffix][day] = max(lastRefundDays[suffix][day], e.GetDay())
			}
		}
	}
	linkCount := 0
	for _, suffix := range []string{voidSuffix, returnSuffix} { // Amounts end no report of voids, so they come first.
		if linkCount+len(links[suffix]) <= maxReportCount {
			linkCount += len(links[suffix])
			maps.Copy(reports, links[suffix])
			continue
		}
		for originalDay, refundDay := range lastRefundDays[suffix] { // A day then waits for the last day that refunds it.
			id := receipt.FormatReportID(hashDays()[refundDay]) + suffix
			for _, day := range []cell.Day{originalDay, refundDay} {
				reports[client.RejectedReceipt{ID: id, Date: day.String(), IsVoid: true}] = message
			}
		}
	}
	return reports
}

func (s *sender) sendReports(ctx context.Context, reports reportSet) error {
	sorted := slices.SortedFunc(maps.Keys(reports), func(a, b client.RejectedReceipt) int {
		return cmp.Or(cmp.Compare(a.Date, b.Date), cmp.Compare(a.ID, b.ID), cmp.Compare(a.OriginalID, b.OriginalID))
	})
	for index, report := range sorted {
		sorted[index].Message = reports[report]
	}
	return callWithRetries(ctx, func(ctx context.Context) error { return s.gateway.ReportRejections(ctx, sorted) })
}

// resolveReports removes the reports that this import has not made again, and whose receipts it has recorded or whose
// days it has verified.
func (s *sender) resolveReports(ctx context.Context, plan *importPlan) error {
	rejected, err := s.gateway.ListRejected(ctx)
	rejected = slices.DeleteFunc(rejected, func(r client.RejectedEntry) bool { return r.Code != receipt.CodeReported })
	if err != nil || len(rejected) == 0 {
		return err
	}
	// isListed has the ids of the reports. A remote caller gets none, so for it isListed has their dates.
	isListed, sequences, refundDates := map[string]bool{}, []int64{}, map[string]string{}
	for _, r := range rejected {
		if strings.HasSuffix(r.ID, voidSuffix) || strings.HasSuffix(r.ID, returnSuffix) {
			refundDates[r.ID] = max(refundDates[r.ID], r.Day)
		}
	}
	for _, r := range rejected {
		isListed[cmp.Or(r.ID, r.Day)] = true
		date := cmp.Or(refundDates[r.ID], r.Day)
		day, _ := cell.ParseDay(date)
		_, hasCount := plan.totals[day][dayreport.TransactionCount] // It counts the voids that the amounts can omit.
		_, isVerified := slices.BinarySearch(s.report.VerifiedDays, date)
		isCovered := hasCount ||
			strings.HasPrefix(r.ID, receipt.ReportIDPrefix) && (!r.IsMalformedVoid || strings.HasSuffix(r.ID, returnSuffix))
		if isVerified && isCovered && !s.rejectedDates[date] {
			sequences = append(sequences, r.Sequence)
		}
	}
	var ids []string
	addHash := func(day cell.Day, hash uint64) {
		for _, suffix := range []string{"", voidSuffix, returnSuffix} {
			id := receipt.FormatReportID(hash) + suffix
			if !s.reportedIDs[id] && (isListed[id] || s.isRemote && isListed[day.String()]) {
				ids = append(ids, id)
			}
		}
	}
	// The gateway has its own entry for a transaction that it has rejected.
	for _, e := range slices.Concat(plan.duplicates, plan.unsent, s.emptyEntries) {
		addHash(e.GetDay(), e.HashIdentity())
	}
	for day, hash := range s.hashDays() {
		addHash(day, hash)
	}
	if len(sequences) > 0 {
		err = s.gateway.Call(ctx, http.MethodPost, "/v1/rejected/resolve", map[string]any{"sequences": sequences}, nil)
	}
	return cmp.Or(err, s.gateway.ResolveRejections(ctx, ids))
}
