package storelist

import (
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/access"
	"github.com/storesum/storesum/internal/refusal"
)

// The memory of a Resolver for each distinct store, for each store of a list or group, and for each one of a filter.
const indexedStoreBytes, memberBytes, filteredStoreBytes = 128, 4, 16

// Resolver replaces store lists in the filters of one request. It reads each list once, however many filters name it.
type Resolver struct {
	service      *Service
	scope        *access.Scope
	reserveBytes func(int) error
	groupIndexes map[string]int
	// A list can have ids that the catalog lacks, as after a restore, so the resolver numbers the stores itself.
	storeIDs     []string
	storeIndexes map[string]uint32
	members      map[string][]uint32
}

// NewResolver returns nil if no query names a list. It may ask the peers for a list that has just been saved, so the
// caller must hold no permit. The resolver calls reserveBytes before it allocates.
func (s *Service) NewResolver(
	scope *access.Scope, queries []model.Query, reserveBytes func(int) error,
) (*Resolver, error) {
	mayNameList := func(query model.Query) bool { return slices.ContainsFunc(query.Filter.StoreGroup, hasListPrefix) }
	if !slices.ContainsFunc(queries, mayNameList) {
		return nil, nil //nolint:nilnil // Most requests name no list.
	}
	r := &Resolver{
		service: s, scope: scope, reserveBytes: reserveBytes,
		groupIndexes: map[string]int{}, storeIndexes: map[string]uint32{}, members: map[string][]uint32{},
	}
	for index, group := range scope.Catalog.StoreGroups {
		r.groupIndexes[group.ID] = index
	}
	if err := reserveBytes(indexedStoreBytes * len(scope.Catalog.Stores)); err != nil {
		return nil, err
	}
	isAbsent := func(id string) bool { return r.isList(id) && s.findList(id) == nil }
	for _, query := range queries {
		if slices.ContainsFunc(query.Filter.StoreGroup, isAbsent) {
			return r, s.Table.ConfirmCurrent()
		}
	}
	return r, nil
}

func hasListPrefix(id string) bool { return strings.HasPrefix(id, idPrefix) }

func (r *Resolver) isList(id string) bool {
	_, isGroup := r.groupIndexes[id]
	return hasListPrefix(id) && !isGroup
}

// ResolveFilter replaces a filter.store_group that names a list with the equivalent filter.store.
func (r *Resolver) ResolveFilter(filter *model.Filter) error {
	if !slices.ContainsFunc(filter.StoreGroup, r.isList) {
		return nil
	}
	var union model.StoreSet
	for _, id := range slices.Compact(slices.Sorted(slices.Values(filter.StoreGroup))) {
		members, err := r.getMembers(id)
		if err != nil {
			return err
		}
		for _, index := range members {
			union.Add(index)
		}
	}
	if err := r.reserveBytes(filteredStoreBytes * max(union.Count(), len(filter.Store))); err != nil {
		return err
	}
	var storeIDs []string
	if filter.Store == nil {
		storeIDs = make([]string, 0, union.Count())
		for index := range union.IterateCodes() {
			storeIDs = append(storeIDs, r.storeIDs[index])
		}
		slices.Sort(storeIDs)
	} else {
		storeIDs = slices.DeleteFunc(slices.Clone(filter.Store), func(id string) bool {
			index, found := r.storeIndexes[id]
			return !found || !union.Contains(index)
		})
	}
	if len(storeIDs) == 0 {
		return refusal.New(refusal.Invalid, "no store of filter.store is in filter.store_group")
	}
	filter.Store, filter.StoreGroup = storeIDs, nil
	return nil
}

// getMembers returns the indexes of the visible stores of a list or a store group, and refuses one without any.
func (r *Resolver) getMembers(id string) ([]uint32, error) {
	if members, found := r.members[id]; found {
		return members, nil
	}
	var storeIDs []string
	if index, isGroup := r.groupIndexes[id]; isGroup {
		for _, code := range r.scope.Catalog.StoreGroups[index].Stores {
			if store := &r.scope.Catalog.Stores[code]; r.scope.HasStore(store) {
				storeIDs = append(storeIDs, store.ID)
			}
		}
	} else if list := r.service.findList(id); list.isVisible(r.scope) {
		storeIDs = list.Stores
	}
	if len(storeIDs) == 0 {
		return nil, refusal.New(refusal.Invalid, "store_group %.200q is unknown, deleted or outside the token's stores", id)
	}
	if err := r.reserveBytes(memberBytes * len(storeIDs)); err != nil {
		return nil, err
	}
	members := make([]uint32, len(storeIDs))
	for position, storeID := range storeIDs {
		index, found := r.storeIndexes[storeID]
		if !found {
			index, r.storeIDs = uint32(len(r.storeIDs)), append(r.storeIDs, storeID)
			r.storeIndexes[storeID] = index
		}
		members[position] = index
	}
	r.members[id] = members
	return members, nil
}
