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
	value, found := c.FindValue(key)
	if !found {
		var byteCount int
		value, byteCount = buildValue()
		c.AddValue(key, value, byteCount)
	}
	return value
}

// FindValue returns the value of key, or false.
func (c *Cache[T]) FindValue(key []byte) (T, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, found := c.entries[string(key)]
	return cached.value, found
}

// AddValue inserts a value that takes byteCount, unless the cache has key or is too small.
func (c *Cache[T]) AddValue(key []byte, value T, byteCount int) {
	if added := (entry[T]{value, byteCount + entryBytes + len(key)}); added.byteCount <= maxCacheBytes {
		c.addEntry(string(key), added)
	}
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
