package gateway

// A replay must link each refund as its first delivery did, whatever the correction window is by then. So on a day with
// lanes, a refund has the window of its own time, and the outboxes keep the edits among the shared verdicts.

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/lane"
)

// maxWindowEditCount bounds windowEdits.
const maxWindowEditCount = 8

// windowEdit is a change of the correction window. Its times are in Unix seconds.
type windowEdit struct {
	Revision uint64 `json:"revision"`
	// Days applies to the refunds that are dated from Since on, and PreviousDays to earlier ones.
	Since        int64 `json:"since"`
	Days         int   `json:"days"`
	PreviousDays int   `json:"previous_days"`
	// DeletedThrough is the checkpoint's at the edit. A longer window does not reach the deleted sales.
	DeletedThrough int64 `json:"deleted_through,omitempty"`
}

// windowEdits is ascending by revision, and keeps the latest.
type windowEdits []windowEdit

// addEdits reports whether w has changed. Of two gateways that have noted one revision, the earlier counts.
func (w *windowEdits) addEdits(added ...windowEdit) bool {
	merged := slices.SortedStableFunc(slices.Values(slices.Concat(*w, added)), func(a, b windowEdit) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Since, b.Since))
	})
	merged = slices.CompactFunc(merged, func(a, b windowEdit) bool { return a.Revision == b.Revision })
	for index := len(merged) - 1; index > 0; index-- { // A successor notes its first window before it has the edits.
		if edit := merged[index]; edit.Days == edit.PreviousDays && edit.Days == merged[index-1].Days {
			merged = slices.Delete(merged, index, index+1)
		}
	}
	previous := *w
	*w = merged[max(len(merged)-maxWindowEditCount, 0):]
	return !slices.Equal(previous, *w)
}

func (w windowEdits) appendEncoded(output []byte) []byte {
	for _, edit := range w {
		output = binary.AppendUvarint(output, edit.Revision)
		output = binary.AppendVarint(binary.AppendVarint(output, edit.Since), edit.DeletedThrough)
		output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(edit.Days)), uint64(edit.PreviousDays))
	}
	return output
}

// decodeWindowEdits reads the rest of decoder.
func decodeWindowEdits(decoder *encoding.Decoder) (edits windowEdits) {
	for decoder.HasMore() && decoder.Err() == nil {
		edit := windowEdit{
			Revision: decoder.ReadUvarint(), Since: decoder.ReadVarint(), DeletedThrough: decoder.ReadVarint(),
			Days: decoder.ReadCount(lane.MaxWindowDays), PreviousDays: decoder.ReadCount(lane.MaxWindowDays),
		}
		decoder.Check(edit.Days > 0 && edit.PreviousDays > 0, "a correction window is 0 days")
		edits.addEdits(edit)
	}
	return edits
}

// noteWindowEdit precedes each commit. It waits for the claim: the catalog of a standby can be older than an edit that
// the active gateway has noted. The first window counts as an edit, so that a successor whose catalog has another one
// applies that only to later refunds.
func (e *engine) noteWindowEdit() {
	lanes, days := &e.state.Lanes, e.catalog.CorrectionWindowDays
	if len(e.store.Lanes) == 0 || !e.hasClaimed {
		return
	}
	last := windowEdit{Days: cmp.Or(lanes.WindowDays, days)}
	if edits := lanes.Verdicts.WindowEdits; len(edits) > 0 {
		last = edits[len(edits)-1]
	}
	since := max(e.clock.readTime().now.Unix(), e.state.LatestTime) + 1
	if last.Days != days && last.Revision < e.catalog.Revision {
		lanes.Verdicts.WindowEdits.addEdits(windowEdit{
			Revision: e.catalog.Revision, Since: since,
			Days: days, PreviousDays: last.Days, DeletedThrough: e.state.DeletedThrough,
		})
		e.needsCheckpoint = true
	}
	if len(lanes.Verdicts.WindowEdits) == 0 {
		first := windowEdit{Revision: e.catalog.Revision, Since: since, Days: days, PreviousDays: days}
		lanes.Verdicts.WindowEdits.addEdits(first)
		e.needsCheckpoint = true
	}
	lanes.WindowDays, e.needsCheckpoint = days, e.needsCheckpoint || lanes.WindowDays != days
}

// findWindowEdit returns the edit that applies to a transaction that is dated unixTime. Without one, the result has
// only its Days.
func (e *engine) findWindowEdit(unixTime int64) windowEdit {
	lanes := &e.state.Lanes
	edits := lanes.Verdicts.WindowEdits
	if len(edits) == 0 || !e.hasLanes(e.getDay(unixTime)) {
		return windowEdit{Days: e.catalog.CorrectionWindowDays}
	}
	for _, edit := range slices.Backward(edits) {
		if edit.Since <= unixTime {
			return edit
		}
	}
	return windowEdit{Days: edits[0].PreviousDays}
}

// getWindowAt is getWindow for a transaction that is dated unixTime.
func (e *engine) getWindowAt(unixTime int64) time.Duration {
	return time.Duration(e.findWindowEdit(unixTime).Days) * 24 * time.Hour
}

// getEarliestSaleTime returns the time of the earliest sale that a refund at refundTime revises, in Unix seconds.
func (e *engine) getEarliestSaleTime(refundTime int64) int64 {
	edit := e.findWindowEdit(refundTime)
	earliest := refundTime - int64(edit.Days)*cell.SecondsPerDay
	if edit.DeletedThrough != 0 {
		return max(earliest, edit.DeletedThrough+1)
	}
	return earliest
}

// getWindowDaysOn returns the longest window of the transactions of day.
func (e *engine) getWindowDaysOn(day cell.Day) int {
	if len(e.state.Lanes.Verdicts.WindowEdits) == 0 {
		return e.catalog.CorrectionWindowDays
	}
	start, end := e.store.Calendar.GetDayBounds(day)
	days := e.findWindowEdit(start.Unix()).Days
	for _, edit := range e.state.Lanes.Verdicts.WindowEdits {
		if start.Unix() <= edit.Since && edit.Since < end.Unix() {
			days = max(days, edit.Days)
		}
	}
	return days
}

// getLongestEditedWindowDays bounds getWindowDaysOn.
func (e *engine) getLongestEditedWindowDays() int {
	days := e.catalog.CorrectionWindowDays
	for _, edit := range e.state.Lanes.Verdicts.WindowEdits {
		days = max(days, edit.Days, edit.PreviousDays)
	}
	return days
}

// isSettled also counts the exact days that a raised window has made revisable again. Their raw data was deleted.
func (e *engine) isSettled(day cell.Day) bool {
	current := &e.state.Recovery
	return e.state.Lanes.SettledDays.contains(day) ||
		current.CurrentDays.contains(day) && day < e.getDay(e.findWindowEdit(current.Horizon).DeletedThrough)
}
