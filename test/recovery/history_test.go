package recovery

import (
	"fmt"
	"strings"
	"time"

	. "github.com/storesum/storesum/test/store/storetest"
)

type action string

const (
	actionUpload       action = "upload"
	actionReplay       action = "replay"
	actionCloseDays    action = "close_days"
	actionClearGaps    action = "clear_gaps"
	actionSettle       action = "settle"
	actionDisconnect   action = "disconnect"
	actionTakeSnapshot action = "take_snapshot"

	faultPowerLoss        action = "power_loss"
	faultEmptyDisk        action = "empty_disk"
	faultOldDisk          action = "old_disk"
	faultLogDamage        action = "log_damage"
	faultCheckpointDamage action = "checkpoint_damage"
	faultRebuild          action = "rebuild"
	faultEmptyCentral     action = "empty_central"
	faultOldCentral       action = "old_central"
	// faultBothTiers is a central loss with a disk fault before the next sync.
	faultBothTiers action = "both_tiers"
)

// step is one event. Any subsequence of a history's steps, or of a step's transactions, is a valid history too.
type step struct {
	time         time.Duration
	action       action
	transactions []*Transaction
	days         DaySet
	// share is the probability that a replay includes a transaction.
	share float64
	// duration is that of a disconnection, or the delay from a fault to its whole replay.
	duration time.Duration
	// seed determines the step's other choices, such as the damaged byte.
	seed uint64
}

func (s step) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s", FormatTime(s.time), s.action)
	if s.days != 0 {
		fmt.Fprintf(&text, ", days %v", s.days)
	}
	if s.share != 0 {
		fmt.Fprintf(&text, ", share %v", s.share)
	}
	if s.duration != 0 {
		fmt.Fprintf(&text, ", duration %v", s.duration)
	}
	for _, t := range s.transactions {
		fmt.Fprintf(&text, "\n    %v", t)
	}
	return text.String()
}

type history struct {
	steps []step
	// hasWholeReplays makes the operator follow each disk fault with a whole replay and control totals.
	hasWholeReplays bool
	// hasDailyCloses makes the tills send the control totals of each day once it has ended.
	hasDailyCloses bool
	// hasCountsOnly leaves the amounts out of the control totals.
	hasCountsOnly bool
	// currencyDays have transactions that name a currency, which the chain file names only at the end.
	currencyDays DaySet
	// closureDays are closures in the chain file, on which the store trades all the same.
	closureDays DaySet
}
