package watch

// After a lane is renamed, a refund names its sale under the new name, even if no export has repeated that sale.

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const formerLanesAnnotation = "watch:1:former_lanes"

// formerLane says that the receipts of Lane from before FoundAt can be saved under SavedLane. Both are hashes.
type formerLane struct {
	Lane      uint32    `json:"lane"`
	SavedLane uint32    `json:"saved_lane"`
	FoundAt   time.Time `json:"found_at"`
}

// stageFormerLanes adds the changes of matches, and forgets those that were found over a year ago.
func (w *Watcher) stageFormerLanes(matches []laneMatch) {
	w.formerLanes = slices.DeleteFunc(w.formerLanes, func(former formerLane) bool {
		return !w.state.IsTimeUnknown && former.FoundAt.Before(w.state.StoreTime.AddDate(0, 0, -mapping.DaysPerYear))
	})
	for _, match := range matches {
		index := slices.IndexFunc(w.formerLanes, func(former formerLane) bool {
			return former.Lane == match.lane && former.SavedLane == match.savedLane
		})
		if index < 0 {
			index = len(w.formerLanes)
			w.formerLanes = append(w.formerLanes, formerLane{Lane: match.lane, SavedLane: match.savedLane})
		}
		former := &w.formerLanes[index]
		former.FoundAt = period{}.include(former.FoundAt, match.receipt.Time, w.latestTime).Last
	}
	encoded, _ := json.Marshal(w.formerLanes) // Only a year past 9999 fails.
	w.sink.StageAnnotation(formerLanesAnnotation, encoded)
}

// listFormerOriginals returns the receipts that have the number and date of id under a former name of its lane.
func (w *Watcher) listFormerOriginals(id string) []fingerprint {
	key := receipt.ParseID(id)
	day, hasDay := key.GetDay()
	if !hasDay || key.Lane == "" || len(w.formerLanes) == 0 {
		return nil
	}
	lane, endByLane := w.hashLane(key.Lane), map[uint32]time.Time{}
	for _, former := range slices.Backward(w.formerLanes) { // A lane can have been renamed several times.
		if _, isFormer := endByLane[former.Lane]; isFormer || former.Lane == lane {
			endByLane[former.SavedLane] = period{}.include(endByLane[former.SavedLane], former.FoundAt).Last
		}
	}
	candidates := slices.DeleteFunc(w.fingerprints.listByNumber(w.hashSecret([]byte(key.Number)), day.Time()),
		func(saved fingerprint) bool {
			return saved.Lane == lane || saved.getTime().After(endByLane[saved.Lane])
		})
	originals := slices.DeleteFunc(slices.Clone(candidates), func(saved fingerprint) bool {
		localTime := saved.getTime().In(w.settings.Store.Calendar.GetLocation(day))
		return w.settings.GetBusinessDay(localTime) != day && cell.GetDay(localTime) != day
	})
	if len(originals) == 0 && w.findDated(id) == nil { // A till can state another business date than the calendar's.
		return candidates
	}
	return originals
}
