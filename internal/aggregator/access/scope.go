package access

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

// Scope is the part of one chain revision that a token may see. A limited token sees a chain of only its
// stores, numbered from 0 in the catalog's order, so that no client needs to know about scopes. It is immutable.
type Scope struct {
	Catalog *chain.Catalog
	// TagMask is XORed into a batch's tag, because equal queries have other store codes in another scope. Scopes with
	// equal masks add the same filter to a query.
	TagMask uint64

	// The fields below are zero for the whole chain.
	grant     chain.Grant
	directory *model.Directory
	// labels holds the values that the visible stores have, by dimension of stores.
	labels map[string]map[string]bool
	// hasUnknownStores means that a store outside the scope has lost its current entry, by which it may be inside.
	hasUnknownStores bool
}

func newScope(catalog *chain.Catalog, grant chain.Grant) *Scope {
	s := &Scope{Catalog: catalog, grant: grant}
	if s.IsWholeChain() {
		return s
	}
	s.labels = map[string]map[string]bool{}
	for _, id := range grant.Regions {
		s.addLabel(model.DimensionRegion, id)
	}
	for _, id := range grant.Stores {
		s.addLabel(model.DimensionStore, id)
	}
	storeIDs := []string{} // As a filter, nil would select every store.
	for code := range catalog.Stores {
		store := &catalog.Stores[code]
		if !s.isInGrantedRegion(store) && !s.HasStoreID(store.ID) {
			s.hasUnknownStores = s.hasUnknownStores || store.HasPlaceholderID() || store.IsMissing && len(grant.Regions) > 0
			continue
		}
		storeIDs = append(storeIDs, store.ID)
		s.addLabel(model.DimensionStore, store.ID)
		if !store.HasPlaceholderID() {
			s.addLabel(model.DimensionRegion, catalog.Regions[store.Region].ID)
		}
		for name, value := range store.Attributes {
			s.addLabel(model.DimensionAttributePrefix+name, value)
		}
	}
	for _, group := range catalog.StoreGroups {
		if slices.ContainsFunc(group.Stores, func(code chain.StoreCode) bool { return s.HasStore(&catalog.Stores[code]) }) {
			s.addLabel(model.DimensionStoreGroup, group.ID)
		}
	}
	s.directory = model.NewDirectory(slices.Clip(storeIDs), make([]uint32, len(storeIDs)))
	if len(grant.Stores) > 0 {
		s.TagMask = xxh3.HashString("stores\n" + strings.Join(storeIDs, "\n"))
	} else {
		s.TagMask = xxh3.HashString(strings.Join(grant.Regions, "\n"))
	}
	return s
}

// isInGrantedRegion counts a placeholder if the grant has only regions: it may be in any, and reveals nothing.
func (s *Scope) isInGrantedRegion(store *chain.Store) bool {
	if store.HasPlaceholderID() {
		return len(s.grant.Stores) == 0
	}
	return slices.Contains(s.grant.Regions, s.Catalog.Regions[store.Region].ID)
}

func (s *Scope) addLabel(dimension, label string) {
	if s.labels[dimension] == nil {
		s.labels[dimension] = map[string]bool{}
	}
	s.labels[dimension][label] = true
}

// IsWholeChain reports whether every store is visible.
func (s *Scope) IsWholeChain() bool { return s.grant.IsWholeChain() }

// HasRegion reports whether the name of the region with id is visible. Some of its stores may not be.
func (s *Scope) HasRegion(id string) bool {
	return s.IsWholeChain() || s.labels[model.DimensionRegion][id]
}

// HasStoreID reports whether the store with id is visible. It is the only test of that.
func (s *Scope) HasStoreID(id string) bool {
	return s.IsWholeChain() || s.labels[model.DimensionStore][id]
}

// HasStore is HasStoreID for a store of any revision.
func (s *Scope) HasStore(store *chain.Store) bool { return s.HasStoreID(store.ID) }

// ListStoreIDs returns the ids of the visible stores, or nil for the whole chain. The caller must not modify them.
func (s *Scope) ListStoreIDs() []string {
	if s.IsWholeChain() {
		return nil
	}
	return s.directory.GetStoreIDs()
}

// RestrictContext returns the context for the scope's queries, whose answers then depend on no other store.
func (s *Scope) RestrictContext(ctx context.Context) context.Context {
	if s.IsWholeChain() {
		return ctx
	}
	return query.WithVisibleStores(ctx, query.VisibleStores{Key: s.TagMask, HasStore: s.HasStore})
}

