// Package watch saves the receipts of the files that tills append, rotate and repeat in one directory, and closes each
// day with the control totals that it finds there. A file never proves that it is whole, so the watcher accounts for no
// loss and guesses no repeat: a gateway leaves each day unverified until its totals agree.
// See journal/decisions/watched-totals.md.
package watch

import (
	"cmp"
	"context"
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

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/tilltotals"
	"github.com/storesum/storesum/internal/lane"
)

// Sink is the relay.
type Sink interface {
	// GetTime returns the store's time.
	GetTime() time.Time
	// IsClockChecked reports whether a gateway has confirmed that time. Until then it can be wrong by years.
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
	// ListAwaitedTotals returns the ended days whose control totals the active gateway needs and lacks.
	ListAwaitedTotals() []cell.DayRange
	// SetUnverifiedDays replaces that list of the relay's status.
	SetUnverifiedDays([]client.UnverifiedDay)
	// CloseDays calls FlushDay, delivers the outbox, and then closes each day with its totals. It calls onResult for each.
	CloseDays(ctx context.Context, totals map[cell.Day]map[string]int64,
		onResult func(day cell.Day, differingFields []string, err error))
	// ReportDay makes day a gap until its next totals, with message in the gateway's rejected list.
	ReportDay(ctx context.Context, day cell.Day, message string) error
}

// Config holds the parameters of New.
type Config struct {
	Directory string
	Patterns  []string
	// Tills has the tills whose reports sum to a day's totals. Without any, a day needs one row for the whole store.
	Tills []string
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

	// savedState is that of the annotation, and savedAt is when the deferred changes were last saved.
	state, savedState   directoryState
	savedAt             time.Time
	hasUncommittedState bool
	obsoleteAnnotations map[string]bool
	// migration is nil unless an earlier release has left state that is not converted yet.
	migration *migration
	// previousListing is the last one before current that had no problem.
	current         listing
	previousListing listingTime
	files           map[fileID]*watchedFile
	closer
	status       atomic.Pointer[status]
	closeRequest atomic.Pointer[closeRequest]
	// prunedDay is the business day on which old fingerprints and totals were last deleted.
	prunedDay cell.Day
}

// New checks config, and stops the claims of sink until the first poll. Each poll checks the mapping, which can name a
// category that only a later catalog has.
func New(config Config, sink Sink) (*Watcher, error) {
	for _, pattern := range config.Patterns {
		if _, err := filepath.Match(pattern, ""); err != nil {
			return nil, fmt.Errorf("the pattern %q is malformed", pattern)
		}
	}
	if config.IdleTimeout < 0 {
		return nil, fmt.Errorf("the idle timeout %s is negative", config.IdleTimeout)
	}
	if _, err := os.ReadDir(config.Directory); err != nil {
		return nil, err
	}
	tills, err := normalizeTills(config.Tills)
	if err != nil {
		return nil, err
	}
	config.Tills = tills
	w := &Watcher{
		Config: config, sink: sink, mappingHash: xxh3.Hash(encodeJSON(config.Options.Mapping)),
		scheme: hashScheme(config.Options.Mapping), files: map[fileID]*watchedFile{},
		obsoleteAnnotations: map[string]bool{}, closer: closer{days: map[cell.Day]*dayTotals{}},
		lister: &lister{
			directory: config.Directory, patterns: config.Patterns, sink: sink, openLimit: getOpenLimit(),
			polled: make(chan struct{}, 1), listing: listing{files: map[fileID]listedFile{}},
		},
	}
	isNew, err := w.loadState()
	if err != nil {
		return nil, err
	}
	w.fingerprints, err = openFingerprints(config.StateDirectory, isNew)
	_ = w.publishStatus(listingTime{}, nil) // No file has been read, so none has a problem.
	return w, err
}

