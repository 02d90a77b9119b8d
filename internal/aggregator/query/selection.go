package query

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// maxCachedSelections bounds layout.selections.
const maxCachedSelections = 1024

// selection holds the stores inside a filter, and their groups. A store group is one combination of the grouped store
// dimensions. It is immutable.
type selection struct {
	// storeSet caches the result of layout.getStoreSet.
	storeSet atomic.Pointer[model.StoreSet]
	shards   []*shardSelection // Ascending by code.
	// groupStores holds one store of each group.
	groupStores []chain.StoreCode
	// calendars lists the distinct calendars of the stores.
	calendars []*calendar
}

type shardSelection struct {
	code       chain.ShardCode
	storeCount int           // Of the whole shard.
	members    []storeMember // Ascending by index.
	// classes divides the members by storeClass, and all holds them together.
	classes []classStores
	all     sums.Bitmap
	schema  *sums.Schema
	// positions holds, by store index, 1 + the position in members, or 0. It is nil if every store is selected.
	positions []uint16
}

type storeMember struct {
	index int32
	storeClass
}

// storeClass is equal for stores whose cells go to the same accumulators.
type storeClass struct {
	group uint32
	// calendar labels the hours. It is nil if no label depends on the calendar.
	calendar *calendar
}

type classStores struct {
	storeClass
	stores sums.Bitmap
	// singleCount is the number of stores that a read adds or subtracts one by one.
	singleCount int
}

// getSelection returns the selection of spec. Those without a store filter are few and large, so they are cached.
func (l *layout) getSelection(spec *querypb.Spec) *selection {
	if len(spec.Stores) > 0 {
		return l.buildSelection(spec.Stores, spec)
	}
	key, _ := proto.Marshal(&querypb.Spec{ // The strings are names from the catalog, which always encode.
		Dimensions: spec.Dimensions & uint32(storeDimensions|calendarDimensions), Regions: spec.Regions,
		StoreGroups: spec.StoreGroups, AttributeFilters: spec.AttributeFilters, GroupedAttributes: spec.GroupedAttributes,
	})
	l.selectionMutex.Lock()
	defer l.selectionMutex.Unlock()
	if cached := l.selections[string(key)]; cached != nil {
		return cached
	}
	stores := make([]chain.StoreCode, len(l.catalog.Stores))
	for code := range stores {
		stores[code] = chain.StoreCode(code)
	}
	if len(l.selections) == maxCachedSelections {
		clear(l.selections)
	}
	result := l.buildSelection(stores, spec)
	l.selections[string(key)] = result
	return result
}

// passesStoreFilters reports whether a store is inside the filter of spec, apart from its list of stores.
func (l *layout) passesStoreFilters(code chain.StoreCode, spec *querypb.Spec) bool {
	for _, filter := range spec.AttributeFilters {
		if !passesFilter(filter.Values, l.attributes[filter.Name].ranks[code]) {
			return false
		}
	}
	return passesFilter(spec.Regions, uint32(l.catalog.Stores[code].Region)) &&
		(len(spec.StoreGroups) == 0 || l.findStoreGroup(spec.StoreGroups, code) != model.NullCode)
}

// newStoreGrouper returns a function that numbers the store groups of spec in the order of its calls.
func (l *layout) newStoreGrouper(spec *querypb.Spec) func(chain.StoreCode) uint32 {
	var coders []func(chain.StoreCode) uint32
	addCoder := func(name string) {
		_, getCode := l.getStoreDimension(name, spec)
		coders = append(coders, getCode)
	}
	for d, name := range dimensionNames {
		if (dimensionSet(spec.Dimensions) & storeDimensions).has(dimension(d)) {
			addCoder(name)
		}
	}
	for _, name := range spec.GroupedAttributes {
		addCoder(model.DimensionAttributePrefix + name)
	}
	groups, key := map[string]uint32{}, []byte{}
	return func(code chain.StoreCode) uint32 {
		key = key[:0]
		for _, getCode := range coders {
			key = binary.LittleEndian.AppendUint32(key, getCode(code))
		}
		group, found := groups[string(key)]
		if !found {
			group = uint32(len(groups))
			groups[string(key)] = group
		}
		return group
	}
}

func (l *layout) buildSelection(stores []chain.StoreCode, spec *querypb.Spec) *selection {
	result, dimensions, getGroup := &selection{}, dimensionSet(spec.Dimensions), l.newStoreGrouper(spec)
	shards := make([]*shardSelection, len(l.shards))
	for _, code := range stores {
		if !l.passesStoreFilters(code, spec) {
			continue
		}
		shard, entry := l.catalog.Stores[code].Shard, &l.storeLayouts[code]
		member := storeMember{entry.indexInShard, storeClass{group: getGroup(code)}}
		if int(member.group) == len(result.groupStores) {
			result.groupStores = append(result.groupStores, code)
		}
		if dimensions.has(dimensionUTCHour) {
			member.calendar = entry.calendar
		} else if dimensions.has(dimensionHour) {
			member.calendar = entry.localCalendar
		}
		if shards[shard] == nil {
			schema := l.shards[shard].schema
			shards[shard] = &shardSelection{code: shard, storeCount: len(schema.Stores), schema: schema}
		}
		shards[shard].members = append(shards[shard].members, member)
		if !slices.Contains(result.calendars, entry.calendar) {
			result.calendars = append(result.calendars, entry.calendar)
		}
	}
	result.shards = slices.DeleteFunc(shards, func(shard *shardSelection) bool { return shard == nil })
	for _, shard := range result.shards {
		shard.indexMembers()
	}
	return result
}

// findShard returns the selected stores of a shard, or nil if there are none.
func (s *selection) findShard(code chain.ShardCode) *shardSelection {
	index, found := slices.BinarySearchFunc(s.shards, code, func(shard *shardSelection, code chain.ShardCode) int {
		return cmp.Compare(shard.code, code)
	})
	if !found {
		return nil
	}
	return s.shards[index]
}

func (s *shardSelection) isWhole() bool { return len(s.members) == s.storeCount }

// findMember returns the selected store with a store index, or nil.
func (s *shardSelection) findMember(index int32) *storeMember {
	if s.isWhole() {
		return &s.members[index]
	}
	if position := s.positions[index]; position > 0 {
		return &s.members[position-1]
	}
	return nil
}

// indexMembers derives the other fields from members.
func (s *shardSelection) indexMembers() {
	classIndexes := map[storeClass]int{}
	for _, member := range s.members {
		index, found := classIndexes[member.storeClass]
		if !found {
			index, classIndexes[member.storeClass] = len(s.classes), len(s.classes)
			s.classes = append(s.classes, classStores{storeClass: member.storeClass})
		}
		s.classes[index].stores.Add(int(member.index))
		s.all.Add(int(member.index))
	}
	for index := range s.classes {
		class := &s.classes[index]
		class.singleCount = class.stores.Count()
		if class.singleCount > 1 {
			class.singleCount = s.schema.CountSingleStores(class.stores)
		}
	}
	if !s.isWhole() {
		s.positions = make([]uint16, s.storeCount)
		for position, member := range s.members {
			s.positions[member.index] = uint16(position + 1)
		}
	}
}

// filterMembers returns the selection of the members that keep accepts.
func (s *shardSelection) filterMembers(keep func(storeMember) bool) *shardSelection {
	result := &shardSelection{code: s.code, storeCount: s.storeCount, schema: s.schema}
	for _, member := range s.members {
		if keep(member) {
			result.members = append(result.members, member)
		}
	}
	if len(result.members) == len(s.members) {
		return s
	}
	result.indexMembers()
	return result
}
