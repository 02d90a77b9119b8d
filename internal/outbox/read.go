package outbox

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/txlog"
)

// The limits of one Read. The entry that reaches maxReadBytes can be included.
const (
	maxReadBytes = 512 << 10
	maxReadCount = 2048
)

var errReadLimit = errors.New("the read has reached its limit")

// Read returns consecutive entries that start at the sequence number first, which exceeds sequence only if that entry
// is deleted. It returns none only at the end of the outbox. Damage fails the outbox, so that Open salvages it.
func (o *Outbox) Read(sequence uint64) (first uint64, entries []Entry, err error) {
	var byteCount int
	collect := func(entry Entry) error {
		entries, byteCount = append(entries, entry), byteCount+len(entry.Ciphertext)
		if byteCount >= maxReadBytes || len(entries) == maxReadCount {
			entries = trimLastBatch(entries)
			return errReadLimit
		}
		return nil
	}
	o.mutex.Lock()
	first, salvage := max(sequence, o.firstSequence), o.state.Salvage
	if tailStart := o.state.NextSequence - uint64(len(o.tail)); first >= tailStart {
		defer o.mutex.Unlock()
		for _, entry := range o.tail[first-tailStart:] {
			if collect(entry) != nil {
				break
			}
		}
		return first, entries, o.failure
	}
	o.mutex.Unlock()

	o.logMutex.Lock()
	if first < o.firstSequence {
		o.logMutex.Unlock()
		return o.Read(sequence)
	}
	defer o.logMutex.Unlock()
	start := o.index.findBlock(first)
	next := start.firstSequence
	err = o.scanEntries(start.start, func(_ txlog.Position, entry Entry) error {
		next++
		if next <= first {
			return nil
		}
		return collect(salvage.relabelEntry(next-1, entry))
	})
	if errors.Is(err, errReadLimit) {
		err = nil
	}
	return first, entries, o.setFailure(err)
}

// trimLastBatch removes the last entries that one call of Stage can have added, unless those are all. A release between
// two parts of a till's batch would turn the cancellation of a sale into a refund.
func trimLastBatch(entries []Entry) []Entry {
	last := entries[len(entries)-1]
	for index, entry := range slices.Backward(entries) {
		if entry.Writer != last.Writer || entry.Time != last.Time {
			return entries[:index+1]
		}
	}
	return entries
}

func (o *Outbox) scanEntries(start txlog.Position, visit func(txlog.Position, Entry) error) error {
	positions := txlog.Range{Start: start, End: math.MaxInt64}
	return o.log.Scan(positions, joinFragments(func(position txlog.Position, record []byte) error {
		if !isEntry(record) {
			return nil
		}
		entry, err := decodeEntry(record)
		if err != nil {
			return err
		}
		return visit(position, entry)
	}))
}

// DecryptLine appends the line of entry to output.
func (o *Outbox) DecryptLine(output []byte, entry Entry) ([]byte, error) {
	output, err := o.cipher.Open(output, nil, entry.Ciphertext, nil)
	if err != nil {
		return nil, fmt.Errorf("an outbox entry was written with another key: %w", err)
	}
	return output, nil
}

// FindMissing returns a sequence number before which vector includes every entry.
func (o *Outbox) FindMissing(vector Vector) uint64 {
	o.logMutex.Lock()
	defer o.logMutex.Unlock()
	if found := o.index.findMissing(vector); found >= 0 {
		return o.index[found].firstSequence
	}
	return o.committedSequence
}
