package checker

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

// storeModel is what the checks derive from one storeRecord.
type storeModel struct {
	storeRecord
	report      *Report
	catalog     *catalog
	store       *catalogStore
	groupsByDay map[int]lineSet
	states      map[uint64]*storeState // By version, with the empty version 0.
	// evidenceTimes has, by day, the times at which its control totals were sent.
	evidenceTimes map[int][]time.Time
	// firstNegativeVersions has, by cell, the first version in which checkReleases found a negative line in it.
	firstNegativeVersions map[cellKey]uint64
}

func newStoreModel(report *Report, chain *catalog, store *catalogStore, record storeRecord) *storeModel {
	model := &storeModel{
		storeRecord: record, report: report, catalog: chain, store: store,
		groupsByDay:   groupLines(chain, store, record.Batches),
		states:        map[uint64]*storeState{0: {days: map[int]dayCells{}}},
		evidenceTimes: map[int][]time.Time{}, firstNegativeVersions: map[cellKey]uint64{},
	}
	for _, sent := range record.Resolutions {
		if !sent.IsClearing {
			model.evidenceTimes[sent.From] = append(model.evidenceTimes[sent.From], sent.SentAt)
		}
	}
	model.rebuildStates()
	report.addEvents("wire_versions", len(model.states)-1)
	return model
}

type decodedPush struct {
	*wire.Delta
	seenAt     time.Time
	isDiverged bool
	// baseDigest, unless nil, is that of the only states that the delta joins.
	baseDigest *uint64
}

// decodePushes returns the deltas in the order of the join: by epoch, then by version.
func (m *storeModel) decodePushes() (pushes []decodedPush) {
	for _, sent := range m.Pushes {
		delta := &wire.Delta{}
		if err := proto.Unmarshal(sent.Delta, delta); err != nil || delta.GetSummary() == nil {
			m.addViolation(checkProtocol, "a delta has no summary (error: %v)", err)
			continue
		}
		if sent.BaseDigest == nil {
			delta.FromVersion = max(delta.FromVersion, sent.RestoredVersion)
		}
		if sent.BaseDigest == nil && mayBeAnnouncement(delta) {
			sent.BaseDigest = &delta.Summary.Digest
		}
		pushes = append(pushes, decodedPush{delta, sent.SeenAt, sent.IsDiverged, sent.BaseDigest})
	}
	slices.SortStableFunc(pushes, func(a, b decodedPush) int {
		return cmp.Or(cmp.Compare(a.Summary.Epoch, b.Summary.Epoch), cmp.Compare(a.Summary.Version, b.Summary.Version))
	})
	return pushes
}

// rebuildStates applies each delta to the lowest version in its interval that has left the store.
func (m *storeModel) rebuildStates() {
	for _, sent := range m.decodePushes() {
		version, baseVersion, baseWithCells := sent.Summary.Version, uint64(noVersion), uint64(noVersion)
		for candidate := range m.states {
			hasCells := sent.baseDigest == nil || m.states[candidate].summary.GetDigest() == *sent.baseDigest
			if sent.FromVersion <= candidate && candidate <= version && hasCells {
				baseVersion = min(baseVersion, candidate)
				if state := m.states[candidate]; !state.isAnnouncement() && state.summary.GetEpoch() == sent.Summary.Epoch {
					baseWithCells = min(baseWithCells, candidate)
				}
			}
		}
		// A patch from an announcement lacks the release before it, so only a replica with a later version can join it.
		if baseWithCells != noVersion && m.states[baseVersion].isAnnouncement() {
			baseVersion = baseWithCells
		}
		next, err := cmp.Or(m.states[baseVersion], m.states[0]).applyDelta(sent.Delta, sent.seenAt)
		if err != nil {
			m.addViolation(checkProtocol, "delta to version %d: %v", version, err)
			continue
		}
		m.checkReportedShoppers(next)
		// Without a base, no replica can join the delta, so it defines no state. Its cells have still left.
		if baseVersion != noVersion && !sent.isDiverged {
			m.addState(next)
		}
	}
}

// addState requires one content for each version. The exception is a superseded gateway, whose refused delta can have
// a version that its successor uses too. Only the later epoch's content may then appear in an answer.
func (m *storeModel) addState(next *storeState) {
	earlier := m.states[next.getVersion()]
	switch {
	case earlier == nil:
		m.states[next.getVersion()] = next
	case next.hasSameContent(earlier):
	case m.store.isUnreliable() && next.summary.GetEpoch() > earlier.summary.GetEpoch():
		m.states[next.getVersion()] = next
	default:
		m.addViolation(checkOneContent, "version %d has two contents, at %s {%v} and %s {%v}", next.getVersion(),
			formatTimestamp(earlier.firstSeenAt), earlier.summary, formatTimestamp(next.firstSeenAt), next.summary)
	}
}

