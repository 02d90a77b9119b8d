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

// storeChange follows a journal until it is known to have records of another store.
type storeChange struct {
	// lastOwnTime is that of this store's last record, and ownLanes has the lanes of all of them.
	lastOwnTime time.Time
	ownLanes    map[string]bool
	// err is set while the first record of another store, which is of lane, can be this store's under a new value.
	err  error
	lane string
}

// MayChangeStore reports whether NoteStoreValue needs the next record.
func (s *Source) MayChangeStore() bool { return s.IsJournal && !s.HasOtherStore }

// CheckStoreChange fails if the records that were skipped as another store's can be this store's under a new value.
func (s *Source) CheckStoreChange() error { return s.change.err }

// NoteStoreValue follows each record at instant that names a store, while MayChangeStore holds.
func (s *Source) NoteStoreValue(value, lane string, instant time.Time) {
	change, lane := &s.change, mapping.NormalizeNumber(lane)
	switch isOwn := s.IsOwnStore(value); {
	case change.err != nil:
		// The tills of a store can be renamed one by one.
		if isOwn && (lane == change.lane || !change.ownLanes[change.lane]) {
			change.err, s.HasOtherStore = nil, true
		}
	case isOwn:
		if change.ownLanes == nil {
			change.ownLanes = map[string]bool{}
		}
		change.lastOwnTime = instant
		if !change.ownLanes[lane] {
			change.ownLanes[strings.Clone(lane)] = true
		}
	case change.ownLanes == nil || s.StoreAliases[mapping.NormalizeCode(value)] != "" ||
		instant.Before(change.lastOwnTime.Add(-maxLaneSkew)):
		s.HasOtherStore = true
	default:
		change.lane = strings.Clone(lane)
		change.err = fmt.Errorf("store %.40q begins where the records of this store end; add it to the mapping's stores, "+
			"with the id of this store or of another", value)
	}
}
