package checker

// The doubts profile gives the paired store bad lines, imports, closes, reused ids, wrong relay clocks and an operator.
// History.Batches has only the transactions that must count, so the other checks find a rejected line that does.

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	inputMalformedLine = "malformed_line"
	inputCorrectedLine = "corrected_line"
	inputFutureLine    = "future_line"
	inputOldLine       = "old_line"
	inputConflict      = "conflict"
	inputReusedID      = "reused_id"
	inputImport        = "import"
	inputMismatch      = "mismatch"

	// importBasketCount has enough shoppers for a release on their own day.
	importBasketCount = 24
	// maxOperatorDayCount is well under the correction window, for which a takeover postpones the deletion of raw data.
	maxOperatorDayCount = 10
	// outboxReplayDays is how far back the outboxes supply a gateway after a takeover.
	outboxReplayDays = 3*correctionWindowDays + 6
	// maxRelayClockError is under the 24 hours by which a sale may be ahead.
	maxRelayClockError = 12 * time.Hour
)

var lineInputs = []string{inputMalformedLine, inputFutureLine, inputConflict, inputOldLine, inputCorrectedLine}

// doubtSource has its own random source, and nothing refers to its transactions.
type doubtSource struct {
	workload
	lineInputCount int
	reusableSales  []transaction
	// reusedIDDays has the days of the two sales of each reused id, and conflictDays those that a replay has rejected.
	reusedIDDays map[string][]int
	conflictDays []int
	// wrongClockMachine, unless nil, has a relay whose clock is off by relayClockError.
	wrongClockMachine *localcluster.Machine
	relayClockError   time.Duration
}

func (s *catalogStore) hasDoubts() bool { return s.Attributes["inputs"] == "doubts" }

// listDoubtScenarios surrounds each of scenarios with the operator's requests, and gives a third of their runs a wrong
// relay clock.
func listDoubtScenarios(scenarios []scenario) (extended []scenario) {
	for _, next := range scenarios {
		extended = append(extended, scenario{next.kind, func(ctx context.Context, t *till) error {
			run := next.run
			if t.doubtSource.random.IntN(3) == 0 {
				run = func(ctx context.Context, t *till) error { return t.runWithWrongRelayClock(ctx, next) }
			}
			if err := t.sendDayInputs(ctx); err != nil {
				return err
			}
			if err := run(ctx, t); err != nil {
				return err
			}
			return t.runStepsAndResolve(ctx, 1+t.doubtSource.random.IntN(hoursPerDay))
		}})
	}
	return extended
}

// runWithWrongRelayClock ends by trading until the true time has passed a fast clock, which cannot go back.
func (t *till) runWithWrongRelayClock(ctx context.Context, next scenario) error {
	source := t.doubtSource
	source.wrongClockMachine = t.pair.Machines[source.random.IntN(len(t.pair.Machines))]
	source.relayClockError = time.Duration(source.random.Int64N(int64(2*maxRelayClockError))) - maxRelayClockError
	t.session.faultLog.Println("wrong clock", source.wrongClockMachine.Relay.ID, source.relayClockError)
	t.session.report.addEvents("wrong_relay_clocks", 1)
	err := next.run(ctx, t)
	source.wrongClockMachine = nil
	for end := t.gateway.clock.Add(max(0, source.relayClockError)); err == nil && !t.gateway.clock.After(end); {
		err = t.runSteps(ctx, 1, t.gateway)
	}
	return err
}

// setRelayClock ignores errors: a process that is down gets the time at its start, and a clock refuses to go back.
func (t *till) setRelayClock(ctx context.Context, machine *localcluster.Machine) {
	ctx, cancel := context.WithTimeout(ctx, t.session.stepInterval)
	defer cancel()
	if t.doubtSource == nil || machine != t.doubtSource.wrongClockMachine {
		_ = machine.SetRelayClock(ctx, t.gateway.clock)
		return
	}
	body := encodeClock(t.gateway.clock.Add(t.doubtSource.relayClockError))
	relay := newEndpoint(t.session.client, machine.Relay.ID, machine.Relay.HTTPAddress, machine.Gateway.AdminToken)
	_ = relay.sendRequest(ctx, http.MethodPost, "/v1/clock", body, new([]byte))
}

