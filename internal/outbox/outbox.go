// Package outbox is a lane's durable, bounded and encrypted queue of transaction lines, and their delivery to the
// store's gateways. A line stays after its delivery, so that a gateway on an empty or old disk gets it again.
// See docs/internals/formats/outbox.md.
package outbox

import (
	"cmp"
	"crypto/cipher"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// DefaultMaxBytes holds DefaultRetention of a store with 20,000 baskets of 2 KB a day.
	DefaultMaxBytes int64 = 4 << 30
	// DefaultRetention is three default correction windows and 8 days. A void can follow its return, and the return its
	// sale, by one window each, and the void can arrive one window late.
	DefaultRetention = 98 * 24 * time.Hour
	// MinKeyBytes is the least length of Config.Key.
	MinKeyBytes = 32
)

// ErrFull reports that Config.MaxBytes is used up by undelivered lines, or that the disk is full.
var ErrFull = errors.New("the outbox has no space for more transactions")

// Config holds the parameters of Open. MaxBytes, Retention and GetTime have defaults.
type Config struct {
	Directory vfs.Directory
	Key       []byte
	MaxBytes  int64
	Retention time.Duration
	// GetTime is the machine's wall clock.
	GetTime func() time.Time
	// Origin is the lane's id, if a peer can have copies of its entries.
	Origin string
	// CorrectsCopy is set if the caller checks IsCopied, and then calls StageRecovery. Otherwise a copied directory
	// covers only the time since it was opened.
	CorrectsCopy bool
}

// Outbox is safe for concurrent use. After a write fails with another error than ErrFull, every later one fails too,
// until it is opened again.
//
// An entry is readable as soon as it is staged, so that the receivers' fsyncs overlap the local one. A crash can then
// leave a receiver ahead of the outbox, which HasCursor detects like any other rollback.
type Outbox struct {
	config       Config
	cipher       cipher.AEAD
	clock        *clock
	incarnation  uint64
	isDamaged    bool
	paddingBytes int64
	// checkedBeforeOpen is state.CheckedAt of the previous processes.
	checkedBeforeOpen time.Time

	// logMutex guards the next seven fields. It is acquired before mutex, and is the only one held during I/O.
	logMutex sync.Mutex
	log      *txlog.Log
	index    index
	rolledAt time.Time
	// refusals are in state.Coverage, and perhaps not in the log. refusalName is their file's, or empty.
	refusals    refusalRun
	refusalName string
	isClosed    bool
	// isHeaderOutdated is set while the header lacks the last deletion, whose segments must then stay.
	isHeaderOutdated bool

	mutex sync.Mutex
	// state includes the staged changes.
	state          state
	isStateChanged bool
	// needsWholeState is set if the log's records do not add up to state. wholeStateBytes is the size of its record.
	needsWholeState bool
	wholeStateBytes int64
	// isDiskFull is set while the last commit has failed for that reason. savedIncarnation is the log's last one, or 0.
	isDiskFull        bool
	savedIncarnation  uint64
	stagedAnnotations [][]byte
	// The log has the entries from firstSequence up to committedSequence. Both change only under both mutexes.
	firstSequence, committedSequence uint64
	// tail has the latest entries, including all staged ones.
	tail []Entry
	// tailBytes counts the committed entries of tail, and usedBytes the log and the staged entries.
	tailBytes int64
	usedBytes int64
	// allocatedEnd is that of the log, or 0 if isRolling or its last segment is full. Both change only under both mutexes.
	allocatedEnd txlog.Position
	isRolling    bool
	// appended is closed and replaced when a till's lines are staged.
	appended     chan struct{}
	failure      error
	isCommitting bool
	commitEnded  sync.Cond
}

