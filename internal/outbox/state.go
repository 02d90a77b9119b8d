package outbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/txlog"
)

// maxIncarnationCount bounds state.Incarnations. A receiver with an older cursor is sent everything again.
const maxIncarnationCount = 1024

// Vector maps each Entry.Writer to its highest Entry.Counter. Every outbox has a writer's entries in the order of their
// counters, so a Vector describes a set of entries.
type Vector map[uint64]uint64

// Cursor names the first Sequence entries of an outbox. The same Cursor names the same entries in every copy of the
// directory, because each Open starts a new incarnation.
type Cursor struct {
	Incarnation uint64 `json:"incarnation"`
	Sequence    uint64 `json:"sequence"`
}

// state is the content of a state record, which starts each segment. Later records update it.
type state struct {
	NextSequence uint64 `json:"next_sequence"`
	// The last of Incarnations is the current one.
	Incarnations []incarnation `json:"incarnations"`
	Vector       Vector        `json:"vector"`
	Coverage     Coverage      `json:"coverage"`
	// DeletedBefore follows the arrival and the date of each deleted line.
	DeletedBefore time.Time `json:"deleted_before"`
	// DeliveredSequence follows the last entry that some gateway has saved.
	DeliveredSequence uint64         `json:"delivered_sequence"`
	Start             txlog.Position `json:"start"`
	Lost              []txlog.Range  `json:"lost"`
	// After damage, a writer's counters have holes that no Vector describes. So the entries before Salvage.Sequence
	// count as written by Salvage.Incarnation.
	Salvage     Cursor            `json:"salvage"`
	Annotations map[string][]byte `json:"annotations"`
	// ChainRevision is the highest that any gateway of the store has reported.
	ChainRevision uint64 `json:"chain_revision,omitzero"`
	// WindowDays is the correction window of that revision, or 0.
	WindowDays int `json:"window_days,omitzero"`
	// Store is that of the first gateway that named one.
	Store Store `json:"store,omitzero"`
	// CheckedAt is the time of a recent reply. LateConfirmations lists the writers of entries without a confirmation time.
	CheckedAt         time.Time                   `json:"checked_at,omitzero"`
	LateConfirmations map[uint64]LateConfirmation `json:"late_confirmations,omitempty"`
	// CreationTime is that of the log's high-water mark, or 0. IsCopied is set from a change of it until Coverage has
	// been corrected.
	CreationTime int64 `json:"creation_time,omitzero"`
	IsCopied     bool  `json:"is_copied,omitzero"`
}

// incarnation has the first sequence number of one Open.
type incarnation struct {
	Cursor
	// IsUnused is set until a receiver can have a cursor with it.
	IsUnused bool `json:"is_unused,omitzero"`
}

// encodeRecord returns a record of kindState or kindUpdate.
func (s *state) encodeRecord(kind byte) ([]byte, error) {
	saved := *s
	if kind == kindUpdate {
		saved.Vector, saved.Annotations = nil, nil
	}
	text, err := json.Marshal(saved)
	return append([]byte{kind}, text...), err
}

func (s *state) addEntry(entry Entry) {
	s.NextSequence++
	s.Vector[entry.Writer] = entry.Counter
}

func (s *state) setAnnotation(name string, value []byte) {
	if len(value) == 0 {
		delete(s.Annotations, name)
	} else {
		s.Annotations[name] = value
	}
}

// relabelEntry returns the entry with sequence under the identity that it has now.
func (c Cursor) relabelEntry(sequence uint64, entry Entry) Entry {
	if sequence < c.Sequence {
		entry.Writer, entry.Counter = c.Incarnation, sequence+1
	}
	return entry
}

func (s *state) applyRecord(record []byte) error {
	switch record[0] {
	case kindState, kindUpdate:
		previous := *s
		*s = state{}
		err := json.Unmarshal(record[1:], s)
		if record[0] == kindUpdate {
			s.Vector, s.Annotations = previous.Vector, previous.Annotations
		}
		if err != nil || s.Vector == nil || s.Annotations == nil {
			return errors.Join(fmt.Errorf("a state record of the outbox is %w", encoding.ErrDamaged), err)
		}
		return nil
	case kindEntry, kindConfirmedEntry:
		entry, err := decodeEntry(record)
		s.addEntry(entry)
		return err
	case kindAnnotation:
		decoder := encoding.NewDecoder(record[1:])
		s.setAnnotation(decoder.ReadString(), decoder.ReadBytes())
		return decoder.Err()
	}
	return fmt.Errorf("the outbox has %w: record kind %d", encoding.ErrOtherFormat, record[0])
}

// startIncarnation updates a state that was read from a log with the lost ranges.
func (s *state) startIncarnation(lost []txlog.Range, now time.Time) (isDamaged bool) {
	// A range that has become readable again changes the numbering too.
	isDamaged = s.countLostBytes(lost) != s.countLostBytes(s.Lost)
	if isDamaged || len(s.Incarnations) == 0 {
		// The sequence numbers have changed, so no earlier cursor is valid.
		s.Coverage, s.Incarnations, s.Vector = s.Coverage.restartAt(now), nil, Vector{}
		s.Salvage, s.DeliveredSequence = Cursor{generateIncarnation(), s.NextSequence}, 0
		clear(s.Annotations)
		if s.NextSequence > 0 {
			s.Vector[s.Salvage.Incarnation] = s.NextSequence
		}
	}
	s.Lost = lost
	// Failed starts must not displace a receiver's cursor. The last incarnation stays for Outbox.UseIncarnation. It takes
	// the dropped one's start, which is also the end of the one before.
	if last := len(s.Incarnations) - 1; last > 0 && s.Incarnations[last-1].IsUnused {
		s.Incarnations[last].Sequence = s.Incarnations[last-1].Sequence
		s.Incarnations = slices.Delete(s.Incarnations, last-1, last)
	}
	s.Incarnations = append(s.Incarnations, incarnation{Cursor{generateIncarnation(), s.NextSequence}, true})
	s.Incarnations = s.Incarnations[max(len(s.Incarnations)-maxIncarnationCount, 0):]
	return isDamaged
}

func (s *state) countLostBytes(ranges []txlog.Range) (byteCount int64) {
	for _, lost := range ranges {
		byteCount += max(lost.End, s.Start) - max(lost.Start, s.Start)
	}
	return byteCount
}

// generateIncarnation never returns 0, which stands for none.
func generateIncarnation() uint64 { return rand.Uint64() | 1 }

func (s *state) hasCursor(cursor Cursor) bool {
	end := s.NextSequence
	for _, start := range slices.Backward(s.Incarnations) {
		if start.Incarnation == cursor.Incarnation {
			return cursor.Sequence <= end
		}
		end = start.Sequence
	}
	return false
}
