// Package gateway is the store side of storesum: it saves till transactions, releases them as private cells on a
// schedule, and offers the released state to the sync client. It takes its disk and clock as parameters.
//
// Gateway is the concurrent shell. All logic is in the single-threaded engine, which changes its memory first and then
// commits. When a commit fails, Gateway discards the engine and recovers a new one from disk, so callers only ever
// observe durable state.
package gateway

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

// Config holds the parameters of Open.
type Config struct {
	Directory vfs.Directory
	// Standby is nil unless another machine mirrors Directory.
	Standby Standby
	// Catalog is the result of chain.Catalog.ForStore.
	Catalog *chain.Catalog
	// Clock is nil for a manual clock, which starts at ManualTime or at the saved time if that is later.
	Clock      ClockReader
	ManualTime time.Time
	// Rebuild discards the checkpoint, and records the log's transactions again.
	Rebuild bool
	// PreviousShopperKey is the bundle's key, if it has one. Only the upgrade of a version 1 directory uses it.
	PreviousShopperKey []byte
	// VerdictSecret keys the hashes of resolved lines. The store's gateways share it.
	VerdictSecret []byte
	Logger        *slog.Logger
}

// session is the state of one process, which outlives any engine.
type session struct {
	preparer           atomic.Pointer[preparer]
	directory          vfs.Directory
	logger             *slog.Logger
	clock              trustedClock
	previousShopperKey []byte
	verdictSecret      []byte
	standby            Standby

	catalog *chain.Catalog
	index   *chain.Index
	store   *chain.Store

	ackedVersion uint64
	// exposedVersion is the last version that this process has read for a send, or has found at the aggregators.
	exposedVersion uint64
	// published is the last durable summary, even without an engine. It is nil until the first recovery has finished.
	published *wire.Summary
	// committedLogEnd is the end of the log as of the last commit or recovery.
	committedLogEnd txlog.Position
	// startLogEnd is the end of the log with which this process started. It is nil after the process's first claim.
	startLogEnd *txlog.Position
	// hasClaimed is set once this process has checked its disk against the central state, and saved an epoch.
	hasClaimed bool
	// failedBatchDays may lack a batch that was not saved. The file failedDaysName has uncommittedFailedDays, those of
	// them that no commit has marked.
	failedBatchDays, uncommittedFailedDays failedDays
	hasFailedDaysFile                      bool
	// hasOwnMark and hasCopiedMark describe the file runningMarkName, and hasMovedMark the file stoppedMarkName.
	hasOwnMark, hasCopiedMark, hasMovedMark bool
	// unsavedClaim is zero unless the directory has its file.
	unsavedClaim unsavedClaim
	// rebuildCount counts the rebuilds that damage has caused in this process, and lastDamage is the last cause.
	rebuildCount int
	lastDamage   error
}

func (s *session) setCatalog(catalog *chain.Catalog) {
	s.catalog, s.index, s.store = catalog, chain.NewIndex(catalog), &catalog.Stores[0]
}

// Gateway is safe for concurrent use. It implements crdt.Source.
type Gateway struct {
	// stateMutex orders all uses of the engine except ingest, and is taken before mutex. Its holder gives up mutex
	// during slow steps: see runUnlocked.
	stateMutex sync.Mutex
	mutex      sync.Mutex
	session
	engine            *engine // Nil while recovery fails.
	writeError        error   // Set from a failed write until the next one that succeeds.
	isClosed          bool
	onVersion         func()
	writeFailureCount atomic.Int64

	queueMutex sync.Mutex
	queue      []*batch
}

