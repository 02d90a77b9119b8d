package recovery

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
)

const (
	oneDay     = 24 * time.Hour
	windowDays = 4
	window     = windowDays * oneDay
)

// startTime is the start of day 0. All other times are durations since it, and all days are offsets from it.
var startTime = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)

func getDay(sinceStart time.Duration) int { return int(sinceStart / oneDay) }

func toOffset[T ~int32](day T) int { return int(day) - int(cell.GetDay(startTime)) }

func toDate(offset int) cell.Day { return cell.GetDay(startTime) + cell.Day(offset) }

func formatTime(sinceStart time.Duration) string {
	return fmt.Sprintf("day %d %s", getDay(sinceStart), startTime.Add(sinceStart).Format(time.TimeOnly))
}

// daySet has bit i set for day i.
type daySet uint64

const maxDay = 62

func newDaySet(first, last int) daySet {
	first, last = max(first, 0), min(last, maxDay)
	if first > last {
		return 0
	}
	return 1<<(last+1) - 1<<first
}

func (s daySet) contains(day int) bool { return s&newDaySet(day, day) != 0 }

func (s daySet) listDays() (days []int) {
	for day := 0; s>>day != 0; day++ {
		if s.contains(day) {
			days = append(days, day)
		}
	}
	return days
}

func (s daySet) String() string { return fmt.Sprint(s.listDays()) }

// transaction is what a till has recorded.
type transaction struct {
	// Key is unique. It is also the id that the till sends, unless ReusedID is set.
	Key      string
	ReusedID string `json:",omitempty"`
	Type     pos.Type
	Time     time.Duration
	Shopper  string     `json:",omitempty"`
	Lines    []pos.Item `json:",omitempty"`
	// OriginalKey names the original of a return or void, and OriginalID is the id that the till has sent for it.
	OriginalKey, OriginalID string `json:",omitempty"`
	// ReceiptKey names the first part of the exchange of which this is the second.
	ReceiptKey string `json:",omitempty"`
	// IsMalformed makes the first upload invalid. The operator sends the correction.
	IsMalformed bool `json:",omitempty"`
}

func (t *transaction) getID() string { return cmp.Or(t.ReusedID, t.Key) }

func (t *transaction) String() string {
	text := fmt.Sprintf("%s %s, %s", t.Type, t.Key, formatTime(t.Time))
	for _, field := range [][2]string{{"id", t.ReusedID}, {"original", t.OriginalKey}, {"shopper", t.Shopper}} {
		if field[1] != "" {
			text += fmt.Sprintf(", %s %s", field[0], field[1])
		}
	}
	for _, line := range t.Lines {
		text += fmt.Sprintf(", %s %v", line.Category, sumLines(line))
	}
	if t.IsMalformed {
		text += ", malformed"
	}
	return text
}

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
	transactions []*transaction
	days         daySet
	// share is the probability that a replay includes a transaction.
	share float64
	// duration is that of a disconnection, or the delay from a fault to its whole replay.
	duration time.Duration
	// seed determines the step's other choices, such as the damaged byte.
	seed uint64
}

func (s step) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %s", formatTime(s.time), s.action)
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
	currencyDays daySet
	// closureDays are closures in the chain file, on which the store trades all the same.
	closureDays daySet
}
