// Package memo has a bounded cache of immutable values that depend only on their key.
package memo

import "sync"

const (
	maxCacheBytes = 20 << 20
	// entryBytes stands for the map's slot and a value's small parts.
	entryBytes = 640
)

// Cache evicts random entries when it is full. The zero value is ready, and is safe for concurrent use.
type Cache[T any] struct {
	mutex     sync.Mutex
	entries   map[string]entry[T]
	usedBytes int
}

type entry[T any] struct {
	value     T
	byteCount int
}

// GetValue returns the value of key, and calls buildValue if the cache lacks it.
func (c *Cache[T]) GetValue(key []byte, buildValue func() (value T, byteCount int)) T {
	c.mutex.Lock()
	cached, found := c.entries[string(key)]
	c.mutex.Unlock()
	if found {
		return cached.value
	}
	value, byteCount := buildValue()
	byteCount += entryBytes + len(key)
	if byteCount <= maxCacheBytes {
		c.addEntry(string(key), entry[T]{value, byteCount})
	}
	return value
}

func (c *Cache[T]) addEntry(key string, added entry[T]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, found := c.entries[key]; found {
		return
	}
	c.usedBytes += added.byteCount
	for evictedKey, evicted := range c.entries {
		if c.usedBytes <= maxCacheBytes {
			break
		}
		delete(c.entries, evictedKey)
		c.usedBytes -= evicted.byteCount
	}
	if c.entries == nil {
		c.entries = map[string]entry[T]{}
	}
	c.entries[key] = added
}
