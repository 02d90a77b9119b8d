package recovery

import (
	"math/rand/v2"
	"slices"
	"time"

	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	faultDayCount = 14
	totalDayCount = faultDayCount + WindowDays + 1
	laneCount     = 3
	// maxStepInterval bounds the time between two uploads, and so the operator's delay in correcting a rejection.
	maxStepInterval  = 10 * time.Hour
	maxTillClockLead = 4 * time.Minute
	maxOutage        = 2 * OneDay
)

var allFaults = []action{
	faultEmptyDisk, faultEmptyDisk, faultEmptyDisk, faultOldDisk, faultOldDisk, faultOldDisk, faultLogDamage,
	faultLogDamage, faultRebuild, faultCheckpointDamage, faultPowerLoss, faultEmptyCentral, faultOldCentral,
}

// lane is a till that queues its transactions until reconnectTime.
type lane struct {
	queue         []*Transaction
	reconnectTime time.Duration
}

type generator struct {
	*Tills
	history
	now    time.Duration
	lanes  [laneCount]lane
	faults []action

	faultRate, laneOutageRate, disconnectRate, settleRate, clearRate, replayRate float64

	maxReceiptCount int
	// tillClockLead is how far the tills' clocks are ahead of the gateway's.
	tillClockLead    time.Duration
	maxDisconnection time.Duration
	hasFault         bool
}

// newGenerator chooses the parameters of a history. Even seeds have whole replays, and odd ones partial replays.
func newGenerator(seed uint64) *generator {
	random := rand.New(rand.NewPCG(seed, 0))
	g := &generator{
		Tills: NewTills(random), history: history{hasWholeReplays: seed%2 == 0, hasDailyCloses: random.IntN(4) == 0},
		faults: allFaults, faultRate: PickOne(random, 0, 0.02, 0.02, 0.05, 0.05, 0.05, 0.12, 0.12),
		laneOutageRate: PickOne(random, 0, 0.02, 0.08), disconnectRate: PickOne(random, 0, 0.04),
		settleRate: PickOne(random, 0, 0, 0, 0.03), maxReceiptCount: PickOne(random, 4, 10, 10, 24),
		tillClockLead: PickOne(random, 0, 0, 0, maxTillClockLead), maxDisconnection: maxOutage,
	}
	g.hasCountsOnly = random.IntN(4) == 0 && !*writesFixtures
	if random.IntN(5) == 0 && !*writesFixtures {
		g.faults = slices.Concat(allFaults, slices.Repeat([]action{faultBothTiers}, 4))
	}
	if !g.hasWholeReplays { // These can leave a flag that no replay ends.
		g.maxDisconnection, g.VoidsOldReturns = PickOne(random, maxOutage, 2*Window), true
		g.replayRate, g.clearRate = PickOne(random, 0.05, 0.2), PickOne(random, 0, 0, 0.03)
	}
	return g
}

// generateHistory returns the whole history of seed.
func generateHistory(seed uint64) history {
	g := newGenerator(seed)
	g.generateUntil(totalDayCount * OneDay)
	for _, days := range []*DaySet{&g.currencyDays, &g.closureDays} {
		if first := g.Random.IntN(faultDayCount); g.DrawEvent(0.25) {
			*days = NewDaySet(first, first+g.Random.IntN(2))
		}
	}
	return g.history
}

func (g *generator) addStep(added step) {
	added.time, added.seed = g.now, g.Random.Uint64()
	g.steps = append(g.steps, added)
}

// generateUntil extends the history to end. Faults and outages begin only in the first faultDayCount days.
func (g *generator) generateUntil(end time.Duration) history {
	for g.now < end {
		interval := g.PickDuration(PickOne(g.Random, time.Hour, maxStepInterval, maxStepInterval, maxStepInterval))
		g.now += interval
		g.addUpload(min(interval, 40*time.Minute))
		if GetDay(g.now) < faultDayCount {
			g.addFaults()
		}
		g.addOperatorSteps()
	}
	return g.history
}

// addUpload adds the transactions of the last period, and uploads those of the connected lanes.
func (g *generator) addUpload(period time.Duration) {
	receiptCount := 1 + g.Random.IntN(g.maxReceiptCount)
	for index := range receiptCount {
		age := (period * time.Duration(receiptCount-1-index) / time.Duration(receiptCount)).Truncate(time.Second)
		lane := &g.lanes[index%laneCount]
		latestArrival := g.now
		if lane.reconnectTime > g.now {
			latestArrival = lane.reconnectTime + maxStepInterval
		}
		if g.MalformedRate+g.ConflictRate > 0 {
			latestArrival += maxStepInterval
		}
		lane.queue = append(lane.queue, g.GenerateReceipt(g.now+g.tillClockLead-age, latestArrival+g.tillClockLead)...)
	}
	var uploaded []*Transaction
	for index := range g.lanes {
		if lane := &g.lanes[index]; lane.reconnectTime <= g.now {
			uploaded, lane.queue = slices.Concat(uploaded, lane.queue), nil
		}
	}
	g.addStep(step{action: actionUpload, transactions: uploaded})
}

func (g *generator) addFaults() {
	// Lane 0 stays connected, so that the store is never idle, which would force a release.
	for index := 1; index < laneCount; index++ {
		if lane := &g.lanes[index]; lane.reconnectTime <= g.now && g.DrawEvent(g.laneOutageRate) {
			lane.reconnectTime = g.now + g.PickDuration(maxOutage)
		}
	}
	if g.DrawEvent(g.disconnectRate) {
		g.addStep(step{action: actionDisconnect, duration: g.PickDuration(g.maxDisconnection)})
	}
	if g.DrawEvent(g.faultRate) {
		g.addStep(step{action: PickOne(g.Random, g.faults...), duration: g.PickDuration(OneDay)})
		g.hasFault = true
	}
	if g.faultRate > 0 && g.DrawEvent(0.1) {
		g.addStep(step{action: actionTakeSnapshot})
	}
}

func (g *generator) addOperatorSteps() {
	today := GetDay(g.now)
	if g.hasFault && g.DrawEvent(g.replayRate) {
		var days DaySet
		for day := today - PickOne(g.Random, 0, 1, 3, 8, totalDayCount); day <= today; day++ {
			if g.DrawEvent(0.9) {
				days |= NewDaySet(day, day)
			}
		}
		if g.DrawEvent(0.9) {
			g.addStep(step{action: actionReplay, days: days, share: PickOne(g.Random, 0.5, 0.95, 1, 1)})
		}
		if g.DrawEvent(0.8) {
			g.addStep(step{action: actionCloseDays, days: days})
		}
	}
	if g.hasFault && g.DrawEvent(g.clearRate) {
		g.addStep(step{action: actionClearGaps, days: NewDaySet(today-g.Random.IntN(2*WindowDays), today)})
	}
	if g.DrawEvent(g.settleRate) {
		g.addStep(step{action: actionSettle})
	}
}
