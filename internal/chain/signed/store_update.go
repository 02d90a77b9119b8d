package signed

import (
	"encoding/binary"
	"encoding/json"

	"github.com/storesum/storesum/internal/chain"
)

// WithoutStores returns the objects that all gateways hold: the headers, the shared sections and the placement. s may
// be nil.
func (s *Snapshot) WithoutStores() *Snapshot {
	if s == nil {
		return nil
	}
	return &Snapshot{history: s.history, shared: s.shared, placement: s.placement}
}

// IsInGeneration reports whether s contains headerHash with no Recover after it. Each code of that header then has the
// same meaning in s. s may be nil.
func (s *Snapshot) IsInGeneration(headerHash Hash) bool {
	return s.Contains(headerHash) && s.history.byHash[headerHash].Generation == s.Head().Generation
}

// HasCurrentEntry reports whether s has the entry that its head prescribes for the store with id.
func (s *Snapshot) HasCurrentEntry(id string) bool {
	code, found := s.FindStore(id)
	return found && !s.getEntry(code).isStale
}

// ComputeZoneDigest identifies the time zones of s.
func (s *Snapshot) ComputeZoneDigest() (digest uint64) {
	for _, zone := range s.zones {
		digest ^= binary.LittleEndian.Uint64(zone.hash[:])
	}
	return digest
}

// BuildStoreUpdateSince returns what a gateway with headerHash and zoneDigest lacks of s, a result of ForStore with an
// entry, beyond the BuildUpdateSince of WithoutStores.
func (s *Snapshot) BuildStoreUpdateSince(headerHash Hash, zoneDigest uint64) *Update {
	update := s.setStoreObjects(&Update{Format: chain.SignedFormat})
	if !s.listEditsSince(headerHash)[s.entries[0].EditID] {
		update.Entries = nil
	}
	if zoneDigest == s.ComputeZoneDigest() {
		update.TimeZones = nil
	}
	return update
}

// BuildHandBack returns a gateway's snapshot for a holder of headerHash that may lack its entry and its time zones.
func (s *Snapshot) BuildHandBack(headerHash Hash) *Update {
	return s.setStoreObjects(s.WithoutStores().BuildUpdateSince(headerHash))
}

func (s *Snapshot) setStoreObjects(update *Update) *Update {
	update.Entries, update.TimeZones = []Entry{s.entries[0].Entry}, make([]json.RawMessage, len(s.zones))
	for index, zone := range s.zones {
		update.TimeZones[index] = zone.encoded
	}
	return update
}

// DecodeSplitUpdate joins two encoded updates: that of WithoutStores, and that of BuildStoreUpdateSince or no bytes.
func DecodeSplitUpdate(commonData, storeData []byte) (*Update, error) {
	update, err := DecodeUpdate(commonData)
	if err != nil || len(storeData) == 0 {
		return update, err
	}
	storeUpdate, err := DecodeUpdate(storeData)
	if err != nil {
		return nil, err
	}
	update.Entries, update.TimeZones = storeUpdate.Entries, storeUpdate.TimeZones
	return update, nil
}

// ParseHash returns the hash in a field of a message, or the zero Hash if field has another length.
func ParseHash(field []byte) Hash {
	if len(field) != len(Hash{}) {
		return Hash{}
	}
	return Hash(field)
}

// IsEntryCurrent reports whether holder has the entry that the head of s prescribes for the store with code.
func (s *Snapshot) IsEntryCurrent(holder *Snapshot, code chain.StoreCode) bool {
	entry := holder.getEntry(code)
	return entry != nil && s.history.isCurrent(entry)
}

// ListShardMembers returns the members of shard in the signed placement, or nil if that lacks the shard.
func (s *Snapshot) ListShardMembers(shard chain.ShardCode) []string {
	if int(shard) >= len(s.placement.value.Shards) {
		return nil
	}
	return s.placement.value.Shards[shard].ListMembers()
}
