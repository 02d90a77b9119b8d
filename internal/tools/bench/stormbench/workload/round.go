package workload

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// OfflineHours is the number of releases that an offline store sends when it reconnects in the ordinary storm.
	OfflineHours = 9
	// roundHours separates consecutive ordinary storms.
	roundHours = OfflineHours + 2
	// recallReturnCount is the number of late returns that a recall adds to each store's release.
	recallReturnCount = 60
)

// Round holds the versions of one storm. Before the storm, offline stores are at Offline and live stores at Live.
// In the storm, all stores reach Storm, and a few live stores go on to Single, one at a time.
type Round struct {
	Offline, Live, Storm, Single uint64
	// Today is the date that the dashboards take as today.
	Today cell.Day
}

// RoundKind describes what the stores release in a storm.
type RoundKind struct {
	// BacklogHours is the number of releases that each of the OfflineStores sends at once. At 0 they stay connected.
	BacklogHours uint64
	// ClosesDay makes every store's release end a day, and ClosesWeek makes that day the last of a week.
	ClosesDay, ClosesWeek bool
}

// GetFirstRound returns the first ordinary storm after the history.
func (m *Model) GetFirstRound() Round { return m.FindRound(RoundKind{BacklogHours: OfflineHours}, nil) }

// FindRound returns the first Round of kind whose storm has not started, given each store's version. The result does
// not change while the stores advance to their versions before that storm, so all load machines find the same one.
func (m *Model) FindRound(kind RoundKind, versions []uint64) Round {
	for index := 0; ; index++ {
		round := m.buildRound(kind, index)
		isAhead := false
		for store, version := range versions {
			isAhead = isAhead || version > round.Live || version > round.Offline && m.IsOffline(chain.StoreCode(store))
		}
		if !isAhead {
			return round
		}
	}
}

func (m *Model) buildRound(kind RoundKind, index int) (round Round) {
	if kind.ClosesDay {
		round = m.buildClosingRound(kind, index)
	} else {
		round.Live = m.GetVersion() + uint64(index)*roundHours + max(kind.BacklogHours, OfflineHours)
		round.Storm = round.Live + 1
		round.Today = m.GetReleaseDay(round.Storm)
	}
	round.Offline, round.Single = min(round.Storm-kind.BacklogHours, round.Live), round.Storm+1
	return round
}

// buildClosingRound returns a release that includes midnight in every time zone: five night hours in an untidy chain.
func (m *Model) buildClosingRound(kind RoundKind, index int) Round {
	closedDay := StormDay + cell.Day(index)
	today := closedDay
	if kind.ClosesWeek {
		closedDay = cell.GetWeek(m.Catalog.GetWeekStart(StormDay) + cell.Day(index*cell.DaysPerWeek)).Last
		today = closedDay + 1
	}
	offsets := []int{0}
	for _, profile := range m.Profiles {
		if !profile.IsDisconnected {
			offsets = append(offsets, profile.hourOffset)
		}
	}
	midnight := int(closedDay+1-m.GetFirstDay()) * hoursPerDay
	return Round{
		Live: uint64(midnight - slices.Max(offsets) - 1), Storm: uint64(midnight - slices.Min(offsets)), Today: today,
	}
}

// WithRecall returns a copy of the model in which every store's release of version has the returns of a recall.
func (m *Model) WithRecall(version uint64) *Model {
	recalled := *m
	recalled.recallVersion = version
	return &recalled
}
