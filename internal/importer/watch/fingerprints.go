package watch

// A till can write a saved receipt again, and another mapping, catalog or spreadsheet then gives it another id or other
// content. So each saved receipt has a fingerprint, in one file for each UTC day. See docs/internals/formats/outbox.md.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	fingerprintSuffix = ".receipts1"
	// maxLoadedDayCount bounds the memory of a read that spans many days.
	maxLoadedDayCount = 16
)

// fingerprint describes a receipt by keyed hashes. Lane is 0 if it is unknown, and Scheme for a line that no mapping
// has derived.
type fingerprint struct {
	UnixTime                    int64
	Number, ID, Totals, Content uint64
	// Originals is the hash of the ids that it voids or returns, and so the ID of a single one, or 0 without any.
	Originals uint64
	// PartCount is the number of its transactions.
	PartCount uint32
	// Scheme is the hash of what determines ids and times, and Reading that of the whole mapping and the catalog.
	Lane, Scheme, Reading uint32
	LacksSeconds          bool
	_                     bool
	// IsSaved is set once the outbox has the lines. A fingerprint precedes them, so that no saved receipt lacks one.
	IsSaved bool
}

func (f *fingerprint) getTime() time.Time { return time.Unix(f.UnixTime, 0).UTC() }

func canBeSameLane(a, b fingerprint) bool { return a.Lane == b.Lane || a.Lane == 0 || b.Lane == 0 }

var fingerprintBytes = binary.Size(fingerprint{}) + crc32.Size

type fingerprintDay struct {
	entries  []fingerprint
	byNumber map[uint64][]int32
	// The file has the entries before writtenCount as they are.
	writtenCount int
}

func (d *fingerprintDay) addEntry(entry fingerprint) {
	index := int32(len(d.entries))
	d.entries, d.byNumber[entry.Number] = append(d.entries, entry), append(d.byNumber[entry.Number], index)
}

// fingerprintStore holds few days in memory. After a failed read, err is set until the next writeFiles returns it.
type fingerprintStore struct {
	directory string
	days      map[cell.Day]*fingerprintDay
	// unsynced has the days whose files were written since the last syncFiles.
	unsynced map[cell.Day]bool
	err      error
}

// openFingerprints deletes the fingerprints if isNew is set, since the outbox may then lack their lines.
func openFingerprints(directory string, isNew bool) (*fingerprintStore, error) {
	s := &fingerprintStore{directory: directory, days: map[cell.Day]*fingerprintDay{}, unsynced: map[cell.Day]bool{}}
	if err := os.MkdirAll(directory, 0o700); err != nil || !isNew {
		return s, err
	}
	return s, errors.Join(s.deleteBefore(cell.MaxDay), syncPath(directory))
}

func (s *fingerprintStore) getPath(day cell.Day) string {
	return filepath.Join(s.directory, day.String()+fingerprintSuffix)
}

// loadDay takes a damaged entry for an absent one, whose receipt the gateway then compares.
func (s *fingerprintStore) loadDay(day cell.Day) *fingerprintDay {
	if loaded := s.days[day]; loaded != nil {
		return loaded
	}
	if len(s.days) >= maxLoadedDayCount {
		s.err = s.writeFiles()
		clear(s.days)
	}
	loaded := &fingerprintDay{byNumber: map[uint64][]int32{}}
	content, err := os.ReadFile(s.getPath(day))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.err = err
	}
	for encoded := range slices.Chunk(content[:len(content)-len(content)%fingerprintBytes], fingerprintBytes) {
		var entry fingerprint
		if body := encoded[crc32.Size:]; crc32.ChecksumIEEE(body) == binary.LittleEndian.Uint32(encoded) {
			_, _ = binary.Decode(body, binary.LittleEndian, &entry) // It has the size of a fingerprint.
		}
		loaded.addEntry(entry)
	}
	loaded.writtenCount, s.days[day] = len(loaded.entries), loaded
	return loaded
}

// listByNumber returns the fingerprints with number on the UTC day of instant and on the days next to it.
func (s *fingerprintStore) listByNumber(number uint64, instant time.Time) (entries []fingerprint) {
	for offset := cell.Day(-1); offset <= 1; offset++ {
		loaded := s.loadDay(cell.GetDay(instant.UTC()) + offset)
		for _, index := range loaded.byNumber[number] {
			entries = append(entries, loaded.entries[index])
		}
	}
	return entries
}

// countTransactions returns the number of transactions from start until end. A rejected receipt counts as one.
func (s *fingerprintStore) countTransactions(start, end time.Time) (count int64) {
	for day := cell.GetDay(start.UTC()); day <= cell.GetDay(end.UTC()); day++ {
		for _, entry := range s.loadDay(day).entries {
			if start.Unix() <= entry.UnixTime && entry.UnixTime < end.Unix() {
				count += int64(max(entry.PartCount, 1))
			}
		}
	}
	return count
}

// findByID returns the latest fingerprint with id in the dayCount UTC days up to that of instant, or nil.
func (s *fingerprintStore) findByID(id uint64, instant time.Time, dayCount int) *fingerprint {
	for offset := range cell.Day(dayCount) {
		for _, entry := range slices.Backward(s.loadDay(cell.GetDay(instant.UTC()) - offset).entries) {
			if entry.ID == id {
				return &entry
			}
		}
	}
	return nil
}

// putEntry adds entry, or replaces the one that has its id and content.
func (s *fingerprintStore) putEntry(entry fingerprint) {
	loaded := s.loadDay(cell.GetDay(entry.getTime()))
	for _, index := range loaded.byNumber[entry.Number] {
		if other := &loaded.entries[index]; other.ID == entry.ID && other.Content == entry.Content {
			*other, loaded.writtenCount = entry, min(loaded.writtenCount, int(index))
			return
		}
	}
	loaded.addEntry(entry)
}

// writeFiles makes the changes outlast the process.
func (s *fingerprintStore) writeFiles() (err error) {
	for day, loaded := range s.days {
		if s.err == nil && loaded.writtenCount < len(loaded.entries) {
			s.unsynced[day], s.err = true, loaded.writeFile(s.getPath(day))
		}
	}
	err, s.err = s.err, nil
	if err != nil {
		clear(s.days)
	}
	return err
}

func (d *fingerprintDay) writeFile(path string) error {
	var content []byte
	for _, entry := range d.entries[d.writtenCount:] {
		body, _ := binary.Append(nil, binary.LittleEndian, entry) // Its fields have fixed sizes.
		content = append(binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(body)), body...)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, int64(d.writtenCount*fingerprintBytes))
	d.writtenCount = len(d.entries)
	return errors.Join(err, file.Close())
}

// syncFiles makes the changes outlast a power loss.
func (s *fingerprintStore) syncFiles() error {
	err := s.writeFiles()
	if len(s.unsynced) == 0 {
		return err
	}
	for day := range s.unsynced {
		err = errors.Join(err, syncPath(s.getPath(day)))
	}
	clear(s.unsynced)
	return errors.Join(err, syncPath(s.directory))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// deleteBefore follows syncFiles.
func (s *fingerprintStore) deleteBefore(first cell.Day) error {
	clear(s.days)
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == fingerprintSuffix && entry.Name() < first.String() {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, entry.Name())))
		}
	}
	return err
}
