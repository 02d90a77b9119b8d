package watch

// The watcher's state is in the outbox's annotations, which become durable no earlier than the lines before them.
// See docs/internals/formats/outbox.md.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer"
)

const (
	directoryAnnotation, recordPrefix, totalsPrefix = "watch:1:directory", "watch:1:file:", "watch:1:totals:"
	stateVersion                                    = 2
	// saveInterval bounds the writes for a file that only grows. Fingerprints recognize what a restart reads again.
	saveInterval = time.Minute
)

// period is the time from First to Last. The zero value is empty.
type period struct {
	First time.Time `json:"first"`
	Last  time.Time `json:"last"`
}

func (p period) isEmpty() bool { return p.First.IsZero() }

// include returns the least period that has p and those of instants that are not zero.
func (p period) include(instants ...time.Time) period {
	for _, instant := range instants {
		if instant.IsZero() {
			continue
		}
		if p.isEmpty() || instant.Before(p.First) {
			p.First = instant.UTC()
		}
		if instant.After(p.Last) {
			p.Last = instant.UTC()
		}
	}
	return p
}

// directoryState is the value of directoryAnnotation.
type directoryState struct {
	Version int `json:"version"`
	// Scheme is that of the last start. HasOtherSchemes is set once there has been another.
	Scheme          uint32 `json:"scheme"`
	HasOtherSchemes bool   `json:"has_other_schemes,omitzero"`
	// HasLinkedFormat is set once a file has been in a format whose refunds name their originals under any mapping.
	HasLinkedFormat bool `json:"has_linked_format,omitzero"`
	// TaxDay is that of importer.JournalRequest.
	TaxDay cell.Day `json:"tax_day,omitzero"`
}

// fileRecord is what the watcher knows of one file.
type fileRecord struct {
	Status   fileStatus               `json:"status"`
	Position importer.JournalPosition `json:"position,omitzero"`
	// Pending has the times of the receipts that may grow.
	Pending period `json:"pending,omitzero"`
	// Mapping is the hash of the mapping of the last read. Scheme is that of the saved receipts, or mixedScheme, or 0.
	Mapping uint64 `json:"mapping,omitzero"`
	Scheme  uint32 `json:"scheme,omitzero"`
	// HasUncheckedOmission is set if an unchecked clock has made receipts too old, until the file is read again.
	HasUncheckedOmission bool `json:"has_unchecked_omission,omitzero"`
	// IsFinished is set if no receipt of Status can still grow, and IsRotated from a rename or a removal until then.
	IsFinished bool `json:"is_finished,omitzero"`
	IsRotated  bool `json:"is_rotated,omitzero"`
	// IsContinued is set while it is finished without its last receipts, because another file has them.
	IsContinued bool `json:"is_continued,omitzero"`
	// IsGzip is that of the last read.
	IsGzip bool `json:"is_gzip,omitzero"`
	// MovedPath is the last path of a file that has left the pattern or the directory. It need not be UTF-8.
	MovedPath []byte `json:"moved_path,omitzero"`
	// HasSkippedRecords is set if a corrected mapping may save more of the file, and HasReadError if a catalog may too.
	HasSkippedRecords bool `json:"has_gap,omitzero"`
	HasReadError      bool `json:"has_read_error,omitzero"`
}

// watchedFile is a fileRecord with what only this process knows.
type watchedFile struct {
	fileRecord
	id     fileID
	listed listedFile
	// isUnread is set if the file may have bytes that no read has seen. It had none at unreadSince.
	isUnread    bool
	unreadSince listingTime
	// readState, readRevision and readTaxDay describe the last read.
	readState    readState
	readRevision uint64
	readTaxDay   cell.Day
	nextReadAt   time.Time
	// isNew is set until the first read, and hasMore if the last read has left a remainder.
	isNew, hasMore bool
	// hasPartialRecord is set if the last read has ended inside a record.
	hasPartialRecord bool
	// pendingTimes has an element for each transaction of Pending.
	pendingTimes []time.Time
	// totals is nil unless this is a totals file.
	totals  *totalsFile
	problem error
	// isArchived is set while a finished file outside the pattern stays open. Beyond maxArchivedCount it lacksAnnotation.
	isArchived, lacksAnnotation bool
	// The annotation lacks a change if isChanged is set, or one that can wait if isDeferred is.
	isChanged, isDeferred bool
}

