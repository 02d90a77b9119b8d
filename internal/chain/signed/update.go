package signed

import (
	"cmp"
	"crypto/ecdsa"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"

	jsonv2 "github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

// Update is a set of encoded objects, for a message or a file. Its encoding is JSON. A whole one needs no base.
type Update struct {
	Format    int               `json:"format"`
	Headers   []SignedHeader    `json:"headers,omitempty"`
	Shared    json.RawMessage   `json:"shared,omitempty"`
	Placement json.RawMessage   `json:"placement,omitempty"`
	Central   json.RawMessage   `json:"central,omitempty"`
	TimeZones []json.RawMessage `json:"time_zones,omitempty"`
	Entries   []Entry           `json:"entries,omitempty"` // Ascending by code.
}

// Encode returns the update as JSON. It copies the entries, which are valid JSON and most of a large update, because
// json.Marshal would parse each one again.
func (u *Update) Encode() []byte {
	sections := *u
	sections.Entries = nil
	encoded := encodeJSON(&sections)
	if len(u.Entries) == 0 {
		return encoded
	}
	const entryOverheadBytes = 160
	size := 0
	for _, entry := range u.Entries {
		size += len(entry.Store) + entryOverheadBytes
	}
	encoded = append(slices.Grow(encoded[:len(encoded)-1], size), `,"entries":[`...)
	for _, entry := range u.Entries {
		encoded = append(append(encoded, `{"store":`...), entry.Store...)
		encoded = append(append(encoded, `,"edit_id":`...), encodeJSON(entry.EditID)...)
		encoded = append(base64.StdEncoding.AppendEncode(append(encoded, `,"signature":"`...), entry.Signature), `"},`...)
	}
	return append(encoded[:len(encoded)-1], "]}"...)
}

// IsEmpty reports whether the update has no object.
func (u *Update) IsEmpty() bool {
	return len(u.Headers)+len(u.Shared)+len(u.Placement)+len(u.Central)+len(u.TimeZones)+len(u.Entries) == 0
}

// DecodeUpdate parses the result of Encode. Snapshot.Apply verifies it.
func DecodeUpdate(data []byte) (*Update, error) {
	if err := chain.CheckDecodingLimits(data); err != nil {
		return nil, err
	}
	update := &Update{}
	if err := jsonv2.Unmarshal(data, update); err != nil {
		return nil, fmt.Errorf("decode catalog: %w", err)
	}
	return update, nil
}

// CheckSize refuses a snapshot that DecodeUpdate could not read whole, and so no node can save. An update can be within
// the limits while its result is not.
func (s *Snapshot) CheckSize() error { return chain.CheckDecodingLimits(s.BuildUpdate(nil).Encode()) }

// CheckGrowth is CheckSize for a child of parent, which may be nil. Only an edit that revokes a credential, or shrinks
// the catalog, may end in the room that is reserved for revocations.
func (s *Snapshot) CheckGrowth(parent *Snapshot) error {
	encoded, head := s.BuildUpdate(nil).Encode(), s.Head()
	err := chain.CheckReservedLimits(encoded)
	revokes := len(head.RevokedSerials)+len(head.RevokedTokenDigests)+len(head.RevokedUserDigests) > 0
	if err != nil && (revokes || parent != nil && len(encoded) < len(parent.BuildUpdate(nil).Encode())) {
		return chain.CheckDecodingLimits(encoded)
	}
	return err
}

// BuildUpdate returns the objects of s that base lacks. It is whole if base is nil or s does not contain its head.
func (s *Snapshot) BuildUpdate(base *Snapshot) *Update {
	if !s.Contains(base.HeadHash()) {
		return s.BuildUpdateSince(Hash{})
	}
	update := s.startUpdate(base.history.getHead())
	if s.central != nil && (base.central == nil || base.central.hash != s.central.hash) {
		update.Central = s.central.encoded
	}
	for _, zone := range s.zones {
		if !slices.ContainsFunc(base.zones, func(held *object[calendar.TimeZone]) bool { return held.hash == zone.hash }) {
			update.TimeZones = append(update.TimeZones, zone.encoded)
		}
	}
	for _, entry := range s.entries {
		if held := base.getEntry(entry.store.Code); held == nil || held.EditID != entry.EditID {
			update.Entries = append(update.Entries, entry.Entry)
		}
	}
	return update
}

// BuildUpdateSince is BuildUpdate for a holder of everything that was current under headerHash: of all stores or, if s
// is from ForStore, of that store. It is whole if s does not contain headerHash.
func (s *Snapshot) BuildUpdateSince(headerHash Hash) *Update {
	held := cmp.Or(s.history.byHash[headerHash], &decodedHeader{})
	update := s.startUpdate(held)
	if s.central != nil && s.central.hash != held.Central {
		update.Central = s.central.encoded
	}
	isLater := s.listEditsSince(headerHash)
	for _, entry := range s.entries {
		if isLater[entry.EditID] {
			update.Entries = append(update.Entries, entry.Entry)
		}
	}
	// A gateway's entry can change to a zone that only other stores have used.
	if update.Shared != nil || len(s.entries) == 1 && len(update.Entries) == 1 {
		for _, zone := range s.zones {
			update.TimeZones = append(update.TimeZones, zone.encoded)
		}
	}
	return update
}

func (s *Snapshot) listHeadersSince(hash Hash) []*decodedHeader {
	if hash == s.HeadHash() {
		return nil
	}
	return s.history.listHeadersSince(hash)
}

// listEditsSince returns true for the edit id of each header that a holder of the one with hash lacks.
func (s *Snapshot) listEditsSince(hash Hash) map[string]bool {
	isLater := map[string]bool{}
	for _, header := range s.listHeadersSince(hash) {
		isLater[header.EditID] = true
	}
	return isLater
}

// startUpdate returns the objects that every holder needs to get from the header held to the head.
func (s *Snapshot) startUpdate(held *decodedHeader) *Update {
	update := &Update{Format: chain.SignedFormat}
	// An aggregator or a command that ignored a merge could cancel it. A gateway, which lacks s.central, may ignore it.
	if s.central != nil && s.placement.value.HasMerge() {
		update.Format = chain.CatalogFormat
	}
	for _, header := range s.listHeadersSince(held.hash) {
		update.Headers = append(update.Headers, header.signed)
	}
	if s.shared.hash != held.Shared {
		update.Shared = s.shared.encoded
	}
	if s.placement.hash != held.Placement {
		update.Placement = s.placement.encoded
	}
	return update
}

// NewSnapshot is Snapshot.Apply for a whole update.
func NewSnapshot(update *Update, key *ecdsa.PublicKey) (*Snapshot, error) {
	return (*Snapshot)(nil).Apply(update, key)
}

// Apply verifies the objects of update, and returns them with those of s that they do not replace. s is nil for a whole
// update. A nil key skips the signatures, for a holder's own disk. The error is ErrFork if update and s have forked.
func (s *Snapshot) Apply(update *Update, key *ecdsa.PublicKey) (*Snapshot, error) {
	if format := cmp.Or(update, &Update{}).Format; format != chain.SignedFormat && format != chain.CatalogFormat {
		return nil, fmt.Errorf("the signed catalog has format %d; this build reads formats %d and %d",
			format, chain.SignedFormat, chain.CatalogFormat)
	}
	var headers []*decodedHeader
	next := &Snapshot{}
	if s != nil {
		headers, next.shared, next.placement = slices.Clone(s.history.headers), s.shared, s.placement
	}
	for _, signed := range update.Headers {
		if s.Contains(signed.computeHash()) {
			continue
		}
		header, err := decodeHeader(signed, key)
		if err != nil {
			return nil, err
		}
		headers = append(headers, header)
	}
	next.history = newHistory(headers)
	if err := next.history.validate(); err != nil {
		return nil, err
	}
	if err := next.decodeSections(update); err != nil {
		return nil, err
	}
	if err := next.decodeEntries(update.Entries, s, key); err != nil {
		return nil, err
	}
	if s != nil {
		next.addObjects(s)
	}
	return next, nil
}

// decodeSections ignores the shared sections and the placement of an ancestor of the head.
func (s *Snapshot) decodeSections(update *Update) (err error) {
	isInHeader := func(hash Hash) bool {
		return s.history.findLastIndex(func(header *decodedHeader) bool {
			return hash == header.Shared || hash == header.Placement
		}) >= 0
	}
	shared, sharedErr := decodeObject[sharedSections]("shared", update.Shared, isInHeader)
	placement, placementErr := decodeObject[chain.Placement]("placement", update.Placement, isInHeader)
	s.central, err = decodeObject[centralSections]("central", update.Central, func(hash Hash) bool {
		return s.history.rankCentral(hash) >= 0
	})
	if err := cmp.Or(sharedErr, placementErr, err); err != nil {
		return err
	}
	s.shared = selectObject(s.Head().Shared, s.shared, shared)
	s.placement = selectObject(s.Head().Placement, s.placement, placement)
	if s.shared == nil || s.placement == nil {
		return fmt.Errorf("the update lacks the shared sections or the placement of revision %d", s.Head().Revision)
	}
	zoneHashes := slices.AppendSeq(slices.Clone(s.shared.value.FormerTimeZoneHashes),
		maps.Values(s.shared.value.TimeZoneHashes))
	for _, encoded := range update.TimeZones {
		zone, err := decodeObject[calendar.TimeZone]("time zone", encoded, func(hash Hash) bool {
			return slices.Contains(zoneHashes, hash)
		})
		if err != nil {
			return err
		} else if zone != nil {
			s.addZones([]*object[calendar.TimeZone]{zone})
		}
	}
	return nil
}

// selectObject returns the first of candidates that has hash, or nil.
func selectObject[Value any](hash Hash, candidates ...*object[Value]) *object[Value] {
	for _, candidate := range candidates {
		if candidate != nil && candidate.hash == hash {
			return candidate
		}
	}
	return nil
}

// decodeEntries uses all cores, since a signature takes 60 µs. It verifies no entry that base has.
func (s *Snapshot) decodeEntries(entries []Entry, base *Snapshot, key *ecdsa.PublicKey) error {
	held := map[string]*decodedEntry{}
	if base != nil && len(entries) > 1 {
		for _, entry := range base.entries {
			held[string(entry.Signature)] = entry
		}
	}
	s.entries = make([]*decodedEntry, len(entries))
	var group errgroup.Group
	workerCount := min(len(entries), runtime.GOMAXPROCS(0))
	for worker := range workerCount {
		group.Go(func() (err error) {
			for index := worker; index < len(entries) && err == nil; index += workerCount {
				s.entries[index], err = s.decodeEntry(entries[index], held[string(entries[index].Signature)], key)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index := 1; index < len(s.entries); index++ {
		if code := s.entries[index].store.Code; code <= s.entries[index-1].store.Code {
			return fmt.Errorf("the entry of store code %d is out of order", code)
		}
	}
	return nil
}

// decodeEntry takes held, which has the same signature, in place of entry unless it is nil.
func (s *Snapshot) decodeEntry(entry Entry, held *decodedEntry, key *ecdsa.PublicKey) (*decodedEntry, error) {
	decoded := &decodedEntry{Entry: entry}
	if held != nil {
		*decoded = *held
	} else if !verifyHash(entry.computeHash(), entry.Signature, key) {
		return nil, fmt.Errorf("the store entry %.80q is not signed by the chain's root key", entry.Store)
	} else if err := jsonv2.Unmarshal(entry.Store, &decoded.store); err != nil {
		return nil, fmt.Errorf("decode a store entry: %w", err)
	}
	decoded.isStale = !s.history.isCurrent(decoded)
	if int(decoded.store.Code) >= s.Head().StoreCount || decoded.isStale && s.history.rankEntry(decoded) < 0 {
		return nil, fmt.Errorf("the entry of store %q is from no header up to revision %d",
			decoded.store.ID, s.Head().Revision)
	}
	return decoded, nil
}
