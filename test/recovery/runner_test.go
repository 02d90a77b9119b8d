package recovery

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

const (
	// maxRequestCount bounds one sync. A gateway needs about ten requests to claim an epoch after a central restore.
	maxRequestCount = 40
	// idleTimeout is below the 24 hours without a transaction after which a release is forced, since an old disk brings
	// back its own idle time.
	idleTimeout = 12 * time.Hour
	currency    = "EUR"
)

var getCatalog = sync.OnceValue(func() *chain.Catalog {
	catalog := requireValue(chainfile.Compile(&chainfile.File{
		Regions:     []chain.Named{{ID: "north"}},
		Stores:      []chainfile.FileStore{{ID: "S1", Region: "north", TimeZone: "UTC"}},
		Departments: []chain.Named{{ID: "dairy"}, {ID: "bakery"}},
		Categories: []chainfile.FileCategory{
			{ID: "milk", Department: "dairy"}, {ID: "butter", Department: "dairy"}, {ID: "bread", Department: "bakery"},
		},
		Aggregators: []chainfile.FileAggregator{{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}},

		CorrectionWindowDays: windowDays,
	}, nil))
	catalog.ChainID = "test"
	return catalog.ForStore(0)
})

// runFailure is the panic value that ends a run.
type runFailure struct{ err error }

func requireNoError(err error) {
	if err != nil {
		panic(runFailure{err})
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

// catchFailure returns the error with which run fails, which may be a panic of the gateway.
func catchFailure(run func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case runFailure:
			err = value.err
		default:
			err = newViolation("panic", "%v\n%s", value, debug.Stack())
		}
	}()
	run()
	return nil
}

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
	central      central
	// reconnectTime is the end of the current disconnection from the central tier.
	reconnectTime time.Duration
	snapshots     []snapshot
	startCount    uint64

	// journal has each transaction that a till has uploaded, even if it was rejected or lost, in that order.
	journal []*transaction
	// journalLengths has each length of journal since the last step that is known to release. A version reflects one.
	journalLengths []int
	oracles        map[int]*oracle // By length of journal.
	// latest is the last version that reached the central tier, even if that has lost it since.
	latest *version
	// affectedDays are those that a fault, a rejection or outdated control totals may flag.
	affectedDays daySet
	// reversibleDays may be unverified, but no gap, because a lost void could reverse one of their refunds.
	reversibleDays daySet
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
	catalog := getCatalog().Clone()
	for _, day := range h.closureDays.listDays() {
		catalog.Stores[0].Closures = append(catalog.Stores[0].Closures, cell.DayRange{First: toDate(day), Last: toDate(day)})
	}
	return &runner{history: h, storeCatalog: catalog, affectedDays: h.currencyDays,
		trace: trace, counters: map[string]int{}, latest: readVersion(crdt.State{}),
		journalLengths: []int{0}, oracles: map[int]*oracle{}, operator: operator{sentTotals: map[int]string{}}}
}

// runHistory returns the first violation, or an unexpected error of the gateway.
func (r *runner) runHistory() error {
	return catchFailure(func() {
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
	r.gateway = requireValue(gateway.Open(gateway.Config{Directory: r.disk, Catalog: r.storeCatalog,
		ManualTime: startTime.Add(r.now), Rebuild: isRebuild, Logger: slog.New(slog.DiscardHandler)}))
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
		days := s.days.listDays()
		requireValue(r.gateway.ClearGaps(toDate(slices.Min(days)), toDate(slices.Max(days))))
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
		requireValue(r.gateway.SetManualClock(startTime.Add(r.now)))
		r.journalLengths = []int{len(r.journal)}
		r.syncCentral()
		r.runOperator()
	}
}

func (r *runner) uploadTransactions(transactions []*transaction) {
	r.journal = append(r.journal, transactions...)
	r.journalLengths = append(r.journalLengths, len(r.journal))
	r.affectedDays |= r.listOutdatedTotals()
	r.sendBatch(transactions, batchOptions{isFirstUpload: true})
	r.counters["transactions"] += len(transactions)
}

func (r *runner) settleStore() {
	requireValue(r.gateway.Settle())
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
		request := requireValue(r.protocol.PollRequest())
		if request == nil {
			r.isPrivacyExempt = r.now > r.lastAcceptTime+idleTimeout
			return
		}
		previous := r.central.state.Summary
		reply := requireValue(r.central.handleRequest(request))
		if err := r.protocol.HandleMessage(reply); reply.GetRefusal() == nil {
			requireNoError(err)
		}
		if r.central.state.Summary != previous {
			r.checkVersion(readVersion(r.central.state))
		}
	}
	requireNoError(newViolation("endless_sync", "the gateway has sent %d requests", maxRequestCount))
}

