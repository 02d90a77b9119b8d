package recovery

// The inputs that give a store with lanes its doubts. Each adds a sale to the journal, so that the oracle finds a day
// which is exact without it, or with it twice.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/refusal"
	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	inputCorrectedLine action = "corrected_line"
	inputRejectedLine  action = "rejected_line"
	inputConflict      action = "conflict"
	inputReusedID      action = "reused_id"
	inputImport        action = "import"
	inputCutImport     action = "cut_import"
	inputRefusedImport action = "refused_import"
	inputMismatch      action = "mismatch"
	inputTotals        action = "totals"
	inputClearing      action = "clearing"
	inputLaneDeletion  action = "lane_deletion"
	inputDirectPost    action = "direct_post"

	inputReenteredConflict action = "reentered_conflict"
)

var doubtInputs = []action{
	inputCorrectedLine, inputCorrectedLine, inputRejectedLine, inputConflict, inputReusedID, inputImport, inputCutImport,
	inputRefusedImport, inputMismatch, inputTotals, inputTotals, inputClearing, inputLaneDeletion, inputDirectPost,
}

// addSale adds a sale to the journal. Nothing refers to it, and no lane has it yet. Its amount is unique, so that
// no other sale can make totals that count it agree.
func (r *doubtRunner) addSale(sinceStart time.Duration) *Transaction {
	sale := &Transaction{Key: fmt.Sprint("extra-", len(r.journal)), Type: pos.Sale, Time: sinceStart,
		Lines: []pos.Item{{Category: Categories[0], Units: 1, AmountCents: int64(len(r.journal))}}}
	r.journal = append(r.journal, sale)
	return sale
}

func (r *doubtRunner) addUnsentSale(day int) *Transaction {
	r.lackingDays |= NewDaySet(day, day)
	return r.addSale(time.Duration(day)*OneDay + time.Hour)
}

// addInput draws one of kinds. m is running, and the lane that is always connected reaches it.
func (r *doubtRunner) addInput(m *machine, kinds ...action) {
	kind, pastDay := PickOne(r.Random, kinds...), GetDay(r.now)-1-r.Random.IntN(PickOne(r.Random, 2, 3*WindowDays))
	if pastDay < 1 {
		return
	}
	r.writeTrace("%s: %s at %s, past day %d", FormatTime(r.now), kind, m.name, pastDay)
	r.counters[string(kind)]++
	switch kind {
	case inputCorrectedLine, inputRejectedLine:
		r.addRejectedLine(m, kind == inputCorrectedLine)
	case inputConflict, inputReusedID:
		r.addReusedID(m, kind == inputConflict)
	case inputReenteredConflict:
		r.reenterConflict(m)
	case inputImport, inputCutImport:
		r.importSale(m, pastDay, kind == inputCutImport)
	case inputRefusedImport:
		sale := r.addUnsentSale(pastDay)
		RequireValue(m.gateway.ReportRejections([]gateway.RejectedReceipt{{ID: sale.Key, Day: ToDate(pastDay)}}))
	case inputMismatch:
		r.addUnsentSale(pastDay)
		r.sendTotals(m, pastDay)
	case inputTotals:
		r.sendTotals(m, pastDay)
	case inputClearing:
		RequireValue(m.gateway.ClearGaps(ToDate(pastDay), ToDate(pastDay)))
	case inputLaneDeletion:
		r.deleteLane(m)
	case inputDirectPost:
		r.postDirectly(m)
	}
	if m.gateway != nil {
		r.relays[0].deliverBatch(m, r.now, unlimitedLineCount)
	}
}

// addRejectedLine sends a sale with a wrong or unreadable time, and perhaps its correction, under the same id or not.
func (r *doubtRunner) addRejectedLine(m *machine, isCorrected bool) {
	sale := r.addSale(r.now)
	wrong := buildLine(sale)
	wrong.Time = wrong.Time.Add(PickOne(r.Random, 2*OneDay, -Window-OneDay, -400*OneDay))
	wrong = PickOne(r.Random, wrong, wrong, buildMalformedLine(sale))
	wrong.ID = PickOne(r.Random, sale.Key, "wrong-"+sale.Key)
	lines := []relayLine{{Line: wrong, confirmedAt: r.now}}
	if isCorrected {
		lines = append(lines, relayLine{Line: buildLine(sale), recorded: sale, confirmedAt: r.now})
	} else {
		r.lackingDays |= NewDaySet(GetDay(r.now), GetDay(r.now))
	}
	r.confirmWithCopy(lines...)
	r.relays[0].deliverBatch(m, r.now, unlimitedLineCount)
	if isCorrected {
		RequireValue(m.gateway.ResolveRejections([]string{wrong.ID}))
	}
}

// postDirectly posts a sale without a lane. After the refusal, its till sends it to a relay, or drops it. The
// operator resubmits some of those.
func (r *doubtRunner) postDirectly(m *machine) {
	sale := r.addSale(r.now)
	line := buildLine(sale)
	line.Number = 1
	if _, err := m.gateway.Ingest([]pos.Line{line}, false); refusal.GetCode(err) != refusal.Conflict {
		panic(fmt.Sprintf("a direct post returns %v, expected a conflict", err))
	}
	entries := RequireValue(m.gateway.ListRejected())
	switch {
	case r.DrawEvent(0.5):
		r.confirmWithCopy(relayLine{Line: buildLine(sale), recorded: sale, confirmedAt: r.now})
	case len(r.journal)%2 == 0 && r.resubmitEntry(m, entries[len(entries)-1].Sequence):
		m.received[sale] = true
	default:
		r.lackingDays |= NewDaySet(GetDay(r.now), GetDay(r.now))
	}
}

