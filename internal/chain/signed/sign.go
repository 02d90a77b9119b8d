package signed

import (
	"bytes"
	"crypto"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// maxChangedRanges bounds a header, which every gateway keeps. Past it, the stores between the ranges are signed too.
	maxChangedRanges = 256
	editIDBytes      = 12
)

// Sign returns the child of parent that has the content and the revision of next, or parent itself if only the revision
// differs. parent is nil for a new chain, and for one that was unsigned. Only changed stores are signed, and a store
// with IsMissing stays missing. Equal arguments give equal bytes.
func Sign(parent *Snapshot, next *chain.Catalog, key crypto.Signer) (*Snapshot, error) {
	if parent == nil {
		return signChild(newEmptySnapshot(), next, Header{Generation: 1}, key)
	}
	child, err := signChild(parent, next, Header{Generation: parent.Head().Generation}, key)
	if err != nil {
		return nil, err
	}
	before, after := parent.Head(), child.Head()
	if len(after.ChangedStores)+len(after.RevokedSerials)+len(after.RevokedTokenDigests) == 0 &&
		after.Shared == before.Shared && after.Placement == before.Placement && after.Central == before.Central &&
		after.MinEpoch == before.MinEpoch {
		return parent, nil
	}
	return child, nil
}

// ListChangedStores returns the id of each store whose gateway needs more than headers to get from previous, which may
// be nil, to next.
func ListChangedStores(previous *Snapshot, next *chain.Catalog) (ids []string) {
	if previous != nil {
		sections := splitSections(previous, next)
		if sections.shared.hash != previous.shared.hash || sections.placement.hash != previous.placement.hash {
			previous = nil
		}
	}
	for _, entry := range listChangedEntries(previous, next) {
		ids = append(ids, entry.store.ID)
	}
	return ids
}

func newEmptySnapshot() *Snapshot {
	return &Snapshot{history: newHistory(nil), shared: &object[sharedSections]{}}
}

// signChild takes a base whose history may have several tips, or none. It raises the revision above those of base.
// Of template, it uses the fields that next does not determine.
func signChild(base *Snapshot, next *chain.Catalog, template Header, key crypto.Signer) (*Snapshot, error) {
	next = next.Clone()
	if err := next.UpgradeFormat(); err != nil {
		return nil, err
	}
	if err := next.Validate(); err != nil {
		return nil, err
	}
	child := splitSections(base, next)
	header := &decodedHeader{Header: Header{
		ChainID: next.ChainID, Revision: next.Revision, Generation: template.Generation, Parents: base.history.listTips(),
		Shared: child.shared.hash, Placement: child.placement.hash, Central: child.central.hash,
		StoreCount: len(next.Stores), MinEpoch: next.MinEpoch, ReadmittedStores: template.ReadmittedStores,
		PlacementSource: template.PlacementSource,
	}}
	previousStoreCount := 0
	for _, ancestor := range base.history.headers {
		if ancestor.ChainID != next.ChainID || ancestor.StoreCount > len(next.Stores) {
			return nil, fmt.Errorf("a catalog of chain %s with %d stores cannot follow revision %d of chain %s with %d",
				next.ChainID, len(next.Stores), ancestor.Revision, ancestor.ChainID, ancestor.StoreCount)
		}
		header.Revision, header.MinEpoch = max(header.Revision, ancestor.Revision+1), max(header.MinEpoch, ancestor.MinEpoch)
		previousStoreCount = max(previousStoreCount, ancestor.StoreCount)
	}
	if header.Revision > 1 {
		for _, store := range next.Stores[previousStoreCount:] {
			header.NewStoreShards = append(header.NewStoreShards, store.Shard)
		}
	}
	setRevocations(&header.Header, base.history, next)
	child.entries = listChangedEntries(base, next)
	if err := signEdit(header, child.entries, key); err != nil {
		return nil, err
	}
	child.history = newHistory(append(slices.Clone(base.history.headers), header))
	child.addObjects(base)
	return child, nil
}