func (t *till) findDoubt(day int) *doubt {
	if index := slices.IndexFunc(t.Doubts, func(other *doubt) bool { return other.Day == day }); index >= 0 {
		return t.Doubts[index]
	}
	return nil
}

// addDoubt keeps a third of the doubts open past the correction window, in which a gateway keeps a rejection.
func (t *till) addDoubt(added *doubt) {
	added.resolutionDay = added.Day + finalDayAge + []int{0, 8, correctionWindowDays}[len(t.Doubts)%3]
	t.Doubts = append(t.Doubts, added)
	t.session.faultLog.Println("doubt", added.Kind, date(added.Day), added.rejectedID)
	t.session.report.addEvents("input_"+added.Kind, 1)
}

func (t *till) addConfirmedBatch(sent []transaction) {
	next := &batch{Transactions: sent, SentAt: time.Now(), GatewayClock: t.gateway.clock, LateRequiredVersion: noVersion}
	t.Batches = append(t.Batches, next)
	t.applyConfirmedBatch(next)
}

// canDateInput reports whether a line of kind, or else each relay's clock, shows that it is of day. A relay with a
// manual clock has no monotonic one, from which it would take the time while no gateway replies.
func (t *till) canDateInput(kind string, day int) bool {
	relayDay, _ := t.store.getDayHour(t.gateway.clock.Add(t.doubtSource.relayClockError))
	return kind != inputFutureLine && kind != inputOldLine || t.doubtSource.wrongClockMachine == nil || relayDay >= day
}

// sendLineInput sends a sale, whose id may be that of an old one. On about every fifth day, a bad line follows it.
// They share a request, since requests to different relays have no order.
func (t *till) sendLineInput(ctx context.Context, step int) error {
	source := t.doubtSource
	day, hour := getStepHour(step)
	if source.random.IntN(hoursPerDay) > 0 {
		return nil
	}
	sales := source.generateSales(step, 2)
	kind, counted, bad := "", sales[:1], sales[1]
	next := lineInputs[source.lineInputCount%len(lineInputs)]
	if source.random.IntN(4) == 0 && t.findDoubt(day) == nil && t.canDateInput(next, day) {
		kind = next
		source.lineInputCount++
	}
	reusableBefore := t.store.getTime(day-correctionWindowDays-2, 0, 0)
	if kind == "" && len(source.reusableSales) > 0 && source.reusableSales[0].Time.Before(reusableBefore) {
		firstOwnerDay, _ := t.store.getDayHour(source.reusableSales[0].Time)
		source.reusedIDDays[source.reusableSales[0].ID] = []int{firstOwnerDay, day}
		counted[0].ID, source.reusableSales = source.reusableSales[0].ID, source.reusableSales[1:]
		t.session.report.addEvents("input_"+inputReusedID, 1)
	} else if kind == "" {
		source.reusableSales = append(source.reusableSales, counted[0])
	}
	switch kind {
	case inputFutureLine: // A replay after that date must not count it.
		bad.Time = bad.Time.AddDate(0, 0, 3)
	case inputOldLine:
		bad.Time = bad.Time.AddDate(0, 0, -correctionWindowDays-3)
	case inputConflict:
		bad.ID = counted[0].ID
	}
	body, badLine := encodeTransactions(counted), encodeTransactions([]transaction{bad})
	if kind == inputMalformedLine || kind == inputCorrectedLine {
		badLine = bytes.Replace(badLine, []byte(`"units":`), []byte(`"units":0.5`), 1)
	}
	if kind == inputCorrectedLine {
		counted, body = sales, slices.Concat(body, badLine, encodeTransactions(sales[1:]))
		t.session.report.addEvents("input_"+kind, 1)
	} else if kind != "" {
		body = append(body, badLine...)
		added := &doubt{Kind: kind, Day: day, RequiredThrough: t.store.getTime(day, hour+1, 0), rejectedID: bad.ID}
		added.statedDay, _ = t.store.getDayHour(bad.Time)
		t.addDoubt(added)
	}
	t.addConfirmedBatch(counted)
	index := source.random.IntN(len(t.pair.Machines))
	return waitUntil(ctx, func() error {
		index = 1 - index
		return t.sendToRelay(ctx, t.pair.Machines[index], body, new([]byte))
	})
}
