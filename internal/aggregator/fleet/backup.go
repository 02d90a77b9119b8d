package fleet

import (
	"strconv"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	backupTimeFile                   = "last-backup"
	backupTimeFormat encoding.Format = "SSBKTIM\x01"
)

// RecordBackup saves the current time as that of the last successful backup.
func (s *Service) RecordBackup() error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	content := strconv.AppendInt(nil, time.Now().Unix(), 10)
	return vfs.WriteChecksummed(s.directory, backupTimeFile, backupTimeFormat, content)
}

// GetBackupTime returns the Unix time that RecordBackup saved. It is 0 if the file is absent or damaged, so that an
// alert on the backup's age fires.
func (s *Service) GetBackupTime() int64 {
	content, _ := vfs.ReadChecksummed(s.directory, backupTimeFile, backupTimeFormat)
	unixTime, _ := strconv.ParseInt(string(content), 10, 64)
	return unixTime
}
