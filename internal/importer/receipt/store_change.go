package receipt

// No totals need follow a journal, so nothing else would show that its records are skipped after its store was renamed
// at the till. A file of the whole chain also has a first record of another store. But this store's records go on after
// it if the file is ordered by time, and it is earlier than the last of them if the file is ordered by store.

import (
	"fmt"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// maxLaneSkew is how far a record can be dated before the one above it, in a journal that is ordered by time.
const maxLaneSkew = 10 * time.Minute

// laneTimes has the earliest and the latest time of this store's records on a lane, and that of the last in the file.
type laneTimes struct{ earliest, latest, last time.Time }

// storeChange follows a journal until it is known to have records of another store.
type storeChange struct {
	// lastOwnTime is that of this store's last record, and ownLanes has the lanes of all of them.
	lastOwnTime time.Time
	ownLanes    map[string]*laneTimes
	// err is set while the first record of another store can be this store's under a new value. That record has value,
	// lane and startTime. changedLanes has the lanes of all records with value.
	err          error
	value, lane  string
	startTime    time.Time
	changedLanes map[string]bool
}

func (c *storeChange) addOwnRecord(lane string, instant time.Time) {
	if c.ownLanes == nil {
		c.ownLanes = map[string]*laneTimes{}
	}
	times := c.ownLanes[lane]
	if times == nil {
		times = &laneTimes{earliest: instant, latest: instant}
		c.ownLanes[strings.Clone(lane)] = times
	}
	c.lastOwnTime, times.last = instant, instant
	if instant.Before(times.earliest) {
		times.earliest = instant
	} else if instant.After(times.latest) {
		times.latest = instant
	}
}

// overlapsOwnRecords reports whether a record of c.value at instant is within the period of this store's records on
// lane. The file must also go back in time, since one misdated record can extend that period.
func (c *storeChange) overlapsOwnRecords(lane string, instant time.Time) bool {
	times, limit := c.ownLanes[lane], instant.Add(maxLaneSkew)
	return times != nil && !instant.Before(times.earliest) && limit.Before(times.latest) &&
		(limit.Before(times.last) || limit.Before(c.startTime))
}

// MayChangeStore reports whether NoteStoreValue needs the next record.
func (s *Source) MayChangeStore() bool { return s.IsJournal && !s.HasOtherStore }

// CheckStoreChange fails if the records that were skipped as another store's can be this store's under a new value.
func (s *Source) CheckStoreChange() error { return s.change.err }

// NoteStoreValue follows each record at instant that names a store, while MayChangeStore holds.
func (s *Source) NoteStoreValue(value, lane string, instant time.Time) {
	change, lane := &s.change, mapping.NormalizeNumber(lane)
	switch isOwn := s.IsOwnStore(value); {
	case change.err != nil && isOwn:
		// The tills of a store can be renamed one by one, but none writes both values at once.
		s.HasOtherStore = change.changedLanes[lane] || change.ownLanes[change.lane] == nil
	case change.err != nil:
	case isOwn:
		change.addOwnRecord(lane, instant)
	case change.ownLanes == nil || s.StoreAliases[mapping.NormalizeCode(value)] != "" ||
		instant.Before(change.lastOwnTime.Add(-maxLaneSkew)):
		s.HasOtherStore = true
	default:
		change.value, change.lane, change.startTime = strings.Clone(value), strings.Clone(lane), instant
		change.changedLanes = map[string]bool{}
		change.err = fmt.Errorf("store %.40q begins where the records of this store end; add it to the mapping's stores, "+
			"with the id of this store or of another", value)
	}
	if change.err != nil && value == change.value {
		if !change.changedLanes[lane] {
			change.changedLanes[strings.Clone(lane)] = true
		}
		s.HasOtherStore = change.overlapsOwnRecords(lane, instant)
	}
	if s.HasOtherStore {
		change.err = nil
	}
}