func normalizeTills(tills []string) (normalized []string, err error) {
	for _, till := range tills {
		code := mapping.NormalizeCode(till)
		if code == tilltotals.WholeStore || slices.Contains(normalized, code) {
			return nil, fmt.Errorf("the till %q is empty or listed twice", till)
		}
		normalized = append(normalized, code)
	}
	if normalized == nil {
		return []string{tilltotals.WholeStore}, nil
	}
	return normalized, nil
}

func (w *Watcher) getCalendar() calendar.Calendar { return w.Options.Catalog.Stores[0].Calendar }

// Run reads the directory until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	var listers sync.WaitGroup
	listers.Go(func() { w.lister.run(ctx) })
	for lastProblem, processed, hasMore := fmt.Sprint(nil), (listingTime{}), false; ctx.Err() == nil; {
		if !hasMore {
			select {
			case <-w.lister.polled:
			case <-ctx.Done():
				continue
			}
		}
		current := w.lister.getListing()
		problem := current.problem
		hasMore = false
		if current.files != nil {
			var err error
			w.applyListing(current)
			hasMore, err = w.processListing(ctx)
			problem = cmp.Or(problem, err)
			if problem == nil {
				processed = current.listingTime
			} else if processed.storeTime.After(current.storeTime) { // An unchecked clock can have been fast.
				processed.storeTime = current.storeTime
			}
		}
		problem = w.publishStatus(processed, problem)
		if text := fmt.Sprint(problem); text != lastProblem && ctx.Err() == nil {
			w.Logger.Warn("the state of the watched directory has changed", "error", problem)
			lastProblem = text
		}
	}
	listers.Wait()
	w.finishAttempt(true)
	if last := w.lister.getListing(); last.files != nil {
		w.applyListing(last)
	}
	w.lister.closeHandles()
	if w.state.Version < stateVersion { // The migration needs the annotations as they are.
		return nil
	}
	return w.saveState(true)
}

// applyListing brings the records up to current.
func (w *Watcher) applyListing(current listing) {
	if w.current.problem == nil {
		w.previousListing = w.current.listingTime
	}
	w.current = current
	startByName := map[string]importer.JournalPosition{}
	for _, file := range w.files {
		if start := file.Position.Truncate(); start.InheritedHeader != nil {
			startByName[file.Status.Name] = start
		}
	}
	for id, listed := range current.files {
		if w.files[id] == nil {
			w.addFile(id, listed, startByName[listed.Name])
		}
	}
	for id, listed := range current.files {
		if listed.isPresent || listed.handle != nil {
			w.applyStatus(w.files[id], listed)
		} else if w.lister.releaseFile(id, listed.fileStatus) { // A file that returns is read as a new one.
			w.forgetFile(w.files[id])
		}
	}
}

// addFile needs the header of the last file of that name, since a truncation can precede the first read.
func (w *Watcher) addFile(id fileID, listed listedFile, start importer.JournalPosition) {
	file := &watchedFile{id: id, listed: listed, isNew: true, isChanged: true}
	file.Position, file.Mapping, file.listed.isPresent = start, w.mappingHash, true
	w.markUnread(file)
	w.files[id] = file
	delete(w.obsoleteAnnotations, file.getAnnotationName())
}

func (w *Watcher) applyStatus(file *watchedFile, listed listedFile) {
	previous := file.Status
	hasMoved := previous.Name != "" && previous.Name != listed.Name || file.listed.isPresent != listed.isPresent
	var movedPath []byte
	if !listed.isPresent {
		movedPath = []byte(listed.path)
	}
	file.isChanged = file.isChanged || hasMoved || string(file.MovedPath) != string(movedPath)
	file.Status, file.listed, file.MovedPath = listed.fileStatus, listed, movedPath
	file.IsRotated = file.IsRotated || hasMoved
	w.areTotalsChanged = w.areTotalsChanged || hasMoved && file.totals != nil
	if previous == file.Status {
		return
	}
	if file.lacksAnnotation {
		file.isChanged = true
		delete(w.obsoleteAnnotations, file.getAnnotationName())
	}
	w.markUnread(file)
	file.isArchived, file.lacksAnnotation, file.isDeferred = false, false, true
	file.IsFinished = file.IsFinished && previous.Size == listed.Size && previous.ModifiedAt == listed.ModifiedAt &&
		previous.HeadHash == listed.HeadHash
	file.IsContinued = file.IsContinued && file.IsFinished
}