// splitSections returns the objects of next other than its header and entries.
func splitSections(base *Snapshot, next *chain.Catalog) *Snapshot {
	shared := sharedSections{
		Catalog: extractShared(next), TimeZoneHashes: map[string]Hash{},
		FormerTimeZoneHashes: slices.Clone(base.shared.value.FormerTimeZoneHashes),
	}
	maps.Copy(shared.TimeZoneHashes, base.shared.value.TimeZoneHashes) // A missing store may return with its zone.
	var zones []*object[calendar.TimeZone]
	for _, rules := range next.TimeZones {
		zone := newObject(rules)
		if former, found := shared.TimeZoneHashes[rules.Name]; found && former != zone.hash {
			shared.FormerTimeZoneHashes = append(shared.FormerTimeZoneHashes, former)
		}
		shared.TimeZoneHashes[rules.Name], zones = zone.hash, append(zones, zone)
	}
	child := &Snapshot{
		shared: newObject(shared), placement: newObject(next.Placement),
		central: newObject(centralSections{next.StoreGroups, next.AnalystTokens, next.Certificates, next.UserSections}),
	}
	child.addZones(zones)
	return child
}

func setRevocations(header *Header, ancestors *history, next *chain.Catalog) {
	tokenDigests := slices.Clone(next.RevokedTokenDigests)
	for _, token := range next.AnalystTokens {
		if token.Revoked {
			tokenDigests = append(tokenDigests, token.Digest)
		}
	}
	earlierSerials, earlierDigests := ancestors.listRevocations()
	header.RevokedSerials = listAdditions(earlierSerials, next.RevokedSerials)
	header.RevokedTokenDigests = listAdditions(earlierDigests, tokenDigests)
	header.RevokedUserDigests = listAdditions(ancestors.listUserDigests(), next.ListUserDigests())
}

// listChangedEntries returns unsigned entries.
func listChangedEntries(base *Snapshot, next *chain.Catalog) []*decodedEntry {
	var all, changed []*decodedEntry
	for _, store := range next.Stores {
		if store.IsMissing {
			continue
		}
		store.Closures, store.WeeklyClosures = nil, nil
		entry := &decodedEntry{store: store}
		entry.Store = encodeJSON(&entry.store)
		all = append(all, entry)
		if held := base.getEntry(store.Code); held == nil || held.isStale || !bytes.Equal(held.Store, entry.Store) {
			changed = append(changed, entry)
		}
	}
	if len(listCodeRanges(changed)) > maxChangedRanges {
		return all[slices.Index(all, changed[0]) : slices.Index(all, changed[len(changed)-1])+1]
	}
	return changed
}

func listCodeRanges(entries []*decodedEntry) (ranges [][2]chain.StoreCode) {
	for _, entry := range entries {
		if code, lastIndex := entry.store.Code, len(ranges)-1; lastIndex >= 0 && ranges[lastIndex][1]+1 == code {
			ranges[lastIndex][1] = code
		} else {
			ranges = append(ranges, [2]chain.StoreCode{code, code})
		}
	}
	return ranges
}

// signEdit derives the edit id from the content of header and entries, and signs them all.
func signEdit(header *decodedHeader, entries []*decodedEntry, key crypto.Signer) (err error) {
	header.ChangedStores = listCodeRanges(entries)
	digest := sha256.New()
	digest.Write(encodeJSON(&header.Header))
	for _, entry := range entries {
		digest.Write(entry.Store)
	}
	header.EditID = base64.RawURLEncoding.EncodeToString(digest.Sum(nil)[:editIDBytes])
	for _, entry := range entries {
		entry.EditID = header.EditID
		entry.Signature, err = signHash(entry.computeHash(), key)
		if err != nil {
			return err
		}
	}
	header.signed.Header = encodeJSON(&header.Header)
	header.hash = header.signed.computeHash()
	header.signed.Signature, err = signHash(header.hash, key)
	return err
}
