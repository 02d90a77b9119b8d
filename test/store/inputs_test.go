package store

import (
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	. "github.com/storesum/storesum/test/store/storetest"
)

// runInput reports whether s is an input, and has been given.
func (r *runner) runInput(s step) bool {
	isComplete := len(s.Transactions) == extraSaleCounts[s.Action]
	if s.Action != inputSales && (!isComplete || s.Day >= GetDay(r.now)) {
		return false
	}
	switch s.Action {
	case inputSales:
		r.addTransactions(s.Transactions)
	case inputImport, inputImportedReturn:
		return r.importTransactions(s.Transactions, nil)
	case inputCutImport:
		return r.importTransactions(s.Transactions[:1], s.Transactions[1])
	case inputLostReceipt:
		if !r.HasWatcher || r.hasDeletedLane {
			return false
		}
		r.addUnsentSale(s.Transactions[0])
	case inputNoCorrection:
		for _, t := range r.uncorrected {
			r.excuseDays(GetDay(t.Time), GetDay(t.Time))
		}
		r.uncorrected = nil
	case inputRefusedImport:
		r.addUnsentSale(s.Transactions[0])
		RequireValue(r.gateway.ReportRejections([]gateway.RejectedReceipt{{ID: s.Transactions[0].Key, Day: ToDate(s.Day)}}))
	case inputUnsentSale:
		r.addUnsentSale(s.Transactions[0])
		r.sendTotals(s.Day)
	case inputTotals:
		r.sendTotals(s.Day)
	case inputClearing:
		r.excuseDays(s.Day, s.Day)
		RequireValue(r.gateway.ClearGaps(ToDate(s.Day), ToDate(s.Day)))
	case inputSettle:
		r.settleStore()
	case inputLaneEdit:
		return r.toggleLastLane()
	case inputRotation, inputRepeatedExport:
		r.lanes[lastLaneIndex].exportJournal(s.Action == inputRotation)
		return r.HasWatcher
	default:
		return false
	}
	return true
}

func (r *runner) addTransactions(transactions []*Transaction) {
	for _, t := range transactions {
		r.journal, r.byID[t.GetID()] = append(r.journal, t), append(r.byID[t.GetID()], t)
		if t.IsMalformed {
			r.uncorrected = append(r.uncorrected, t)
			r.counters["wrong_lines"]++
		}
		if t.IsMalformed && t.Type != pos.Sale && r.HasWatcher && getLaneIndex(t) == lastLaneIndex {
			r.excuseDays(GetDay(t.Time), GetDay(t.Time)) // Only the operator's resolution ends the gap of a watched refund.
		}
		if t.ReusedID != "" {
			r.counters["conflicts"]++
		}
		if getLaneIndex(t) == tillIndex && !t.IsMalformed && t.Type == pos.Sale {
			r.lastSaleTime = r.now
		}
		r.isOrdinary = r.isOrdinary && !t.IsMalformed && t.ReusedID == ""
	}
	r.counters["transactions"] += len(transactions)
	r.saveTransactions(transactions, true)
}

func (r *runner) saveTransactions(transactions []*Transaction, isFirstUpload bool) {
	var lines [laneCount][][]byte
	// A misdated line flags the day of the gateway's clock, which a manual one reaches only after the delivery.
	mayMisdate := GetUnixDay(r.gateway.GetStatus().Time.Unix()) == GetDay(r.now)
	for _, t := range transactions {
		index := getLaneIndex(t) % len(r.catalog.Stores[0].Lanes)
		lines[index] = append(lines[index], encodeLine(t, isFirstUpload && t.IsMalformed, mayMisdate))
	}
	for index, l := range r.lanes {
		l.saveLines(lines[index])
	}
}

func (r *runner) sendCorrections() {
	r.saveTransactions(r.uncorrected, false)
	r.uncorrected = nil
}

// resubmitConflicts records each conflict as another transaction, unless a successor would not know of that yet.
func (r *runner) resubmitConflicts() {
	if r.counters["conflicts"] == 0 {
		return
	}
	options := gateway.ResubmitOptions{IsHistory: true, IDSuffix: "-b"}
	for _, entry := range RequireValue(r.gateway.ListRejected()) {
		if entry.Code == gateway.CodeConflict {
			options.Sequences = append(options.Sequences, entry.Sequence)
		}
	}
	if len(options.Sequences) > 0 {
		r.repeatUntilCopied(func() (gateway.IngestReport, error) { return r.gateway.Resubmit(options) })
	}
}

