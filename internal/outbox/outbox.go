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

// ErrFull reports that Config.MaxBytes is used up by lines that no gateway has saved.
var ErrFull = errors.New("the outbox is full of transactions that no gateway has saved")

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

// Outbox is safe for concurrent use. After a failed write, every later one fails too, until it is opened again.
//
// An entry is readable as soon as it is staged, so that the receivers' fsyncs overlap the local one. A crash can then
// leave a receiver ahead of the outbox, which HasCursor detects like any other rollback.
type Outbox struct {
	config      Config
	cipher      cipher.AEAD
	clock       *clock
	incarnation uint64
	isDamaged   bool

	// logMutex guards the next three fields. It is acquired before mutex, and is the only one held during I/O.
	logMutex sync.Mutex
	log      *txlog.Log
	index    index
	rolledAt time.Time

	mutex sync.Mutex
	// state includes the staged changes.
	state             state
	isStateChanged    bool
	stagedAnnotations [][]byte
	// The log has the entries from firstSequence up to committedSequence. Both change only under both mutexes.
	firstSequence, committedSequence uint64
	// tail has the latest entries, including all staged ones.
	tail []Entry
	// tailBytes counts the committed entries of tail, and usedBytes the log and the staged entries.
	tailBytes int64
	usedBytes int64
	// appended is closed and replaced when a till's lines are staged.
	appended chan struct{}
	failure  error
	// committedDoubts is the durable state.Doubts.
	committedDoubts string
	isCommitting    bool
	commitEnded     sync.Cond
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
	if err := checkHeader(config.Directory, lineCipher); err != nil {
		return nil, err
	}
	o := &Outbox{
		config: config, cipher: lineCipher, appended: make(chan struct{}), rolledAt: config.GetTime(),
		clock: newClock(config.GetTime),
		state: state{Vector: Vector{}, Annotations: map[string][]byte{}}, isStateChanged: true,
	}
	var lost []txlog.Range
	o.log, lost, err = txlog.Open(config.Directory, txlog.Range{}, nil,
		joinFragments(func(_ txlog.Position, record []byte) error { return o.state.applyRecord(record) }))
	if err != nil {
		return nil, err
	}
	o.isDamaged = o.state.startIncarnation(lost, o.clock.openedWall)
	o.incarnation = o.state.Incarnations[len(o.state.Incarnations)-1].Incarnation
	o.commitEnded.L, o.usedBytes = &o.mutex, o.log.GetEnd()-o.state.Start
	o.committedDoubts = o.state.Doubts
	err = errors.Join(o.buildIndex(), o.detectCopy())
	if err == nil {
		err = o.Commit()
	}
	if err != nil {
		return nil, errors.Join(err, o.log.Close())
	}
	return o, nil
}

// detectCopy notices a directory that was restored or copied file by file. It can lack any later entry, and no gateway
// need have seen one. A tool that skips unchanged files still replaces the high-water mark.
func (o *Outbox) detectCopy() error {
	creationTime, err := o.log.GetCreationTime()
	if o.state.CreationTime != 0 && creationTime != 0 && o.state.CreationTime != creationTime {
		o.state.IsCopied = true
	}
	if o.state.IsCopied && !o.config.CorrectsCopy {
		o.state.Coverage, o.state.IsCopied = o.state.Coverage.restartAt(o.clock.openedWall), false
	}
	o.state.CreationTime = creationTime
	return err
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
	err := o.Commit()
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	_ = o.setFailure(fs.ErrClosed)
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
