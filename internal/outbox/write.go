package outbox

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/encoding"
)

const (
	// entryOverheadBytes bounds what the log adds to a ciphertext and its origin.
	entryOverheadBytes = 80
	// maxClockSkew is how far ahead a gateway lets a transaction be dated.
	maxClockSkew = 24 * time.Hour
)

// Stage adds all of lines or none. Each is a non-blank line with no line feed, and latestTime is the latest date among
// them. They are durable after the next Commit. onStaged, unless nil, is called before any reader can see the lines,
// and must not call o.
func (o *Outbox) Stage(lines [][]byte, latestTime time.Time, onStaged func(firstSequence uint64)) error {
	now := o.clock.readTime().latest
	entryTime := roundUpToSecond(now.Add(min(max(latestTime.Sub(now), 0), maxClockSkew)))
	entries := make([]Entry, len(lines))
	for index, line := range lines {
		entries[index] = Entry{Time: entryTime, Ciphertext: o.cipher.Seal(nil, nil, line, nil)}
		entries[index].Confirmation.Origin = o.config.Origin // It counts toward the size.
	}
	return o.stageEntries(entries, func() {
		if onStaged != nil {
			onStaged(o.state.NextSequence)
		}
		// A claim that lacks these lines has read the clock before this.
		confirmation := o.buildConfirmation()
		for index := range entries {
			entries[index].Confirmation = confirmation
		}
		o.assignCounters(entries)
	})
}

// StageAsOwn adds another outbox's entries as new ones of this incarnation, with their confirmations.
func (o *Outbox) StageAsOwn(entries []Entry) error {
	entries = slices.Clone(entries)
	return o.stageEntries(entries, func() { o.assignCounters(entries) })
}

// assignCounters makes entries the next ones of this incarnation, and wakes the readers. It needs the mutex.
func (o *Outbox) assignCounters(entries []Entry) {
	for index := range entries {
		entries[index].Writer, entries[index].Counter = o.incarnation, o.state.NextSequence+uint64(index)+1
	}
	close(o.appended)
	o.appended = make(chan struct{})
}

// StageCopies adds those of another outbox's entries that o has never had. The caller passes each writer's entries in
// order, and omits none that the other outbox has and o lacks.
func (o *Outbox) StageCopies(entries []Entry) error { return o.stageEntries(entries, func() {}) }

func countEntryBytes(entries ...Entry) (byteCount int64) {
	for _, entry := range entries {
		byteCount += int64(len(entry.Ciphertext)+len(entry.Confirmation.Origin)) + entryOverheadBytes
	}
	return byteCount
}

// stageEntries calls prepare, under the mutex, once there is room for entries.
func (o *Outbox) stageEntries(entries []Entry, prepare func()) error {
	byteCount := countEntryBytes(entries...)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(entries) > 0 {
		if err := o.makeSpace(byteCount); err != nil {
			return err
		}
	}
	if o.failure != nil {
		return o.failure
	}
	prepare()
	for _, entry := range entries {
		if entry.Counter > o.state.Vector[entry.Writer] {
			o.state.addEntry(entry)
			o.tail = append(o.tail, entry)
			o.usedBytes += countEntryBytes(entry)
		}
	}
	return nil
}

// StageAnnotation sets a named value, or removes it if value is empty. It becomes durable no earlier than the entries
// that were staged before it. Damage discards all annotations.
func (o *Outbox) StageAnnotation(name string, value []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !slices.Equal(o.state.Annotations[name], value) {
		o.state.setAnnotation(name, value)
		record := encoding.AppendBytes(encoding.AppendBytes([]byte{kindAnnotation}, name), value)
		o.stagedAnnotations = append(o.stagedAnnotations, record)
	}
}

// RaiseChainRevision saves a gateway's chain revision, and returns the highest so far.
func (o *Outbox) RaiseChainRevision(revision uint64) uint64 {
	o.mutex.Lock()
	if latest := o.state.ChainRevision; revision <= latest {
		o.mutex.Unlock()
		return latest
	}
	o.state.ChainRevision, o.isStateChanged = revision, true
	o.mutex.Unlock()
	_ = o.Commit() // An error is in o.failure.
	return revision
}
