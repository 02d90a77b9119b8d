// Package watch saves the receipts of the files that tills append, rotate and repeat in one directory. Every byte that
// a till may have written is in one of three states, each of which outlasts a restart: saved, holding back the lane's
// claim, or reported as a gap. See journal/decisions/watched-file-state.md.
package watch

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/lane"
)

// clockCheckTimeout is how long the first read waits for a gateway that has sent its catalog to confirm the clock.
const clockCheckTimeout = pollInterval * 3 / 4

// Sink is the relay.
type Sink interface {
	// GetTime returns the store's time.
	GetTime() time.Time
	// IsClockChecked reports whether a gateway has confirmed that time. Until then it can be wrong by years, so
	// receipts are saved, but no gap is dated by it.
	IsClockChecked() bool
	// GetStopTime returns the store's time at which the relay last ran before this process, or the zero time.
	GetStopTime() time.Time
	// SaveLines returns once lines and the staged annotations are durable.
	SaveLines(lines [][]byte) error
	// SetSourceStatus limits the lane's claims to through, and retracts those of pending. problem may be nil.
	SetSourceStatus(through time.Time, pending []lane.Span, problem error)
	// SetReadThrough says that each receipt which the files had finished at through is saved.
	SetReadThrough(through time.Time)
	GetAnnotations() map[string][]byte
	StageAnnotation(name string, value []byte)
}

// Config holds the parameters of New.
type Config struct {
	Directory, Pattern string
	// StateDirectory gets the fingerprints of the saved receipts, whose hashes Key keeps secret.
	StateDirectory string
	Key            []byte
	// IdleTimeout, unless 0, asserts that no till pauses that long inside a receipt. An idle lane's last receipt then
	// counts within it, and its day is no gap meanwhile. It is off because a longer pause would record half a receipt.
	// Set it for tills that write each receipt at once. See journal/decisions/watched-files.md.
	IdleTimeout time.Duration
	Options     importer.Options
	Logger      *slog.Logger
	// RefreshCatalog returns the catalog that replaces Options.Catalog. No file is read while it fails.
	RefreshCatalog func(context.Context) (*chain.Catalog, error)

	// stepBytes is that of importer.JournalRequest.
	stepBytes int64
}

// Watcher reads one directory.
type Watcher struct {
	Config
	sink         Sink
	lister       *lister
	fingerprints *fingerprintStore
	mappingHash  uint64
	scheme       uint32
	// settings has the catalog and the mapping of the current reads.
	settings *mapping.Settings

	// state is that of the last listing, and savedState that of the annotation.
	state, savedState directoryState
	// listedAt is when the last listing was made, and previousListingTime the store's time at the one before it.
	listedAt, previousListingTime time.Time
	files                         map[fileID]*watchedFile
	losses                        []loss
	markers                       markerIndex
	pendingByNumber               map[uint64][]pendingReceipt
	formerLanes                   []formerLane
	formerContents                []formerContent
	legacyAnnotations             map[string][]byte
	obsoleteAnnotations           map[string]bool
	// legacyLossTime ends the last loss for legacyAnnotations that no file has matched.
	legacyLossTime time.Time
	// missingFoundAt is when a listing last lacked a journal of state.Missing.
	missingFoundAt time.Time
	// hadOtherNames is set if a listing of an unknown time has had other names. A later one shows the downtime.
	hadOtherNames bool
	// latestTime is the later of StoreTime and an unchecked clock.
	latestTime, clockCheckDeadline time.Time
	// savedListingAt is when the last listing was made whose processing met no error.
	savedListingAt time.Time
	status         atomic.Pointer[status]
	closeRequest   atomic.Pointer[closeRequest]
	// prunedDay is the UTC day on which old fingerprints were last deleted.
	prunedDay cell.Day
}

// New checks config, and stops the claims of sink until the first poll. Each poll checks the mapping, which can name a
// category that only a later catalog has.
func New(config Config, sink Sink) (w *Watcher, err error) {
	if _, err := filepath.Match(config.Pattern, ""); err != nil || config.IdleTimeout < 0 {
		return nil, fmt.Errorf("the pattern %q is malformed, or the idle timeout %s is negative",
			config.Pattern, config.IdleTimeout)
	}
	if _, err := os.ReadDir(config.Directory); err != nil {
		return nil, err
	}
	encodedMapping, _ := json.Marshal(config.Options.Mapping) // It has only strings, numbers and maps of them.
	w = &Watcher{
		Config: config, sink: sink, mappingHash: xxh3.Hash(encodedMapping), scheme: hashScheme(config.Options.Mapping),
		files: map[fileID]*watchedFile{}, legacyAnnotations: map[string][]byte{}, obsoleteAnnotations: map[string]bool{},
		lister: &lister{
			directory: config.Directory, pattern: config.Pattern, sink: sink, openLimit: getOpenLimit(),
			polled: make(chan struct{}, 1), listing: listing{files: map[fileID]listedFile{}},
		},
	}
	w.fingerprints, err = openFingerprints(config.StateDirectory, w.loadState())
	_ = w.publishStatus(time.Time{}, nil) // No file has been read, so none has a problem.
	return w, err
}

