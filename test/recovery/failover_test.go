package recovery

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	. "github.com/storesum/storesum/test/store/storetest"
)

// checkWrittenVersion checks a version that the central tier has saved from m.
func (r *failoverRunner) checkWrittenVersion(m *machine, current *Version) {
	previous := r.latest
	r.latest = current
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
