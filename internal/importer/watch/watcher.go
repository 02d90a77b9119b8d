// Package watch saves the receipts of the files that tills append, rotate and repeat in one directory. Every byte that
// it has seen is in one of three states: saved, holding back the lane's claim, or reported as a gap.
package watch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/importer"
)

const (
	pollInterval = time.Second
	// A changed file is read whole, so the pause after a poll is at least idleFactor times its duration.
	idleFactor = 9
	// rotationDelay lets a till that still has a renamed file open finish its receipt.
	rotationDelay = 5 * time.Second
	// gapDelay is how long a file that stays cut or unreadable holds back the claim, as a till that is off for the night.
	gapDelay = 24 * time.Hour
	// dayEndMargin is the least idle time of a file that its day's close finishes, and precedes that close.
	dayEndMargin = time.Hour
	// A receipt is remembered for one or two periods after it was last read. The gateway recognizes a later repeat.
	memoryPeriod  = 24 * time.Hour
	maxBatchBytes = 4 << 20
)

// Sink is the relay.
type Sink interface {
	// GetTime returns the store's time.
	GetTime() time.Time
	// SaveLines returns once all of lines are durable.
	SaveLines(lines [][]byte) error
	// SetSourceStatus limits the lane's claims to through. problem may be nil.
	SetSourceStatus(through time.Time, problem error)
	GetAnnotations() map[string][]byte
	StageAnnotation(name string, value []byte)
}

// Config holds the parameters of New.
type Config struct {
	Directory, Pattern string
	// IdleTimeout, unless 0, asserts that no till pauses that long inside a receipt. An idle lane's last receipt then
	// counts within it, and its day is no gap meanwhile. It is off because a longer pause would record half a receipt.
	// Set it for tills that write each receipt at once. See journal/decisions/watched-files.md.
	IdleTimeout time.Duration
	Options     importer.Options
	Logger      *slog.Logger
	// RefreshCatalog returns the catalog that replaces Options.Catalog. No file is read while it fails.
	RefreshCatalog func(context.Context) (*chain.Catalog, error)
}

// unsavedItem is a receipt that may grow, or a part of a file that cannot be read yet.
type unsavedItem struct {
	// time is in the day that lacks it. The lane's claims end there.
	time time.Time
	// lastListedAt is when a file last had it.
	lastListedAt time.Time
}

// Watcher polls one directory.
type Watcher struct {
	Config
	sink    Sink
	files   map[fileID]*watchedFile
	unsaved map[string]unsavedItem
	// saved and previouslySaved have the hashes of the receipts of this memoryPeriod and the last.
	saved, previouslySaved map[uint64]bool
	periodStart            time.Time
	// through is the start of the last successful poll, by the store's clock.
	through time.Time
}

// New checks config, and stops the claims of sink until the first poll. Each poll checks the mapping, which can name a
// category that only a later catalog has.
func New(config Config, sink Sink) (*Watcher, error) {
	if _, err := filepath.Match(config.Pattern, ""); err != nil || config.IdleTimeout < 0 {
		return nil, fmt.Errorf("the pattern %q is malformed, or the idle timeout %s is negative",
			config.Pattern, config.IdleTimeout)
	}
	_, directoryError := os.ReadDir(config.Directory)
	sink.SetSourceStatus(time.Time{}, nil)
	w := &Watcher{Config: config, sink: sink, files: map[fileID]*watchedFile{}, unsaved: map[string]unsavedItem{}}
	return w, directoryError
}

// Run polls until ctx ends.
func (w *Watcher) Run(ctx context.Context) error {
	for lastProblem := fmt.Sprint(nil); ctx.Err() == nil; {
		now, storeTime := time.Now(), w.sink.GetTime()
		problem := w.pollDirectory(ctx, now, storeTime)
		if problem == nil {
			w.through = storeTime
		}
		through := w.through
		for _, item := range w.unsaved {
			// Remote callers see the claim, so it must not time a receipt.
			if hour := item.time.Truncate(time.Hour); hour.Before(through) {
				through = hour
			}
		}
		for _, file := range w.listInOrder() {
			problem = cmp.Or(problem, file.problem)
		}
		w.sink.SetSourceStatus(through, problem)
		if text := fmt.Sprint(problem); text != lastProblem && ctx.Err() == nil {
			w.Logger.Warn("the state of the watched directory has changed", "error", problem)
			lastProblem = text
		}
		select {
		case <-time.After(max(pollInterval, idleFactor*time.Since(now))):
		case <-ctx.Done():
		}
	}
	for _, file := range w.files {
		file.closeHandle()
	}
	return nil
}

