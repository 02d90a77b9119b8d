package store

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	. "github.com/storesum/storesum/test/store/storetest"
)

type action string

const (
	// inputSales is sales, returns, exchanges and voids, some malformed or with a reused id.
	inputSales         action = "sales"
	inputImport        action = "import"
	inputCutImport     action = "cut_import"
	inputRefusedImport action = "refused_import"
	inputUnsentSale    action = "unsent_sale"
	// inputLostReceipt never reaches the watched file, and inputNoCorrection drops the wrong lines so far.
	inputLostReceipt    action = "lost_receipt"
	inputNoCorrection   action = "no_correction"
	inputImportedReturn action = "imported_return"
	inputTotals         action = "totals"
	inputClearing       action = "clearing"
	inputSettle         action = "settle"
	inputLaneEdit       action = "lane_edit"
	inputRotation       action = "rotation"
	inputRepeatedExport action = "repeated_export"

	actionSnapshot action = "snapshot"

	// faultPowerLoss stops both machines between two requests, and faultKill the process within the next step's writes.
	faultPowerLoss     action = "power_loss"
	faultKill          action = "kill"
	faultFailedWrites  action = "failed_writes"
	faultStandbyDisk   action = "standby_disk"
	faultWANOutage     action = "wan_outage"
	faultLostMessage   action = "lost_message"
	faultLaneOutage    action = "lane_outage"
	faultLanePowerLoss action = "lane_power_loss"
	faultEmptyLaneDisk action = "empty_lane_disk"
	faultTillClock     action = "till_clock"
	// The next three leave no current copy on either machine.
	faultEmptyDisks   action = "empty_disks"
	faultOldDisks     action = "old_disks"
	faultLogDamage    action = "log_damage"
	faultEmptyCentral action = "empty_central"
	faultOldCentral   action = "old_central"
	// faultLostFold loses the next push of cells and then both disks, while a lane is unreachable for the replay.
	faultLostFold action = "lost_fold"
	// faultBothTiers is a central loss and a disk loss before the next sync.
	faultBothTiers action = "both_tiers"
)

// step is one event. Any subsequence of a history's steps, or of a step's transactions, is a valid history too.
type step struct {
	Time         time.Duration
	Action       action
	Transactions []*Transaction `json:",omitempty"`
	// Day is the ended day of an operator's input.
	Day int `json:",omitempty"`
	// Seed determines the step's other choices, such as a lane or the duration of an outage.
	Seed uint32 `json:",omitempty"`
}

// history is the whole input of a run.
type history struct {
	// HasWatcher makes the last lane's relay read files, instead of taking posts.
	HasWatcher bool
	// HasDailyTotals makes the tills send the totals of each day once it has ended, and again after a disk loss.
	HasDailyTotals bool
	Steps          []step
}

// String returns JSON with one step a line.
func (h history) String() string {
	var lines []string
	for _, s := range h.Steps {
		lines = append(lines, string(RequireValue(json.Marshal(s))))
	}
	return fmt.Sprintf(`{"HasWatcher":%t,"HasDailyTotals":%t,"Steps":[`+"\n%s\n]}\n",
		h.HasWatcher, h.HasDailyTotals, strings.Join(lines, ",\n"))
}

func (h history) listTransactions() (transactions []*Transaction) {
	for _, s := range h.Steps {
		transactions = append(transactions, s.Transactions...)
	}
	return transactions
}

func (h history) selectTransactions(selected []*Transaction) history {
	h.Steps = slices.Clone(h.Steps)
	for index, s := range h.Steps {
		h.Steps[index].Transactions = slices.DeleteFunc(slices.Clone(s.Transactions),
			func(t *Transaction) bool { return !slices.Contains(selected, t) })
	}
	return h
}

// shrinkHistory returns a part of h for which isFailing holds, and does not without any one step or transaction.
func shrinkHistory(h history, isFailing func(history) bool) history {
	h.HasWatcher = h.HasWatcher && !isFailing(history{false, h.HasDailyTotals, h.Steps})
	h.HasDailyTotals = h.HasDailyTotals && !isFailing(history{h.HasWatcher, false, h.Steps})
	for previousSize := -1; previousSize != len(h.Steps)+len(h.listTransactions()); {
		previousSize = len(h.Steps) + len(h.listTransactions())
		h.Steps = RemoveChunks(h.Steps, func(steps []step) bool {
			return isFailing(history{h.HasWatcher, h.HasDailyTotals, steps})
		})
		h = h.selectTransactions(RemoveChunks(h.listTransactions(), func(selected []*Transaction) bool {
			return isFailing(h.selectTransactions(selected))
		}))
	}
	return h
}
