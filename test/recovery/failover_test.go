package recovery

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"testing"
	"time"

	. "github.com/storesum/storesum/test/store/storetest"
)

func TestRandomFailoversKeepEveryProperty(t *testing.T) {
	RunSeeds(t, ListSeeds(*failoverSeedCount), func(seed uint64) (map[string]int, error) {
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

// checkWrittenVersion checks a version that the central tier has saved from m.
func (r *failoverRunner) checkWrittenVersion(m *machine, current *Version) {
	previous := r.latest
	r.latest = current
	r.exceedsReplay = r.exceedsReplay || mayExceedReplay(previous, r.now)
	if r.trace != nil {
		r.writeTrace("    %s, version %d of %s: %s", FormatTime(r.now), current.Summary.Version, m.name,
			current.FormatChanges(previous))
	}
	if r.checkChange != nil {
		r.checkChange(previous, current)
	}
	if !r.isPrivacyExempt && current.Summary.Digest != previous.Summary.GetDigest() {
		RequireNoError(CheckPrivacy(previous, current, r.journal, NewDaySet(0, MaxDay)))
	}
	if current.Summary.Version != m.gateway.GetSummary().Version {
		r.counters["announcements"]++
		if current.Summary.Digest != previous.Summary.GetDigest() {
			RequireNoError(NewViolation("announcement_changes_cells", "version %d", current.Summary.Version))
		}
		return
	}
	r.counters["versions"]++
	if r.lacksOracle {
		RequireNoError(CheckSums(current))
		return
	}
	upperBounds := *current
	upperBounds.FinalDays = 0
	RequireNoError(cmp.Or(CheckSums(current), CheckTotals(&upperBounds, r.getOracle(len(r.journal)))))
	r.checkExactDays(m, current)
}

// mayExceedReplay reports whether a flag of v may need older transactions than a replay has at now: late postings have
// joined its day to a distant one, or the store has been offline for days.
func mayExceedReplay(v *Version, now time.Duration) bool {
	isLong := func(group DaySet) bool {
		days := group.ListDays()
		return group&v.FlaggedDays != 0 && days[len(days)-1]-days[0] > WindowDays
	}
	age := StartTime.Add(now).Sub(time.Unix(v.Summary.GetReleasedThrough(), 0))
	return slices.ContainsFunc(v.Groups, isLong) || v.DaysByFlag["UNVERIFIED"] != 0 && age > maxOutage+maxStepInterval
}

// checkExactDays requires each transaction of an exact day, even one that never reached m. Of the other days, whose
// refunds revise it, only what a writer has received can count.
func (r *failoverRunner) checkExactDays(m *machine, current *Version) {
	maps.Copy(r.written, m.released)
	exactDays := current.FinalDays &^ current.FlaggedDays
	expected := ComputeOracle(slices.DeleteFunc(slices.Clone(r.journal), func(t *Transaction) bool {
		return !r.written[t] && !exactDays.Contains(GetDay(t.Time))
	}))
	uncheckedDays := r.getFalselyClaimedDays()
	for _, group := range current.Groups {
		if current.IsExact(group) && group&uncheckedDays == 0 {
			r.counters["exact_day_checks"] += bits.OnesCount64(uint64(group))
			RequireNoError(CheckExactGroup(group, current.SumDays(group), expected.SumDays(group), exactDays))
		}
	}
}

// getFalselyClaimedDays returns the days of falselyClaimed and of the transactions that are linked to them. No gateway
// can know that those days lack something.
func (r *failoverRunner) getFalselyClaimedDays() (days DaySet) {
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
				days |= NewDaySet(GetDay(t.Time), GetDay(t.Time))
			}
		}
	}
	return days
}

// finishHistory ends the last day and settles. If the outboxes had everything, every day must then be exact.
func (r *failoverRunner) finishHistory() {
	lastDay := GetDay(r.now)
	r.now = time.Duration(lastDay+1)*OneDay + time.Hour
	r.isPrivacyExempt = true
	for _, m := range r.machines {
		r.runMachine(m)
		if m.gateway != nil {
			RequireValue(m.gateway.Settle())
			r.syncMachine(m)
		}
	}
	days := NewDaySet(0, lastDay)
	switch {
	case days&^r.latest.FinalDays != 0:
		RequireNoError(NewViolation("withheld_after_settle", "%s", r.latest.FormatCoverage()))
	case days&r.latest.FlaggedDays == 0:
	case r.counters[string(faultLostOutbox)] == 0 && !r.exceedsReplay:
		RequireNoError(NewViolation("flag_after_whole_replay", "%s", r.latest.FormatCoverage()))
	default:
		r.counters["histories_with_final_flag"]++
	}
}