// listInOrder puts a rotated file before its successor, so that a sale precedes its void.
func (w *Watcher) listInOrder() []*watchedFile {
	return slices.SortedFunc(maps.Values(w.files), func(a, b *watchedFile) int {
		return cmp.Or(a.modifiedAt.Compare(b.modifiedAt), cmp.Compare(a.name, b.name))
	})
}

func (w *Watcher) pollDirectory(ctx context.Context, now, storeTime time.Time) error {
	if now.Sub(w.periodStart) >= memoryPeriod {
		w.saved, w.previouslySaved, w.periodStart = map[uint64]bool{}, w.saved, now
	}
	listError := w.listFiles(now)
	// The sizes are read first, so the catalog is no older than any row.
	catalog, err := w.RefreshCatalog(ctx)
	if err != nil {
		return err
	}
	w.Options.Catalog = catalog
	if _, err := importer.ReadJournal(ctx, "", nil, false, storeTime, w.Options); err != nil {
		return err
	}
	files, obsolete := w.listInOrder(), w.sink.GetAnnotations()
	for index, file := range files {
		if err := w.readFile(ctx, file, now, storeTime); err != nil {
			return fmt.Errorf("save %s: %w", file.name, err)
		}
		for key, instant := range file.unsaved {
			w.unsaved[key] = unsavedItem{instant, now}
		}
		if file.finishedVersion == file.getVersion() && (!file.isPresent || index < len(files)-maxOpenCount) {
			file.closeHandle()
		}
		delete(obsolete, file.finishedVersion)
		delete(obsolete, file.getProgressName())
	}
	for name := range obsolete {
		if strings.HasPrefix(name, annotationPrefix) && listError == nil {
			w.sink.StageAnnotation(name, nil)
		}
	}
	for key, item := range w.unsaved {
		if now.Sub(item.lastListedAt) >= cmp.Or(w.IdleTimeout, dayEndMargin) {
			if err := w.reportGap(key, item.time, "an unfinished receipt is no longer in any file"); err != nil {
				return err
			}
		}
	}
	return listError
}

// readFile returns only the errors of the sink. Those of the content go to file.problem.
func (w *Watcher) readFile(ctx context.Context, file *watchedFile, now, storeTime time.Time) error {
	version, idleTime := file.getVersion(), now.Sub(file.changedAt)
	if version == file.finishedVersion {
		return nil
	}
	isClosed := idleTime >= max(gapDelay, w.IdleTimeout) || file.isRotated && idleTime >= rotationDelay
	isFinished := isClosed || w.hasEnded(file, idleTime, storeTime)
	revision := w.Options.Catalog.Revision
	if version != file.readVersion || isFinished != file.wasReadAsFinished || revision != file.readRevision {
		if err := w.saveReceipts(ctx, file, isFinished, storeTime); err != nil {
			return err
		}
		file.readVersion, file.wasReadAsFinished, file.readRevision = version, isFinished, revision
	}
	if !isClosed && (!isFinished || len(file.unsaved) > 0) {
		return nil
	}
	for key, instant := range file.unsaved {
		if err := w.reportGap(key, instant, fmt.Sprint(cmp.Or(file.problem, errors.New(file.name+" is cut")))); err != nil {
			return err
		}
	}
	file.finishedVersion, file.unsaved, file.isRotated = version, nil, false
	if file.problem == nil { // A restart with a corrected mapping reads the file again.
		w.sink.StageAnnotation(version, []byte{1})
	}
	return nil
}

// hasEnded reports whether no till can still be writing a receipt of file: the close of its business day is near.
func (w *Watcher) hasEnded(file *watchedFile, idleTime time.Duration, storeTime time.Time) bool {
	if w.IdleTimeout != 0 {
		return idleTime >= w.IdleTimeout
	}
	calendar, delay := w.Options.Catalog.Stores[0].Calendar, w.Options.Catalog.GetLateWindow()-dayEndMargin
	for _, instant := range file.unsaved {
		day, _ := calendar.GetSlot(instant)
		if _, dayEnd := calendar.GetDayBounds(day); storeTime.Before(dayEnd.Add(max(delay, dayEndMargin))) {
			return false
		}
	}
	return idleTime >= dayEndMargin
}