// Run reads the directory until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	var listers sync.WaitGroup
	listers.Go(func() { w.lister.run(ctx) })
	for lastProblem, through, hasMore := fmt.Sprint(nil), (time.Time{}), false; ctx.Err() == nil; {
		if !hasMore {
			select {
			case <-w.lister.polled:
			case <-ctx.Done():
				continue
			}
		}
		current := w.lister.takeListing()
		problem := current.problem
		hasMore = false
		if current.files != nil {
			var err error
			hasMore, err = w.processListing(ctx, current)
			problem = cmp.Or(problem, err)
			if problem == nil {
				w.savedListingAt = current.listedAt
			}
			if problem == nil || through.After(current.laneTime) { // An unchecked clock can have been fast.
				through = current.laneTime
			}
		}
		problem = w.publishStatus(through, problem)
		if text := fmt.Sprint(problem); text != lastProblem && ctx.Err() == nil {
			w.Logger.Warn("the state of the watched directory has changed", "error", problem)
			lastProblem = text
		}
	}
	listers.Wait()
	if last := w.lister.takeListing(); last.files != nil {
		w.applyListing(last)
	}
	w.lister.closeHandles()
	return w.saveState(true)
}

// processListing reads one part of each changed file. hasMore is set if some file has another.
func (w *Watcher) processListing(ctx context.Context, current listing) (hasMore bool, err error) {
	w.applyListing(current)
	// The files are on record before any wait, and their sizes are read first, so the catalog is no older than any row.
	if err := w.saveState(false); err != nil {
		return false, err
	}
	catalog, err := w.RefreshCatalog(ctx)
	if err != nil {
		return false, err
	}
	if current.IsTimeUnknown && w.waitForClockCheck() {
		return false, errors.New("the listing precedes the check of the relay's clock")
	}
	w.Options.Catalog = catalog
	w.settings, err = mapping.NewSettings(catalog, w.Options.Mapping)
	if err != nil {
		return false, err
	}
	w.flagMissingJournals()
	hasMore, err = w.advanceFiles(ctx)
	if err == nil {
		err = w.settleLosses()
	}
	err = cmp.Or(err, w.saveState(false))
	if today := cell.GetDay(w.state.StoreTime.UTC()); err == nil && today != w.prunedDay && !w.state.IsTimeUnknown {
		// This is the default retention of the outbox.
		w.prunedDay, err = today, w.fingerprints.deleteBefore(today-cell.Day(3*catalog.CorrectionWindowDays+8),
			w.state.StoreTime)
	}
	return hasMore && err == nil, err
}

// waitForClockCheck reports whether the clock is checked by now, so that the next listing has a known time. It waits
// only within clockCheckTimeout of its first call.
func (w *Watcher) waitForClockCheck() bool {
	w.clockCheckDeadline = cmp.Or(w.clockCheckDeadline, time.Now().Add(clockCheckTimeout))
	for !w.sink.IsClockChecked() && time.Now().Before(w.clockCheckDeadline) {
		time.Sleep(clockCheckTimeout / 10)
	}
	return w.sink.IsClockChecked()
}

// listInOrder puts a rotated file before its successor, so that a sale precedes its void, and an original its copy.
func (w *Watcher) listInOrder() []*watchedFile {
	return slices.SortedFunc(maps.Values(w.files), func(a, b *watchedFile) int {
		return cmp.Or(cmp.Compare(a.Status.ModifiedAt, b.Status.ModifiedAt), cmp.Compare(a.Status.Name, b.Status.Name),
			a.ListedAt.Compare(b.ListedAt))
	})
}

// advanceFiles also releases the files that have left the directory, once they are finished or continued by another.
func (w *Watcher) advanceFiles(ctx context.Context) (hasMore bool, err error) {
	files, latestByName := w.listInOrder(), map[string]*watchedFile{}
	absentCount := 0
	for _, file := range files {
		if !file.listed.isPresent {
			absentCount++
		}
		if latest := latestByName[file.Status.Name]; latest == nil || file.ListedAt.After(latest.ListedAt) {
			latestByName[file.Status.Name] = file
		}
	}
	for _, file := range files {
		successor := latestByName[file.Status.Name]
		// A program such as rsync writes a file again under another inode. The old one can end inside a receipt.
		isReplaced := !file.listed.isPresent && successor != file && file.Unread.isEmpty()
		isContinued := isReplaced && areCopied(file.Markers, file.listed.idleSince.Add(-copyDelay), file.Status.Size)
		if !isContinued && (!isReplaced || !successor.isAwaited()) {
			if err := w.advanceFile(ctx, file); err != nil {
				return false, fmt.Errorf("save %s: %w", file.Status.Name, err)
			}
		}
		isDone := isContinued || !file.listed.isPresent && file.IsFinished && file.Unread.isEmpty() &&
			w.getIdleTime(file) >= rotationDelay
		// A till that has the file open goes on writing to it, wherever it is moved.
		mayGrow := !isContinued && file.listed.isLinked && w.getIdleTime(file) < gapDelay &&
			absentCount <= w.lister.openLimit/descriptorRatio
		if isDone && mayGrow && !file.IsArchived {
			file.IsArchived, file.isChanged = true, true
		} else if isDone && !mayGrow && w.lister.releaseFile(file.id, file.Status) {
			w.forgetFile(file)
			absentCount--
		}
		hasMore = hasMore || file.hasMore && !time.Now().Before(file.nextReadAt)
	}
	archived := slices.DeleteFunc(files, func(file *watchedFile) bool { return !file.IsArchived || file.lacksAnnotation })
	for _, file := range archived[:max(len(archived)-maxArchivedCount, 0)] {
		file.lacksAnnotation, w.obsoleteAnnotations[file.getAnnotationName()] = true, true
	}
	return hasMore, nil
}