// repeatUntilCopied sends request again after a sync, as the server of a gateway without a current standby does.
func (r *runner) repeatUntilCopied(request func() (gateway.IngestReport, error)) gateway.IngestReport {
	report, err := request()
	if errors.Is(err, gateway.ErrMarkNotCopied) {
		// The checker takes each version for a release of all that was received, and a release ends the announcement.
		RequireValue(r.gateway.SetManualClock(StartTime.Add(r.now)))
		report, err = request()
	}
	if errors.Is(err, gateway.ErrMarkNotCopied) {
		r.syncCentral(nil)
		report, err = request()
	}
	if !errors.Is(err, gateway.ErrMarkNotCopied) {
		RequireNoError(err)
	}
	r.writeTrace("    the operator's request gives %+v, %v", report, err)
	r.counters["operator_lines"] += report.Accepted
	return report
}

func (r *runner) addUnsentSale(sale *Transaction) {
	r.journal = append(r.journal, sale)
	r.excuseDays(GetDay(sale.Time), GetDay(sale.Time))
}

// importTransactions sends a file as the importer does. One that lacks cutSale has no totals.
func (r *runner) importTransactions(transactions []*Transaction, cutSale *Transaction) (isImported bool) {
	var mark gateway.ImportMark
	var body []byte
	var days DaySet
	for _, t := range transactions {
		mark.Dates, days = append(mark.Dates, ToDate(GetDay(t.Time))), days|NewDaySet(GetDay(t.Time), GetDay(t.Time))
		if t.Type != pos.Sale {
			mark.RefundTimes = append(mark.RefundTimes, StartTime.Add(t.Time).Unix())
		}
		body = append(append(body, encodeLine(t, false, false)...), '\n')
	}
	RequireValue(r.gateway.MarkUnverified(mark))
	r.isOrdinary = false
	sendFile := func() (gateway.IngestReport, error) {
		return r.gateway.Ingest(RequireValue(pos.ParseBatch(body)), true)
	}
	report := r.repeatUntilCopied(sendFile)
	if report.Accepted == 0 {
		return false
	} else if len(report.Rejected) > 0 { // Retention has deleted the day of the sale.
		r.excuseDays(GetDay(transactions[0].Time), GetDay(transactions[0].Time))
		transactions = unlinkReturns(transactions)
	}
	for _, t := range transactions {
		r.journal, r.received[t] = append(r.journal, t), true
	}
	r.importedDays |= days
	if cutSale != nil {
		r.addUnsentSale(cutSale)
		return true
	}
	for _, day := range days.ListDays() {
		r.sendTotals(day)
	}
	return true
}

// unlinkReturns returns copies of transactions whose sale no gateway can record. Its returns count on their own days.
func unlinkReturns(transactions []*Transaction) (unlinked []*Transaction) {
	for _, t := range transactions {
		copied := *t
		copied.OriginalKey = ""
		unlinked = append(unlinked, &copied)
	}
	return unlinked
}

// sendTotals closes day with the tills' own totals.
func (r *runner) sendTotals(day int) {
	expected := ComputeOracle(r.journal)[day]
	r.sentRefunds[day] = expected.RefundsPaid
	totals := gateway.ControlTotals{
		SalesCents: &expected.Sales.Cents, RefundCents: &expected.RefundsPaid.Cents, Footfall: &expected.Sales.Footfall,
		TransactionCount: &expected.TransactionCount,
	}
	result := RequireValue(r.gateway.CloseDay(ToDate(day), totals, gateway.CloseOptions{IsCallerLocal: true}))
	if result.HasMismatch {
		r.writeTrace("    the totals of day %d differ by %v", day, result.Differences)
	}
}

// sendDailyTotals also follows each loss, since totals end its flags only within one
// correction window. It repeats the totals of a day whose return a later void has reversed.
func (r *runner) sendDailyTotals() {
	needsTotals := r.hasLostOutbox || r.hasLostDisks
	if r.isUnsynced || !r.HasDailyTotals && !needsTotals && len(r.sentRefunds) == 0 {
		return
	}
	expected := ComputeOracle(r.journal)
	for day := range GetDay(r.now) {
		sent, isSent := r.sentRefunds[day]
		if isSent && sent != expected[day].RefundsPaid || !isSent && (r.HasDailyTotals || needsTotals) {
			r.sendTotals(day)
		}
	}
	r.syncCentral(nil)
}

func (r *runner) settleStore() {
	RequireValue(r.gateway.Settle())
	r.isPrivacyExempt = true
}

// toggleLastLane deletes the last lane from the chain file, or adds it again. A catalog needs the WAN.
func (r *runner) toggleLastLane() (isEdited bool) {
	if r.now < r.reconnectTime {
		return false
	}
	r.catalog = r.catalog.Clone()
	store := &r.catalog.Stores[0]
	lanes := slices.Clone(store.Lanes[:lastLaneIndex])
	if len(store.Lanes) < laneCount {
		lanes = append(lanes, chain.Lane{ID: r.lanes[lastLaneIndex].id})
	} else {
		r.hasDeletedLane = true
		r.excuseUndelivered()
	}
	store.EditLanes(lanes, r.catalog.Revision)
	r.catalog.Revision++
	RequireNoError(r.gateway.SetCatalog(r.catalog))
	return true
}
