package layout

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"unique"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// Selection holds the stores inside a filter, and their groups. A store group is one combination of the grouped store
// dimensions. It is immutable.
type Selection struct {
	StoreSet model.StoreSet
	// Mask has the same stores, and StoreCount is their number.
	Mask       storeset.Mask
	StoreCount int
	Shards     []*ShardSelection // Ascending by code.
	// DividesShards is set if a shard has stores of several classes.
	DividesShards bool
	// GroupStores holds one store of each group.
	GroupStores []chain.StoreCode
	// GroupRanks holds the rank of each of them in Layout.Stores.
	GroupRanks []uint32
	// Calendars lists the distinct calendars of the stores, and TradingDays bounds the dates of each one's stores.
	Calendars   []*Calendar
	TradingDays []cell.DayRange
	// Cohorts caches how package cohort divides the stores.
	Cohorts atomic.Value

	shardsByCode []*ShardSelection
	// groupSets holds the stores of each group. It is nil if there is one group, or one for each store.
	groupSets []storeset.Sparse
	// storesKey is equal for selections with the same stores.
	storesKey unique.Handle[string]
}

// ShardSelection is the part of a Selection in one shard.
type ShardSelection struct {
	Code       chain.ShardCode
	StoreCount int           // Of the whole shard.
	Members    []StoreMember // Ascending by index.
	// Classes divides the members by StoreClass, and All holds them together.
	Classes []ClassStores
	All     sums.Bitmap
	schema  *sums.Schema
	// positions holds, by store index, 1 + the position in Members, or 0. It is nil if every store is selected.
	positions []uint16
}

// StoreMember is one selected store, by its store index.
type StoreMember struct {
	Index int32
	StoreClass
}

// StoreClass is equal for stores whose cells go to the same accumulators.
type StoreClass struct {
	Group uint32
	// Calendar labels the hours. It is nil if no label depends on the calendar.
	Calendar *Calendar
}

// ClassStores holds the selected stores of one shard that have one StoreClass.
type ClassStores struct {
	StoreClass
	Stores sums.Bitmap
	// SingleCount is the number of stores that a read adds or subtracts one by one.
	SingleCount int
}

// listSelectedStores returns the codes of the stores inside the filter of spec, ascending. A store that has
// lost its entry may have any region and attributes.
func (l *Layout) listSelectedStores(spec *querypb.Spec) []chain.StoreCode {
	var grouped model.StoreSet
	for _, group := range spec.StoreGroups {
		for _, code := range l.Catalog.StoreGroups[group].Stores {
			grouped.Add(code)
		}
	}
	codes := slices.Clone(spec.Stores)
	singleValueIndex := slices.IndexFunc(spec.AttributeFilters, func(filter *querypb.AttributeFilter) bool {
		return len(filter.Values) == 1 && filter.Values[0] < uint32(len(l.storesByValue[filter.Name]))
	})
	switch {
	case len(spec.StoreGroups) > 0 && len(codes) > 0:
		codes = slices.DeleteFunc(codes, func(code chain.StoreCode) bool { return !grouped.Contains(code) })
	case len(spec.StoreGroups) > 0:
		codes = slices.AppendSeq(make([]chain.StoreCode, 0, grouped.Count()), grouped.IterateCodes())
	case len(codes) == 0 && singleValueIndex >= 0:
		filter := spec.AttributeFilters[singleValueIndex]
		codes = slices.Clone(l.storesByValue[filter.Name][filter.Values[0]])
	case len(codes) == 0:
		codes = make([]chain.StoreCode, len(l.StoreLayouts))
		for code := range codes {
			codes[code] = chain.StoreCode(code)
		}
	}
	for _, filter := range spec.AttributeFilters {
		ranks := l.Attributes[filter.Name].Ranks
		codes = slices.DeleteFunc(codes, func(code chain.StoreCode) bool {
			return !PassesFilter(filter.Values, ranks[code]) && !l.Catalog.Stores[code].IsMissing
		})
	}
	return slices.DeleteFunc(codes, func(code chain.StoreCode) bool {
		return !PassesFilter(spec.Regions, l.StoreLayouts[code].region) && !l.Catalog.Stores[code].IsMissing
	})
}

