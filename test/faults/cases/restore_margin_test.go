package cases

import (
	"errors"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/operator/backup"
)

// No catalog records the first restore. See journal/decisions/versions-after-a-restore.md.
func TestUnrecordedRestoreIsOutrankedWithinAMinute(t *testing.T) {
	if knownbug.ExpectFailure(t, "which the first restore's gateway has used") {
		return
	}
	f, _ := startTradingStore(t, getTime(0, 10))
	backups := newBackupDirectory(f)
	backups.createBackup()
	selected, err := backup.Open(backups.path)
	f.requireNoError(err)
	first, firstErr := selected.ComputeMinEpoch(selected.Catalog, selected.StartTime)
	second, err := selected.ComputeMinEpoch(selected.Catalog, selected.StartTime.Add(50*time.Second))
	f.requireNoError(errors.Join(firstErr, err))
	if second <= first {
		t.Errorf("the second restore grants epoch %d, which the first restore's gateway has used", second+1)
	}
}
