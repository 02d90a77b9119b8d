package gateway

// For a till, a batch that the gateway fails to save is a downtime. The commit that would mark its days fails too while
// the disk is full, so they wait in a file whose space is allocated beforehand.

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	failedDaysName                   = "failed-days"
	failedDaysFormat encoding.Format = "SSGWFLD1"
	// maxFailedRangeCount keeps the file within one sector, which is overwritten atomically.
	maxFailedRangeCount = 24
)

// failedDays may lack a batch. refunds has those of all that may lack a refund of another transaction. The sets are
// never changed in place.
type failedDays struct{ all, refunds daySet }

func (d failedDays) join(other failedDays) failedDays {
	joined := failedDays{slices.Clone(d.all), slices.Clone(d.refunds)}
	joined.all.addAll(other.all)
	joined.refunds.addAll(other.refunds)
	return joined
}

// failedDayRanges is the payload of the file failedDaysName: all, and then refunds. An unused range is zero.
type failedDayRanges [2][maxFailedRangeCount]struct{ First, Last int32 }

// addFailedBatches notes that group was not saved. Unless it is sent again, today and the days of its lines lack it.
// On a day with lanes that holds only for a direct post, since an outbox or an import sends its batch again.
func (s *session) addFailedBatches(group []*batch) {
	if s.store.TillsRetry {
		return
	}
	now := s.clock.readTime().now
	var days failedDays
	for _, member := range group {
		addDay := func(set *daySet, instant time.Time) {
			if day := s.getDay(instant.Unix()); member.laneRefusal != nil || !s.hasLanes(day) {
				set.add(day, day)
			}
		}
		addDay(&days.all, now)
		for index := range member.lines {
			line := &member.lines[index]
			if member.lane != nil || now.Sub(line.Time) > s.getWindow() {
				continue
			}
			addDay(&days.all, minTime(line.Time, now))
			if line.OriginalID != "" {
				addDay(&days.refunds, minTime(line.Time, now))
			}
		}
	}
	s.failedBatchDays = s.failedBatchDays.join(days)
	s.saveFailedDays(days.join(s.uncommittedFailedDays))
}

// forgetFailedDays follows a commit that has saved the marks of committed. It also allocates the file.
func (s *session) forgetFailedDays(committed failedDays) {
	if uncommitted := s.uncommittedFailedDays; len(committed.all) > 0 || !s.hasFailedDaysFile {
		s.saveFailedDays(failedDays{uncommitted.all.subtract(committed.all), uncommitted.refunds.subtract(committed.refunds)})
	}
}

func (s *session) readFailedDays() error {
	payload, err := vfs.ReadChecksummed(s.directory, failedDaysName, failedDaysFormat)
	var ranges failedDayRanges
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, encoding.ErrDamaged) ||
		err == nil && len(payload) != binary.Size(&ranges) {
		return nil // forgetFailedDays replaces it.
	}
	if err == nil {
		_, err = binary.Decode(payload, binary.LittleEndian, &ranges)
	}
	for setIndex, set := range [...]*daySet{&s.failedBatchDays.all, &s.failedBatchDays.refunds} {
		for _, days := range ranges[setIndex] {
			if days.First != 0 {
				set.add(cell.Day(days.First), cell.Day(days.Last))
			}
		}
	}
	s.uncommittedFailedDays, s.hasFailedDaysFile = s.failedBatchDays, err == nil
	return err
}

// saveFailedDays takes over days.
func (s *session) saveFailedDays(days failedDays) {
	var ranges failedDayRanges
	for setIndex, set := range [...]*daySet{&days.all, &days.refunds} {
		set.coalesceRanges(maxFailedRangeCount)
		for index, dayRange := range *set {
			ranges[setIndex][index].First, ranges[setIndex][index].Last = int32(dayRange.First), int32(dayRange.Last)
		}
	}
	s.uncommittedFailedDays = days
	payload, err := binary.Append(nil, binary.LittleEndian, &ranges)
	if err == nil {
		err = s.writeFailedDays(payload)
	}
	if err != nil {
		s.logger.Warn("writing the file "+failedDaysName+" failed; unless a commit precedes the next stop, these days "+
			"of failed batches will lack their mark", "days", days.all, "error", err)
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