// Open reads the outbox in config.Directory, or creates one. It keeps every intact entry of a damaged one.
func Open(config Config) (*Outbox, error) {
	if len(config.Key) < MinKeyBytes {
		return nil, fmt.Errorf("the outbox key has %d bytes; expected at least %d", len(config.Key), MinKeyBytes)
	}
	if config.MaxBytes < 0 || config.Retention < 0 {
		return nil, fmt.Errorf("the outbox's size limit %d or retention %s is negative", config.MaxBytes, config.Retention)
	}
	config.MaxBytes = cmp.Or(config.MaxBytes, DefaultMaxBytes)
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	if config.GetTime == nil {
		config.GetTime = time.Now
	}
	lineCipher, err := newCipher(config.Key)
	if err != nil {
		return nil, err
	}
	deleted, err := readHeader(config.Directory, lineCipher)
	if err != nil {
		return nil, err
	}
	o := &Outbox{
		config: config, cipher: lineCipher, appended: make(chan struct{}), rolledAt: config.GetTime(),
		clock: newClock(config.GetTime), paddingBytes: min(txlog.DefaultPaddingBytes, config.MaxBytes/segmentCount+1),
		state: state{Vector: Vector{}, Annotations: map[string][]byte{}}, isStateChanged: true,
	}
	o.commitEnded.L = &o.mutex
	var lost []txlog.Range
	o.log, lost, err = txlog.Open(config.Directory, txlog.Range{}, nil, joinFragments(o.applyRecord))
	if err != nil {
		return nil, err
	}
	o.log.PaddingBytes = o.paddingBytes
	if err := o.recoverState(deleted, lost); err != nil {
		return nil, errors.Join(err, o.log.Close())
	}
	return o, nil
}

func (o *Outbox) applyRecord(_ txlog.Position, record []byte) error {
	if record[0] == kindState {
		o.wholeStateBytes = int64(len(record))
	}
	return o.state.applyRecord(record)
}

// recoverState follows the reading of a log with the lost ranges.
func (o *Outbox) recoverState(deleted deletion, lost []txlog.Range) error {
	if deleted.start > o.state.Start && slices.Contains(o.log.ListSegmentStarts(), deleted.start) {
		o.state.Start, o.state.DeletedBefore = deleted.start, deleted.before
	}
	if err := o.recoverRefusals(); err != nil {
		return err
	}
	o.state.Coverage = o.state.Coverage.InheritUnchecked()
	o.isDamaged = o.state.startIncarnation(lost, o.clock.openedWall)
	last := len(o.state.Incarnations) - 1
	o.incarnation, o.needsWholeState = o.state.Incarnations[last].Incarnation, last == 0
	if last > 0 {
		o.savedIncarnation = o.state.Incarnations[last-1].Incarnation
	}
	o.usedBytes = o.log.GetEnd() - o.state.Start
	o.checkedBeforeOpen = o.state.CheckedAt
	if err := errors.Join(o.buildIndex(), o.detectCopy()); err != nil {
		return err
	}
	return o.finishCommit(o.Commit())
}

// detectCopy notices a directory that was restored or copied file by file. It can lack any later entry, and no gateway
// need have seen one. A tool that skips unchanged files still replaces the high-water mark.
func (o *Outbox) detectCopy() error {
	creationTime, err := o.log.GetCreationTime()
	isOverwritten, markerError := o.hasRestoredMarker()
	if isOverwritten || o.state.CreationTime != 0 && creationTime != 0 && o.state.CreationTime != creationTime {
		o.state.IsCopied = true
	}
	if o.state.IsCopied && !o.config.CorrectsCopy {
		o.state.Coverage, o.state.IsCopied = o.state.Coverage.restartAt(o.clock.openedWall), false
	}
	o.state.CreationTime = creationTime
	return errors.Join(err, markerError)
}

