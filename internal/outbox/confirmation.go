package outbox

// A line that is staged while the clock is unchecked has no confirmation time. It gets that of the first reply, which
// precedes its first delivery, so that its verdict does not change in a replay.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

const (
	// maxLateCount bounds state.LateConfirmations, well above one start a day for DefaultRetention.
	maxLateCount = 256
	// A confirmation whose time can be late by over maxUncertainty gets a longer window.
	maxUncertainty = time.Minute
)

// LateConfirmation is the confirmation of those of a writer's entries that have no time. Time is 0 until it is known.
type LateConfirmation struct {
	Time       int64 `json:"time"`
	WindowDays int   `json:"window_days"`
}

// buildConfirmation returns the confirmation of a line that is staged now. It needs the mutex.
func (o *Outbox) buildConfirmation() lane.Confirmation {
	confirmation := lane.Confirmation{WindowDays: o.state.WindowDays, Origin: o.config.Origin}
	if reading := o.clock.readConfirmationTime(); reading.isChecked {
		confirmation.Time = max(reading.latest.Unix(), 0)
		confirmation.WindowDays = extendWindow(o.state.WindowDays, reading.latest.Sub(reading.earliest))
	} else if _, isListed := o.state.LateConfirmations[o.incarnation]; !isListed {
		o.setLateConfirmation(o.incarnation, LateConfirmation{})
	}
	return confirmation
}

// extendWindow returns the window of a confirmation whose time can be late by up to uncertainty.
func extendWindow(windowDays int, uncertainty time.Duration) int {
	if windowDays == 0 || uncertainty <= maxUncertainty {
		return windowDays
	}
	return min(windowDays+int(uncertainty/(24*time.Hour))+1, lane.MaxWindowDays)
}

// setLateConfirmation needs the mutex. It replaces the map, which callers of GetLateConfirmations share.
func (o *Outbox) setLateConfirmation(writer uint64, confirmation LateConfirmation) {
	listed := map[uint64]LateConfirmation{}
	maps.Copy(listed, o.state.LateConfirmations)
	listed[writer] = confirmation
	if len(listed) > maxLateCount {
		delete(listed, slices.MinFunc(slices.Collect(maps.Keys(listed)), func(a, b uint64) int {
			return cmp.Compare(uint64(listed[a].Time-1), uint64(listed[b].Time-1)) // One without a time sorts last.
		}))
	}
	o.state.LateConfirmations, o.isStateChanged = listed, true
}

// resolveConfirmations follows each reply, and needs the mutex. A line is never rejected for the time that it waited.
func (o *Outbox) resolveConfirmations() {
	reading := o.clock.readTime()
	if !reading.isChecked {
		return
	}
	for writer, listed := range o.state.LateConfirmations {
		if listed.Time != 0 {
			continue
		}
		waited := o.clock.getUptime()
		if writer != o.incarnation {
			waited = max(waited, reading.latest.Sub(cmp.Or(o.state.CheckedAt, o.state.Coverage.Since)))
		}
		windowDays := extendWindow(o.state.WindowDays, waited)
		o.setLateConfirmation(writer, LateConfirmation{max(reading.latest.Unix(), 1), windowDays})
	}
	o.state.CheckedAt = reading.earliest
}

// GetLateConfirmations returns the confirmations by writer, which the caller must not modify.
func (o *Outbox) GetLateConfirmations() map[uint64]LateConfirmation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.state.LateConfirmations
}

// StageLateConfirmations adds the known ones of another outbox's, and reports whether any is new.
func (o *Outbox) StageLateConfirmations(others map[uint64]LateConfirmation) (isChanged bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for writer, other := range others {
		if other.Time != 0 && o.state.LateConfirmations[writer].Time == 0 {
			o.setLateConfirmation(writer, other)
			isChanged = isChanged || o.state.LateConfirmations[writer] == other
		}
	}
	return isChanged
}

// listConfirmations returns lane.Header.Confirmations of entries, for a batch of laneID.
func (o *Outbox) listConfirmations(entries []Entry, laneID string) (confirmations []lane.Confirmation) {
	late := o.GetLateConfirmations()
	for _, entry := range entries {
		confirmation := entry.Confirmation
		if listed, isListed := late[entry.Writer]; confirmation.Time == 0 && listed.Time != 0 {
			confirmation.Time, confirmation.WindowDays = listed.Time, listed.WindowDays
		} else if !isListed && confirmation == (lane.Confirmation{}) { // The entry is of format version 1.
			confirmation = lane.Confirmation{Time: max(entry.Time, 0), IsEstimate: true}
		}
		if confirmation.Origin == laneID {
			confirmation.Origin = ""
		}
		confirmations = append(confirmations, confirmation)
	}
	return confirmations
}
