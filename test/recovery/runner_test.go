package recovery

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
	. "github.com/storesum/storesum/test/store/storetest"
)

const (
	// maxRequestCount bounds one sync. A gateway needs about ten requests to claim an epoch after a central restore.
	maxRequestCount = 40
	// idleTimeout is below the 24 hours without a transaction after which a release is forced, since an old disk brings
	// back its own idle time.
	idleTimeout = 12 * time.Hour
	currency    = "EUR"
)

// runner executes one history.
type runner struct {
	history
	operator
	now time.Duration
	// storeCatalog has the history's closures.
	storeCatalog *chain.Catalog
	disk         *memfs.Directory
	gateway      *gateway.Gateway
	protocol     *uplink.Protocol
	central      Central
	// reconnectTime is the end of the current disconnection from the central tier.
	reconnectTime time.Duration
	snapshots     []snapshot
	startCount    uint64

	// journal has each transaction that a till has uploaded, even if it was rejected or lost, in that order.
	journal []*Transaction
	// journalLengths has each length of journal since the last step that is known to release. A version reflects one.
	journalLengths []int
	oracles        map[int]*Oracle // By length of journal.
	// latest is the last version that reached the central tier, even if that has lost it since.
	latest *Version
	// affectedDays are those that a fault, a rejection or outdated control totals may flag.
	affectedDays DaySet
	// reversibleDays may be unverified, but no gap, because a lost void could reverse one of their refunds.
	reversibleDays DaySet
	// awaitsAdoption is set from a disk fault until the next sync.
	awaitsAdoption bool
	// hasUnmarkedRecords is set if a release before 0.6.0 has written the directory.
	hasUnmarkedRecords bool
	// isPrivacyExempt is set if the next sync may have a forced release, or follows a lost version.
	isPrivacyExempt bool
	lastAcceptTime  time.Duration

	counters map[string]int
	trace    io.Writer // Nil for no trace.
}

func newRunner(h history, trace io.Writer) *runner {
	catalog := GetCatalog().Clone()
	for _, day := range h.closureDays.ListDays() {
		catalog.Stores[0].Closures = append(catalog.Stores[0].Closures, cell.DayRange{First: ToDate(day), Last: ToDate(day)})
	}
	return &runner{history: h, storeCatalog: catalog, affectedDays: h.currencyDays,
		trace: trace, counters: map[string]int{}, latest: ReadVersion(crdt.State{}),
		journalLengths: []int{0}, oracles: map[int]*Oracle{}, operator: operator{sentTotals: map[int]string{}}}
}

// runHistory returns the first violation, or an unexpected error of the gateway.
func (r *runner) runHistory() error {
	return CatchFailure(func() {
		r.startGateway(nil, false)
		r.runSteps()
		r.finishHistory()
	})
}

func (r *runner) writeTrace(format string, arguments ...any) {
	if r.trace != nil {
		fmt.Fprintf(r.trace, format+"\n", arguments...)
	}
}

func (r *runner) startGateway(files map[string][]byte, isRebuild bool) {
	r.disk = memfs.New(files)
	r.gateway = RequireValue(gateway.Open(gateway.Config{Directory: r.disk, Catalog: r.storeCatalog,
		ManualTime: StartTime.Add(r.now), Rebuild: isRebuild, Logger: slog.New(slog.DiscardHandler)}))
	r.hasEarlyRestart = r.hasEarlyRestart || r.gateway.GetSummary().GetDigest() == 0
	r.startCount++
	r.protocol = uplink.NewProtocol(0, r.gateway, r.startCount)
}

func (r *runner) runSteps() {
	for _, s := range r.steps {
		r.advanceClock(s.time)
		r.writeTrace("%v", s)
		r.runStep(s, rand.New(rand.NewPCG(s.seed, 0)))
		r.syncCentral()
	}
}

func (r *runner) runStep(s step, random *rand.Rand) {
	switch s.action {
	case actionUpload:
		r.uploadTransactions(s.transactions)
	case actionReplay:
		r.replayDays(s.days, s.share, s.seed)
	case actionCloseDays:
		r.closeDays(s.days)
	case actionClearGaps:
		r.resubmitConflicts() // A clearing discards them, and the void of one then means the first owner of its id.
		days := s.days.ListDays()
		RequireValue(r.gateway.ClearGaps(ToDate(slices.Min(days)), ToDate(slices.Max(days))))
	case actionSettle:
		r.settleStore()
	case actionDisconnect:
		if r.now >= r.reconnectTime {
			r.reconnectTime = r.now + s.duration
		}
	case actionTakeSnapshot:
		r.snapshots = append(r.snapshots, snapshot{r.disk.CopyFiles(), r.gateway.GetSummary(), r.central,
			len(r.journal)})
	default:
		r.injectFault(s, random)
	}
}

func (r *runner) advanceClock(end time.Duration) {
	for r.now < end {
		r.now = min(end, r.now+maxStepInterval)
		r.isPrivacyExempt = r.isPrivacyExempt || r.now > r.lastAcceptTime+idleTimeout
		RequireValue(r.gateway.SetManualClock(StartTime.Add(r.now)))
		r.journalLengths = []int{len(r.journal)}
		r.syncCentral()
		r.runOperator()
	}
}