func (r *runner) getOracle(journalLength int) *oracle {
	if r.oracles[journalLength] == nil {
		r.oracles[journalLength] = computeOracle(r.journal[:journalLength])
	}
	return r.oracles[journalLength]
}

func (r *runner) checkVersion(current *version) {
	previous := r.latest
	r.latest = current
	if r.trace != nil && len(r.journal) > 0 && current.formatChanges(previous) != "" {
		r.writeTrace("        %s, version %d: %s", formatTime(r.now), current.summary.Version,
			current.formatChanges(previous))
	}
	if *writesFixtures {
		return
	}
	var totalsError error
	for _, length := range slices.Backward(r.journalLengths) {
		totalsError = checkTotals(current, r.getOracle(length))
		if totalsError == nil {
			break
		}
	}
	requireNoError(cmp.Or(totalsError, checkSums(current), checkFlags(current, r.affectedDays, r.reversibleDays)))
	if r.storeCatalog.Currency == "" {
		requireNoError(checkCurrencies(current, r.currencyDays))
	}
	if !r.isPrivacyExempt && current.summary.Digest != previous.summary.GetDigest() {
		requireNoError(checkPrivacy(previous, current, r.journal, r.adoptedDays))
	}
	r.counters["versions"]++
	for _, group := range current.groups {
		if current.isExact(group) {
			r.counters["exact_day_checks"] += bits.OnesCount64(uint64(group))
		}
	}
}

// finishHistory ends the last day and settles. After whole replays, every day must then be exact.
func (r *runner) finishHistory() {
	// The tills' clocks may be ahead, and the operator needs a connection for the replay.
	lastDay := getDay(max(r.now+time.Hour, r.reconnectTime, r.replayTime) + maxStepInterval)
	r.advanceClock(time.Duration(lastDay+1)*oneDay + time.Hour)
	if r.currencyDays != 0 {
		r.storeCatalog = r.storeCatalog.Clone()
		r.storeCatalog.Currency, r.storeCatalog.Revision = currency, r.storeCatalog.Revision+1
		requireNoError(r.gateway.SetCatalog(r.storeCatalog))
	}
	r.settleStore()
	r.syncCentral()
	if slices.ContainsFunc(r.latest.cells, func(c cell.Cell) bool { return c.View == cell.ViewBreakdownIn }) {
		r.counters["histories_with_breakdown"]++
	}
	var tradingDays daySet
	for _, t := range r.journal {
		tradingDays |= newDaySet(getDay(t.Time), getDay(t.Time))
	}
	flaggedDays := r.latest.flaggedDays & tradingDays
	for _, gap := range r.gateway.GetStatus().Unverifiable {
		if r.hasUnmarkedRecords && gap.Reason == "unlinked_refund" { // Those of a replay can be an import's.
			firstDay := cell.GetDay(startTime)
			flaggedDays &^= newDaySet(int(gap.First-firstDay), int(gap.Last-firstDay))
		}
	}
	switch {
	case !r.hasWholeReplays && flaggedDays != 0:
		r.counters["histories_with_final_flag"]++
	case !r.hasWholeReplays || len(r.latest.cells) == 0: // A store with too few buyers in all releases nothing.
	case flaggedDays != 0:
		requireNoError(newViolation("flag_after_whole_replay", "%s", r.latest.formatCoverage()))
	case tradingDays&^r.latest.finalDays != 0:
		requireNoError(newViolation("withheld_after_settle", "%s", r.latest.formatCoverage()))
	default:
		if totals := requireValue(r.gateway.GetTotals()); totals.Recorded != totals.Released {
			requireNoError(newViolation("recorded_differs", "the totals after a settle are %+v", totals))
		}
	}
}
