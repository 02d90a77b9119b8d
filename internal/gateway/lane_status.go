package gateway

import "time"

// maxLaneSilence is how long a lane's last report counts as current. An outbox reports at least once a minute.
const maxLaneSilence = 3 * time.Minute

// LaneStatus is one lane's part of the status. It has no sequence number, which would count transactions.
type LaneStatus struct {
	ID             string    `json:"id"`
	CoveredThrough time.Time `json:"covered_through,omitzero"`
	IsSilent       bool      `json:"silent"`
	HasOneCopy     bool      `json:"one_copy"`
}

// listLanes returns the status of the lanes that are expected now. It needs g.mutex.
func (g *Gateway) listLanes(now time.Time) (lanes []LaneStatus) {
	if g.engine == nil {
		return nil
	}
	for _, listed := range g.store.Lanes {
		if cursor := g.engine.state.Lanes.Cursors[listed.ID]; listed.IsExpected(g.getDay(now.Unix())) {
			through := cursor.GetThrough()
			lanes = append(lanes, LaneStatus{listed.ID, through, now.Sub(through) > maxLaneSilence, cursor.CopyCount == 1})
		}
	}
	return lanes
}

// countCopies returns 2 if each transaction that the store confirms now reaches two machines, and otherwise 1.
func countCopies(lanes []LaneStatus) int {
	for _, status := range lanes {
		if status.IsSilent || status.HasOneCopy {
			return 1
		}
	}
	return min(len(lanes)+1, 2)
}
