package recovery

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	unlimitedLineCount = math.MaxInt
	// idPeriodDays is shorter than a replay, and longer than the age of any original.
	idPeriodDays = 3*WindowDays + 2
)

// doubtRunner is a failoverRunner with relays, an operator, and the inputs of doubt_inputs_test.go. Beyond the
// properties of any failover, no doubt ends without its evidence or a clearing.
type doubtRunner struct {
	*failoverRunner
	// relays replace the outboxes, of which only reconnectTime is used.
	relays        []relay
	delayedCopies []relayLine
	reusableSales []*Transaction
	// lackingDays have a sale that is never sent. doubtedDays must be flagged in each later version.
	lackingDays, doubtedDays DaySet
	// inputKinds are the inputs of drawInputs.
	inputKinds []action
	// wrapsIDs makes the tills number their receipts by day, and repeat those ids after idPeriodDays.
	wrapsIDs      bool
	sentIDs       map[string]string
	receiptCounts [MaxDay + 1]int
}

func TestRandomFailoversEndNoDoubtWithoutEvidence(t *testing.T) {
	RunSeeds(t, ListSeeds(*failoverSeedCount), func(seed uint64) (map[string]int, error) {
		r := newDoubtRunner(seed, nil)
		return r.counters, r.runHistory()
	}, func(t *testing.T, seed uint64, err error) {
		if *traces {
			err = newDoubtRunner(seed, t.Output()).runHistory()
		}
		t.Errorf("seed %d: %v", seed, err)
	})
}

func TestRandomDelayedCopiesCountNoConflictTwice(t *testing.T) {
	RunSeeds(t, ListSeeds(*failoverSeedCount/4), func(seed uint64) (map[string]int, error) {
		r := newDoubtRunner(4*seed+2, nil) // Its ids do not wrap.
		// After a loss, a flagged day can have both lines, which the oracle does not allow.
		r.faultRate, r.inputKinds = 0, []action{inputReenteredConflict}
		return r.counters, r.runHistory()
	}, func(t *testing.T, seed uint64, err error) { t.Errorf("seed %d: %v", seed, err) })
}

// newDoubtRunner wraps the ids of the odd histories.
func newDoubtRunner(seed uint64, trace io.Writer) *doubtRunner {
	r := &doubtRunner{failoverRunner: newFailoverRunner(seed, trace)}
	r.wrapsIDs, r.sentIDs = seed%2 == 1, map[string]string{}
	r.losesOutboxes, r.pushLossRate, r.isPrivacyExempt, r.maxReceiptCount = false, 0, true, min(r.maxReceiptCount, 24)
	r.faultRate = min(r.faultRate, 0.1) // Frequent losses would leave no day exact.
	r.inputKinds = doubtInputs
	for _, o := range r.outboxes {
		r.relays = append(r.relays, relay{laneID: o.laneID})
	}
	return r
}

func (r *doubtRunner) isConnected(index int) bool { return r.now >= r.outboxes[index].reconnectTime }

func (r *doubtRunner) runHistory() error {
	const period = outboxRetention + 2*Window
	inputRate := PickOne(r.Random, 0.03, 0.1)
	return CatchFailure(func() {
		r.startMachine(r.machines[0])
		for r.now < period {
			interval := r.PickDuration(PickOne(r.Random, time.Hour, maxStepInterval, maxStepInterval))
			r.now += interval
			r.addRelayReceipts(min(interval, 40*time.Minute))
			r.runMachines()
			r.drawInputs(inputRate)
			for r.DrawEvent(r.faultRate) {
				r.injectMachineFault()
			}
		}
		r.now = time.Duration(GetDay(r.now)+1)*OneDay + 7*time.Hour
		r.runMachines()
	})
}

func (r *doubtRunner) addRelayReceipts(period time.Duration) {
	journalLength := len(r.journal)
	r.addReceipts(period)
	for _, t := range r.journal[journalLength:] {
		if day := GetDay(t.Time); r.wrapsIDs && t.ReceiptKey == "" {
			r.sentIDs[t.Key] = fmt.Sprint(day%idPeriodDays, "-", r.receiptCounts[day])
			r.receiptCounts[day]++
		}
	}
	for index := range r.outboxes {
		o := &r.relays[index%len(r.relays)]
		for _, t := range r.outboxes[index].lines {
			line := buildLine(t)
			line.ID, line.OriginalID = r.getSentID(line.ID), r.getSentID(line.OriginalID)
			o.lines = append(o.lines, relayLine{Line: line, recorded: t, confirmedAt: r.now})
		}
		r.outboxes[index].lines = nil
		o.deleteExpired(r.now)
	}
	// A copy follows its origin's claim of that second, as it does in a store within a heartbeat.
	for isDue := r.DrawEvent(0.03); isDue && len(r.delayedCopies) > 0; r.delayedCopies = r.delayedCopies[1:] {
		if r.delayedCopies[0].confirmedAt >= r.now-maxStepInterval {
			break
		}
		r.relays[1].lines = append(r.relays[1].lines, r.delayedCopies[0])
	}
}

// getSentID returns the id under which the tills send the receipt, or the part of one, with key.
func (r *doubtRunner) getSentID(key string) string {
	receiptKey, _, _ := strings.Cut(key, "/")
	return cmp.Or(r.sentIDs[receiptKey], receiptKey) + key[len(receiptKey):]
}

func (r *doubtRunner) drawInputs(rate float64) {
	for _, m := range r.machines {
		if m.gateway != nil && r.now >= m.resumeTime && r.DrawEvent(rate) {
			r.addInput(m, r.inputKinds...)
		}
	}
}

// runMachines is runMachine for the relays.
func (r *doubtRunner) runMachines() {
	for _, machineIndex := range r.Random.Perm(len(r.machines)) {
		m := r.machines[machineIndex]
		for pass := 0; pass < 2 && m.gateway != nil && r.now >= m.resumeTime; pass++ {
			for _, index := range r.Random.Perm(len(r.relays)) {
				maxLineCount := unlimitedLineCount
				if r.DrawEvent(r.faultRate / 4) {
					maxLineCount = r.Random.IntN(200)
				}
				if r.isConnected(index) {
					r.relays[index].deliverBatch(m, r.now, maxLineCount)
				}
			}
			RequireValue(m.gateway.SetManualClock(StartTime.Add(r.now)))
			m.released = maps.Clone(m.received)
			r.syncMachine(m)
			r.checkDoubts()
		}
	}
}

// checkDoubts requires that a flagged day which lacks a sale for good stays flagged, even while it is not final, which
// checkExactDays does not cover. No evidence can exist for such a day, and a clearing is a flag that never ends.
func (r *doubtRunner) checkDoubts() {
	current := r.latest
	if endedDays := r.doubtedDays &^ current.FlaggedDays; endedDays != 0 {
		RequireNoError(NewViolation("doubt_ends_without_evidence", "days %v: %s", endedDays, current.FormatCoverage()))
	}
	listDays := func(reason wire.Gap_Reason) DaySet { return current.DaysByFlag[reason.String()] }
	gapDays := listDays(wire.Gap_REJECTED_TRANSACTIONS) | listDays(wire.Gap_CONTROL_TOTAL_MISMATCH)
	r.doubtedDays |= listDays(wire.Gap_CLEARED) | r.lackingDays&gapDays
	r.counters["doubted_day_checks"] += len(r.doubtedDays.ListDays())
}