// RestrictQuery makes request select only visible stores. It refuses one that names a region, store, group, attribute
// or attribute value that no visible store has. The refusal does not tell whether that exists.
func (s *Scope) RestrictQuery(request *model.Query) error {
	if s.IsWholeChain() {
		return nil
	}
	filter := &request.Filter
	err := cmp.Or(
		s.checkLabels(model.DimensionRegion, filter.Region),
		s.checkLabels(model.DimensionStore, filter.Store),
		s.checkLabels(model.DimensionStore, slices.Collect(maps.Keys(request.MinVersions))),
		s.checkLabels(model.DimensionStoreGroup, filter.StoreGroup),
	)
	for name, values := range filter.Attribute {
		err = cmp.Or(err, s.checkAttribute(name), s.checkLabels(model.DimensionAttributePrefix+name, values))
	}
	for _, dimension := range request.GroupBy {
		if name, isAttribute := strings.CutPrefix(dimension, model.DimensionAttributePrefix); isAttribute && err == nil {
			err = s.checkAttribute(name)
		}
	}
	switch hasStores := len(s.grant.Stores) > 0; {
	case err != nil:
	case hasStores && filter.Store == nil:
		filter.Store = s.directory.GetStoreIDs()
	case !hasStores && filter.Region == nil:
		filter.Region = s.grant.Regions
	}
	return err
}

func (s *Scope) checkLabels(dimension string, labels []string) error {
	for _, label := range labels {
		if !s.labels[dimension][label] {
			return s.newForbiddenError(dimension, label)
		}
	}
	return nil
}

func (s *Scope) checkAttribute(name string) error {
	if s.labels[model.DimensionAttributePrefix+name] == nil {
		return s.newForbiddenError("attribute", name)
	}
	return nil
}

func (s *Scope) newForbiddenError(dimension, id string) error {
	if len(s.grant.Stores) > 0 {
		return refusal.New(refusal.Forbidden, "%.200s %.200q is outside the token's stores", dimension, id)
	}
	return refusal.New(refusal.Forbidden,
		"%.200s %.200q is outside the token's regions %q", dimension, id, s.grant.Regions)
}

// removeUnusedLabels drops the dictionary entries that no row uses. They are the whole chain's, and an encoding may
// send a dictionary as it is.
func removeUnusedLabels(result *model.Result) {
	for index := range result.Dimensions {
		result.Dimensions[index] = result.Dimensions[index].Compact()
	}
}

// RestrictResult removes from the result of a restricted query what describes other stores, and converts its store
// codes to those of the scope.
func (s *Scope) RestrictResult(result *model.Result) error {
	if s.IsWholeChain() {
		return nil
	}
	removeUnusedLabels(result)
	coverage := &result.Coverage
	err := s.renumberCoverage(result.ChainRevision, &coverage.Caveats,
		&coverage.Behind, &coverage.Withholding, &coverage.PostedLate, &coverage.Unavailable)
	if err != nil {
		return err
	}
	var stores model.StoreSet
	versions := make([]uint64, len(s.directory.GetStoreIDs()))
	for code, version := range result.IterateVersions() {
		visibleCode := s.convertCode(code)
		stores.Add(visibleCode)
		versions[visibleCode] = version
	}
	var segment model.VersionSegment
	for code := range stores.IterateCodes() {
		segment.Stores = append(segment.Stores, code)
		segment.Packed = binary.AppendUvarint(segment.Packed, versions[code])
	}
	result.Directory, result.Versions = s.directory, nil
	if len(segment.Stores) > 0 { // A segment without Stores stands for all.
		result.Versions = []model.VersionSegment{segment}
	}
	return nil
}

// RestrictBatch is RestrictResult for a batch.
func (s *Scope) RestrictBatch(batch *query.Batch) error {
	if s.IsWholeChain() {
		return nil
	}
	batch.Directory = s.directory
	for index, result := range batch.Results {
		if batch.Errors[index] == nil {
			removeUnusedLabels(result)
		}
	}
	for index := range batch.Gaps {
		var stores model.StoreSet
		for _, code := range batch.Gaps[index].Stores {
			stores.Add(code)
		}
		if err := s.renumberStores(batch.ChainRevision, &stores); err != nil {
			return err
		}
		batch.Gaps[index].SetStores(slices.Collect(stores.IterateCodes()))
	}
	return s.renumberCoverage(batch.ChainRevision, &batch.Caveats,
		&batch.Stores, &batch.Behind, &batch.Withholding, &batch.PostedLate, &batch.Unavailable)
}

// renumberCoverage is renumberStores for sets and those of caveats.
func (s *Scope) renumberCoverage(revision uint64, caveats *model.Caveats, sets ...*model.StoreSet) error {
	for _, set := range caveats.IterateCaveatSets() {
		sets = append(sets, set)
	}
	return s.renumberStores(revision, sets...)
}

// renumberStores refuses sets from another revision than the scope's, in which a store may have had another region.
func (s *Scope) renumberStores(revision uint64, sets ...*model.StoreSet) error {
	if revision != s.Catalog.Revision {
		return refusal.New(refusal.Unavailable, "chain revision %d was replaced during the query; retry", revision)
	}
	for _, set := range sets {
		var converted model.StoreSet
		for code := range set.IterateCodes() {
			converted.Add(s.convertCode(code))
		}
		*set = converted
	}
	return nil
}

func (s *Scope) convertCode(code chain.StoreCode) uint32 {
	id := s.Catalog.Stores[code].ID
	visibleCode, isVisible := s.directory.GetStoreCode(id)
	if !isVisible {
		panic("the result of a restricted query has a store outside the scope")
	}
	return visibleCode
}
