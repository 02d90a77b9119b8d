package gateway

// For a till, a batch that the gateway fails to save is a downtime. The commit that would mark its days fails too while
// the disk is full, so they wait in a file whose space is allocated beforehand.

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	failedDaysName                   = "failed-days"
	failedDaysFormat encoding.Format = "SSGWFLD1"
	// maxFailedRangeCount keeps the file within one sector, which is overwritten atomically.
	maxFailedRangeCount = 32
)

// failedDayRanges is the payload of the file failedDaysName. An unused range is zero.
type failedDayRanges [maxFailedRangeCount]struct{ First, Last int32 }

// addFailedBatches notes that group was not saved. Unless it is sent again, today and the days of its lines lack it.
func (s *session) addFailedBatches(group []*batch) {
	if s.store.TillsRetry {
		return
	}
	now := s.clock.readTime().now
	today := s.getDay(now.Unix())
	days := daySet{{First: today, Last: today}}
	for _, member := range group {
		for index := range member.lines {
			instant := member.lines[index].Time
			if member.lane == nil && instant.Before(now) && now.Sub(instant) <= s.getWindow() {
				days.add(s.getDay(instant.Unix()), s.getDay(instant.Unix()))
			}
		}
	}
	s.failedBatchDays.addAll(days)
	days.addAll(s.uncommittedFailedDays)
	s.saveFailedDays(days)
}

// forgetFailedDays follows a commit that has saved the marks of committed. It also allocates the file.
func (s *session) forgetFailedDays(committed daySet) {
	if len(committed) > 0 || !s.hasFailedDaysFile {
		s.saveFailedDays(s.uncommittedFailedDays.subtract(committed))
	}
}

func (s *session) readFailedDays() error {
	payload, err := vfs.ReadChecksummed(s.directory, failedDaysName, failedDaysFormat)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, encoding.ErrDamaged) {
		return nil // forgetFailedDays replaces it.
	}
	var ranges failedDayRanges
	if err == nil {
		_, err = binary.Decode(payload, binary.LittleEndian, &ranges)
	}
	for _, days := range ranges {
		if days.First != 0 {
			s.failedBatchDays.add(cell.Day(days.First), cell.Day(days.Last))
		}
	}
	s.uncommittedFailedDays, s.hasFailedDaysFile = slices.Clone(s.failedBatchDays), err == nil
	return err
}

func (s *session) saveFailedDays(days daySet) {
	days.coalesceRanges(maxFailedRangeCount)
	s.uncommittedFailedDays = days
	var ranges failedDayRanges
	for index, dayRange := range days {
		ranges[index].First, ranges[index].Last = int32(dayRange.First), int32(dayRange.Last)
	}
	payload, err := binary.Append(nil, binary.LittleEndian, &ranges)
	if err == nil {
		err = s.writeFailedDays(payload)
	}
	if err != nil {
		s.logger.Warn("writing the file "+failedDaysName+" failed; unless a commit precedes the next stop, these days "+
			"of failed batches will lack their mark", "days", days, "error", err)
	}
}

func (s *session) writeFailedDays(payload []byte) error {
	if !s.hasFailedDaysFile {
		err := errors.Join(vfs.WriteChecksummed(s.directory, failedDaysName, failedDaysFormat, payload), s.directory.Sync())
		s.hasFailedDaysFile = err == nil
		return err
	}
	file, err := s.directory.Open(failedDaysName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(failedDaysFormat.Encode(payload), 0)
	return errors.Join(err, file.Sync(), file.Close())
}
