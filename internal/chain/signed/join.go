package signed

import (
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/calendar"
)

// Join returns the later head of a and b, with the newest copy of each object that either has. It returns ErrFork if
// neither contains the other's head. Either may be nil.
func Join(a, b *Snapshot) (*Snapshot, error) {
	switch {
	case a == nil:
		return b, nil
	case b == nil:
		return a, nil
	case a.Head().ChainID != b.Head().ChainID:
		return nil, fmt.Errorf("the catalog belongs to chain %s, not to chain %s", b.Head().ChainID, a.Head().ChainID)
	case !a.Contains(b.HeadHash()):
		a, b = b, a
		if !a.Contains(b.HeadHash()) {
			return nil, ErrFork
		}
	}
	joined := *a
	joined.addObjects(b)
	return &joined, nil
}

// addObjects completes a snapshot under construction from source, whose headers it has.
func (s *Snapshot) addObjects(source *Snapshot) {
	if central := source.central; central != nil &&
		(s.central == nil || s.history.rankCentral(central.hash) > s.history.rankCentral(s.central.hash)) {
		s.central = central
	}
	s.addZones(source.zones)
	laterHeaders := slices.DeleteFunc(slices.Clone(s.history.headers), func(header *decodedHeader) bool {
		return source.Contains(header.hash)
	})
	entries := slices.Clone(source.entries)
	for index, entry := range entries {
		changesStore := func(header *decodedHeader) bool { return header.changesStore(entry.store.Code) }
		if slices.ContainsFunc(laterHeaders, changesStore) {
			entries[index] = &decodedEntry{entry.Entry, entry.store, !s.history.isCurrent(entry)}
		}
	}
	s.addEntries(entries)
}

// addZones keeps a zone's stale rules until the current ones arrive. They differ only from a future date on.
func (s *Snapshot) addZones(zones []*object[calendar.TimeZone]) {
	s.zones = slices.Clone(s.zones)
	for _, zone := range zones {
		index, found := slices.BinarySearchFunc(s.zones, zone, func(a, b *object[calendar.TimeZone]) int {
			return strings.Compare(a.value.Name, b.value.Name)
		})
		if !found {
			s.zones = slices.Insert(s.zones, index, zone)
		} else if zone.hash == s.shared.value.TimeZoneHashes[zone.value.Name] {
			s.zones[index] = zone
		}
	}
}

// addEntries merges entries, which ascend by code, with those of s, and keeps the later one of each store.
func (s *Snapshot) addEntries(entries []*decodedEntry) {
	held := s.entries
	s.entries = make([]*decodedEntry, 0, max(len(held), len(entries)))
	for _, entry := range entries {
		for len(held) > 0 && held[0].store.Code < entry.store.Code {
			s.entries, held = append(s.entries, held[0]), held[1:]
		}
		if len(held) > 0 && held[0].store.Code == entry.store.Code {
			if !held[0].isStale || s.history.rankEntry(held[0]) > s.history.rankEntry(entry) {
				entry = held[0]
			}
			held = held[1:]
		}
		s.entries = append(s.entries, entry)
	}
	s.entries = append(s.entries, held...)
}
