package standby

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/pairing"
	"github.com/storesum/storesum/internal/vfs"
)

// The file recordName is mirrored. It fits one sector, which is overwritten atomically, also on a full disk.
const (
	recordName                   = "pairing"
	recordFormat encoding.Format = "SSGWPAR1"
)

// savedRecord is the payload of the file recordName.
type savedRecord struct {
	pairing.Record
	// HasRunSingle means that a gateway without a peer has used the directory since the record was current.
	HasRunSingle bool
}

// readRecord returns fs.ErrNotExist for a missing or damaged file.
func readRecord(directory vfs.Directory) (record savedRecord, err error) {
	payload, err := vfs.ReadChecksummed(directory, recordName, recordFormat)
	if errors.Is(err, encoding.ErrDamaged) || err == nil && len(payload) != binary.Size(record) {
		return record, fs.ErrNotExist
	} else if err != nil {
		return record, err
	}
	_, err = binary.Decode(payload, binary.LittleEndian, &record)
	return record, err
}

func writeRecord(directory vfs.Directory, record savedRecord, needsSync bool) error {
	payload, err := binary.Append(nil, binary.LittleEndian, record)
	if err != nil {
		return err
	}
	file, err := directory.Open(recordName)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(vfs.WriteChecksummed(directory, recordName, recordFormat, payload), directory.Sync())
	} else if err != nil {
		return err
	}
	_, err = file.WriteAt(recordFormat.Encode(payload), 0)
	if err == nil && needsSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// loadRecord returns the directory's record. Where no current one exists, the gateway's last epoch takes the place of
// the term: of two directories that were not paired, the aggregators have the history of the one with the later epoch.
func (m *Machine) loadRecord() (pairing.Record, error) {
	saved, err := readRecord(m.source)
	if err == nil && !saved.HasRunSingle || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return saved.Record, err
	}
	if err != nil {
		_ = m.source.Remove(recordName) // A damaged file can have another length.
	}
	epoch, hasRun, err := m.config.ReadEpoch(m.source)
	if err != nil {
		return saved.Record, err
	}
	record := pairing.Record{Position: pairing.Position{Term: max(saved.Term, epoch), Generation: saved.Generation}}
	if hasRun {
		record.Generation++
	}
	// A gateway must start on a full disk, and the record's next change repeats the write.
	_ = writeRecord(m.source, savedRecord{Record: record}, true)
	return record, nil
}

// filteredDirectory hides the files of one machine from a mirror, which then neither sends nor deletes them.
type filteredDirectory struct {
	vfs.Directory
	isLocalFile func(name string) bool
}

func (d filteredDirectory) List() ([]string, error) {
	names, err := d.Directory.List()
	return slices.DeleteFunc(names, d.isLocalFile), err
}
