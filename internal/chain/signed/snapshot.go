package signed

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

// ErrFork means that each of two catalogs has an edit that the other lacks. Only the root key can join them.
var ErrFork = errors.New("the catalogs have forked; run storesum cluster recover")

// Snapshot is one holder's immutable copy of the signed catalog. It has the head, all its ancestors, and the head's
// shared sections and placement. The central sections and each entry can be absent or stale.
type Snapshot struct {
	history   *history
	shared    *object[sharedSections]
	placement *object[chain.Placement]
	central   *object[centralSections]
	zones     []*object[calendar.TimeZone] // Ascending by name.
	entries   []*decodedEntry              // Ascending by code.
}

// Head returns the newest header, which the caller must not modify.
func (s *Snapshot) Head() *Header { return &s.history.getHead().Header }

// HeadHash returns the hash of the newest header, or the zero Hash if s is nil.
func (s *Snapshot) HeadHash() Hash {
	if s == nil {
		return Hash{}
	}
	return s.history.getHead().hash
}

// Contains reports whether headerHash identifies the head or one of its ancestors. s may be nil.
func (s *Snapshot) Contains(headerHash Hash) bool {
	return s != nil && s.history.byHash[headerHash] != nil
}

// BeganUnsigned reports whether the chain had revisions before its first header.
func (s *Snapshot) BeganUnsigned() bool { return s.history.headers[0].Revision > 1 }

// Digest identifies the head and the set of objects that s holds.
func (s *Snapshot) Digest() Hash {
	headHash := s.HeadHash()
	content := headHash[:]
	if s.central != nil {
		content = append(content, s.central.hash[:]...)
	}
	for _, zone := range s.zones {
		content = append(content, zone.hash[:]...)
	}
	for _, entry := range s.entries {
		content = append(binary.LittleEndian.AppendUint32(content, entry.store.Code), entry.EditID...)
	}
	return sha256.Sum256(content)
}

// GetPlacement returns the placement that the head has signed, which the caller must not modify.
func (s *Snapshot) GetPlacement() chain.Placement { return s.placement.value }

// HasCentral reports whether s has the central sections of its head.
func (s *Snapshot) HasCentral() bool { return s.central != nil && s.central.hash == s.Head().Central }

// CountMissingStores returns the number of stores without a current entry.
func (s *Snapshot) CountMissingStores() int {
	count := s.Head().StoreCount
	for _, entry := range s.entries {
		if !entry.isStale {
			count--
		}
	}
	return count
}

// IsComplete reports whether s has the central sections and every entry of its head.
func (s *Snapshot) IsComplete() bool { return s.HasCentral() && s.CountMissingStores() == 0 }

// FindStore returns the code of the store with id, if s has an entry of it.
func (s *Snapshot) FindStore(id string) (code chain.StoreCode, found bool) {
	for _, entry := range s.entries {
		if entry.store.ID == id {
			return entry.store.Code, true
		}
	}
	return 0, false
}

// getEntry returns nil if s is nil or has no entry with code.
func (s *Snapshot) getEntry(code chain.StoreCode) *decodedEntry {
	if s == nil {
		return nil
	}
	if int(code) < len(s.entries) && s.entries[code].store.Code == code {
		return s.entries[code]
	}
	index, found := slices.BinarySearchFunc(s.entries, code, func(entry *decodedEntry, code chain.StoreCode) int {
		return cmp.Compare(entry.store.Code, code)
	})
	if !found {
		return nil
	}
	return s.entries[index]
}

// ForStore returns what a gateway holds: no central sections, and only the entry and time zones of the store with code.
func (s *Snapshot) ForStore(code chain.StoreCode) *Snapshot {
	scoped := s.WithoutStores()
	if entry := s.getEntry(code); entry != nil {
		scoped.entries = []*decodedEntry{entry}
		for _, zone := range s.zones {
			if entry.store.Calendar.UsesTimeZone(zone.value.Name) {
				scoped.zones = append(scoped.zones, zone)
			}
		}
	}
	return scoped
}