func (w *Watcher) saveReceipts(ctx context.Context, file *watchedFile, isFinished bool, storeTime time.Time) error {
	var journal importer.Journal
	content, err := file.readContent()
	if err == nil {
		if file.readRevision != w.Options.Catalog.Revision {
			w.recallProgress(ctx, file, content, storeTime)
		}
		journal, err = importer.ReadJournal(ctx, file.name, content, isFinished, storeTime, w.Options)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	for key := range file.unsaved {
		// The end of a file is no receipt, so it cannot be recognized in another.
		if strings.HasPrefix(key, annotationPrefix) {
			delete(w.unsaved, key)
			delete(file.unsaved, key)
		}
	}
	if err == nil || file.unsaved == nil { // A file that has become unreadable may still have its receipts.
		file.unsaved, file.problem = map[string]time.Time{}, nil
	}
	if err != nil {
		file.problem = fmt.Errorf("%s: %s", file.name, strings.TrimPrefix(err.Error(), file.name+": "))
		file.unsaved[file.getVersion()+"/previous"] = storeTime.Add(-24 * time.Hour) // A nightly export has the day before.
	}
	var batch [][]byte
	var latest time.Time
	batchBytes, hashes := 0, map[uint64]bool{}
	for index, receipt := range journal.Receipts {
		if receipt.Time.After(latest) {
			latest = receipt.Time
		}
		if receipt.MayGrow && receipt.ID == "" {
			journal.HasPartialRecord = true
		} else if receipt.MayGrow {
			file.unsaved["receipt:"+receipt.ID] = receipt.Time
		} else if lines := w.selectNewLines(file, receipt, hashes); lines != nil {
			batch, batchBytes = append(batch, lines...), batchBytes+len(lines)*len(lines[0])
		}
		if batchBytes >= maxBatchBytes || index == len(journal.Receipts)-1 {
			if err := w.sink.SaveLines(batch); err != nil {
				return err
			}
			maps.Copy(w.saved, hashes)
			batch, batchBytes, hashes = nil, 0, map[uint64]bool{}
		}
	}
	if err == nil {
		w.sink.StageAnnotation(file.getProgressName(), w.encodeProgress(content))
	}
	if err != nil || journal.HasPartialRecord {
		file.unsaved[file.getVersion()] = cmp.Or(latest, storeTime)
	}
	return nil
}

// selectNewLines returns what to save for a whole receipt, and adds what to remember of it to hashes.
func (w *Watcher) selectNewLines(file *watchedFile, receipt importer.JournalReceipt, hashes map[uint64]bool) [][]byte {
	delete(w.unsaved, "receipt:"+receipt.ID)
	identity := xxh3.HashStringSeed(receipt.ID, uint64(receipt.Time.Unix()))
	switch {
	case len(receipt.Lines) > 0:
		hashes[identity] = true
	case w.saved[identity] || w.previouslySaved[identity]:
		receipt.Problem = "a saved receipt is repeated as a cancelled one"
		receipt.Lines = [][]byte{importer.EncodeGapLine(receipt.ID, "", receipt.Time)}
	}
	hash := xxh3.Hash(bytes.Join(receipt.Lines, nil))
	hashes[hash] = true
	if w.saved[hash] || w.previouslySaved[hash] {
		return nil
	}
	if receipt.Problem != "" {
		w.Logger.Warn("a receipt makes its day a gap", "file", file.name, "id", receipt.ID, "error", receipt.Problem)
	}
	return receipt.Lines
}

func (w *Watcher) reportGap(key string, instant time.Time, reason string) error {
	if err := w.sink.SaveLines([][]byte{importer.EncodeGapLine(key, "", instant)}); err != nil {
		return err
	}
	w.Logger.Warn("a watched file makes a day a gap", "time", instant.Truncate(time.Hour), "error", reason)
	delete(w.unsaved, key)
	return nil
}