// newStoreGrouper returns a function that numbers the store groups of spec in the order of its calls.
func (l *Layout) newStoreGrouper(spec *querypb.Spec) func(chain.StoreCode) uint32 {
	var coders []func(chain.StoreCode) uint32
	addCoder := func(name string) {
		_, getCode := l.GetStoreDimension(name, spec)
		coders = append(coders, getCode)
	}
	for d, name := range DimensionNames {
		if (DimensionSet(spec.Dimensions) & StoreDimensions).Has(Dimension(d)) {
			addCoder(name)
		}
	}
	for _, name := range spec.GroupedAttributes {
		addCoder(model.DimensionAttributePrefix + name)
	}
	if len(coders) == 0 {
		return func(chain.StoreCode) uint32 { return 0 }
	}
	if groupCount := uint32(0); DimensionSet(spec.Dimensions).Has(DimensionStore) {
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

func (l *Layout) buildSelection(stores []chain.StoreCode, spec *querypb.Spec) *Selection {
	result, dimensions, getGroup := &Selection{}, DimensionSet(spec.Dimensions), l.newStoreGrouper(spec)
	shards := make([]*ShardSelection, len(l.Shards))
	memberCounts := make([]int, len(l.Shards))
	for _, code := range slices.Backward(stores) {
		memberCounts[l.StoreLayouts[code].Shard]++
		result.StoreSet.Add(code)
	}
	for _, code := range stores {
		entry := &l.StoreLayouts[code]
		shard, member := entry.Shard, StoreMember{entry.IndexInShard, StoreClass{Group: getGroup(code)}}
		if int(member.Group) == len(result.GroupStores) {
			result.GroupStores = append(result.GroupStores, code)
			result.GroupRanks = append(result.GroupRanks, l.Stores.Ranks[code])
		}
		if !dimensions.Has(DimensionStore) {
			if int(member.Group) == len(result.groupSets) {
				result.groupSets = append(result.groupSets, nil)
			}
			result.groupSets[member.Group] = result.groupSets[member.Group].Append(code)
		}
		if dimensions.Has(DimensionUTCHour) {
			member.Calendar = entry.Calendar
		} else if dimensions.Has(DimensionHour) {
			member.Calendar = entry.localCalendar
		}
		if shards[shard] == nil {
			schema := l.Shards[shard].Schema
			shards[shard] = &ShardSelection{Code: shard, StoreCount: len(schema.Stores), schema: schema}
			shards[shard].Members = make([]StoreMember, 0, memberCounts[shard])
		}
		shards[shard].Members = append(shards[shard].Members, member)
		if index := slices.Index(result.Calendars, entry.Calendar); index >= 0 {
			days := &result.TradingDays[index]
			days.First, days.Last = min(days.First, entry.Opened), max(days.Last, entry.Closed)
		} else {
			result.Calendars = append(result.Calendars, entry.Calendar)
			result.TradingDays = append(result.TradingDays, cell.DayRange{First: entry.Opened, Last: entry.Closed})
		}
	}
	if len(result.groupSets) == 1 || len(result.groupSets) == len(stores) {
		result.groupSets = nil
	}
	result.Mask, result.StoreCount = storeset.NewMask(result.StoreSet), len(stores)
	var key []byte
	for index, word := range result.StoreSet {
		if word != 0 {
			key = binary.LittleEndian.AppendUint64(binary.AppendUvarint(key, uint64(index)), word)
		}
	}
	result.storesKey = unique.Make(string(key))
	result.shardsByCode = slices.Clone(shards)
	result.Shards = slices.DeleteFunc(shards, func(shard *ShardSelection) bool { return shard == nil })
	for _, shard := range result.Shards {
		shard.indexMembers()
		result.DividesShards = result.DividesShards || len(shard.Classes) > 1
	}
	return result
}

func (s *Selection) estimateBytes() int {
	const shardBytes, memberBytes, classBytes = 256, 16, 48
	byteCount := 8*cap(s.StoreSet) + 16*len(s.shardsByCode) + 4*(cap(s.GroupStores)+cap(s.GroupRanks))
	byteCount += len(s.storesKey.Value())
	for _, stores := range s.groupSets {
		byteCount += 24 + 16*cap(stores)
	}
	for _, shard := range s.Shards {
		byteCount += shardBytes + memberBytes*len(shard.Members) + classBytes*cap(shard.Classes) + 2*len(shard.positions)
		if len(shard.Classes) < len(shard.Members) { // Otherwise getSingleStore has their bitmaps.
			byteCount += 8 * len(shard.All) * len(shard.Classes)
		}
	}
	return byteCount
}

// HasSameStores reports whether both select the same stores, in whichever groups.
func (s *Selection) HasSameStores(other *Selection) bool {
	return s.storesKey == other.storesKey || s.StoreCount+other.StoreCount == 0
}

// FindShard returns the selected stores of a shard, or nil if there are none.
func (s *Selection) FindShard(code chain.ShardCode) *ShardSelection {
	if int(code) >= len(s.shardsByCode) {
		return nil
	}
	return s.shardsByCode[code]
}

func (s *ShardSelection) IsWhole() bool { return len(s.Members) == s.StoreCount }

// FindMember returns the selected store with a store index, or nil.
func (s *ShardSelection) FindMember(index int32) *StoreMember {
	if s.IsWhole() {
		return &s.Members[index]
	}
	if position := s.positions[index]; position > 0 {
		return &s.Members[position-1]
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

// addClasses divides the members by StoreClass.
func (s *ShardSelection) addClasses() {
	hasClassPerStore := true
	for position := 1; position < len(s.Members) && hasClassPerStore; position++ {
		hasClassPerStore = s.Members[position-1].Group < s.Members[position].Group
	}
	if hasClassPerStore {
		s.Classes = make([]ClassStores, len(s.Members))
		for position, member := range s.Members {
			s.Classes[position] = ClassStores{member.StoreClass, getSingleStore(member.Index), 1}
		}
		return
	}
	classIndexes, index := map[StoreClass]int{}, 0
	for _, member := range s.Members {
		if len(s.Classes) == 0 || s.Classes[index].StoreClass != member.StoreClass {
			var found bool
			index, found = classIndexes[member.StoreClass]
			if !found {
				index, classIndexes[member.StoreClass] = len(s.Classes), len(s.Classes)
				s.Classes = append(s.Classes, ClassStores{StoreClass: member.StoreClass})
			}
		}
		s.Classes[index].Stores.Add(int(member.Index))
	}
	for index := range s.Classes {
		class := &s.Classes[index]
		class.SingleCount = class.Stores.Count()
		if class.SingleCount > 1 {
			class.SingleCount = s.schema.CountSingleStores(class.Stores)
		}
	}
}

// indexMembers derives the other fields from members.
func (s *ShardSelection) indexMembers() {
	s.addClasses()
	for _, member := range slices.Backward(s.Members) {
		s.All.Add(int(member.Index))
	}
	if !s.IsWhole() {
		s.positions = make([]uint16, s.StoreCount)
		for position, member := range s.Members {
			s.positions[member.Index] = uint16(position + 1)
		}
	}
}

// filterMembers returns the selection of the members that keep accepts.
func (s *ShardSelection) filterMembers(keep func(StoreMember) bool) *ShardSelection {
	result := &ShardSelection{Code: s.Code, StoreCount: s.StoreCount, schema: s.schema}
	for _, member := range s.Members {
		if keep(member) {
			result.Members = append(result.Members, member)
		}
	}
	if len(result.Members) == len(s.Members) {
		return s
	}
	result.indexMembers()
	return result
}

// RemoveStores returns stores without those in removed.
func (l *Layout) RemoveStores(stores *ShardSelection, removed model.StoreSet) *ShardSelection {
	if len(removed) == 0 || len(removed.Intersect(l.Shards[stores.Code].StoreSet)) == 0 {
		return stores
	}
	codes := l.Shards[stores.Code].Stores
	return stores.filterMembers(func(member StoreMember) bool { return !removed.Contains(codes[member.Index]) })
}

// PassesFilter reports whether an ascending filter list is empty or has code.
func PassesFilter(filter []uint32, code uint32) bool {
	if len(filter) == 0 {
		return true
	}
	_, found := slices.BinarySearch(filter, code)
	return found
}
