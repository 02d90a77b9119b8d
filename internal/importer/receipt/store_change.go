package receipt

// No totals need follow a journal, so nothing else would show that its records are skipped after its store was renamed
// at the till. Another store's records can have the same bytes, so only the mapping tells the two apart.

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
