package watch

// The watcher's state is in the outbox's annotations, which become durable no earlier than the lines before them.
// See docs/internals/formats/outbox.md.

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer"
)

const (
	directoryAnnotation, recordPrefix = "watch:1:directory", "watch:1:file:"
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

func (p period) join(other period) period { return p.include(other.First, other.Last) }

// directoryState is the value of directoryAnnotation.
type directoryState struct {
	// The records have every file of this observation.
	observation
	// Doubt has the times of the losses that still wait for a copy. A restart makes it a gap.
	Doubt period `json:"doubt,omitzero"`
	// Missing has the journals that tills may be writing elsewhere.
	Missing missingJournals `json:"missing,omitzero"`
	// MinResidence is the shortest time for which a file has stayed in the directory, or 0 if none has left it.
	MinResidence time.Duration `json:"min_residence,omitzero"`
	// Scheme is that of the last start. HasOtherSchemes is set once there has been another.
	Scheme          uint32 `json:"scheme"`
	HasOtherSchemes bool   `json:"has_other_schemes,omitzero"`
	// HasLinkedFormat is set once a file has been in a format whose refunds name their originals under any mapping.
	HasLinkedFormat bool `json:"has_linked_format,omitzero"`
	// TaxDay is that of importer.JournalRequest.
	TaxDay cell.Day `json:"tax_day,omitzero"`
	// HasTruncation is set once a file has been overwritten, or has had NUL bytes that a truncation explains.
	HasTruncation bool `json:"has_truncation,omitzero"`
}

// fileRecord is what the watcher knows of one file.
type fileRecord struct {
	Status   fileStatus               `json:"status"`
	Position importer.JournalPosition `json:"position,omitzero"`
	// FormerSize is the last size other than 0 of an earlier file of its name.
	FormerSize int64 `json:"former_size,omitzero"`
	// Unread has the store times in which the file may have got bytes that are not read yet.
	Unread period `json:"unread,omitzero"`
	// Pending has the times of the receipts that may grow, and Unreadable those that a cut or unreadable file can lack.
	Pending    period `json:"pending,omitzero"`
	Unreadable period `json:"unreadable,omitzero"`
	// Markers has the receipts by which to recognize a copy of the file: the pending ones, and the last.
	Markers []*marker `json:"markers,omitzero"`
	// Lanes has the hashes of the lanes of its receipts, by which to recognize its successor.
	Lanes []uint32 `json:"lanes,omitzero"`
	// Mapping is the hash of the mapping of the last read. Scheme is that of the saved receipts, or mixedScheme, or 0.
	Mapping uint64 `json:"mapping,omitzero"`
	Scheme  uint32 `json:"scheme,omitzero"`
	// ListedAt is the system time of the first listing that had the file, and WrittenAt of the first with its content.
	ListedAt  time.Time `json:"listed_at"`
	WrittenAt time.Time `json:"written_at"`
	// LegacySize is the number of bytes whose whole receipts release 0.5.0 has saved, until they are fingerprinted.
	// LegacyHash is that of those bytes.
	LegacySize int64  `json:"legacy_size,omitzero"`
	LegacyHash uint64 `json:"legacy_hash,omitzero"`
	// InitialEnd follows the text that the file had before the lane's outbox was created, or is -1 until that is read.
	// InitialHash is that of this text.
	InitialEnd  int64  `json:"initial_end,omitzero"`
	InitialHash uint64 `json:"initial_hash,omitzero"`
	// HasUncheckedOmission is set if an unchecked clock has made receipts of that text too old, until it is read again.
	HasUncheckedOmission bool `json:"has_unchecked_omission,omitzero"`
	// IsFinished is set if each byte is saved or a gap, and IsRotated from a rename or a removal until then.
	IsFinished bool `json:"is_finished,omitzero"`
	IsRotated  bool `json:"is_rotated,omitzero"`
	// IsAppended is set once the file has grown long after its first bytes, so that a till may append at any time.
	IsAppended bool `json:"is_appended,omitzero"`
	// IsJournal is set once the file has had a receipt. While it may be a marker that a job touches, Suspected
	// keeps the times of the losses that it would have had as a journal.
	IsJournal bool   `json:"is_journal,omitzero"`
	Suspected period `json:"suspected,omitzero"`
	// Path is the last one of a file that has left the pattern or the directory. IsArchived is set while that file is
	// finished and stays open, and IsWrittenOutside once it has grown in that state.
	Path             string `json:"path,omitzero"`
	IsArchived       bool   `json:"is_archived,omitzero"`
	IsWrittenOutside bool   `json:"is_written_outside,omitzero"`
	// HasGap is set if a corrected mapping may save more of the file, and HasReadError if a corrected catalog may too.
	HasGap       bool `json:"has_gap,omitzero"`
	HasReadError bool `json:"has_read_error,omitzero"`
}

// watchedFile is a fileRecord with what only this process knows.
type watchedFile struct {
	fileRecord
	id     fileID
	listed listedFile
	// readStatus, readState, readRevision and readTaxDay describe the last read, and filledAt is when it first found a
	// record.
	readStatus           fileStatus
	readState            readState
	readRevision         uint64
	readTaxDay           cell.Day
	filledAt, nextReadAt time.Time
	// namedAt is when it was first listed, if no other file had its name then.
	namedAt time.Time
	// missingName is the name that its loss has added to directoryState.Missing, or "".
	missingName string
	// headerlessWriteAt is the WrittenAt of the last change that followed a truncation before any record was read.
	headerlessWriteAt time.Time
	// idleTime preceded the first change since that read. isInterrupted is set if the lister has missed time since.
	idleTime      time.Duration
	isInterrupted bool
	// isNew is set until the first read of its content, and hasMore if the last read has left a remainder.
	isNew, hasMore bool
	// lacksAnnotation is set for the archived files beyond maxArchivedCount.
	lacksAnnotation bool
	problem         error
	// pendingEntries has the fingerprints that the pending receipts would have.
	pendingEntries []fingerprint
	// The annotation lacks a change if isChanged is set, or one that can wait if isDeferred is.
	isChanged, isDeferred bool
}

func (f *watchedFile) getAnnotationName() string { return recordPrefix + f.id.String() }

// loadState ignores a value that it cannot decode, whose file is then read again.
func (w *Watcher) loadState() (isNew bool) {
	annotations := w.sink.GetAnnotations()
	isNew = json.Unmarshal(annotations[directoryAnnotation], &w.state) != nil
	_ = json.Unmarshal(annotations[formerLanesAnnotation], &w.formerLanes) // It is absent until a lane is renamed.
	w.savedState = w.state
	w.state.HasOtherSchemes = w.state.HasOtherSchemes || !isNew && w.state.Scheme != w.scheme
	w.state.Scheme, w.lister.observation = w.scheme, w.state.observation
	if !w.state.Doubt.isEmpty() {
		w.losses = append(w.losses, loss{period: w.state.Doubt, reason: "the relay stopped before a lost file had a copy"})
	}
	for name, value := range annotations {
		file := &watchedFile{}
		if _, err := fmt.Sscanf(name, recordPrefix+"%d:%d", &file.id.Device, &file.id.Inode); err == nil &&
			json.Unmarshal(value, &file.fileRecord) == nil {
			file.listed = listedFile{fileStatus: file.Status, isPresent: file.Path == "", path: file.Path}
			file.listed.idleSince = time.Now()
			file.readStatus, w.files[file.id], w.lister.files[file.id] = file.Status, file, file.listed
		} else if strings.HasPrefix(name, legacyPrefix) {
			w.legacyAnnotations[name] = value
		}
	}
	return isNew
}

// saveState commits the changes. Unless isFinal is set, those that only advance a time or a position can wait.
func (w *Watcher) saveState(isFinal bool) error {
	if err := w.fingerprints.syncFiles(); err != nil {
		return err
	}
	isStaged := false
	stageValue := func(name string, value any) {
		encoded, _ := json.Marshal(value) // Only a year past 9999 fails.
		w.sink.StageAnnotation(name, encoded)
		isStaged = true
	}
	// A crash can keep any prefix of these annotations. A doubt precedes the change of the record that it comes from,
	// and an observation follows the records of its files.
	w.state.Doubt = period{}
	for _, lost := range w.losses {
		w.state.Doubt = w.state.Doubt.join(lost.period)
	}
	if !w.state.Doubt.isEmpty() &&
		(w.state.Doubt != w.savedState.Doubt || !reflect.DeepEqual(w.state.Missing, w.savedState.Missing)) {
		w.savedState.Doubt, w.savedState.Missing = w.state.Doubt, w.state.Missing
		stageValue(directoryAnnotation, w.savedState)
	}
	timeless := w.state
	timeless.StoreTime, timeless.SystemTime = w.savedState.StoreTime, w.savedState.SystemTime
	isDue := isFinal || !reflect.DeepEqual(timeless, w.savedState) ||
		w.state.SystemTime.Sub(w.savedState.SystemTime).Abs() >= saveInterval ||
		w.state.StoreTime.Sub(w.savedState.StoreTime).Abs() >= saveInterval
	for _, file := range w.files {
		if !file.lacksAnnotation && (file.isChanged || file.isDeferred && isDue) {
			stageValue(file.getAnnotationName(), file.fileRecord)
			file.isChanged, file.isDeferred = false, false
		}
	}
	for name := range w.obsoleteAnnotations {
		w.sink.StageAnnotation(name, nil)
		isStaged = true
	}
	clear(w.obsoleteAnnotations)
	if isDue {
		w.savedState = w.state
		stageValue(directoryAnnotation, w.state)
	}
	if !isStaged {
		return nil
	}
	return w.sink.SaveLines(nil)
}
