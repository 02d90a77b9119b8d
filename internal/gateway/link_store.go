package gateway

import (
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// linkStore adapts the engine to link.Store.
type linkStore struct{ *engine }

func (s linkStore) ReadRecord(position txlog.Position) (*link.Record, error) {
	return s.readRecord(position)
}

func (s linkStore) IsOrphaned(r *link.Record) bool {
	return s.getLogView().isSkipped(r)
}

func (s linkStore) MayBeReplayed(r *link.Record) bool {
	return s.state.Recovery.mayHold(r) && s.hasLanes(r.Day)
}

func (s linkStore) ListWaitingVoidTimes(originalID string) (times []int64) {
	for _, sequence := range s.rejected.voidsByOriginalID[originalID] {
		if entry := s.rejected.getEntry(sequence); entry != nil {
			times = append(times, entry.Transaction.Time.Unix())
		}
	}
	return times
}

func (s linkStore) AppendRecord(r *link.Record) error { return s.appendRecord(r) }
func (s linkStore) IsSaleDeleted(r *link.Record) bool { return s.isSaleDeleted(r) }
func (s linkStore) MayBeAdopted(r *link.Record) bool  { return s.state.Recovery.mayHold(r) }
func (s linkStore) IsExpired(day cell.Day) bool       { return s.cells.IsExpired(day) }
func (s linkStore) GetCalendar() calendar.Calendar    { return s.store.Calendar }

func (s linkStore) GetEarliestSaleTime(refundTime int64) int64 {
	return s.getEarliestSaleTime(refundTime)
}
