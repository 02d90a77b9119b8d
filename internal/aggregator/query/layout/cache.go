package layout

import "sync"

// maxCacheBytes bounds the estimated memory of one Cache.
const maxCacheBytes = 20 << 20

// Cache holds immutable parts of plans, which depend only on the catalog and on their key. It is emptied when it is
// full, and is safe for concurrent use.
type Cache[T any] struct {
	mutex     sync.Mutex
	values    map[string]T
	usedBytes int
}

// GetValue returns the value of key, and calls buildValue if the cache lacks it.
func (c *Cache[T]) GetValue(key []byte, buildValue func() (value T, byteCount int)) T {
	c.mutex.Lock()
	value, found := c.values[string(key)]
	c.mutex.Unlock()
	if found {
		return value
	}
	const entryBytes = 640
	value, byteCount := buildValue()
	byteCount += entryBytes + len(key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil || c.usedBytes+byteCount > maxCacheBytes {
		c.values, c.usedBytes = map[string]T{}, 0
	}
	c.values[string(key)] = value
	c.usedBytes += byteCount
	return value
}
