package arena

import "testing"

func TestPooledArraysHaveTheRequestedLength(t *testing.T) {
	var pool Pool[byte]
	pool.Put(nil)
	for range 2 {
		for _, length := range []int{0, 1, 2, 3, 4, 5, 1000, 1024, 1025, 1 << 22, 1<<22 + 1, 1<<22 + 5} {
			array := pool.Get(length)
			if count := len(array.Elements); count < length || count >= max(2, 2*length) {
				t.Errorf("Get(%d) has %d elements", length, count)
			}
			pool.Put(array)
		}
	}
}
