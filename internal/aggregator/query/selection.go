package query

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// selection holds the stores inside a filter, and their groups. A store group is one combination of the grouped store
// dimensions. It is immutable.
type selection struct {
	storeSet model.StoreSet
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

// listSelectedStores returns the codes of the stores inside the filter of spec, ascending.
func (l *layout) listSelectedStores(spec *querypb.Spec) []chain.StoreCode {
	var grouped model.StoreSet
	for _, group := range spec.StoreGroups {
		for _, code := range l.catalog.StoreGroups[group].Stores {
			grouped.Add(code)
		}
	}
	codes := slices.Clone(spec.Stores)
	switch {
	case len(spec.StoreGroups) > 0 && len(codes) > 0:
		codes = slices.DeleteFunc(codes, func(code chain.StoreCode) bool { return !grouped.Contains(code) })
	case len(spec.StoreGroups) > 0:
		codes = slices.AppendSeq(make([]chain.StoreCode, 0, grouped.Count()), grouped.IterateCodes())
	case len(codes) == 0:
		codes = make([]chain.StoreCode, len(l.storeLayouts))
		for code := range codes {
			codes[code] = chain.StoreCode(code)
		}
	}
	for _, filter := range spec.AttributeFilters {
		ranks := l.attributes[filter.Name].ranks
		codes = slices.DeleteFunc(codes, func(code chain.StoreCode) bool { return !passesFilter(filter.Values, ranks[code]) })
	}
	return slices.DeleteFunc(codes, func(code chain.StoreCode) bool {
		return !passesFilter(spec.Regions, l.storeLayouts[code].region)
	})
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
	if len(coders) == 0 {
		return func(chain.StoreCode) uint32 { return 0 }
	}
	if groupCount := uint32(0); dimensionSet(spec.Dimensions).has(dimensionStore) {
		return func(chain.StoreCode) uint32 { groupCount++; return groupCount - 1 }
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
	memberCounts := make([]int, len(l.shards))
	for _, code := range slices.Backward(stores) {
		memberCounts[l.storeLayouts[code].shard]++
		result.storeSet.Add(code)
	}
	for _, code := range stores {
		entry := &l.storeLayouts[code]
		shard, member := entry.shard, storeMember{entry.indexInShard, storeClass{group: getGroup(code)}}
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
			shards[shard].members = make([]storeMember, 0, memberCounts[shard])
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

// getSingleStoreWords returns, for each bit, the longest sums.Bitmap that has only that bit of its last word.
var getSingleStoreWords = sync.OnceValue(func() *[64][chain.MaxStores/64 + 1]uint64 {
	words := new([64][chain.MaxStores/64 + 1]uint64)
	for bit := range words {
		words[bit][len(words[bit])-1] = 1 << bit
	}
	return words
})

// getSingleStore returns the set of one store index. The caller must not modify it.
func getSingleStore(index int32) sums.Bitmap {
	words := &getSingleStoreWords()[index%64]
	return words[len(words)-1-int(index/64):]
}

// addClasses divides the members by storeClass.
func (s *shardSelection) addClasses() {
	hasClassPerStore := true
	for position := 1; position < len(s.members) && hasClassPerStore; position++ {
		hasClassPerStore = s.members[position-1].group < s.members[position].group
	}
	if hasClassPerStore {
		s.classes = make([]classStores, len(s.members))
		for position, member := range s.members {
			s.classes[position] = classStores{member.storeClass, getSingleStore(member.index), 1}
		}
		return
	}
	classIndexes, index := map[storeClass]int{}, 0
	for _, member := range s.members {
		if len(s.classes) == 0 || s.classes[index].storeClass != member.storeClass {
			var found bool
			index, found = classIndexes[member.storeClass]
			if !found {
				index, classIndexes[member.storeClass] = len(s.classes), len(s.classes)
				s.classes = append(s.classes, classStores{storeClass: member.storeClass})
			}
		}
		s.classes[index].stores.Add(int(member.index))
	}
	for index := range s.classes {
		class := &s.classes[index]
		class.singleCount = class.stores.Count()
		if class.singleCount > 1 {
			class.singleCount = s.schema.CountSingleStores(class.stores)
		}
	}
}

// indexMembers derives the other fields from members.
func (s *shardSelection) indexMembers() {
	s.addClasses()
	for _, member := range slices.Backward(s.members) {
		s.all.Add(int(member.index))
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

// removeStores returns stores without those in removed.
func (l *layout) removeStores(stores *shardSelection, removed model.StoreSet) *shardSelection {
	if len(removed.Intersect(l.shards[stores.code].storeSet)) == 0 {
		return stores
	}
	codes := l.shards[stores.code].stores
	return stores.filterMembers(func(member storeMember) bool { return !removed.Contains(codes[member.index]) })
}

// passesFilter reports whether an ascending filter list is empty or has code.
func passesFilter(filter []uint32, code uint32) bool {
	if len(filter) == 0 {
		return true
	}
	_, found := slices.BinarySearch(filter, code)
	return found
}