func (r *runner) uploadTransactions(transactions []*Transaction) {
	r.journal = append(r.journal, transactions...)
	r.journalLengths = append(r.journalLengths, len(r.journal))
	r.affectedDays |= r.listOutdatedTotals()
	r.sendBatch(transactions, batchOptions{isFirstUpload: true})
	r.counters["transactions"] += len(transactions)
}

func (r *runner) settleStore() {
	RequireValue(r.gateway.Settle())
	r.isPrivacyExempt, r.journalLengths = true, []int{len(r.journal)}
}

// syncCentral runs the sync protocol until it is idle, unless the store is disconnected, and checks each new version.
func (r *runner) syncCentral() {
	if r.now < r.reconnectTime {
		return
	}
	if r.awaitsAdoption {
		r.recordAdoption()
	}
	for range maxRequestCount {
		request := RequireValue(r.protocol.PollRequest())
		if request == nil {
			r.isPrivacyExempt = r.now > r.lastAcceptTime+idleTimeout
			return
		}
		previous := r.central.State.Summary
		reply := RequireValue(r.central.HandleRequest(request))
		if err := r.protocol.HandleMessage(reply); reply.GetRefusal() == nil {
			RequireNoError(err)
		}
		if r.central.State.Summary != previous {
			r.checkVersion(ReadVersion(r.central.State))
		}
	}
	RequireNoError(NewViolation("endless_sync", "the gateway has sent %d requests", maxRequestCount))
}

func (r *runner) getOracle(journalLength int) *Oracle {
	if r.oracles[journalLength] == nil {
		r.oracles[journalLength] = ComputeOracle(r.journal[:journalLength])
	}
	return r.oracles[journalLength]
}

func (r *runner) checkVersion(current *Version) {
	previous := r.latest
	r.latest = current
	if r.trace != nil && len(r.journal) > 0 && current.FormatChanges(previous) != "" {
		r.writeTrace("        %s, version %d: %s", FormatTime(r.now), current.Summary.Version,
			current.FormatChanges(previous))
	}
	if *writesFixtures {
		return
	}
	var totalsError error
	for _, length := range slices.Backward(r.journalLengths) {
		totalsError = CheckTotals(current, r.getOracle(length))
		if totalsError == nil {
			break
		}
	}
	RequireNoError(cmp.Or(totalsError, CheckSums(current), CheckFlags(current, r.affectedDays, r.reversibleDays)))
	if r.storeCatalog.Currency == "" {
		RequireNoError(CheckCurrencies(current, r.currencyDays))
	}
	if !r.isPrivacyExempt && current.Summary.Digest != previous.Summary.GetDigest() {
		RequireNoError(CheckPrivacy(previous, current, r.journal, r.adoptedDays))
	}
	r.counters["versions"]++
	for _, group := range current.Groups {
		if current.IsExact(group) {
			r.counters["exact_day_checks"] += bits.OnesCount64(uint64(group))
		}
	}
}

// finishHistory ends the last day and settles. After whole replays, every day must then be exact.
func (r *runner) finishHistory() {
	// The tills' clocks may be ahead, and the operator needs a connection for the replay.
	lastDay := GetDay(max(r.now+time.Hour, r.reconnectTime, r.replayTime) + maxStepInterval)
	r.advanceClock(time.Duration(lastDay+1)*OneDay + time.Hour)
	if r.currencyDays != 0 {
		r.storeCatalog = r.storeCatalog.Clone()
		r.storeCatalog.Currency, r.storeCatalog.Revision = currency, r.storeCatalog.Revision+1
		RequireNoError(r.gateway.SetCatalog(r.storeCatalog))
	}
	r.settleStore()
	r.syncCentral()
	if slices.ContainsFunc(r.latest.Cells, func(c cell.Cell) bool { return c.View == cell.ViewBreakdownIn }) {
		r.counters["histories_with_breakdown"]++
	}
	var tradingDays DaySet
	for _, t := range r.journal {
		tradingDays |= NewDaySet(GetDay(t.Time), GetDay(t.Time))
	}
	flaggedDays := r.latest.FlaggedDays & tradingDays
	for _, gap := range r.gateway.GetStatus().Unverifiable {
		if r.hasUnmarkedRecords && gap.Reason == "unlinked_refund" { // Those of a replay can be an import's.
			firstDay := cell.GetDay(StartTime)
			flaggedDays &^= NewDaySet(int(gap.First-firstDay), int(gap.Last-firstDay))
		}
	}
	switch {
	case !r.hasWholeReplays && flaggedDays != 0:
		r.counters["histories_with_final_flag"]++
	case !r.hasWholeReplays || len(r.latest.Cells) == 0: // A store with too few buyers in all releases nothing.
	case flaggedDays != 0:
		RequireNoError(NewViolation("flag_after_whole_replay", "%s", r.latest.FormatCoverage()))
	case tradingDays&^r.latest.FinalDays != 0:
		RequireNoError(NewViolation("withheld_after_settle", "%s", r.latest.FormatCoverage()))
	default:
		if totals := RequireValue(r.gateway.GetTotals()); totals.Recorded != totals.Released {
			RequireNoError(NewViolation("recorded_differs", "the totals after a settle are %+v", totals))
		}
	}
}