func (w *Watcher) forgetFile(file *watchedFile) {
	delete(w.files, file.id)
	w.obsoleteAnnotations[file.getAnnotationName()] = true
	w.areTotalsChanged = w.areTotalsChanged || file.totals != nil
}

// processListing reads one part of each changed file. hasMore is set if some file has another.
func (w *Watcher) processListing(ctx context.Context) (hasMore bool, err error) {
	// The sizes of the files are read first, so the catalog is no older than any row.
	catalog, err := w.RefreshCatalog(ctx)
	if err != nil {
		return false, err
	}
	w.Options.Catalog = catalog
	w.settings, err = mapping.NewSettings(catalog, w.Options.Mapping)
	if err != nil {
		return false, err
	}
	if err := w.migrateState(ctx); err != nil {
		return false, err
	}
	if err := w.saveState(false); err != nil { // A restart keeps no fingerprint without the directory's annotation.
		return false, err
	}
	hasMore, err = w.advanceFiles(ctx)
	if err == nil {
		err = w.closeDays(ctx)
	}
	err = cmp.Or(err, w.saveState(false))
	if today := w.settings.GetBusinessDay(w.current.storeTime); err == nil && today != w.prunedDay &&
		w.current.isClockChecked {
		// This is the default retention of the outbox, from which another gateway can get these days.
		firstDay := today - cell.Day(3*catalog.CorrectionWindowDays+8)
		w.deleteTotalsBefore(firstDay)
		w.prunedDay, err = today, w.fingerprints.deleteBefore(firstDay)
	}
	return hasMore && err == nil, err
}

// listInOrder puts a rotated file before its successor, so that a sale precedes its void.
func (w *Watcher) listInOrder() []*watchedFile {
	return slices.SortedFunc(maps.Values(w.files), func(a, b *watchedFile) int {
		return cmp.Or(cmp.Compare(a.Status.ModifiedAt, b.Status.ModifiedAt), cmp.Compare(a.Status.Name, b.Status.Name),
			cmp.Compare(a.id.Inode, b.id.Inode))
	})
}

// advanceFiles also releases the files that have left the directory, once they are finished.
func (w *Watcher) advanceFiles(ctx context.Context) (hasMore bool, err error) {
	files, absentCount := w.listInOrder(), 0
	for _, file := range files {
		if !file.listed.isPresent {
			absentCount++
		}
	}
	for _, file := range files {
		if err := w.advanceFile(ctx, file, files[max(len(files)-maxContinuationCount, 0):]); err != nil {
			return false, fmt.Errorf("save %s: %w", file.Status.Name, err)
		}
		isDone := !file.listed.isPresent && file.IsFinished && !file.isUnread && w.getIdleTime(file) >= rotationDelay
		// A till that has the file open goes on writing to it, wherever it is moved.
		mayGrow := file.listed.isLinked && w.getIdleTime(file) < closeDelay &&
			absentCount <= w.lister.openLimit/descriptorRatio
		if isDone && mayGrow {
			file.isArchived = true
		} else if isDone && w.lister.releaseFile(file.id, file.Status) {
			w.forgetFile(file)
			absentCount--
		}
		hasMore = hasMore || file.hasMore && !time.Now().Before(file.nextReadAt)
	}
	archived := slices.DeleteFunc(files, func(file *watchedFile) bool { return !file.isArchived || file.lacksAnnotation })
	for _, file := range archived[:max(len(archived)-maxArchivedCount, 0)] {
		file.lacksAnnotation, w.obsoleteAnnotations[file.getAnnotationName()] = true, true
	}
	return hasMore, nil
}
