package recovery

import (
	"errors"
	"io"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/vfs/memfs"
	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	actionBackUpStore  action = "back_up_store"
	faultJointRestore  action = "joint_restore"
	faultDirectorySwap action = "directory_swap"
	inputImportedLines action = "imported_lines"
)

// storeBackup is a copy of one machine, with its gateway's disk and its outbox.
type storeBackup struct {
	machineImage
	outbox outbox
}

// decreaseRunner is a failoverRunner whose replays can lack acked transactions. A restored outbox claims the time that
// it has lost, which is worse than a real one. No central amount may fall unless the journal has a void for it.
type decreaseRunner struct {
	*failoverRunner
	backup *storeBackup
	// checked has the sums of each day as of its last check that passed.
	checked Version
	// overtakingReturns were in a release of a gateway that lacked their sales.
	overtakingReturns map[*Transaction]bool
	// importedReturnDays have an imported return.
	importedReturnDays DaySet
}

func TestRandomLossesLowerNoAmountWithoutAVoid(t *testing.T) {
	RunSeeds(t, ListSeeds(*failoverSeedCount), func(seed uint64) (map[string]int, error) {
		r := newDecreaseRunner(seed, nil)
		return r.counters, r.runHistory()
	}, func(t *testing.T, seed uint64, err error) {
		if *traces {
			err = newDecreaseRunner(seed, t.Output()).runHistory()
		}
		t.Errorf("seed %d: %v", seed, err)
	})
}

func TestImportedReturnAfterAJointRestoreLowersNoMeasure(t *testing.T) {
	if err := newDecreaseRunner(1176, nil).runHistory(); err != nil {
		t.Fatal(err)
	}
}

func newDecreaseRunner(seed uint64, trace io.Writer) *decreaseRunner {
	r := &decreaseRunner{failoverRunner: newFailoverRunner(seed, trace), overtakingReturns: map[*Transaction]bool{}}
	r.losesOutboxes, r.faultRate, r.maxReceiptCount = false, min(r.faultRate, 0.1), min(r.maxReceiptCount, 24)
	r.checkChange = r.checkDecreases
	return r
}

func (r *decreaseRunner) runHistory() error {
	return CatchFailure(func() {
		r.startMachine(r.machines[0])
		for r.now < 4*Window {
			interval := r.PickDuration(PickOne(r.Random, time.Hour, maxStepInterval, maxStepInterval))
			r.now += interval
			r.addReceipts(min(interval, 40*time.Minute))
			for _, m := range r.machines {
				r.runMachine(m)
			}
			if m := PickOne(r.Random, r.machines[:]...); m.gateway != nil && r.DrawEvent(0.3) {
				r.runAction(m, PickOne(r.Random,
					actionBackUpStore, actionBackUpStore, faultJointRestore, faultDirectorySwap, inputImportedLines))
			}
			for r.DrawEvent(r.faultRate) {
				r.injectMachineFault()
			}
		}
	})
}

func (r *decreaseRunner) runAction(m *machine, kind action) {
	if kind == faultJointRestore && r.backup == nil {
		return
	}
	r.writeTrace("%s: %s, machine %s", FormatTime(r.now), kind, m.name)
	r.counters[string(kind)]++
	switch kind {
	case actionBackUpStore:
		r.backup = &storeBackup{machineImage{m.disk.CopyFiles(), maps.Clone(m.received)}, r.outboxes[1]}
		r.backup.outbox.lines = slices.Clone(r.outboxes[1].lines)
	case faultJointRestore:
		r.stopMachine(m)
		r.backup.outbox.lossCount = r.outboxes[1].lossCount + 1
		r.markFalseClaims(r.backup.outbox)
		m.machineImage, r.outboxes[1], r.backup = r.backup.machineImage, r.backup.outbox, nil
		r.startMachine(m)
	case faultDirectorySwap:
		r.swapDirectory(m)
	default:
		r.importLines(m)
	}
}

// markFalseClaims records the transactions that the second outbox loses by its return to restored.
func (r *decreaseRunner) markFalseClaims(restored outbox) {
	for _, t := range r.outboxes[1].lines {
		if !slices.Contains(restored.lines, t) {
			r.falselyClaimed = append(r.falselyClaimed, t)
		}
	}
}

// swapDirectory empties or restores the directory of m during a write, which fails.
func (r *decreaseRunner) swapDirectory(m *machine) {
	m.machineImage = machineImage{received: map[*Transaction]bool{}}
	if r.backup != nil && r.DrawEvent(0.5) {
		m.machineImage, r.backup = r.backup.machineImage, nil
	}
	replacement := *memfs.New(m.files)
	m.disk.SetWriteHook(func() error {
		*m.disk = replacement
		return syscall.EIO
	})
	if _, err := m.gateway.MarkUnverified(gateway.ImportMark{}); err == nil {
		RequireNoError(errors.New("the write to the detached directory succeeded"))
	}
}