// IsForStore reports whether s has only what ForStore returns.
func (s *Snapshot) IsForStore() bool { return s.central == nil && len(s.entries) == 1 }

// BuildCatalog returns an aggregator's validated catalog. A store without a current entry has IsMissing.
func (s *Snapshot) BuildCatalog() (*chain.Catalog, error) {
	if len(s.entries) == 0 {
		return nil, errors.New("the catalog has no store entry")
	}
	catalog := s.BuildSections()
	catalog.IsCentralMissing, catalog.OmittedPromises = !s.HasCentral(), s.history.listOmittedPromises()
	catalog.Stores = make([]chain.Store, s.Head().StoreCount)
	isListed := make(map[string]bool, len(catalog.Stores))
	for code := range chain.StoreCode(len(catalog.Stores)) {
		store, err := s.buildStore(code)
		if err != nil {
			return nil, err
		}
		if isListed[store.ID] { // Two forks have added the store, and one of its entries returned after their merge.
			store = buildPlaceholder(code, store.Shard, store.Calendar)
		}
		isListed[store.ID], catalog.Stores[code] = true, store
	}
	return catalog, catalog.Resolve()
}

// BuildStoreCatalog returns a gateway's validated catalog, for the result of ForStore.
func (s *Snapshot) BuildStoreCatalog() (*chain.Catalog, error) {
	if len(s.entries) != 1 || s.entries[0].isStale {
		return nil, fmt.Errorf("revision %d lacks the current entry of exactly one store", s.Head().Revision)
	}
	catalog := s.ForStore(s.entries[0].store.Code).BuildSections()
	catalog.Stores, catalog.RevokedUserDigests = []chain.Store{s.entries[0].store}, nil
	return catalog, catalog.Resolve()
}

// BuildSections returns the catalog without its stores.
func (s *Snapshot) BuildSections() *chain.Catalog {
	catalog := s.shared.value.Catalog
	catalog.Revision, catalog.MinEpoch, catalog.Placement = s.Head().Revision, s.Head().MinEpoch, s.placement.value
	catalog.RevokedSerials, catalog.RevokedTokenDigests = s.history.listRevocations()
	for _, zone := range s.zones {
		catalog.TimeZones = append(catalog.TimeZones, zone.value)
	}
	if s.central != nil {
		catalog.StoreGroups, catalog.Certificates = s.central.value.StoreGroups, s.central.value.Certificates
		catalog.UserSections = s.central.value.UserSections
		for _, token := range s.central.value.AnalystTokens {
			token.Revoked = token.Revoked || slices.Contains(catalog.RevokedTokenDigests, token.Digest)
			catalog.AnalystTokens = append(catalog.AnalystTokens, token)
		}
	}
	catalog.RevokedUserDigests = listAdditions(catalog.ListUserDigests(), s.ListUserDigests())
	return catalog.Clone()
}

func (s *Snapshot) buildStore(code chain.StoreCode) (chain.Store, error) {
	if entry := s.getEntry(code); entry != nil {
		store := entry.store
		if entry.isStale {
			store.IsMissing, store.Opened, store.Closed, store.OwnClosures, store.Removed = true, nil, nil, nil, false
			store.Retirement = chain.Retirement{}
		}
		return store, nil
	}
	shard, found := s.history.findShard(code)
	if !found {
		return chain.Store{}, fmt.Errorf("revision %d lacks the entry of store code %d, which every aggregator's bundle has",
			s.Head().Revision, code)
	}
	return buildPlaceholder(code, shard, s.entries[0].store.Calendar), nil
}

func buildPlaceholder(code chain.StoreCode, shard chain.ShardCode, calendar calendar.Calendar) chain.Store {
	return chain.Store{
		Named: chain.Named{ID: chain.FormatPlaceholderID(code)}, Code: code, Shard: shard, Calendar: calendar,
		IsMissing: true,
	}
}