// Open recovers the data directory, or initializes an empty one, and runs the releases that are due.
func Open(config Config) (*Gateway, error) {
	g := &Gateway{onVersion: func() {}, session: session{
		directory: config.Directory, logger: config.Logger, previousShopperKey: config.PreviousShopperKey,
		clock: trustedClock{reader: config.Clock, now: config.ManualTime, standby: config.Standby}, standby: config.Standby,
		verdictSecret: config.VerdictSecret,
	}}
	g.setCatalog(config.Catalog)
	if err := errors.Join(g.readRunningMark(), g.readFailedDays(), g.readUnsavedClaim()); err != nil {
		return nil, err
	}
	if config.Rebuild {
		g.reportDamage()
		if err := g.discardDerivedFiles(); err != nil {
			return nil, err
		}
	}
	if err := g.recoverEngine(); err != nil {
		return nil, err
	}
	g.startLogEnd = new(g.committedLogEnd)
	if g.RunDueReleases() == nil { // It logs a failure. A gateway must start on a full disk.
		g.ensureRunningMark()
		g.forgetFailedDays(failedDays{})
	}
	return g, nil
}

// OnVersion sets a function that is called, and must not block, after each new durable version, and after
// each change of ListOpenHourDays.
func (g *Gateway) OnVersion(notify func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.onVersion = notify
}

func (g *Gateway) recoverEngine() (err error) {
	g.engine, err = openEngine(&g.session)
	if errors.Is(err, encoding.ErrDamaged) {
		err = g.startRebuild(err)
		if err == nil {
			g.engine, err = openEngine(&g.session)
		}
	}
	if err == nil {
		g.committedLogEnd = g.engine.log.GetEnd()
		g.publishVersion()
	}
	return err
}

// publishVersion makes the engine's version visible to the sync client.
func (g *Gateway) publishVersion() {
	previous := g.published
	g.published = g.engine.summary
	if g.published.Version != previous.GetVersion() {
		g.onVersion()
	}
}

// readState calls read with the durable state.
func (g *Gateway) readState(read func(*engine) error) error {
	g.stateMutex.Lock()
	defer g.stateMutex.Unlock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err := g.ensureEngine(); err != nil {
		return err
	}
	return read(g.engine)
}

func (g *Gateway) ensureEngine() error {
	if g.engine != nil {
		return nil
	}
	if g.isClosed {
		return refusal.New(refusal.Unavailable, "the gateway is shutting down")
	}
	if err := g.recoverEngine(); err != nil {
		g.writeError = describeWriteError(err)
		return g.writeError
	}
	return nil
}

// updateState calls change and commits. It rolls back after any error but a refusal.
func (g *Gateway) updateState(change func(*engine) error) (version uint64, err error) {
	g.stateMutex.Lock()
	defer g.stateMutex.Unlock()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.updateLocked(change, &g.mutex)
}

// updateLocked needs g.mutex. ingestMutex is that mutex if the caller also holds g.stateMutex, and otherwise nil.
func (g *Gateway) updateLocked(change func(*engine) error, ingestMutex *sync.Mutex) (version uint64, err error) {
	if err := g.ensureEngine(); err != nil {
		return 0, err
	}
	g.engine.ingestMutex = ingestMutex
	err = change(g.engine)
	if refusal.GetCode(err) != "" {
		return 0, err
	}
	hasWritten := false
	var markedDays failedDays
	if len(g.engine.state.Activity) > 0 { // markDowntimes waits for the first transaction.
		markedDays = g.uncommittedFailedDays
	}
	if err == nil {
		hasWritten, err = g.engine.commitChanges()
	}
	if err != nil {
		g.logger.Error("write failed; recovering the last durable state", "error", err)
		g.writeFailureCount.Add(1)
		g.writeError = describeWriteError(err)
		_ = g.engine.close() // The recovery reports a disk that still fails.
		if err := g.recoverEngine(); err != nil {
			g.logger.Error("recovery failed; each request retries it", "error", err)
		}
		return 0, g.writeError
	}
	if hasWritten {
		g.writeError = nil
		g.publishVersion()
		g.ensureRunningMark()
		g.forgetFailedDays(markedDays)
	}
	return g.engine.summary.Version, nil
}

func describeWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG) {
		return refusal.New(refusal.DiskFull, "the gateway's disk is full; free space and send the request again: %v", err)
	}
	return refusal.New(refusal.Unavailable, "the gateway's data directory failed; send the request again: %v", err)
}

