package userdata

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/wire"
)

const bucketCount = 512

func getBucket(key string) uint64 { return xxh3.HashString(key) % bucketCount }

// bucket is immutable once a published state has it.
type bucket struct {
	entries Entries
	digest  uint64
	// firstExpiry is at most the earliest expiry of an entry, or 0 if none expires.
	firstExpiry int64
}

// tableState is immutable. Successive states share the buckets that a write has not changed.
type tableState struct {
	buckets     [bucketCount]bucket
	digest      uint64
	hasCaughtUp bool
	getEntries  func() Entries
}

// replacesEntry is a total order, in which a tombstone follows every value. held may be nil.
func replacesEntry(offered, held *wire.UserEntry) bool {
	if held == nil {
		return true
	}
	if isTombstone := len(offered.Value) == 0; isTombstone != (len(held.Value) == 0) {
		return isTombstone
	}
	return cmp.Or(bytes.Compare(offered.Value, held.Value), cmp.Compare(offered.Expiry, held.Expiry)) > 0
}

func hashEntry(key string, entry *wire.UserEntry) uint64 {
	var hasher xxh3.Hasher
	_, _ = fmt.Fprintf(&hasher, "%s %d ", key, entry.Expiry) // A hasher takes every write.
	_, _ = hasher.Write(entry.Value)
	return hasher.Sum64()
}

// join returns the join of s and offered without expired entries, and those of offered that have replaced one of s.
func (s *tableState) join(offered Entries) (next *tableState, changed Entries) {
	next, changed = &tableState{buckets: s.buckets, hasCaughtUp: s.hasCaughtUp}, Entries{}
	var isCopied [bucketCount]bool
	copyBucket := func(index uint64) *bucket {
		b := &next.buckets[index]
		if !isCopied[index] {
			isCopied[index], b.entries = true, make(Entries, len(b.entries)+1)
			maps.Copy(b.entries, s.buckets[index].entries)
		}
		return b
	}
	for key, entry := range offered {
		if index := getBucket(key); replacesEntry(entry, s.buckets[index].entries[key]) {
			copyBucket(index).setEntry(key, entry)
			changed[key] = entry
		}
	}
	now := time.Now().Unix()
	for index := range uint64(bucketCount) {
		if isExpired(next.buckets[index].firstExpiry, now) {
			copyBucket(index).deleteExpired(now)
		}
		next.digest += next.buckets[index].digest
	}
	next.getEntries = sync.OnceValue(func() Entries { return maps.Collect(next.iterateEntries) })
	return next, changed
}

func isExpired(expiry, now int64) bool { return expiry != 0 && expiry < now }

func (b *bucket) setEntry(key string, entry *wire.UserEntry) {
	if held := b.entries[key]; held != nil {
		b.digest -= hashEntry(key, held)
	}
	b.entries[key] = entry
	b.digest += hashEntry(key, entry)
	b.addExpiry(entry.Expiry)
}

func (b *bucket) addExpiry(expiry int64) {
	if expiry != 0 {
		b.firstExpiry = min(cmp.Or(b.firstExpiry, expiry), expiry)
	}
}

func (b *bucket) deleteExpired(now int64) {
	b.firstExpiry = 0
	for key, entry := range b.entries {
		if isExpired(entry.Expiry, now) {
			delete(b.entries, key)
			b.digest -= hashEntry(key, entry)
		} else {
			b.addExpiry(entry.Expiry)
		}
	}
}

func (s *tableState) iterateEntries(yield func(string, *wire.UserEntry) bool) {
	for index := range s.buckets {
		for key, entry := range s.buckets[index].entries {
			if !yield(key, entry) {
				return
			}
		}
	}
}

func (s *tableState) listBucketDigests() []uint64 {
	digests := make([]uint64, bucketCount)
	for index := range s.buckets {
		digests[index] = s.buckets[index].digest
	}
	return digests
}

// Merge returns the join of held and offered with its digest, without expired entries.
func Merge(held, offered Entries) *wire.UserData {
	joined := Entries{}
	maps.Copy(joined, held)
	for key, entry := range offered {
		if replacesEntry(entry, joined[key]) {
			joined[key] = entry
		}
	}
	state, _ := new(tableState).join(joined)
	return &wire.UserData{Digest: state.digest, Entries: state.getEntries()}
}
