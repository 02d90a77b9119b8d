package checker

import (
	"context"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

const (
	// downtimeDuration is simulated time. It keeps a gateway's clock within the hour of its last step.
	downtimeDuration = 10 * time.Minute
	// finalDayAge is the age in days from which a day gets no more late sales.
	finalDayAge = 6
)

// buildDowntimeFault kills a gateway, and restarts it at a later simulated time unless its clock was being set.
func buildDowntimeFault(kind string, source *till, node *localcluster.Node) fault {
	kill := buildKillFault(kind, node)
	return fault{kind, kill.target, func(wait func()) error {
		return kill.inject(func() {
			if saved := source.savedClock.Load(); saved != nil {
				node.ExtraArguments = []string{"--manual-clock", saved.Add(downtimeDuration).Format(time.RFC3339)}
				source.recordDowntime(*saved)
			}
			wait()
		})
	}}
}

func (t *till) recordDowntime(start time.Time) {
	if t.store.TillsRetry {
		t.session.report.addEvents("downtimes_with_tills_retry", 1)
		return
	}
	t.session.report.addEvents("downtimes_without_tills_retry", 1)
	day, _ := t.store.getDayHour(start)
	t.addCause(cause{causeDowntime, time.Now(), newDaySpan(day, day), newDaySpan(day, day), noVersion})
}

// requirePendingCauses follows a release that was requested at sentAt. Its version must mark all earlier causes.
func (t *till) requirePendingCauses(sentAt time.Time, version uint64) {
	t.causeMutex.Lock()
	defer t.causeMutex.Unlock()
	for index, next := range t.Causes {
		if next.RequiredVersion == noVersion && next.StartedAt.Before(sentAt) {
			t.Causes[index].RequiredVersion = version
		}
	}
}

// verifyFinalDay sends the control totals of a reliable store's day, once it is final, if it is unverified. A day with
// a gap waits for the settle, because totals would end its silence too.
func (t *till) verifyFinalDay(ctx context.Context, step int) error {
	day, hour := getStepHour(step)
	if hour != openingHour || t.store.isUnreliable() {
		return nil
	}
	day -= finalDayAge
	status, err := t.gateway.fetchStatus(ctx)
	hasGap := slices.ContainsFunc(status.Gaps, func(listed gap) bool { return listed.containsDay(day) })
	isUnverified := slices.ContainsFunc(status.Unverified, func(days daySpan) bool { return days.containsDay(day) })
	if err != nil || hasGap || !isUnverified {
		return err
	}
	return t.sendControlTotals(ctx, day, day)
}
