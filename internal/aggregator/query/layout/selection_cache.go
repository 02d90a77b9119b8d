package layout

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire/querypb"
)

// maxCachedMembers bounds the stores in the selections of one selectionCache. Each takes up to 80 bytes.
const maxCachedMembers = 1 << 18

// selectionCache holds selections by the fields of a spec that they depend on. It is emptied when it is full.
type selectionCache struct {
	mutex       sync.Mutex
	selections  map[string]*Selection
	memberCount int
}

func (c *selectionCache) findSelection(key []byte) *Selection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.selections[string(key)]
}

func (c *selectionCache) addSelection(key []byte, stores *Selection) {
	const shardOverhead = 8 // In members.
	memberCount := shardOverhead + len(key)/16
	for _, shard := range stores.Shards {
		memberCount += shardOverhead + len(shard.Members) + len(shard.positions)/32
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.selections == nil || c.memberCount+memberCount > maxCachedMembers {
		c.selections, c.memberCount = map[string]*Selection{}, 0
	}
	c.selections[string(key)] = stores
	c.memberCount += memberCount
}

// getSelection returns the selection of spec. Those of a list, a group or an attribute mostly serve the other queries
// of one batch. They have a cache of their own, so that they do not evict those of the chain and its regions.
func (l *Layout) getSelection(spec *querypb.Spec) *Selection {
	key, _ := proto.Marshal(&querypb.Spec{ // The strings are names from the catalog, which always encode.
		Dimensions: spec.Dimensions & uint32(StoreDimensions|calendarDimensions), Regions: spec.Regions, Stores: spec.Stores,
		StoreGroups: spec.StoreGroups, AttributeFilters: spec.AttributeFilters, GroupedAttributes: spec.GroupedAttributes,
	})
	cache := &l.regionSelections
	if len(spec.Stores)+len(spec.StoreGroups)+len(spec.AttributeFilters) > 0 || len(spec.Regions) > 1 {
		cache = &l.customSelections
	}
	result := cache.findSelection(key)
	if result == nil {
		result = l.buildSelection(l.listSelectedStores(spec), spec)
		cache.addSelection(key, result)
	}
	return result
}