// importLines imports a sale and an unlinked return of yesterday, which no outbox has. Nothing refers to either.
func (r *decreaseRunner) importLines(m *machine) {
	for _, kind := range []pos.Type{pos.Sale, pos.Return} {
		added := r.AddBasket(kind, max(r.now-OneDay, 0))
		r.Receipts = r.Receipts[:len(r.Receipts)-1]
		added.Key = "imported-" + added.Key + "-" + string(kind) + FormatTime(r.now)
		line := buildLine(added.Transaction)
		line.Number = 1
		report, err := m.gateway.Ingest([]pos.Line{line}, true)
		if errors.Is(err, gateway.ErrMarkNotCopied) {
			r.runMachine(m)
			if m.gateway == nil {
				return
			}
			report, err = m.gateway.Ingest([]pos.Line{line}, true)
		}
		if !errors.Is(err, gateway.ErrMarkNotCopied) {
			RequireNoError(err)
		}
		if report.Accepted == 1 {
			r.journal, m.received[added.Transaction] = append(r.journal, added.Transaction), true
			r.counters["imported_"+string(kind)]++
			if kind == pos.Return {
				r.importedReturnDays |= NewDaySet(GetDay(added.Time), GetDay(added.Time))
			}
		}
	}
}

// checkDecreases compares the checksums of the units, which are positive in each line, even one with negative cents.
// A return whose sale arrives late leaves its day and waits for that sale. So the refunds of a withheld day may be
// lower by those returns alone, and must be back once it is final.
// Cells have no ids, so on a flagged day an imported return can pass for the replay of a lost one. The checksum may
// then be lower if neither the cents nor the units are, and must be back once the flag ends.
func (r *decreaseRunner) checkDecreases(previous, current *Version) {
	voided, overtaking := r.sumVoidedChecksums(), r.sumOvertakingChecksums()
	for _, group := range current.Groups {
		days := current.ExtendToGroups(previous.ExtendToGroups(group))
		before, after := r.checked.SumDays(days), current.SumDays(days)
		var allowance, relinkAllowance int64
		for _, day := range days.ListDays() {
			allowance += voided[day]
			if days&^current.FinalDays != 0 {
				relinkAllowance += overtaking[day]
			}
		}
		sales, paid := after.Sales.Subtract(before.Sales), after.RefundsPaid.Subtract(before.RefundsPaid)
		permanentCount, _, salesChecksum := sales.SplitUnits()
		_, _, paidChecksum := paid.SplitUnits()
		hasLowerPaid := paidChecksum < -allowance
		mayBeReplaced := days&current.FlaggedDays&r.importedReturnDays != 0 && min(paid.Cents, paid.Units) >= 0
		if permanentCount < 0 || salesChecksum < -allowance || paidChecksum < -allowance-relinkAllowance && !mayBeReplaced {
			RequireNoError(NewViolation("amount_falls_without_a_void", "days %v change by sales %v and refunds paid %v",
				days, sales, paid))
		}
		for _, day := range days.ListDays() {
			r.checked.Days[day].Sales = current.Days[day].Sales
			if !hasLowerPaid {
				r.checked.Days[day].RefundsPaid = current.Days[day].RefundsPaid
			}
		}
		r.counters["decrease_checks"]++
	}
}

// sumOvertakingChecksums updates overtakingReturns, and returns their checksums by the day of payment.
func (r *decreaseRunner) sumOvertakingChecksums() map[int]int64 {
	byKey, sums := map[string]*Transaction{}, map[int]int64{}
	for _, t := range r.journal {
		byKey[t.Key] = t
		sale := byKey[t.OriginalKey]
		if t.Type != pos.Return || sale == nil {
			continue
		}
		if slices.ContainsFunc(r.machines[:], func(m *machine) bool { return m.released[t] && !m.released[sale] }) {
			r.overtakingReturns[t] = true
		}
		if r.overtakingReturns[t] {
			_, _, checksum := SumLines(t.Lines...).SplitUnits()
			sums[GetDay(t.Time)] += checksum
		}
	}
	return sums
}

// sumVoidedChecksums returns, by day, the checksums of the lines that a void can take out of that day.
func (r *decreaseRunner) sumVoidedChecksums() map[int]int64 {
	parts, sums := map[string][]*Transaction{}, map[int]int64{}
	for _, t := range r.journal {
		parts[t.Key], parts[t.ReceiptKey] = append(parts[t.Key], t), append(parts[t.ReceiptKey], t)
	}
	for _, void := range r.journal {
		if void.Type != pos.Void {
			continue
		}
		for _, part := range parts[void.OriginalKey] {
			_, _, checksum := SumLines(part.Lines...).SplitUnits()
			sums[GetDay(part.Time)] += checksum
			sums[GetDay(void.Time)] += checksum // Its refund can be replaced.
		}
	}
	return sums
}
