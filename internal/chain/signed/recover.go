package signed

import (
	"crypto"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// Merge is the union of several holders' snapshots, before it is signed.
type Merge struct {
	// Catalog has the merged content. The caller may edit it, as it may the argument of Sign.
	Catalog *chain.Catalog
	// Conflicts describes each code to which a fork has given another meaning than the base.
	Conflicts []string
	// ContestedSettings names the settings that differ between two branches, either of which may have changed them.
	ContestedSettings []string
	// IsCentralMissing means that no holder had the central sections of some merged head.
	IsCentralMissing bool
	// PlacementSource is the result's Header.PlacementSource, which the caller sets.
	PlacementSource Hash

	// branches ascend by their last change of the shared sections. None contains another.
	branches []*Snapshot
	// union has all their headers, and so can have several heads.
	union *Snapshot
	// closureSource is the branch whose regions the merged closure rules refer to.
	closureSource *Snapshot
	// readmitted is the result's Header.ReadmittedStores.
	readmitted []chain.StoreCode
}

// MergeSnapshots joins others with base, and merges those that have forked from it. Every code of base keeps its
// meaning, as does every other code that base has not allocated. Revocations are the union, each store has its last
// entry, each setting is from the branch that changed it, and no branch's aggregators or moves are undone.
func MergeSnapshots(base *Snapshot, others ...*Snapshot) (*Merge, error) {
	branches, err := joinBranches(append([]*Snapshot{base}, others...))
	if err != nil {
		return nil, err
	}
	base = branches[0]
	baseCatalog, err := base.BuildCatalog()
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(branches, func(a, b *Snapshot) int {
		return compareHeaders(a.history.findLastChange(getSharedHash), b.history.findLastChange(getSharedHash))
	})
	m := &Merge{branches: branches, union: buildUnion(branches)}
	m.mergeSettings()
	m.Catalog = m.union.BuildSections()
	catalog := m.Catalog
	catalog.Regions = baseCatalog.Regions
	catalog.Departments, catalog.Products = baseCatalog.Departments, baseCatalog.Products
	catalog.AnalystTokens, catalog.StoreGroups = baseCatalog.AnalystTokens, baseCatalog.StoreGroups
	catalog.UserSections = baseCatalog.UserSections
	for index, token := range catalog.AnalystTokens { // A fork can have revoked one, and reused its name.
		catalog.AnalystTokens[index].Revoked = token.Revoked || slices.Contains(catalog.RevokedTokenDigests, token.Digest)
	}
	for _, branch := range branches {
		m.mergeSections(branch.BuildSections())
		m.IsCentralMissing = m.IsCentralMissing || !branch.HasCentral()
	}
	m.mergeAggregators(base)
	m.mergePlacement(base)
	catalog.ClosureRules = slices.Clone(catalog.ClosureRules)
	for index, rule := range catalog.ClosureRules {
		catalog.ClosureRules[index].Regions = m.translateRegions(m.closureSource, rule.Regions...)
	}
	if err := m.mergeStores(base, baseCatalog.Stores); err != nil {
		return nil, err
	}
	m.mergeCentral(base)
	m.mergeRetirements()
	return m, nil
}

// Recover signs the merged catalog as the first header of a new generation, whose parents are all the merged heads.
func (m *Merge) Recover(key crypto.Signer) (*Snapshot, error) {
	var generation uint64
	for _, branch := range m.branches {
		generation = max(generation, branch.Head().Generation+1)
	}
	template := Header{Generation: generation, ReadmittedStores: m.readmitted, PlacementSource: m.PlacementSource}
	return signChild(m.union, m.Catalog, template, key)
}

// joinBranches returns one snapshot for each head that no other contains, with the objects of its ancestors. The first
// descends from snapshots[0].
func joinBranches(snapshots []*Snapshot) (branches []*Snapshot, err error) {
	for _, branch := range snapshots {
		// The first pass finds a last head, and the second adds the objects of each of its ancestors.
		for _, other := range slices.Concat(snapshots, snapshots) {
			if joined, err := Join(branch, other); err == nil {
				branch = joined
			} else if !errors.Is(err, ErrFork) {
				return nil, err
			}
		}
		if !slices.ContainsFunc(branches, func(other *Snapshot) bool { return other.Contains(branch.HeadHash()) }) {
			branches = append(branches, branch)
		}
	}
	return branches, nil
}

func getSharedHash(header *Header) Hash { return header.Shared }

// findLastChange returns the last header in which the hash that getHash selects is not that of a parent.
func (h *history) findLastChange(getHash func(*Header) Hash) *decodedHeader {
	return h.headers[h.findLastIndex(func(header *decodedHeader) bool {
		return !slices.ContainsFunc(header.Parents, func(parent Hash) bool {
			return getHash(&h.byHash[parent].Header) == getHash(&header.Header)
		})
	})]
}

// buildUnion returns a snapshot with the shared sections of the last of branches, and the headers and objects of all.
func buildUnion(branches []*Snapshot) *Snapshot {
	last := branches[len(branches)-1]
	shared := sharedSections{Catalog: last.shared.value.Catalog, TimeZoneHashes: map[string]Hash{}}
	var headers []*decodedHeader
	var zoneHashes []Hash
	for _, branch := range branches {
		sections := &branch.shared.value
		headers, zoneHashes = append(headers, branch.history.headers...), append(zoneHashes, sections.FormerTimeZoneHashes...)
		for _, name := range slices.Sorted(maps.Keys(sections.TimeZoneHashes)) {
			shared.TimeZoneHashes[name] = sections.TimeZoneHashes[name]
			zoneHashes = append(zoneHashes, sections.TimeZoneHashes[name])
		}
	}
	shared.FormerTimeZoneHashes = listAdditions(slices.Collect(maps.Values(shared.TimeZoneHashes)), zoneHashes)
	union := &Snapshot{history: newHistory(headers), shared: newObject(shared), placement: last.placement}
	for _, branch := range branches {
		union.addObjects(branch)
	}
	return union
}

// mergeSections adds the codes and credentials of one branch, and the limits under which it has stored cells.
func (m *Merge) mergeSections(other *chain.Catalog) {
	catalog := m.Catalog
	if catalog.CheckProductsKept(other) == nil {
		catalog.Departments, catalog.Products = other.Departments, other.Products
	} else if err := other.CheckProductsKept(catalog); err != nil {
		m.Conflicts = append(m.Conflicts, fmt.Sprintf("revision %d has other category codes: %v", other.Revision, err))
	}
	for _, region := range other.Regions {
		if index := findRegion(catalog, region.ID); index >= 0 {
			catalog.Regions[index] = region
		} else {
			catalog.Regions = append(catalog.Regions, region)
		}
	}
	for _, token := range other.AnalystTokens {
		hasDigest := func(listed chain.AnalystToken) bool { return listed.Digest == token.Digest }
		if !slices.ContainsFunc(catalog.AnalystTokens, hasDigest) {
			token.Revoked = token.Revoked || slices.Contains(catalog.RevokedTokenDigests, token.Digest) ||
				catalog.FindToken(token.Name) != nil
			catalog.AnalystTokens = append(catalog.AnalystTokens, token)
		}
	}
	catalog.SharedTokenRevoked = catalog.SharedTokenRevoked || other.SharedTokenRevoked
	catalog.Certificates = append(catalog.Certificates, listAdditions(catalog.Certificates, other.Certificates)...)
	catalog.RevokedUsers = append(catalog.RevokedUsers, listAdditions(catalog.RevokedUsers, other.RevokedUsers)...)
	catalog.MinEpoch = max(catalog.MinEpoch, other.MinEpoch)
	catalog.MergeLimits(other)
}

func findRegion(catalog *chain.Catalog, id string) int {
	return slices.IndexFunc(catalog.Regions, func(region chain.Named) bool { return region.ID == id })
}

// translateRegions returns the merged catalog's indexes of regions of source. No stored cell has a region's index.
func (m *Merge) translateRegions(source *Snapshot, regions ...int) (translated []int) {
	for _, region := range regions {
		translated = append(translated, findRegion(m.Catalog, source.shared.value.Regions[region].ID))
	}
	return translated
}

// translateStore returns the store with code as source has it, with the merged catalog's regions and placement.
func (m *Merge) translateStore(source *Snapshot, code chain.StoreCode) (chain.Store, error) {
	store, err := source.buildStore(code)
	if entry := source.getEntry(code); entry != nil {
		source = m.branches[slices.IndexFunc(m.branches, func(branch *Snapshot) bool {
			return branch.history.rankEntry(entry) >= 0
		})]
		store.Region, store.FormerRegions = m.translateRegions(source, store.Region)[0], slices.Clone(store.FormerRegions)
		for index, former := range store.FormerRegions {
			store.FormerRegions[index].Region = m.translateRegions(source, former.Region)[0]
		}
	}
	for placement := &m.Catalog.Placement; len(placement.Shards) <= int(store.Shard); placement.Number++ {
		placement.Shards = append(placement.Shards, chain.Shard{Replicas: placement.Shards[0].GetFinalReplicas()})
	}
	return store, err
}

func (m *Merge) mergeStores(base *Snapshot, baseStores []chain.Store) error {
	storeCount, codesByID := 0, map[string]chain.StoreCode{}
	for _, branch := range m.branches {
		storeCount = max(storeCount, branch.Head().StoreCount)
	}
	for code := range chain.StoreCode(storeCount) {
		store, err := m.translateStore(m.union, code)
		if err != nil {
			return err
		}
		isContested := slices.ContainsFunc(m.branches, func(fork *Snapshot) bool {
			return isAllocatedTwice(base, fork, code)
		})
		if int(code) < len(baseStores) && (isContested || !isSameStore(&baseStores[code], &store)) {
			store = baseStores[code]
			store.IsMissing = store.HasPlaceholderID() // Otherwise the fork's entry could take the code later.
		} else if _, isListed := codesByID[store.ID]; isListed {
			m.Conflicts = append(m.Conflicts,
				fmt.Sprintf("store %q has the codes %d and %d", store.ID, codesByID[store.ID], code))
			store.ID, store.IsMissing, store.Removed, store.HasHistory = chain.FormatPlaceholderID(code), false, true, false
		}
		codesByID[store.ID], m.Catalog.Stores = code, append(m.Catalog.Stores, store)
	}
	// A fork's store whose code names another store now gets a new code, so that answers expect it.
	for _, branch := range m.branches {
		for code := range chain.StoreCode(branch.Head().StoreCount) {
			if branch == base || branch.getEntry(code) == nil && !isAllocatedTwice(base, branch, code) {
				continue
			}
			store, err := m.translateStore(branch, code)
			if err != nil {
				return err
			}
			if _, isListed := codesByID[store.ID]; isListed {
				continue
			}
			m.Conflicts = append(m.Conflicts, fmt.Sprintf("store %q has lost its code %d to another store", store.ID, code))
			store.Code = chain.StoreCode(len(m.Catalog.Stores))
			if branch.getEntry(code) == nil {
				store.ID = chain.FormatPlaceholderID(store.Code)
			}
			codesByID[store.ID], m.Catalog.Stores = store.Code, append(m.Catalog.Stores, store)
		}
	}
	return nil
}

// isSameStore reports whether candidate can be an entry of held.
func isSameStore(held, candidate *chain.Store) bool {
	return held.Shard == candidate.Shard && (held.ID == candidate.ID || held.HasPlaceholderID())
}

// isAllocatedTwice reports whether base has code, and fork has added it in an edit that base lacks.
func isAllocatedTwice(base, fork *Snapshot, code chain.StoreCode) bool {
	index := slices.IndexFunc(fork.history.headers, func(header *decodedHeader) bool {
		return int(code) < header.StoreCount
	})
	return int(code) < base.Head().StoreCount && index > 0 && !base.Contains(fork.history.headers[index].hash)
}
