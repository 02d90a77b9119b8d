package gateway

import (
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	lateDaysName                   = "late-days"
	lateDaysFormat encoding.Format = "SSGWLAT1"
)

// lateDaysFile has the ended days that have gained a transaction since a checkpoint. No version lists them before the
// next run, so only a file apart from the log can name them once their records are damaged.
type lateDaysFile struct {
	// LogStart is the end of the log at that checkpoint.
	LogStart  txlog.Position `json:"log_start"`
	Days      daySet         `json:"days"`
	isUnsaved bool
}

// addLateDay notes the day of r if r is late and follows the checkpoint.
func (e *engine) addLateDay(r *record) {
	isLate := r.time < e.draft.releasedThrough && r.Day < e.getDay(e.draft.releasedThrough)
	if !isLate || txlog.Position(r.Sequence) <= e.state.Log.End {
		return
	}
	if e.state.lateFile.LogStart != e.state.Log.End {
		e.state.lateFile = lateDaysFile{LogStart: e.state.Log.End}
	}
	if !e.state.lateFile.Days.contains(r.Day) {
		e.state.lateFile.Days.add(r.Day, r.Day)
		e.state.lateFile.isUnsaved = true
	}
}

// saveLateDays precedes the commit of the records whose days it saves.
func (e *engine) saveLateDays() error {
	if !e.state.lateFile.isUnsaved {
		return nil
	}
	payload, err := json.Marshal(e.state.lateFile)
	if err == nil {
		err = vfs.WriteChecksummed(e.directory, lateDaysName, lateDaysFormat, payload)
	}
	if err != nil {
		return err
	}
	e.state.lateFile.isUnsaved = false
	return e.directory.Sync()
}

// readLateDays returns the days that have gained a late transaction since the checkpoint. If the file is damaged too,
// that is the whole correction window.
func (e *engine) readLateDays() (daySet, error) {
	payload, err := vfs.ReadChecksummed(e.directory, lateDaysName, lateDaysFormat)
	var saved lateDaysFile
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, encoding.ErrDamaged):
		now := e.clock.now
		return daySet{{First: e.getFirstAcceptedDay(now.Unix()), Last: e.getDay(now.Unix())}}, nil
	case err == nil:
		err = json.Unmarshal(payload, &saved)
	}
	if saved.LogStart < e.state.Log.End {
		return nil, err
	}
	return saved.Days, err
}
