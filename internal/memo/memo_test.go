package memo

import "testing"

func TestFullCacheEvictsOnlyWhatDoesNotFit(t *testing.T) {
	const capacity = 10
	var cache Cache[byte]
	buildCount := 0
	getValue := func(key byte, byteCount int) byte {
		return cache.GetValue([]byte{key}, func() (byte, int) {
			buildCount++
			return key, byteCount
		})
	}
	for key := range byte(100) {
		for range 2 {
			if value := getValue(key, maxCacheBytes/capacity-entryBytes-1); value != key {
				t.Fatalf("got the value %d, expected %d", value, key)
			}
		}
	}
	getValue(200, maxCacheBytes)
	if buildCount != 101 || len(cache.entries) != capacity || cache.usedBytes != maxCacheBytes {
		t.Errorf("got %d builds and %d entries of %d bytes, expected 101 builds and %d entries of %d bytes",
			buildCount, len(cache.entries), cache.usedBytes, capacity, maxCacheBytes)
	}
}
