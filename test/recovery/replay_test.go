package recovery

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	inputResolvedConflict action = "resolved_conflict"
	inputResolvedClosure  action = "resolved_closure"
	inputWindowEdit       action = "window_edit"
	inputTillOutage       action = "till_outage"
	inputLateRefund       action = "late_refund"
	inputEarlyLane        action = "early_lane"
	inputWrappedIDs       action = "wrapped_ids"

	maxEditedWindowDays = WindowDays + 2
	earlyLaneIndex      = laneCount - 1
)

// replayInputs are those of a replayRunner. The first ordinaryInputCount need no operator.
var replayInputs = []action{
	inputWindowEdit, inputWrappedIDs,
	inputResolvedConflict, inputResolvedClosure, inputTillOutage, inputLateRefund, inputEarlyLane,
}

const ordinaryInputCount = 2

// replayRunner has inputs whose verdict or link a replay can derive in another way, a history that can be longer than
// the replay, and losses of the disk. Its reference is the version before each loss, since no oracle of the journal
// alone decides those inputs.
type replayRunner struct {
	*doubtRunner
	inputs []action
	// originals have no return and no void yet. lateRefunds are dated, and not confirmed yet.
	originals, lateRefunds []*Transaction
	// earlyDays have a sale that only the early lane and the active gateway have.
	earlyDays DaySet
	// deletedThrough bounds the times of the transactions that a gateway has deleted under an earlier window.
	deletedThrough time.Duration
	// editsAtLoss adds a window edit that only the successor receives.
	editsAtLoss bool
	// hasLateVoids makes the late refunds of earlier days voids, every second one with lines.
	hasLateVoids bool
}

func TestRandomLossesChangeNoExactDay(t *testing.T) {
	RunSeeds(t, ListSeeds(*failoverSeedCount), func(seed uint64) (map[string]int, error) {
		r := newReplayRunner(seed, nil)
		return r.counters, r.runHistory()
	}, func(t *testing.T, seed uint64, err error) {
		if *traces {
			err = newReplayRunner(seed, t.Output()).runHistory()
		}
		t.Errorf("seed %d: %v", seed, err)
	})
}

func TestOldDiskAppliesNoVoidTwiceAfterALoweredWindow(t *testing.T) {
	if err := newReplayRunner(5574, nil).runHistory(); err != nil {
		t.Fatal(err)
	}
}

func TestRaisedWindowLetsNoReplayLinkALateReturnUnflagged(t *testing.T) {
	if err := newReplayRunner(9373, nil).runHistory(); err != nil {
		t.Fatal(err)
	}
}