// CheckReady returns nil, or the error of the last write if it failed.
func (g *Gateway) CheckReady() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.writeError == nil {
		return nil
	}
	// No till may be sending, so probe the disk. The probe is cheaper than a failed commit.
	if err := g.probeDisk(); err != nil {
		return describeWriteError(err)
	}
	if err := g.ensureEngine(); err != nil {
		return err
	}
	g.writeError = nil
	return nil
}

func (g *Gateway) probeDisk() error {
	const name, probeBytes = "probe.tmp", 64 << 10
	if err := vfs.WriteChecksummed(g.directory, name, "", make([]byte, probeBytes)); err != nil {
		return err
	}
	return g.directory.Remove(name)
}

// errNotCommitted is a batch's result until a commit replaces it, so a leader that panics confirms nothing.
var errNotCommitted = refusal.New(refusal.Unavailable, "the batch was not saved; send it again")

// Ingest records lines and returns once they are durable. Concurrent calls share one fsync.
// With isHistory, transactions older than the correction window are accepted.
func (g *Gateway) Ingest(lines []pos.Line, isHistory bool) (IngestReport, error) {
	own := &batch{lines: lines, isHistory: isHistory}
	err := g.saveBatch(own)
	return own.report, err
}

func (g *Gateway) saveBatch(own *batch) error {
	if err := g.prepareHistory(own); err != nil {
		return err
	}
	own.err, own.preparer = errNotCommitted, g.preparer.Load()
	own.prepared = own.preparer.prepareLines(own.lines)
	g.queueMutex.Lock()
	g.queue = append(g.queue, own)
	g.queueMutex.Unlock()

	if hasBacklog := g.commitQueue(own); hasBacklog {
		_, _ = g.updateState((*engine).releaseBacklog) // It logs a failure, which does not affect the saved batches.
	}
	return own.err
}

// commitQueue saves the queued batches, unless an earlier call has saved own. It reports whether they added to a
// backlog that is over its limit.
func (g *Gateway) commitQueue(own *batch) (hasBacklog bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if own.isDone {
		return false
	}
	g.queueMutex.Lock()
	group := g.queue
	g.queue = nil
	g.queueMutex.Unlock()
	group = slices.DeleteFunc(group, func(member *batch) bool {
		if err := cmp.Or(g.checkLaneID(member), g.checkAnnouncement(member)); err != nil {
			member.err, member.isDone = err, true
		}
		member.laneRefusal = g.checkDirectPost(member)
		return member.isDone
	})
	err := g.ensureEngine()
	e := g.engine
	if err == nil {
		previousCount, previousDays := e.backlogCount, g.listOpenHourDays(g.published)
		if e.isInStep {
			err = e.ingestDuringStep(group)
		} else {
			_, err = g.updateLocked(func(e *engine) error { return e.ingestBatches(group) }, nil)
		}
		hasBacklog = err == nil && e.backlogCount > max(previousCount, maxBacklogCount)
		if !slices.Equal(previousDays, g.listOpenHourDays(g.published)) {
			g.onVersion()
		}
	}
	if err != nil {
		g.addFailedBatches(group)
	}
	for _, member := range group {
		member.err, member.isDone = cmp.Or(err, member.laneRefusal), true
	}
	return hasBacklog
}

// SetCatalog applies a later revision, from chain.Catalog.ForStore, which the caller has validated and saved.
func (g *Gateway) SetCatalog(catalog *chain.Catalog) error {
	_, err := g.updateState(func(e *engine) error {
		g.setCatalog(catalog)
		e.buffer.SetCatalog(catalog, g.store.Code)
		if e.state.WindowDays < catalog.CorrectionWindowDays { // The next refund already has the longer window.
			e.refreshWindowState()
		}
		return errors.Join(e.listOutdatedCalendarDays(), e.refreshCaveats())
	})
	return err
}