// buildIndex numbers the intact entries so that they end at state.NextSequence.
func (o *Outbox) buildIndex() error {
	o.committedSequence, o.firstSequence = o.state.NextSequence, o.state.NextSequence
	err := o.scanEntries(o.state.Start, func(_ txlog.Position, entry Entry) (err error) {
		if o.firstSequence == o.committedSequence {
			_, err = o.DecryptLine(nil, entry)
		}
		o.firstSequence--
		return err
	})
	if err != nil {
		return err
	}
	sequence, segmentStarts := o.firstSequence, o.log.ListSegmentStarts()
	return o.scanEntries(o.state.Start, func(position txlog.Position, entry Entry) error {
		next, _ := slices.BinarySearch(segmentStarts, position+1)
		if arrival := time.Unix(entry.Time, 0); next == len(segmentStarts) && arrival.Before(o.rolledAt) {
			o.rolledAt = arrival
		}
		o.index.addEntry(segmentStarts[next-1], position, sequence, o.state.Salvage.relabelEntry(sequence, entry))
		sequence++
		return nil
	})
}

// Close commits what is staged, and closes the files.
func (o *Outbox) Close() error {
	o.mutex.Lock()
	o.isStateChanged = true // This saves DeliveredSequence.
	o.mutex.Unlock()
	err := o.finishCommit(o.Commit())
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	if !o.isClosed {
		err = errors.Join(err, o.saveLastRefusals())
	}
	o.isClosed, _ = true, o.setFailure(fs.ErrClosed)
	return errors.Join(err, o.log.Close())
}

// IsDamaged reports whether Open found that committed records are lost.
func (o *Outbox) IsDamaged() bool { return o.isDamaged }

// IsCopied reports whether the directory is a copy, which may be old.
func (o *Outbox) IsCopied() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state.IsCopied
}

// GetIncarnation returns the random id that this Open chose.
func (o *Outbox) GetIncarnation() uint64 { return o.incarnation }

// UseIncarnation returns the id for a receiver's cursor, which later Opens keep. On a full disk that is the previous
// Open's, which names the same entries, since none is staged before the new id is durable.
func (o *Outbox) UseIncarnation() (uint64, error) {
	if o.markUsed(o.incarnation) {
		if err := o.CommitIfPossible(); err != nil {
			return 0, err
		}
	}
	o.mutex.Lock()
	saved := cmp.Or(o.savedIncarnation, o.incarnation)
	o.mutex.Unlock()
	o.markUsed(saved)
	return saved, nil
}

func (o *Outbox) markUsed(id uint64) (isChanged bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for index, listed := range slices.Backward(o.state.Incarnations) {
		if listed.Incarnation == id {
			o.state.Incarnations[index].IsUnused, o.isStateChanged = false, o.isStateChanged || listed.IsUnused
			return listed.IsUnused
		}
	}
	return false
}

// Status is a consistent view of an Outbox.
type Status struct {
	// The outbox has the entries from FirstSequence up to NextSequence. Those before CommittedSequence are durable, and
	// those before DeliveredSequence were saved by some gateway.
	FirstSequence, DeliveredSequence, CommittedSequence, NextSequence uint64
	Coverage
	// Appended is closed by the next Stage.
	Appended <-chan struct{}
	// Failure is the error of a failed write or read.
	Failure error
}

// GetStatus returns the current Status.
func (o *Outbox) GetStatus() Status {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return Status{
		o.firstSequence, max(o.state.DeliveredSequence, o.firstSequence), o.committedSequence, o.state.NextSequence,
		o.state.Coverage.TrimBefore(o.state.DeletedBefore), o.appended, o.failure,
	}
}

func getLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

func getEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}

// HasCursor reports whether cursor is in the history of this directory. If not, it is another outbox's, or the
// directory has been rolled back.
func (o *Outbox) HasCursor(cursor Cursor) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state.hasCursor(cursor)
}

// GetVector returns the set of entries that the outbox has or had, including staged ones.
func (o *Outbox) GetVector() Vector {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.state.Vector)
}

// GetAnnotations returns the values of StageAnnotation, which the caller must not modify.
func (o *Outbox) GetAnnotations() map[string][]byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.state.Annotations)
}