func TestLossMovesNoReturnThatHadLackedItsDeletedSale(t *testing.T) {
	for _, seed := range []uint64{30187, 30484} {
		if err := newReplayRunner(seed, nil).runHistory(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// newReplayRunner gives every third history only ordinary inputs.
func newReplayRunner(seed uint64, trace io.Writer) *replayRunner {
	r := &replayRunner{doubtRunner: newDoubtRunner(seed, trace), editsAtLoss: seed%5 == 0, hasLateVoids: seed%5 < 2}
	r.faultRate, r.lacksOracle = 0, true
	for index, input := range replayInputs {
		if index < ordinaryInputCount && r.DrawEvent(0.6) || seed%3 != 0 && r.DrawEvent(0.3) {
			r.inputs = append(r.inputs, input)
		}
	}
	r.catalog = r.catalog.Clone()
	r.catalog.Stores[0].Lanes = slices.Clone(r.catalog.Stores[0].Lanes) // All histories share the original.
	r.catalog.Stores[0].Lanes[earlyLaneIndex].From = new(ToDate(MaxDay))
	return r
}

func (r *replayRunner) drawInput(input action, rate float64) bool {
	if !slices.Contains(r.inputs, input) || !r.DrawEvent(rate) {
		return false
	}
	r.writeTrace("%s: %s", FormatTime(r.now), input)
	r.counters[string(input)]++
	return true
}

func (r *replayRunner) getActive() *machine {
	if r.machines[0].gateway != nil {
		return r.machines[0]
	}
	return r.machines[1]
}

func (r *replayRunner) runHistory() error {
	return CatchFailure(func() {
		r.startMachine(r.machines[0])
		day := 0
		for range 2 {
			for lastDay := day + 3 + r.Random.IntN(24); day < lastDay; day++ {
				r.runDay(day, true)
			}
			day = r.checkLoss(day)
		}
	})
}

// checkLoss replaces the active gateway before day, and runs days without refunds. It returns the next day.
func (r *replayRunner) checkLoss(day int) int {
	previous, lost := r.latest, r.getActive()
	if r.isConnected(earlyLaneIndex) && r.drawInput(inputEarlyLane, 0.6) {
		r.earlyDays |= NewDaySet(day-1, day-1)
		r.confirm(earlyLaneIndex, r.newTransaction(pos.Sale, r.now))
		for _, index := range []int{earlyLaneIndex, 0, 1} {
			r.relays[index].deliverBatch(lost, r.now, unlimitedLineCount)
		}
		r.outboxes[earlyLaneIndex].reconnectTime = MaxDay * OneDay
	}
	r.writeTrace("%s: loss", FormatTime(r.now))
	r.counters["losses"]++
	r.stopMachine(lost)
	if r.editsAtLoss {
		r.reviseCatalog(r.editWindow)
	}
	r.startMachine(r.machines[1-slices.Index(r.machines[:], lost)])
	r.runMachines()
	const quietDayCount = 2
	for range quietDayCount {
		r.checkAdoptedDays(previous)
		r.runDay(day, false)
		day++
	}
	r.checkAdoptedDays(previous)
	return day
}

// checkAdoptedDays requires that no day which was and is exact has changed, and that no silence has ended.
func (r *replayRunner) checkAdoptedDays(previous *Version) {
	current := r.latest
	if days := listSilentDays(previous) &^ listSilentDays(current); days != 0 {
		RequireNoError(NewViolation("silence_ends_without_evidence", "days %v", days))
	}
	if days := r.earlyDays & current.FinalDays &^ current.FlaggedDays; days != 0 {
		RequireNoError(NewViolation("early_lane_is_lost", "days %v", days))
	}
	for _, group := range current.Groups {
		if !current.IsExact(group) || !previous.IsExact(group) || previous.ExtendToGroups(group) != group {
			continue
		}
		r.counters["unchanged_day_checks"]++
		before, after := previous.SumDays(group), current.SumDays(group)
		// A refund by sale date is pending until the day of its payment is final.
		isRevisable := slices.Max(group.ListDays()) >= ToOffset(previous.Summary.RevisableSince)
		if isRevisable && previous.Summary.HasPendingReturns {
			before.Refunds = after.Refunds
		}
		if before != after {
			RequireNoError(NewViolation("loss_changes_exact_day", "days %v: %+v, expected %+v", group, after, before))
		}
	}
}

func listSilentDays(v *Version) (days DaySet) {
	for _, gap := range v.Summary.GetGaps() {
		if gap.Reason == wire.Gap_NO_TRANSACTIONS {
			days |= ToDaySet(gap)
		}
	}
	return days
}

// runDay has too few shoppers for the cells of its first hours, so that those are folded.
func (r *replayRunner) runDay(day int, hasInputs bool) {
	start, isOutage := time.Duration(day)*OneDay, hasInputs && day > 2 && r.drawInput(inputTillOutage, 0.1)
	r.now = start + 18*time.Hour
	for hour := time.Duration(9); hour < 18; hour++ {
		saleCount := 7
		if hour == 17 {
			saleCount = 14
		} else if isOutage && hour > 9 && hour < 16 {
			saleCount = 0
		}
		for index := range time.Duration(saleCount) {
			sale := r.newTransaction(pos.Sale, start+hour*time.Hour+4*index*time.Minute)
			r.originals = append(r.originals, sale)
			r.confirm(r.Random.IntN(earlyLaneIndex), sale)
		}
	}
	if hasInputs {
		r.addRefunds()
	}
	r.runMachines()
	if hasInputs {
		r.addOperatorInputs()
	}
	r.now += 4 * time.Hour
	r.runMachines()
}

func (r *replayRunner) newTransaction(kind pos.Type, instant time.Duration) *Transaction {
	day := GetDay(r.now)
	r.receiptCounts[day]++
	t := &Transaction{Key: fmt.Sprint(day, "-", r.receiptCounts[day]), Type: kind, Time: instant}
	t.Shopper = "s" + t.Key
	if slices.Contains(r.inputs, inputWrappedIDs) {
		t.ReusedID = fmt.Sprint(day%idPeriodDays, "-", r.receiptCounts[day])
	}
	if kind != pos.Void {
		t.Lines = []pos.Item{{Category: Categories[0], Units: 1, AmountCents: 100 + r.Random.Int64N(9000)}}
	}
	return t
}

func (r *replayRunner) confirm(laneIndex int, t *Transaction) {
	o := &r.relays[laneIndex]
	o.deleteExpired(r.now)
	o.lines = append(o.lines,
		relayLine{Line: buildLine(t), recorded: t, confirmedAt: r.now, windowDays: r.catalog.CorrectionWindowDays})
}

// addRefunds adds returns of any age, and voids whose originals are retained. A late return arrives in its own window,
// and perhaps after the deletion of its sale.
func (r *replayRunner) addRefunds() {
	currentWindow := time.Duration(r.catalog.CorrectionWindowDays) * OneDay
	for _, refund := range r.lateRefunds {
		if r.now-refund.Time < currentWindow {
			r.confirm(0, refund)
		}
	}
	r.lateRefunds = nil
	for range r.Random.IntN(6) {
		index := len(r.originals) - 1 - r.Random.IntN(min(len(r.originals), 70*(maxEditedWindowDays+2)))
		sale := r.originals[index]
		refund := r.newTransaction(pos.Return, r.now-time.Minute)
		refund.OriginalID, refund.Lines = sale.GetID(), sale.Lines
		isRetained := sale.Time > max(r.now-currentWindow, r.deletedThrough)
		switch {
		case r.drawInput(inputLateRefund, 0.3):
			if r.hasLateVoids && GetDay(sale.Time) < GetDay(r.now) {
				refund.Type, refund.Lines = pos.Void, sale.Lines[:index%2]
			}
			r.lateRefunds = append(r.lateRefunds, refund)
		case isRetained && GetDay(sale.Time) < GetDay(r.now) && r.DrawEvent(0.4):
			refund.Type, refund.Lines = pos.Void, nil
			fallthrough
		default:
			r.confirm(r.Random.IntN(earlyLaneIndex), refund)
		}
		r.originals = slices.Delete(r.originals, index, index+1)
	}
}

func (r *replayRunner) addOperatorInputs() {
	if r.drawInput(inputResolvedConflict, 0.15) {
		index := len(r.originals) - 1 - r.Random.IntN(min(len(r.originals), 70*r.catalog.CorrectionWindowDays))
		conflict := r.newTransaction(pos.Sale, r.now)
		conflict.ReusedID, r.originals = r.originals[index].GetID(), slices.Delete(r.originals, index, index+1)
		r.confirm(r.Random.IntN(earlyLaneIndex), conflict)
		r.runMachines()
		r.resolveRejections(conflict)
	}
	if r.drawInput(inputResolvedClosure, 0.1) {
		r.editCatalog(func(catalog *chain.Catalog) { catalog.Stores[0].Closed = new(ToDate(GetDay(r.now) - 1)) })
		rejected := r.newTransaction(pos.Sale, r.now)
		r.confirm(0, rejected)
		r.runMachines()
		r.editCatalog(func(catalog *chain.Catalog) { catalog.Stores[0].Closed = nil })
		r.resolveRejections(rejected)
	}
	if r.drawInput(inputWindowEdit, 0.12) {
		r.editCatalog(r.editWindow)
	}
}

func (r *replayRunner) editWindow(catalog *chain.Catalog) {
	r.deletedThrough = max(r.deletedThrough, r.now-time.Duration(catalog.CorrectionWindowDays)*OneDay)
	catalog.CorrectionWindowDays = 2 + r.Random.IntN(maxEditedWindowDays-1)
	r.writeTrace("    correction_window_days=%d", catalog.CorrectionWindowDays)
}

// resolveRejections enters sale again under a new id if the gateway has rejected it.
func (r *replayRunner) resolveRejections(sale *Transaction) {
	isOwn := func(entry gateway.RejectedEntry) bool { return entry.ID == sale.GetID() }
	if active := r.getActive().gateway; slices.ContainsFunc(RequireValue(active.ListRejected()), isOwn) {
		r.confirm(0, r.newTransaction(pos.Sale, sale.Time))
		RequireValue(active.ResolveRejections([]string{sale.GetID()}))
	}
}

func (r *replayRunner) reviseCatalog(edit func(*chain.Catalog)) {
	r.catalog = r.catalog.Clone()
	edit(r.catalog)
	r.catalog.Revision++
}

func (r *replayRunner) editCatalog(edit func(*chain.Catalog)) {
	r.reviseCatalog(edit)
	RequireNoError(r.getActive().gateway.SetCatalog(r.catalog))
}
