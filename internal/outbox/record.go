package outbox

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/txlog"
)

// The first byte of a record.
const (
	kindState      = 1
	kindEntry      = 2
	kindAnnotation = 3
	// kindConfirmedEntry is kindEntry with a lane.Confirmation.
	kindConfirmedEntry = 4
	// kindUpdate is kindState without the vector and the annotations, which the other records keep current.
	kindUpdate = 5
)

// The first byte of a fragment has these flags. A record is one or more fragments of one commit, since a line can
// exceed txlog.MaxRecordBytes.
const (
	flagFirst = 1 << iota
	flagLast
)

// Entry is one line of a batch. Writer and Counter identify it in every outbox that has a copy.
type Entry struct {
	// Writer is the incarnation that accepted the line from a till, and Counter its sequence number there, plus 1.
	Writer  uint64
	Counter uint64
	// Time is no earlier than the line's arrival, in Unix seconds. Retention counts from it.
	Time int64
	// Confirmation is zero in an entry of format version 1.
	Confirmation lane.Confirmation
	Ciphertext   []byte
}

func encodeEntry(entry Entry) []byte {
	record := make([]byte, 0, countEntryBytes(entry))
	record = binary.LittleEndian.AppendUint64(append(record, kindEntry), entry.Writer)
	record = binary.AppendVarint(binary.AppendUvarint(record, entry.Counter), entry.Time)
	if confirmation := entry.Confirmation; confirmation != (lane.Confirmation{}) {
		record[0] = kindConfirmedEntry
		record = binary.AppendUvarint(binary.AppendVarint(record, confirmation.Time), uint64(confirmation.WindowDays))
		record = encoding.AppendBytes(record, confirmation.Origin)
	}
	return append(record, entry.Ciphertext...)
}

func isEntry(record []byte) bool {
	return len(record) > 0 && (record[0] == kindEntry || record[0] == kindConfirmedEntry)
}

// decodeEntry returns an Entry that aliases record.
func decodeEntry(record []byte) (Entry, error) {
	decoder := encoding.NewDecoder(record[1:])
	entry := Entry{Writer: decoder.ReadUint64(), Counter: decoder.ReadUvarint(), Time: decoder.ReadVarint()}
	if record[0] == kindConfirmedEntry {
		entry.Confirmation = lane.Confirmation{
			Time: decoder.ReadVarint(), WindowDays: int(decoder.ReadUvarint()), Origin: decoder.ReadString(),
		}
	}
	entry.Ciphertext = decoder.ReadFixed(decoder.Len())
	if err := decoder.Err(); err != nil {
		return entry, fmt.Errorf("an outbox entry is %w: %w", encoding.ErrDamaged, err)
	}
	return entry, nil
}

// AppendEntries appends the record of each entry to output, after its length.
func AppendEntries(output []byte, entries []Entry) []byte {
	output = slices.Grow(output, int(countEntryBytes(entries...)))
	for _, entry := range entries {
		output = encoding.AppendBytes(output, encodeEntry(entry))
	}
	return output
}

// DecodeEntries reads the rest of decoder, which AppendEntries wrote. The entries alias its input.
func DecodeEntries(decoder *encoding.Decoder) (entries []Entry, err error) {
	for decoder.HasMore() {
		record := decoder.ReadBytes()
		if !decoder.Check(isEntry(record), "a record is not an entry") {
			break
		}
		entry, err := decodeEntry(record)
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, decoder.Err()
}

// appendRecord buffers record in log, and returns the position of its first fragment.
func appendRecord(log *txlog.Log, record []byte) txlog.Position {
	position := log.GetEnd()
	for flags := byte(flagFirst); len(record) > 0; flags = 0 {
		size := min(len(record), txlog.MaxRecordBytes-1)
		if size == len(record) {
			flags |= flagLast
		}
		log.Append(append([]byte{flags}, record[:size]...))
		record = record[size:]
	}
	return position
}

// joinFragments returns a visitor of fragments that calls visit with each whole, non-empty record, which visit may
// keep. It drops a record that has lost a fragment.
func joinFragments(visit txlog.Visitor) txlog.Visitor {
	var record []byte
	start, expected := txlog.Position(0), txlog.Position(-1)
	return func(position txlog.Position, fragment []byte) error {
		if fragment[0]&flagFirst != 0 {
			start, record = position, nil
		} else if position != expected {
			return nil
		}
		record, expected = append(record, fragment[1:]...), txlog.GetNextPosition(position, fragment)
		if fragment[0]&flagLast == 0 || len(record) == 0 {
			return nil
		}
		expected = -1
		return visit(start, record)
	}
}

func roundUpToSecond(instant time.Time) int64 { return instant.Unix() + 1 }