// confirmWithCopy adds lines to the first relay. The second delivers its copies when it is next connected, or later.
func (r *doubtRunner) confirmWithCopy(lines ...relayLine) {
	r.relays[0].lines = append(r.relays[0].lines, lines...)
	for _, line := range lines {
		line.origin = r.relays[0].laneID
		r.delayedCopies = append(r.delayedCopies, line)
	}
}

// addReusedID sends a sale under the id of another: a recent one, or one whose raw data may be deleted.
func (r *doubtRunner) addReusedID(m *machine, isRecent bool) {
	first := r.addSale(r.now)
	r.confirmWithCopy(relayLine{Line: buildLine(first), recorded: first, confirmedAt: r.now})
	if !isRecent {
		r.reusableSales = append(r.reusableSales, first)
		if r.reusableSales[0].Time > r.now-2*Window {
			return
		}
		first, r.reusableSales = r.reusableSales[0], r.reusableSales[1:]
	}
	second := r.addSale(r.now)
	second.ReusedID = first.Key
	r.confirmWithCopy(relayLine{Line: buildLine(second), recorded: second, confirmedAt: r.now})
	r.relays[0].deliverBatch(m, r.now, unlimitedLineCount)
	for _, entry := range RequireValue(m.gateway.ListRejected()) {
		if entry.ID == first.Key && entry.Code == gateway.CodeConflict && r.DrawEvent(0.5) {
			r.resubmitEntry(m, entry.Sequence)
		}
	}
}

// resubmitEntry reports whether the entry is saved.
func (r *doubtRunner) resubmitEntry(m *machine, sequence int64) bool {
	options := gateway.ResubmitOptions{Sequences: []int64{sequence}, IDSuffix: "-b"}
	report, err := m.gateway.Resubmit(options)
	if !errors.Is(err, gateway.ErrMarkNotCopied) {
		RequireNoError(err)
	}
	r.counters["resubmitted_lines"] += report.Accepted
	return report.Accepted == 1
}

// reenterConflict sends a sale under the id of one that retention soon deletes, and again under its own id. Nobody
// resolves the conflict.
func (r *doubtRunner) reenterConflict(m *machine) {
	ownerIndex := slices.IndexFunc(r.journal, func(t *Transaction) bool {
		return t.Type == pos.Sale && m.received[t] && r.now-Window < t.Time && t.Time < r.now-Window+OneDay
	})
	if ownerIndex < 0 {
		return
	}
	sale := r.addSale(r.now)
	conflict := buildLine(sale)
	conflict.ID = r.journal[ownerIndex].GetID()
	r.confirmWithCopy(relayLine{Line: conflict, confirmedAt: r.now},
		relayLine{Line: buildLine(sale), recorded: sale, confirmedAt: r.now})
}

// importSale imports a sale of day as the importer does. The file of a cut import lacks a second one.
func (r *doubtRunner) importSale(m *machine, day int, isCut bool) {
	RequireValue(m.gateway.MarkUnverified(gateway.ImportMark{Dates: []cell.Day{ToDate(day)}}))
	r.syncMachine(m)
	if m.gateway == nil { // It is fenced.
		return
	}
	sale := r.addSale(time.Duration(day)*OneDay + time.Hour)
	line := buildLine(sale)
	line.Number = 1
	report, err := m.gateway.Ingest([]pos.Line{line}, true)
	if errors.Is(err, gateway.ErrMarkNotCopied) { // The import has failed, and says so.
		r.journal = r.journal[:len(r.journal)-1]
		return
	}
	RequireNoError(err)
	if isCut {
		r.addUnsentSale(day)
	}
	m.received[sale] = report.Accepted == 1
	r.counters["imported_sales"] += report.Accepted
	if !isCut {
		r.sendTotals(m, day)
	}
}

// sendTotals closes day with the tills' own totals.
func (r *doubtRunner) sendTotals(m *machine, day int) {
	expected := r.getOracle(len(r.journal))[day]
	totals := gateway.ControlTotals{SalesCents: &expected.Sales.Cents, TransactionCount: &expected.TransactionCount}
	RequireValue(m.gateway.CloseDay(ToDate(day), totals, gateway.CloseOptions{IsCallerLocal: true}))
}

// deleteLane deletes the last lane while it is disconnected. A catalog reaches only a gateway that is online.
func (r *doubtRunner) deleteLane(m *machine) {
	last := len(r.relays) - 1
	if len(r.relays) < laneCount || r.isConnected(last) || r.now < m.reconnectTime {
		return
	}
	r.counters["deleted_lanes"]++
	r.relays, r.catalog = r.relays[:last], r.catalog.Clone()
	r.catalog.Stores[0].EditLanes(slices.Clone(r.catalog.Stores[0].Lanes[:last]), r.catalog.Revision)
	r.catalog.Revision++
	for _, other := range r.machines {
		if other.gateway != nil {
			RequireNoError(other.gateway.SetCatalog(r.catalog))
		}
	}
	r.syncMachine(m)
}