func (m *storeModel) checkReportedShoppers(state *storeState) {
	for _, day := range state.sentDays {
		for key, values := range state.days[day] {
			if values.shoppers < minShoppers {
				m.addViolation(checkThreshold, "version %d, cell %+v reports %d shoppers",
					state.getVersion(), key, values.shoppers)
			}
		}
	}
}

// checkRunningTotals bounds the days that posted_late exempts from checkDayTotals. Amounts move only to later days, so
// the total through each day never exceeds the tills'.
func (m *storeModel) checkRunningTotals() {
	days := slices.Sorted(maps.Keys(m.groupsByDay))
	allowances := map[int]measures{}
	for _, day := range days {
		allowances[day] = m.findMaxRemainder(day)
	}
	isReported := map[int]bool{}
	for _, version := range slices.Sorted(maps.Keys(m.states)) {
		state := m.states[version]
		var released, sent measures
		for _, day := range days {
			released.add(state.sumByReturnDate(day))
			sent.add(m.sumSent(day, state))
			limit := allowances[day]
			limit.add(sent)
			if released.exceeds(limit) && !isReported[day] {
				isReported[day] = true
				m.addViolation(checkExactlyOnce, "version %d has %+v through %s, but the tills had sent %+v",
					version, released, formatDay(day), sent)
			}
		}
	}
}

// findMaxRemainder returns the most that a settle at any time can book back on day. The remainder shrinks only when a
// request gives a day enough buyers, so it is largest just before one.
func (m *storeModel) findMaxRemainder(day int) (largest measures) {
	for settleTime := time.Unix(math.MaxUint32, 0); !settleTime.IsZero(); {
		var sum measures
		sum, settleTime = m.sumRemainderAfter(day, settleTime)
		largest = measures{
			max(largest.SalesCents, sum.SalesCents), max(largest.Units, sum.Units), max(largest.RefundCents, sum.RefundCents),
			max(largest.RefundUnits, sum.RefundUnits), max(largest.Footfall, sum.Footfall),
		}
	}
	return largest
}

// sumRemainderAfter sums the transactions of later days that were sent before settleTime, up to the request that gives
// a day enough buyers. It also returns when that request was sent, or the zero time if there is none.
func (m *storeModel) sumRemainderAfter(day int, settleTime time.Time) (sum measures, sentAt time.Time) {
	for later := day + 1; ; later++ {
		sent := m.groupsByDay[later].selectGroups(func(group *lineGroup) bool {
			return group.batch.SentAt.Before(settleTime)
		})
		if sent == nil && !slices.Contains(m.ShutDays, later) {
			return sum, time.Time{}
		}
		var sales lineSet
		for _, request := range sent.splitGroups(func(group *lineGroup) any { return group.batch }) {
			sales = append(sales, request.selectGroups((*lineGroup).isSale)...)
			if sales.countShoppers() >= minShoppers {
				return sum, request[0].batch.SentAt
			}
			for _, group := range request {
				sum.add(group.getMaxTotals())
			}
		}
	}
}

// sumSent returns the totals of the day's positive lines that were sent before state left the store. A negative line
// may be released after them.
func (m *storeModel) sumSent(day int, state *storeState) (sum measures) {
	for _, group := range m.groupsByDay[day] {
		if group.batch.SentAt.Before(state.firstSeenAt) {
			sum.add(group.getMaxTotals())
		}
	}
	return sum
}

// checkGatewayReplies compares what the gateway's HTTP API said about a version with what it sent under that version.
func (m *storeModel) checkGatewayReplies() {
	for _, reply := range m.TotalsReplies {
		state := m.states[reply.Version]
		if state == nil {
			continue
		}
		var expected measures
		for day := range state.days {
			expected.add(state.sumView(day, viewPartition))
		}
		if reply.Released != expected {
			m.addViolation(checkOneContent, "version %d: /v1/totals has released %+v, the wire has %+v",
				reply.Version, reply.Released, expected)
		}
	}
	for _, reply := range m.CellsReplies {
		state := m.states[reply.Version]
		if state == nil {
			continue
		}
		expected, actual := maps.Clone(state.days[reply.Day]), dayCells{}
		maps.DeleteFunc(expected, func(key cellKey, _ cellValues) bool { return key.view != viewPartition })
		for _, cell := range reply.Cells {
			key := cellKey{reply.Day, viewPartition, cell.Slot, cell.Product}
			actual[key] = cellValues{cell.measures, cell.Baskets, cell.Shoppers}
		}
		if !maps.Equal(expected, actual) {
			m.addViolation(checkOneContent, "version %d: /v1/cells has %v, the wire has %v",
				reply.Version, actual, expected)
		}
	}
}

func (m *storeModel) addViolation(check, format string, arguments ...any) {
	m.report.addViolation(check, "store %s: %s", m.store.ID, fmt.Sprintf(format, arguments...))
}
