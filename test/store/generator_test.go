package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/pos"
	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	maxStepInterval = 10 * time.Hour
	// maxReceiptAge bounds the time from a receipt to its step.
	maxReceiptAge = 40 * time.Minute
	maxOutage     = OneDay
)

var (
	// ordinaryActions may flag no day that has ended and is delivered.
	ordinaryActions = []action{
		inputSettle, inputRotation, inputRepeatedExport, actionSnapshot, faultPowerLoss, faultKill, faultFailedWrites,
		faultStandbyDisk, faultWANOutage, faultLostMessage, faultLaneOutage, faultLaneOutage, inputTotals,
		faultEmptyCentral, faultOldCentral,
	}
	otherActions = []action{
		inputImport, inputCutImport, inputRefusedImport, inputUnsentSale, inputClearing, inputLaneEdit, faultLanePowerLoss,
		faultEmptyLaneDisk, faultTillClock, faultEmptyDisks, faultOldDisks, faultLogDamage, faultBothTiers,
		inputLostReceipt, inputNoCorrection, inputImportedReturn, faultLostFold,
	}
	// extraSaleCounts has the number of transactions that an operator's input brings.
	extraSaleCounts = map[action]int{
		inputImport: 1, inputCutImport: 2, inputRefusedImport: 1, inputUnsentSale: 1, inputLostReceipt: 1,
		inputImportedReturn: 2,
	}
)

// pickActions returns a random subset, since a rare combination is more likely in a history that has little else.
func pickActions(tills *Tills, isOrdinary bool) []action {
	actions, share := slices.Clone(ordinaryActions), PickOne(tills.Random, 0.2, 0.4, 0.8)
	if !isOrdinary {
		actions = append(actions, otherActions...)
	}
	actions = slices.DeleteFunc(actions, func(action) bool { return !tills.DrawEvent(share) })
	if slices.Contains(actions, faultOldDisks) || slices.Contains(actions, faultOldCentral) ||
		slices.Contains(actions, faultBothTiers) {
		actions = append(actions, actionSnapshot)
	}
	return append(actions, PickOne(tills.Random, faultPowerLoss, faultKill))
}

// generateHistory makes every fourth history ordinary.
func generateHistory(seed uint64) history {
	random, isOrdinary := rand.New(rand.NewPCG(seed, 4)), seed%4 == 0
	tills := NewTills(random)
	tills.KeyPrefix = "receipt-" // It makes an id unique among the bytes of a log.
	if isOrdinary {
		tills.ConflictRate, tills.MalformedRate = 0, 0
	}
	h, actions := history{HasWatcher: random.IntN(4) == 0}, pickActions(tills, isOrdinary)
	h.HasDailyTotals = tills.DrawEvent(0.25) || h.HasWatcher && tills.DrawEvent(0.3)
	if h.HasWatcher && !isOrdinary {
		actions = append(actions, inputLostReceipt, inputLostReceipt)
	}
	var wrongReturnRate float64
	if slices.Contains(actions, inputNoCorrection) { // Wrong sales would flag the days that a wrong return must flag.
		tills.MalformedRate, tills.ReturnRate, wrongReturnRate = 0, 0.15, 0.15
		actions = append(actions, inputNoCorrection)
	}
	actionRate, maxReceiptCount := PickOne(random, 0.1, 0.25, 0.5), PickOne(random, 6, 24, 24, 60)
	for now, end := time.Duration(0), PickOne(random, Window, 2*Window, 2*Window, 4*Window); now < end; {
		interval := tills.PickDuration(PickOne(random, time.Hour, maxStepInterval, maxStepInterval))
		now += interval
		sales := step{Time: now, Action: inputSales, Seed: random.Uint32()}
		for remaining := 1 + random.IntN(maxReceiptCount); remaining > 0; remaining-- {
			age := min(interval, maxReceiptAge) * time.Duration(remaining) / time.Duration(maxReceiptCount+1)
			// A receipt can wait for its lane, and then for its correction.
			receipt := tills.GenerateReceipt(now-max(age.Truncate(time.Second), time.Second), now+maxOutage+3*maxStepInterval)
			if wrongReturnRate > 0 && receipt[0].Type == pos.Return {
				receipt[0].IsMalformed = tills.DrawEvent(wrongReturnRate)
			}
			sales.Transactions = append(sales.Transactions, receipt...)
		}
		h.Steps = append(h.Steps, sales)
		for tills.DrawEvent(actionRate) {
			h.Steps = append(h.Steps, generateStep(tills, PickOne(random, actions...), now))
		}
	}
	return h
}

// generateStep gives each extra sale a random amount, so that no other makes totals that count it agree.
func generateStep(tills *Tills, kind action, now time.Duration) step {
	random := tills.Random
	added := step{Time: now, Action: kind, Seed: random.Uint32()}
	added.Day = max(GetDay(now)-1-random.IntN(PickOne(random, 2, 3*WindowDays)), 0)
	for range extraSaleCounts[kind] {
		added.Transactions = append(added.Transactions, &Transaction{
			Key: fmt.Sprint("extra-", random.Uint32()), Type: pos.Sale,
			Time:  time.Duration(added.Day)*OneDay + tills.PickDuration(maxStepInterval),
			Lines: []pos.Item{{Category: Categories[0], Units: 1, AmountCents: 1 + random.Int64N(1_000_000)}},
		})
	}
	switch kind {
	case inputLostReceipt:
		added.Transactions[0].Time = now
	case inputImportedReturn:
		sale, refund := added.Transactions[0], added.Transactions[1]
		refund.Type, refund.OriginalKey, refund.OriginalID, refund.Lines = pos.Return, sale.Key, sale.Key, sale.Lines
		sale.Time = max(refund.Time-tills.PickDuration(Window-OneDay), 0)
	}
	return added
}
