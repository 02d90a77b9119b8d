package receipt

// A watcher logs the store values that the mapping does not list, since a till can have renamed this store.

import (
	"strings"
	"time"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// NoteSkippedStore follows each record that is skipped for its store value. instant is zero if it is unreadable.
func (s *Source) NoteSkippedStore(value string, instant time.Time) {
	if _, isListed := s.StoreAliases[mapping.NormalizeCode(value)]; isListed {
		return
	}
	if s.UnlistedStores == nil {
		s.UnlistedStores = map[string][]time.Time{}
	}
	s.UnlistedStores[strings.Clone(value)] = append(s.UnlistedStores[value], instant)
}
