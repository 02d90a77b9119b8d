package recovery

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

func TestRandomFailoversKeepEveryProperty(t *testing.T) {
	runSeeds(t, listSeeds(*failoverSeedCount), func(seed uint64) (map[string]int, error) {
		r := newFailoverRunner(seed, nil)
		return r.counters, r.runHistory()
	}, func(t *testing.T, seed uint64, err error) {
		if *traces {
			err = newFailoverRunner(seed, t.Output()).runHistory()
		}
		t.Errorf("seed %d: %v", seed, err)
	})
}

func TestReplayEndsTheFlagsOfDaysThatALatePostingJoins(t *testing.T) {
	if err := newFailoverRunner(840298, nil).runHistory(); err != nil {
		t.Fatal(err)
	}
}

func TestWholeReplayEndsTheGapsOfAGroupOfPostedDays(t *testing.T) {
	if err := newFailoverRunner(570, nil).runHistory(); err != nil {
		t.Fatal(err)
	}
}

// observePush checks the increments that an aggregator can compute from pushes, whether or not it saves them.
func (r *failoverRunner) observePush(push *wire.Delta) {
	for _, block := range push.GetBlocks() {
		for _, c := range requireValue(cell.DecodeRows(nil, cell.Day(block.Day), block.Cells)) {
			if c.View != cell.ViewPartition || c.Slot == cell.NoSlot || slices.Contains(r.observedCells[c.Key], c) {
				continue
			}
			for _, earlier := range r.observedCells[c.Key] {
				if err := checkPrivacy(&version{cells: []cell.Cell{earlier}}, &version{cells: []cell.Cell{c}}, nil, 0); err != nil {
					requireNoError(newViolation("second_fold", "%v", err))
				}
			}
			r.observedCells[c.Key] = append(r.observedCells[c.Key], c)
		}
	}
}

// checkWrittenVersion checks a version that the central tier has saved from m.
func (r *failoverRunner) checkWrittenVersion(m *machine, current *version) {
	previous := r.latest
	r.latest = current
	r.exceedsReplay = r.exceedsReplay || mayExceedReplay(previous, r.now)
	if r.trace != nil {
		r.writeTrace("    %s, version %d of %s: %s", formatTime(r.now), current.summary.Version, m.name,
			current.formatChanges(previous))
	}
	if r.checkChange != nil {
		r.checkChange(previous, current)
	}
	if !r.isPrivacyExempt && current.summary.Digest != previous.summary.GetDigest() {
		requireNoError(checkPrivacy(previous, current, r.journal, newDaySet(0, maxDay)))
	}
	if current.summary.Version != m.gateway.GetSummary().Version {
		r.counters["announcements"]++
		if current.summary.Digest != previous.summary.GetDigest() {
			requireNoError(newViolation("announcement_changes_cells", "version %d", current.summary.Version))
		}
		return
	}
	r.counters["versions"]++
	if r.lacksOracle {
		requireNoError(checkSums(current))
		return
	}
	upperBounds := *current
	upperBounds.finalDays = 0
	requireNoError(cmp.Or(checkSums(current), checkTotals(&upperBounds, r.getOracle(len(r.journal)))))
	r.checkExactDays(m, current)
}

// mayExceedReplay reports whether a flag of v may need older transactions than a replay has at now: late postings have
// joined its day to a distant one, or the store has been offline for days.
func mayExceedReplay(v *version, now time.Duration) bool {
	isLong := func(group daySet) bool {
		days := group.listDays()
		return group&v.flaggedDays != 0 && days[len(days)-1]-days[0] > windowDays
	}
	age := startTime.Add(now).Sub(time.Unix(v.summary.GetReleasedThrough(), 0))
	return slices.ContainsFunc(v.groups, isLong) || v.daysByFlag["UNVERIFIED"] != 0 && age > maxOutage+maxStepInterval
}

// checkExactDays requires each transaction of an exact day, even one that never reached m. Of the other days, whose
// refunds revise it, only what a writer has received can count.
func (r *failoverRunner) checkExactDays(m *machine, current *version) {
	maps.Copy(r.written, m.released)
	exactDays := current.finalDays &^ current.flaggedDays
	expected := computeOracle(slices.DeleteFunc(slices.Clone(r.journal), func(t *transaction) bool {
		return !r.written[t] && !exactDays.contains(getDay(t.Time))
	}))
	uncheckedDays := r.getFalselyClaimedDays()
	for _, group := range current.groups {
		if current.isExact(group) && group&uncheckedDays == 0 {
			r.counters["exact_day_checks"] += bits.OnesCount64(uint64(group))
			requireNoError(checkExactGroup(group, current.sumDays(group), expected.sumDays(group), exactDays))
		}
	}
}

// getFalselyClaimedDays returns the days of falselyClaimed and of the transactions that are linked to them. No gateway
// can know that those days lack something.
func (r *failoverRunner) getFalselyClaimedDays() (days daySet) {
	if len(r.falselyClaimed) == 0 {
		return 0
	}
	keys := map[string]bool{}
	for _, t := range r.falselyClaimed {
		keys[t.Key] = true
	}
	for previousCount := 0; previousCount != len(keys); {
		previousCount = len(keys)
		for _, t := range r.journal {
			if keys[t.Key] || keys[t.OriginalKey] || keys[t.ReceiptKey] {
				keys[t.Key], keys[cmp.Or(t.OriginalKey, t.Key)], keys[cmp.Or(t.ReceiptKey, t.Key)] = true, true, true
				days |= newDaySet(getDay(t.Time), getDay(t.Time))
			}
		}
	}
	return days
}

// finishHistory ends the last day and settles. If the outboxes had everything, every day must then be exact.
func (r *failoverRunner) finishHistory() {
	lastDay := getDay(r.now)
	r.now = time.Duration(lastDay+1)*oneDay + time.Hour
	r.isPrivacyExempt = true
	for _, m := range r.machines {
		r.runMachine(m)
		if m.gateway != nil {
			requireValue(m.gateway.Settle())
			r.syncMachine(m)
		}
	}
	days := newDaySet(0, lastDay)
	switch {
	case days&^r.latest.finalDays != 0:
		requireNoError(newViolation("withheld_after_settle", "%s", r.latest.formatCoverage()))
	case days&r.latest.flaggedDays == 0:
	case r.counters[string(faultLostOutbox)] == 0 && !r.exceedsReplay:
		requireNoError(newViolation("flag_after_whole_replay", "%s", r.latest.formatCoverage()))
	default:
		r.counters["histories_with_final_flag"]++
	}
}