func (f *watchedFile) getAnnotationName() string { return recordPrefix + f.id.String() }

// loadState ignores a value that it cannot decode, whose file is then read again.
func (w *Watcher) loadState() (isNew bool, err error) {
	annotations := w.sink.GetAnnotations()
	isNew = json.Unmarshal(annotations[directoryAnnotation], &w.state) != nil
	if w.state.Version > stateVersion {
		return false, fmt.Errorf("the watch state has version %d, and this release reads up to %d",
			w.state.Version, stateVersion)
	}
	w.savedState = w.state
	w.state.HasOtherSchemes = w.state.HasOtherSchemes || !isNew && w.state.Scheme != w.scheme
	w.state.Scheme = w.scheme
	for name, value := range annotations {
		file, totals := &watchedFile{}, &dayTotals{saved: value}
		if _, err := fmt.Sscanf(name, recordPrefix+"%d:%d", &file.id.Device, &file.id.Inode); err == nil &&
			json.Unmarshal(value, &file.fileRecord) == nil {
			w.files[file.id] = file
		} else if day, err := cell.ParseDay(strings.TrimPrefix(name, totalsPrefix)); err == nil &&
			json.Unmarshal(value, totals) == nil {
			w.days[day] = totals
		}
	}
	w.migration = w.prepareMigration(annotations)
	for id, file := range w.files {
		file.listed = listedFile{fileStatus: file.Status, isPresent: file.MovedPath == nil, path: string(file.MovedPath)}
		file.listed.idleSince = time.Now()
		file.isUnread = !file.IsFinished || file.Position.End == 0 // Only memory has the rows of a totals file.
		file.isNew, w.lister.files[id] = file.isUnread, file.listed
	}
	return isNew, nil
}

// saveState commits the changes. Unless isFinal is set, those that only advance a position can wait.
func (w *Watcher) saveState(isFinal bool) error {
	if err := w.fingerprints.syncFiles(); err != nil {
		return err
	}
	isStaged := false
	stageValue := func(name string, encoded []byte) {
		w.sink.StageAnnotation(name, encoded)
		isStaged = true
	}
	isDue := isFinal || time.Since(w.savedAt) >= saveInterval
	if isDue {
		w.savedAt = time.Now()
	}
	for _, file := range w.files {
		if !file.lacksAnnotation && (file.isChanged || file.isDeferred && isDue) {
			stageValue(file.getAnnotationName(), encodeJSON(file.fileRecord))
			file.isChanged, file.isDeferred = false, false
		}
	}
	for day, totals := range w.days {
		if !totals.isChanged {
			continue
		}
		if encoded := encodeJSON(totals); !bytes.Equal(encoded, totals.saved) {
			stageValue(totalsPrefix+day.String(), encoded)
			totals.saved = encoded
		}
		totals.isChanged = false
	}
	for name := range w.obsoleteAnnotations {
		stageValue(name, nil)
	}
	clear(w.obsoleteAnnotations)
	if w.state != w.savedState { // A crash can keep any prefix of the annotations, so the version comes last.
		w.savedState = w.state
		stageValue(directoryAnnotation, encodeJSON(w.state))
	}
	if !isStaged && !w.hasUncommittedState {
		return nil
	}
	err := w.sink.SaveLines(nil)
	w.hasUncommittedState = err != nil
	return err
}

func encodeJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // Only a year past 9999 fails.
	return encoded
}
